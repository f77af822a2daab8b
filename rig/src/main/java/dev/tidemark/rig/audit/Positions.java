package dev.tidemark.rig.audit;

import java.util.List;

/** Translates real time into bounds on the position in the home log. Immutable. */
final class Positions {
    private final RunningMaximum<Write> acknowledgedWrites;
    private final RunningMaximum<Read> returnedWatermarks;

    /** Keys and values are negated, which makes it the minimum over later writes. */
    private final RunningMaximum<Write> laterWrites;

    Positions(History history) {
        List<Write> saved = history.writes().stream().filter(Write::isSaved).toList();
        acknowledgedWrites = new RunningMaximum<>(saved, write -> write.call().receivedNanos(), Write::seqNo);
        returnedWatermarks = new RunningMaximum<>(
                history.listLabelledReads(), read -> read.call().receivedNanos(), Read::getWatermark);
        laterWrites = new RunningMaximum<>(saved, write -> -write.call().sentNanos(), write -> -write.seqNo());
    }

    /** Returns the highest position of a write that was acknowledged before {@code nanos}, or 0. */
    long getAcknowledgedSeqNo(long nanos) {
        return acknowledgedWrites.getValueBefore(nanos, 0);
    }

    /** Returns a position that was committed before {@code call} was sent. */
    long getLowerBound(Call call) {
        return Math.max(getAcknowledgedSeqNo(call.sentNanos()), returnedWatermarks.getValueBefore(call.sentNanos(), 0));
    }

    /** Returns the last position that a write of unknown outcome can take. Without a response there is no bound. */
    long getExpiryBound(Call call) {
        long expiryNanos = call.receivedNanos() + WriteClient.WRITE_TIMEOUT.toNanos();
        return call.status() == Call.NO_RESPONSE
                ? Long.MAX_VALUE
                : -laterWrites.getValueBefore(-expiryNanos, -Long.MAX_VALUE) - 1;
    }

    /** Returns a position that the log had not passed when the response to {@code call} arrived. */
    long getUpperBound(Call call) {
        return -laterWrites.getValueBefore(-call.receivedNanos(), -Long.MAX_VALUE) - 1;
    }
}
