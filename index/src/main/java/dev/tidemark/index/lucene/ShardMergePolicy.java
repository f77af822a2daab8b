package dev.tidemark.index.lucene;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.TieredMergePolicy;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's tiered policy, which keeps each merge small beside its shard. A backfill merges less
 * often, but enough that its copies do not each merge its segments again.
 * Thread-safe. See journal/rebuild-speed.md.
 */
final class ShardMergePolicy extends TieredMergePolicy {
    /** A lower floor leaves more segments to search; a higher one merges the same small segments more often. */
    private static final double FLOOR_SEGMENT_MEGABYTES = 4;

    /**
     * Lucene's limit of 5 GB let a merge rewrite a whole shard, which doubled its disk and displaced it from the page
     * cache. The limit grows only for a shard that would otherwise have over {@link #FULL_SEGMENT_COUNT} segments of
     * that size.
     */
    private static final double MIN_SEGMENT_LIMIT_MEGABYTES = 1024;

    private static final double MAX_SEGMENT_LIMIT_MEGABYTES = 5 * 1024;
    private static final int FULL_SEGMENT_COUNT = 8;

    private static final double BACKFILL_SEGMENTS_PER_TIER = 16;

    private final double segmentsPerTier = getSegmentsPerTier();
    private final DiskBudget diskBudget;
    private final BooleanSupplier requiresCompoundFiles;

    /** Random, because all replicas of an index receive deletions at one rate, and would merge at the same time. */
    private final double deletedPercent = ThreadLocalRandom.current().nextDouble(16, 21);

    private volatile boolean backfilling;

    ShardMergePolicy(DiskBudget diskBudget, BooleanSupplier requiresCompoundFiles) {
        this.requiresCompoundFiles = requiresCompoundFiles;
        this.diskBudget = diskBudget;
        setFloorSegmentMB(FLOOR_SEGMENT_MEGABYTES);
    }

    @Override
    public boolean useCompoundFile(SegmentInfos segments, SegmentCommitInfo newSegment, MergeContext context) {
        return requiresCompoundFiles.getAsBoolean();
    }

    void setBackfilling(boolean backfilling) {
        this.backfilling = backfilling;
    }

    static long sumSegmentBytes(SegmentInfos segments) throws IOException {
        long byteCount = 0;
        for (SegmentCommitInfo segment : segments) {
            byteCount += segment.sizeInBytes();
        }
        return byteCount;
    }

    /** The writer holds its lock during this call. */
    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        double shardMegabytes = (double) sumSegmentBytes(segments) / (1 << 20);
        double limitMegabytes = Math.clamp(
                shardMegabytes / FULL_SEGMENT_COUNT, MIN_SEGMENT_LIMIT_MEGABYTES, MAX_SEGMENT_LIMIT_MEGABYTES);
        double spaceMegabytes = (double) diskBudget.getMaxMergeBytes() / (1 << 20);
        boolean lowSpace = spaceMegabytes < limitMegabytes;
        setMaxMergedSegmentMB(Math.min(limitMegabytes, spaceMegabytes));

        setSegmentsPerTier(backfilling ? BACKFILL_SEGMENTS_PER_TIER : segmentsPerTier);
        setDeletesPctAllowed(lowSpace ? Math.min(deletedPercent, diskBudget.getMaxDeletedPercent()) : deletedPercent);
        return super.findMerges(
                trigger, lowSpace ? selectSegments(segments, 2 * spaceMegabytes, context) : segments, context);
    }

    /**
     * Lucene would rewrite a larger segment alone, and select no other merge at the limit while that one waits for
     * space.
     */
    private SegmentInfos selectSegments(SegmentInfos segments, double maxLiveMegabytes, MergeContext context)
            throws IOException {
        SegmentInfos selected = new SegmentInfos(segments.getIndexCreatedVersionMajor());
        for (SegmentCommitInfo segment : segments) {
            if (size(segment, context) <= maxLiveMegabytes * (1 << 20)) {
                selected.add(segment);
            }
        }
        return selected;
    }
}
