package dev.tidemark.channel.log;

import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.UnreadableFileException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of consecutive batches. Its index covers only synced bytes, so a failed append changes nothing that a
 * reader can see. Calls block. Reads are thread-safe; one thread at a time may modify it.
 */
final class SegmentFile {
    static final String FILE_SUFFIX = ".segment";
    /**
     * How long a starting node repeats a failed read before it takes the error for a bad sector. The peers may be starting
     * with the same error, and home may be unreachable.
     */
    static final Duration STARTUP_READ_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration READ_RETRY_DELAY = Duration.ofMillis(100);
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFile.class);
    private static final int INDEX_FORMAT_VERSION = 1;
    private static final int INDEX_INTERVAL_BYTES = 64 << 10;
    private static final int READ_BYTES = 512 << 10;
    private static final int HEADER_READ_BYTES = 4 << 10;

    /** The batch that follows {@code afterSeqNo} is at {@code offset}. */
    record IndexEntry(long afterSeqNo, long offset) {}

    /** The extent of the valid bytes, and a sparse index of them whose first entry is the end of the header. */
    record Index(long lastSeqNo, long sizeBytes, List<IndexEntry> entries) {
        static Index createEmpty(IndexEntry first) {
            return new Index(first.afterSeqNo(), first.offset(), List.of(first));
        }

        Index addBatches(List<Batch> batches) {
            List<IndexEntry> extended = new ArrayList<>(entries);
            long seqNo = lastSeqNo;
            long offset = sizeBytes;
            for (Batch batch : batches) {
                if (offset - extended.getLast().offset() >= INDEX_INTERVAL_BYTES) {
                    extended.add(new IndexEntry(seqNo, offset));
                }
                seqNo = batch.lastSeqNo();
                offset += SegmentCodec.getEntryBytes(batch);
            }
            return new Index(seqNo, offset, extended);
        }
    }

    private final Disk disk;
    private final String name;
    private final Disk.AppendFile file;
    private final StateFile<Index> indexFile;
    private final StartPoint start;
    private final long createdNanos;
    private volatile Index index;
    private volatile boolean suspect;
    private long modifiedNanos;
    private boolean indexSaved;

    private SegmentFile(
            Disk disk, String name, Disk.AppendFile file, StartPoint start, int headerBytes, long nowNanos) {
        this.disk = disk;
        this.name = name;
        this.file = file;
        this.indexFile = new StateFile<>(disk, name + ".index", INDEX_FORMAT_VERSION, Index.class);
        this.start = start;
        this.index = Index.createEmpty(new IndexEntry(start.afterSeqNo(), headerBytes));
        this.createdNanos = nowNanos;
        this.modifiedNanos = nowNanos;
    }

    static SegmentFile createFile(Disk disk, StartPoint start, long nowNanos) {
        String name = String.format(Locale.ROOT, "%020d%s", start.afterSeqNo(), FILE_SUFFIX);
        byte[] header = SegmentCodec.encodeHeader(start);
        disk.replaceFile(name, header);
        return new SegmentFile(disk, name, disk.openFile(name), start, header.length, nowNanos);
    }

    /** Opens the files with empty indexes, and deletes those whose header is corrupt. Failed reads share one timeout. */
    static List<SegmentFile> openFiles(Disk disk, List<String> names, long nowNanos) {
        Map<String, Disk.AppendFile> unreadFiles = new LinkedHashMap<>();
        names.forEach(name -> unreadFiles.put(name, disk.openFile(name)));
        List<SegmentFile> segments = new ArrayList<>();
        Map<String, Long> deadlineNanosByName = new HashMap<>();
        while (true) {
            for (String name : List.copyOf(unreadFiles.keySet())) {
                Disk.AppendFile file = Objects.requireNonNull(unreadFiles.get(name));
                long deadlineNanos = deadlineNanosByName.computeIfAbsent(
                        name, _ -> System.nanoTime() + STARTUP_READ_TIMEOUT.toNanos());
                tryRead(
                                disk.describeFile(name),
                                deadlineNanos,
                                () -> readBlock(file, 0, file.getSize(), HEADER_READ_BYTES))
                        .ifPresent(block -> {
                            unreadFiles.remove(name);
                            decodeHeader(disk, name, file, block, nowNanos).ifPresent(segments::add);
                        });
            }
            if (unreadFiles.isEmpty()) {
                return segments;
            }
            LockSupport.parkNanos(READ_RETRY_DELAY.toNanos());
        }
    }

    private static Optional<SegmentFile> decodeHeader(
            Disk disk, String name, Disk.AppendFile file, ByteBuffer block, long nowNanos) {
        ByteBuffer header = SegmentCodec.readEntry(block);
        if (header == null) {
            LOG.error("corrupt file {}: invalid header; deleting it", disk.describeFile(name));
            file.close();
            disk.deleteFile(name + ".index");
            disk.deleteFile(name);
            return Optional.empty();
        }
        StartPoint start = SegmentCodec.decodeHeader(header, disk.describeFile(name));
        return Optional.of(new SegmentFile(disk, name, file, start, block.position(), nowNanos));
    }

    StartPoint getStart() {
        return start;
    }

    long getLastSeqNo() {
        return index.lastSeqNo();
    }

    long getSizeBytes() {
        return index.sizeBytes();
    }

    long getCreatedNanos() {
        return createdNanos;
    }

    long getModifiedNanos() {
        return modifiedNanos;
    }

    /** Returns whether a read has failed since the last {@link #scanFile}. */
    boolean isSuspect() {
        return suspect;
    }

    /** Loads the saved index, or scans the file if that is missing, unreadable, corrupt or outdated. */
    void loadIndex() {
        try {
            Optional<Index> saved = indexFile.readValue().filter(value -> value.sizeBytes() == file.getSize());
            if (saved.isPresent()) {
                index = saved.get();
                indexSaved = true;
                return;
            }
        } catch (StateFile.CorruptFileException | UnreadableFileException e) {
            LOG.warn("{}; rebuilding it", e.getMessage());
        }
        scanFile(STARTUP_READ_TIMEOUT);
    }

    void saveIndex() {
        if (!indexSaved) {
            indexFile.writeValue(index);
            indexSaved = true;
        }
    }

    /**
     * Rebuilds the index, truncates the file at its first entry that is invalid, or unreadable for {@code readTimeout}, and
     * returns the point at its end.
     */
    StartPoint scanFile(Duration readTimeout) {
        // A killed process, or a failed sync, leaves bytes that are readable but not durable.
        file.syncAndDiscardCache();
        Index scanned = Index.createEmpty(index.entries().getFirst());
        StartPoint end = start;
        while (scanned.sizeBytes() < file.getSize()) {
            List<Batch> batches = readValidBatches(scanned.sizeBytes(), file.getSize(), readTimeout);
            if (batches.isEmpty()) {
                LOG.warn(
                        "corrupt or torn file {}: invalid entry at offset {}; discarding its records after seqNo {}",
                        disk.describeFile(name),
                        scanned.sizeBytes(),
                        scanned.lastSeqNo());
                file.truncate(scanned.sizeBytes());
                file.sync();
            }
            scanned = scanned.addBatches(batches);
            for (Batch batch : batches) {
                end = end.advancePast(batch);
            }
        }
        index = scanned;
        indexSaved = false;
        suspect = false;
        return end;
    }

    /** Appends and syncs {@code batches}. It may be called again after a failure. */
    void appendBatches(List<Batch> batches, long nowNanos) {
        file.truncate(index.sizeBytes());
        file.append(SegmentCodec.encodeBatches(batches));
        file.sync();
        index = index.addBatches(batches);
        indexSaved = false;
        modifiedNanos = nowNanos;
    }

    /** Returns the next batches after {@code afterSeqNo}, or none if the segment does not hold them intact. */
    List<Batch> readBatches(long afterSeqNo) {
        Index snapshot = index;
        long offset = snapshot.entries().reversed().stream()
                .filter(entry -> entry.afterSeqNo() <= afterSeqNo)
                .findFirst()
                .orElseThrow()
                .offset();
        while (offset < snapshot.sizeBytes()) {
            List<Batch> batches = readValidBatches(offset, snapshot.sizeBytes(), Duration.ZERO);
            if (batches.isEmpty()) {
                suspect = true;
                break;
            }
            if (batches.getLast().lastSeqNo() > afterSeqNo) {
                return batches.stream()
                        .filter(batch -> batch.lastSeqNo() > afterSeqNo)
                        .toList();
            }
            offset += batches.stream().mapToLong(SegmentCodec::getEntryBytes).sum();
        }
        return List.of();
    }

    void closeFile() {
        file.close();
    }

    void deleteFiles() {
        file.close();
        disk.deleteFile(indexFile.name());
        disk.deleteFile(name);
    }

    private List<Batch> readValidBatches(long offset, long endOffset, Duration readTimeout) {
        List<Batch> batches = new ArrayList<>();
        ByteBuffer block = readWithRetries(
                disk.describeFile(name), readTimeout, () -> readBlock(file, offset, endOffset, READ_BYTES));
        for (ByteBuffer body = SegmentCodec.readEntry(block); body != null; body = SegmentCodec.readEntry(block)) {
            batches.add(SegmentCodec.decodeBatch(body));
        }
        return batches;
    }

    /** Returns the result of {@code read}, or no bytes if it fails for {@code timeout}. */
    private static ByteBuffer readWithRetries(String path, Duration timeout, Supplier<ByteBuffer> read) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            Optional<ByteBuffer> block = tryRead(path, deadlineNanos, read);
            if (block.isPresent()) {
                return block.get();
            }
            LockSupport.parkNanos(READ_RETRY_DELAY.toNanos());
        }
    }

    /** If {@code read} fails, returns empty before {@code deadlineNanos}, and no bytes from then on. */
    private static Optional<ByteBuffer> tryRead(String path, long deadlineNanos, Supplier<ByteBuffer> read) {
        try {
            return Optional.of(read.get());
        } catch (UncheckedIOException e) {
            if (System.nanoTime() - deadlineNanos < 0) {
                return Optional.empty();
            }
            LOG.warn("cannot read {}: {}", path, e.getMessage());
            return Optional.of(ByteBuffer.allocate(0));
        }
    }

    /** Reads {@code length} bytes, or the whole first entry if that is longer, but not past {@code endOffset}. */
    private static ByteBuffer readBlock(Disk.AppendFile file, long offset, long endOffset, int length) {
        ByteBuffer block = ByteBuffer.wrap(file.read(offset, (int) Math.min(length, endOffset - offset)));
        if (block.remaining() >= SegmentCodec.PREFIX_BYTES) {
            long entryBytes = (long) block.getInt(0) + SegmentCodec.PREFIX_BYTES;
            if (entryBytes > block.remaining() && entryBytes <= endOffset - offset) {
                return ByteBuffer.wrap(file.read(offset, Math.toIntExact(entryBytes)));
            }
        }
        return block;
    }
}
