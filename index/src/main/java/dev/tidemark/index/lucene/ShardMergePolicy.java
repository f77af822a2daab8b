package dev.tidemark.index.lucene;

import java.io.IOException;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.TieredMergePolicy;
import org.jspecify.annotations.Nullable;

/** Lucene's tiered policy, which defers most merges during a backfill. Thread-safe. See journal/rebuild-speed.md. */
final class ShardMergePolicy extends TieredMergePolicy {
    /** A lower floor leaves more segments to search; a higher one merges the same small segments more often. */
    private static final double FLOOR_SEGMENT_MEGABYTES = 4;

    private static final double BACKFILL_SEGMENTS_PER_TIER = 32;
    private static final double BACKFILL_DELETED_PERCENT = 50;

    private final double segmentsPerTier = getSegmentsPerTier();
    private final double deletedPercent = getDeletesPctAllowed();
    private volatile boolean backfilling;

    ShardMergePolicy() {
        setFloorSegmentMB(FLOOR_SEGMENT_MEGABYTES);
        setNoCFSRatio(0);
    }

    void setBackfilling(boolean backfilling) {
        this.backfilling = backfilling;
    }

    /** The writer holds its lock during this call. */
    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        setSegmentsPerTier(backfilling ? BACKFILL_SEGMENTS_PER_TIER : segmentsPerTier);
        setDeletesPctAllowed(backfilling ? BACKFILL_DELETED_PERCENT : deletedPercent);
        return super.findMerges(trigger, segments, context);
    }
}
