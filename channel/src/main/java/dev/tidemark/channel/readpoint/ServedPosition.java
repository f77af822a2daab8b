package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.History;

/** The newest read point that an index node or a gateway has learnt, and the history to which it belongs. */
record ServedPosition(History history, long seqNo) {
    static final ServedPosition NONE = new ServedPosition(History.EMPTY, 0);

    /** Returns whether a log that ends at {@code headSeqNo} has yet to reach this re-seed. */
    boolean supersedes(long headSeqNo) {
        return headSeqNo < history.reseedSeqNo();
    }

    /** Returns whether a log contradicts this position, without a re-seed on either side that resolves it. */
    boolean conflictsWith(History logHistory, long headSeqNo) {
        return !supersedes(headSeqNo) && history.conflictsWith(seqNo, logHistory, headSeqNo);
    }
}
