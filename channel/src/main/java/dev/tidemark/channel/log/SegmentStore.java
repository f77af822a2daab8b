package dev.tidemark.channel.log;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.settings.ChannelSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of one log. They are disjoint, and may have holes between them. Queries are thread-safe and do
 * not block; {@link #readBatches} blocks; one thread at a time may call the other methods.
 */
final class SegmentStore {
    private static final int SEGMENTS_PER_RETENTION = 8;
    private static final long MIN_SEGMENT_BYTES = 16 << 10;
    private static final long MAX_SEGMENT_BYTES = 64 << 20;

    /**
     * One pending change.
     *
     * @param start the point before {@code batch}, for a new segment; null if the batch may only extend a segment
     * @param batch null to start a new segment
     * @param earlierStart the start of an empty segment to create before all others, instead of any other change
     */
    record Write(
            long afterSeqNo,
            @Nullable StartPoint start,
            @Nullable Batch batch,
            @Nullable StartPoint earlierStart) {
        Write(long afterSeqNo, @Nullable StartPoint start, @Nullable Batch batch) {
            this(afterSeqNo, start, batch, null);
        }
    }

    private final Disk disk;
    private final long retentionBytes;
    private final long retentionNanos;
    private final long segmentBytes;
    private final NavigableMap<Long, SegmentFile> segments = new ConcurrentSkipListMap<>();
    private volatile boolean hasExpiredSegment;

    SegmentStore(Disk disk, Settings settings) {
        this.disk = disk;
        this.retentionBytes = settings.get(ChannelSettings.RETENTION_BYTES);
        this.retentionNanos = settings.get(ChannelSettings.RETENTION_TIME).toNanos();
        this.segmentBytes = Math.clamp(retentionBytes / SEGMENTS_PER_RETENTION, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    }

    /** Opens the existing files and returns the end of the newest. The age of each counts from {@code nowNanos}. */
    Optional<StartPoint> recoverSegments(long nowNanos) {
        List<String> names = disk.listFiles().stream()
                .filter(name -> name.endsWith(SegmentFile.FILE_SUFFIX))
                .toList();
        SegmentFile.openFiles(disk, names, nowNanos).forEach(this::addSegment);
        if (segments.isEmpty()) {
            return Optional.empty();
        }
        listSealedSegments().forEach(SegmentFile::loadIndex);
        return Optional.of(segments.lastEntry().getValue().scanFile(SegmentFile.STARTUP_READ_TIMEOUT));
    }

    /** Applies {@code writes} durably. After a failure, call it again with the same writes first. */
    void applyWrites(List<Write> writes, long nowNanos) {
        SegmentFile target = null;
        List<Batch> run = new ArrayList<>();
        long runBytes = 0;
        for (Write write : writes) {
            Batch batch = write.batch();
            boolean extendsRun = target != null
                    && batch != null
                    && run.getLast().lastSeqNo() == write.afterSeqNo()
                    && !segments.containsKey(write.afterSeqNo())
                    && target.getSizeBytes() + runBytes < segmentBytes;
            if (!extendsRun) {
                if (target != null) {
                    target.appendBatches(run, nowNanos);
                }
                run = new ArrayList<>();
                runBytes = 0;
                target = selectSegment(write, nowNanos);
            }
            if (batch != null) {
                run.add(batch);
                runBytes += SegmentCodec.getEntryBytes(batch);
            }
        }
        if (target != null) {
            target.appendBatches(run, nowNanos);
        }
        listSealedSegments().forEach(SegmentFile::saveIndex);
    }

    /** Returns the segment to append the batch of {@code write} to, or null if there is nothing to append. */
    private @Nullable SegmentFile selectSegment(Write write, long nowNanos) {
        SegmentFile previous = findSegment(write.afterSeqNo());
        if (write.earlierStart() != null && previous == null && !segments.isEmpty() && hasUnusedRetention()) {
            addSegment(SegmentFile.createFile(disk, write.earlierStart(), nowNanos));
        }
        StartPoint start = write.start();
        if (previous != null && previous.getLastSeqNo() > write.afterSeqNo()) {
            return null;
        }
        SegmentFile segment = previous != null && previous.getLastSeqNo() == write.afterSeqNo() ? previous : null;
        if (start != null && (segment == null || isDueToRoll(segment, write, nowNanos))) {
            segment = SegmentFile.createFile(disk, start, nowNanos);
            addSegment(segment);
        }
        return write.batch() == null ? null : segment;
    }

    private boolean isDueToRoll(SegmentFile segment, Write write, long nowNanos) {
        return segment.getStart().afterSeqNo() < write.afterSeqNo()
                && (write.batch() == null
                        || segment.getSizeBytes() >= segmentBytes
                        || nowNanos - segment.getCreatedNanos() > retentionNanos / SEGMENTS_PER_RETENTION);
    }

    /**
     * Deletes the oldest segments that exceed a retention limit and hold no record after {@code minRetainedSeqNo}. With {@code needsSpace}
     * the size limit ignores that floor, which may rise only after the log has advanced.
     */
    void enforceRetention(long minRetainedSeqNo, boolean needsSpace, long nowNanos) {
        long sizeBytes = getSizeBytes();
        for (SegmentFile segment : listSealedSegments()) {
            boolean oversized = sizeBytes > retentionBytes;
            boolean expired = oversized || nowNanos - segment.getModifiedNanos() > retentionNanos;
            if (!expired || (segment.getLastSeqNo() > minRetainedSeqNo && !(needsSpace && oversized))) {
                return;
            }
            hasExpiredSegment = true;
            segments.remove(segment.getStart().afterSeqNo());
            segment.deleteFiles();
            sizeBytes -= segment.getSizeBytes();
        }
    }

    /** Truncates each segment on which a read has failed to its valid prefix. */
    void scanSuspectSegments() {
        segments.values().stream().filter(SegmentFile::isSuspect).forEach(segment -> segment.scanFile(Duration.ZERO));
    }

    List<Batch> readBatches(long afterSeqNo) {
        SegmentFile segment = findSegment(afterSeqNo);
        return segment == null || segment.isSuspect() ? List.of() : segment.readBatches(afterSeqNo);
    }

    /** Returns the start of the batch that holds the record after {@code seqNo}. */
    Optional<StartPoint> readStartPoint(long seqNo) {
        SegmentFile segment = findSegment(seqNo);
        if (segment == null) {
            return Optional.empty();
        }
        StartPoint point = segment.getStart();
        while (true) {
            List<Batch> batches = readBatches(point.afterSeqNo());
            if (batches.isEmpty()) {
                return Optional.empty();
            }
            for (Batch batch : batches) {
                if (batch.lastSeqNo() > seqNo) {
                    return Optional.of(point);
                }
                point = point.advancePast(batch);
            }
        }
    }

    /** Returns the range of each segment that can be read, ascending. */
    List<SeqNoRange> listRanges() {
        return segments.values().stream()
                .filter(segment -> !segment.isSuspect())
                .map(segment -> new SeqNoRange(segment.getStart().afterSeqNo(), segment.getLastSeqNo()))
                .toList();
    }

    /** Returns the first segment start at or after {@code minimumSeqNo} from which {@code minRetainedSeqNo} is reached. */
    Optional<StartPoint> findStartPoint(long minimumSeqNo, long minRetainedSeqNo) {
        Long floorKey = segments.floorKey(minRetainedSeqNo);
        return Optional.ofNullable(segments.ceilingEntry(Math.max(minimumSeqNo, floorKey == null ? 0 : floorKey)))
                .map(entry -> entry.getValue().getStart());
    }

    /** Returns the last segment start before {@code seqNo}. */
    Optional<StartPoint> findStartBefore(long seqNo) {
        return Optional.ofNullable(segments.lowerEntry(seqNo))
                .map(entry -> entry.getValue().getStart());
    }

    /** False once a segment has expired, or two logs would keep copying their oldest segments from each other. */
    boolean hasUnusedRetention() {
        return !hasExpiredSegment && getSizeBytes() < retentionBytes;
    }

    long getSizeBytes() {
        return segments.values().stream().mapToLong(SegmentFile::getSizeBytes).sum();
    }

    void closeFiles() {
        segments.values().forEach(SegmentFile::closeFile);
    }

    private void addSegment(SegmentFile segment) {
        segments.put(segment.getStart().afterSeqNo(), segment);
    }

    private @Nullable SegmentFile findSegment(long afterSeqNo) {
        Map.Entry<Long, SegmentFile> entry = segments.floorEntry(afterSeqNo);
        return entry == null ? null : entry.getValue();
    }

    private Collection<SegmentFile> listSealedSegments() {
        return segments.isEmpty()
                ? List.of()
                : segments.headMap(segments.lastKey()).values();
    }
}
