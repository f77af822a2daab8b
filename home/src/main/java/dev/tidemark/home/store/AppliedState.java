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
 */
public record AppliedState(LogPosition position, long seqNo, Tick tick, Catalog catalog) {
    public static AppliedState createEmpty(Topology topology) {
        return new AppliedState(LogPosition.NONE, 0, Tick.ZERO, Catalog.createEmpty(topology));
    }
}
