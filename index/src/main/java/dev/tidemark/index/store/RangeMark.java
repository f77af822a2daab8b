package dev.tidemark.index.store;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.HashRange;

/** The documents of {@code range} are the exact state at {@code position}, which may be past the applied position of their shard. */
public record RangeMark(HashRange range, History.Position position) {
    public long getSeqNo() {
        return position.seqNo();
    }

    /** Returns whether {@code history}, known through {@code knownSeqNo}, has another record at the position. */
    public boolean conflictsWith(History history, long knownSeqNo) {
        return (getSeqNo() <= knownSeqNo || history.containsEpoch(position.epochId()))
                && history.findEpochId(getSeqNo()) != position.epochId();
    }
}
