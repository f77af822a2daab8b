package dev.tidemark.index.segment;

import java.util.Map;
import java.util.function.Predicate;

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

    /** Returns the number of deletions, and of updates of the fields that {@code fieldFilter} selects, between two states of one lineage, in either order. */
    public long countChanges(StateKey other, Predicate<String> fieldFilter) {
        if (isBefore(other)) {
            return other.countChanges(this, fieldFilter);
        }
        long changeCount = deletionCount - other.deletionCount;
        for (String fieldName : updateCounts.keySet()) {
            changeCount +=
                    fieldFilter.test(fieldName) ? getUpdateCount(fieldName) - other.getUpdateCount(fieldName) : 0;
        }
        return changeCount;
    }

    long getUpdateCount(String fieldName) {
        return updateCounts.getOrDefault(fieldName, 0L);
    }
}
