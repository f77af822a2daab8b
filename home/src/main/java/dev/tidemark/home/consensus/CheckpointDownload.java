package dev.tidemark.home.consensus;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.protocol.home.CheckpointProtocol;
import dev.tidemark.protocol.home.CheckpointProtocol.Chunk;
import dev.tidemark.protocol.home.CheckpointProtocol.FileEntry;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.IOUtils;

/** Copies a checkpoint from {@code reader} and blocks meanwhile. {@code reader} must allow concurrent reads. */
public record CheckpointDownload(CheckpointReader reader, BooleanSupplier isCancelled) {
    /** The disk has too little free space for the copy. */
    public static final class InsufficientSpaceException extends IOException {
        private static final long serialVersionUID = 1;

        /** Not positive if only the reserve is missing. */
        public final long missingBytes;

        InsufficientSpaceException(String message, long missingBytes) {
            super(message);
            this.missingBytes = missingBytes;
        }
    }

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final int CHUNK_ATTEMPT_COUNT = 5;

    /** Bounds the dirty pages, whose write-back would otherwise stall the syncs of other roles on the same disk. */
    private static final long SYNC_INTERVAL_BYTES = 32L * CheckpointProtocol.CHUNK_BYTES;

    /** Replaces {@code directory} with the synced copy, and returns its size in bytes. */
    public long copyCheckpoint(Path directory) throws IOException {
        return copyCheckpoint(directory, 0);
    }

    /** Also fails if less than {@code reservedBytes} would remain free. */
    public long copyCheckpoint(Path directory, long reservedBytes) throws IOException {
        IOUtils.rm(directory);
        Files.createDirectories(directory);
        Manifest manifest = reader.createCheckpoint();
        try {
            long byteCount =
                    manifest.files().stream().mapToLong(FileEntry::byteCount).sum();
            long usableBytes = Files.getFileStore(directory).getUsableSpace();
            if (byteCount + reservedBytes > usableBytes) {
                throw new InsufficientSpaceException(
                        "the checkpoint has " + byteCount + " bytes, but the disk of " + directory + " has "
                                + usableBytes + " free",
                        byteCount - usableBytes);
            }
            for (int fileIndex = 0; fileIndex < manifest.files().size(); fileIndex++) {
                copyFile(manifest, fileIndex, directory);
            }
            FileDisk.syncDirectory(directory);
            return byteCount;
        } catch (IOException e) {
            IOUtils.rm(directory);
            throw e;
        } finally {
            reader.releaseCheckpoint(manifest.checkpointId());
        }
    }

    private void copyFile(Manifest manifest, int fileIndex, Path directory) throws IOException {
        FileEntry entry = manifest.files().get(fileIndex);
        Path path = directory.resolve(entry.name()).normalize();
        if (!directory.normalize().equals(path.getParent())) {
            throw new IOException("the checkpoint has the invalid file name [" + entry.name() + "]");
        }
        try (FileOutputStream output = new FileOutputStream(path.toFile());
                ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            Queue<Future<byte[]>> chunks = new ArrayDeque<>();
            long requestedOffset = 0;
            for (long offset = 0; offset < entry.byteCount(); offset += CheckpointProtocol.CHUNK_BYTES) {
                while (chunks.size() < reader.getMaxPendingChunkCount() && requestedOffset < entry.byteCount()) {
                    ReadLogCheckpoint request =
                            new ReadLogCheckpoint(manifest.checkpointId(), fileIndex, requestedOffset);
                    chunks.add(readers.submit(() -> readChunk(request, entry)));
                    requestedOffset += CheckpointProtocol.CHUNK_BYTES;
                }
                if (offset > 0 && offset % SYNC_INTERVAL_BYTES == 0) {
                    output.getFD().sync();
                }
                output.write(BlockingFutures.awaitResult(chunks.remove()));
            }
            output.getFD().sync();
        }
    }

    private byte[] readChunk(ReadLogCheckpoint request, FileEntry entry) throws IOException {
        long expectedLength = Math.min(entry.byteCount() - request.offset(), CheckpointProtocol.CHUNK_BYTES);
        for (int attempt = 1; ; attempt++) {
            if (isCancelled.getAsBoolean()) {
                throw new IOException("the copy was cancelled");
            }
            try {
                Chunk chunk = reader.readChunk(request);
                if (chunk.bytes().length != expectedLength
                        || CheckpointProtocol.computeChecksum(chunk.bytes()) != chunk.checksum()) {
                    throw new IOException("corrupt chunk of " + entry.name() + " at offset " + request.offset());
                }
                return chunk.bytes();
            } catch (IOException e) {
                if (attempt == CHUNK_ATTEMPT_COUNT) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }
}
