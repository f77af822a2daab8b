package dev.tidemark.index.store;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Tick;
import org.jspecify.annotations.Nullable;

/**
 * Describes the documents of a snapshot or a commit.
 *
 * @param tick the applied position
 * @param history identifies the records through {@code tick}
 * @param exactFromSeqNo the first exact tick after the latest backfill or peer copy, or 0
 * @param backfill null if the documents are the exact state at {@code tick}
 * @param unindexedDocumentError names the first document that was stored unindexed
 * @param definitionSeqNo that of the index at {@code tick}, which selects the layout
 */
public record ShardState(
        Tick tick,
        History history,
        long exactFromSeqNo,
        @Nullable BackfillProgress backfill,
        @Nullable String unindexedDocumentError,
        long definitionSeqNo) {
    /** For an index whose definition has changed only by rebuilds. */
    public ShardState(
            Tick tick,
            History history,
            long exactFromSeqNo,
            @Nullable BackfillProgress backfill,
            @Nullable String unindexedDocumentError) {
        this(tick, history, exactFromSeqNo, backfill, unindexedDocumentError, 0);
    }

    public boolean isExact() {
        return backfill == null;
    }

    public long getSeqNo() {
        return tick.seqNo();
    }
}
