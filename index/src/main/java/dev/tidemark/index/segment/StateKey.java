package dev.tidemark.index.segment;

import java.util.Map;

/** Identifies a {@link SegmentState} for {@link SegmentState#compareWith}. It keeps no reader or log reachable. */
public final class StateKey {
    /** Shared by the states that derive from one {@link SegmentState#createInitial} and have the same documents. */
    final long lineageId;

    final long stateNumber;

    /** The end position of the log of deletions. */
    final long deletionCount;

    /** The end position of each field's log of updates. */
    final Map<String, Long> updateCounts;

    StateKey(long lineageId, long stateNumber, long deletionCount, Map<String, Long> updateCounts) {
        this.lineageId = lineageId;
        this.stateNumber = stateNumber;
        this.deletionCount = deletionCount;
        this.updateCounts = updateCounts;
    }

    /** Returns whether this is an earlier state of the same segment as {@code other}. */
    public boolean isBefore(StateKey other) {
        return lineageId == other.lineageId && stateNumber < other.stateNumber;
    }

    /** Returns an id that comparable states share. A value that is stored under it must include its {@code StateKey}. */
    public long getLineageId() {
        return lineageId;
    }

    long getUpdateCount(String fieldName) {
        return updateCounts.getOrDefault(fieldName, 0L);
    }
}
