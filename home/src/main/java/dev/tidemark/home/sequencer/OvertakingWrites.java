package dev.tidemark.home.sequencer;

/**
 * The writes of other requests that one request has found on its documents, after the position of its lease. The request waits for a
 * later lease only once: every renewal is a round trip old, so a wait for each write would starve it.
 */
final class OvertakingWrites {
    private long lastSeqNo;
    private long awaitedSeqNo;

    void recordWrite(long seqNo) {
        lastSeqNo = Math.max(lastSeqNo, seqNo);
    }

    long getLastSeqNo() {
        return lastSeqNo;
    }

    boolean hasWriteAfter(long seqNo) {
        return lastSeqNo > seqNo;
    }

    /** Returns the position of the only write that the request waits for: the last recorded one at the first call. */
    long selectAwaitedSeqNo() {
        if (awaitedSeqNo == 0) {
            awaitedSeqNo = lastSeqNo;
        }
        return awaitedSeqNo;
    }
}
