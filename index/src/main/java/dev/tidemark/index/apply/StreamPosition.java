package dev.tidemark.index.apply;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.store.BackfillProgress;
import dev.tidemark.index.store.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Describes the documents of a writer. Unlike a {@link ShardState}, it may be between two ticks.
 *
 * @param seqNo the applied position
 * @param tick the tick at {@code seqNo}, or null if that record is not a tick
 */
public record StreamPosition(
        long seqNo,
        @Nullable Tick tick,
        History history,
        long exactFromSeqNo,
        @Nullable BackfillProgress backfill,
        long definitionSeqNo) {
    public static StreamPosition ofState(ShardState state) {
        return new StreamPosition(
                state.getSeqNo(),
                state.tick(),
                state.history(),
                state.exactFromSeqNo(),
                state.backfill(),
                state.definitionSeqNo());
    }
}
