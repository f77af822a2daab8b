package dev.tidemark.home.store;

import dev.tidemark.core.record.Batch;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The effect of one Raft entry: its records, if it has any, the deltas of some of them, and the state after it. */
public record StoreUpdate(AppliedState state, @Nullable Batch batch, Map<Long, SourceDelta> deltasBySeqNo) {
    public StoreUpdate(AppliedState state, @Nullable Batch batch) {
        this(state, batch, Map.of());
    }
}
