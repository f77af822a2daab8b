package dev.tidemark.home.store;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.consensus.LogPosition;

/**
 * The state of the home log, apart from the documents, after the Raft entry at {@code position}.
 *
 * @param seqNo the position of the last record
 * @param tick the last tick, which may precede {@code seqNo}
 * @param epochTerm the term of the last entry with records, or 0 if it is unknown
 */
public record AppliedState(LogPosition position, long seqNo, Tick tick, Catalog catalog, long epochTerm) {
    /** Creates the state after an entry with records. */
    public AppliedState(LogPosition position, long seqNo, Tick tick, Catalog catalog) {
        this(position, seqNo, tick, catalog, position.term());
    }

    public static AppliedState createEmpty(Topology topology) {
        return new AppliedState(LogPosition.NONE, 0, Tick.ZERO, Catalog.createEmpty(topology));
    }
}
