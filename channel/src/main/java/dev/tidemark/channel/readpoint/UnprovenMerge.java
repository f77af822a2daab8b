package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The result of a merge with fewer than two complete registers. Both holders of the last point may have old or empty disks, so home's
 * position is the safe bound. A region that cannot reach that position must answer after a power loss too, so the result becomes a bound
 * after {@link #TIMEOUT} in that state, unless an index node, a gateway or home knows a later point. {@code models/unproven_merge.pml} checks
 * the rules.
 *
 * <p>Only the first evidence of each source counts, because a later one may name a point that the peers have published since. Confined to
 * the loop.
 */
final class UnprovenMerge {
    /** Exceeds an election of home's leader. */
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final EventLoop loop;
    private final Map<Address, Long> servedSeqNosByNode = new HashMap<>();
    private @Nullable Long reportedSeqNo;
    private @Nullable Long mergedSeqNo;
    private long logEndSeqNo;
    private long deadlineNanos;
    private boolean forced;

    UnprovenMerge(EventLoop loop) {
        this.loop = loop;
    }

    void startTimeout(long seqNo) {
        mergedSeqNo = seqNo;
        restartTimeout();
    }

    void addServedPosition(Address witness, long seqNo) {
        servedSeqNosByNode.putIfAbsent(witness, seqNo);
    }

    /** The operator asserts that this relay's disk is current, so neither a reply of home nor a new record restarts the timeout. */
    void applyOverride() {
        forced = true;
    }

    /**
     * The region may have passed {@code reportedPointSeqNo}, which is 0 if the leader has no report, without a further report. So the timeout
     * does not end while home can give a bound.
     */
    void addHomeReply(long reportedPointSeqNo, boolean canReachHomePosition) {
        if (reportedSeqNo == null) {
            reportedSeqNo = reportedPointSeqNo;
        }
        if (canReachHomePosition && !forced) {
            restartTimeout();
        }
    }

    /** A catch-up can fill the link's queue until every probe times out, so an increase of {@code receivedSeqNo} counts like a reply. */
    void observeLogEnd(long receivedSeqNo, boolean canReachHomePosition) {
        if (receivedSeqNo > logEndSeqNo && canReachHomePosition && !forced) {
            restartTimeout();
        }
        logEndSeqNo = receivedSeqNo;
    }

    /** Returns the result of the merge once the timeout has ended, unless a later point is known. */
    OptionalLong findBound() {
        Long seqNo = mergedSeqNo;
        return seqNo != null && loop.getNanoTime() - deadlineNanos >= 0 && seqNo >= getHighestKnownSeqNo()
                ? OptionalLong.of(seqNo)
                : OptionalLong.empty();
    }

    private long getHighestKnownSeqNo() {
        return servedSeqNosByNode.values().stream().reduce(reportedSeqNo == null ? 0 : reportedSeqNo, Math::max);
    }

    private void restartTimeout() {
        deadlineNanos = loop.getNanoTime() + TIMEOUT.toNanos();
    }
}
