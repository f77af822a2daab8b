package dev.tidemark.index.lucene;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Writes a new file in aligned blocks of 2 MB. A file system with large folios caches such a write as one huge page, so a
 * mapping of it takes one page fault and one TLB entry instead of 512. The last block is written by {@link #close}, not by
 * {@link #flush}. Not thread-safe. See journal/file-pages.md.
 */
final class HugePageOutputStream extends OutputStream {
    static final int BLOCK_BYTES = 2 << 20;

    /**
     * A large file is synced as it grows. One sync of 400 MB stalled the other syncs of its disk, such as the relay's,
     * for up to 190 ms; see journal/rebuild-speed.md.
     */
    static final long SYNC_INTERVAL_BYTES = 16 << 20;

    private static final Queue<ByteBuffer> IDLE_BUFFERS = new ArrayBlockingQueue<>(32);

    private final Path file;
    private final FileChannel channel;
    private @Nullable ByteBuffer buffer;
    private long unsyncedBytes;

    HugePageOutputStream(Path file) throws IOException {
        this.file = file;
        channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            if (buffer == null) {
                buffer = Objects.requireNonNullElseGet(
                        IDLE_BUFFERS.poll(), () -> ByteBuffer.allocateDirect(BLOCK_BYTES));
            }
            int byteCount = Math.min(length - copiedBytes, buffer.remaining());
            buffer.put(bytes, offset + copiedBytes, byteCount);
            copiedBytes += byteCount;
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            writeBuffer();
        }
    }

    private void writeBuffer() throws IOException {
        ByteBuffer block = buffer;
        if (block == null) {
            return;
        }
        buffer = null;
        try {
            for (block.flip(); block.hasRemaining(); ) {
                unsyncedBytes += channel.write(block);
            }
            if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
                unsyncedBytes = 0;
                channel.force(false);
            }
        } catch (IOException e) {
            throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
        } finally {
            IDLE_BUFFERS.offer(block.clear());
        }
    }
}
