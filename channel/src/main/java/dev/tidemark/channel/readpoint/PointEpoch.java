package dev.tidemark.channel.readpoint;

import dev.tidemark.core.catalog.History;

/** The highest point that a relay has seen in any register together with its epoch, which shows the history that the region serves. */
record PointEpoch(long seqNo, long epochId) {
    static final PointEpoch NONE = new PointEpoch(0, 0);

    PointEpoch raiseTo(EpochTick value) {
        return value.epochId() != 0 && value.tick().seqNo() > seqNo
                ? new PointEpoch(value.tick().seqNo(), value.epochId())
                : this;
    }

    /** Returns whether {@code history}, known through {@code knownSeqNo}, has passed this point without its epoch or a re-seed. */
    boolean conflictsWith(History history, long knownSeqNo) {
        return seqNo > history.reseedSeqNo() && seqNo <= knownSeqNo && !belongsTo(history);
    }

    /** Returns whether this point or a re-seed follows each restore and possible rollback of {@code history}, known through {@code knownSeqNo}. */
    boolean hasPassedRestores(History history, long knownSeqNo) {
        long restoreSeqNo = history.findPossibleRestoreSeqNo(knownSeqNo);
        return restoreSeqNo <= history.reseedSeqNo() || (seqNo >= restoreSeqNo && belongsTo(history));
    }

    private boolean belongsTo(History history) {
        return history.findEpochId(seqNo) == epochId;
    }
}
