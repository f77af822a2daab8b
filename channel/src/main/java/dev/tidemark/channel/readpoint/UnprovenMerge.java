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
 * position is the safe bound. A region that is cut off or far behind must answer after a power loss too, so the result becomes a bound
 * after {@link #TIMEOUT}, unless an index node, a gateway or home knows a later point. {@code models/unproven_merge.pml} checks the rules.
 *
 * <p>Only the first evidence of each source counts, because a later one may name a point that the peers have published since. Confined to
 * the loop.
 */
final class UnprovenMerge {
    /** Exceeds an election of home's leader and a short catch-up. */
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** {@code pointSeqNo} is null if the leader has had no report of the region. */
    private record HomeEvidence(@Nullable Long pointSeqNo) {}

    private final EventLoop loop;
    private final Map<Address, Long> servedSeqNosByNode = new HashMap<>();
    private @Nullable HomeEvidence homeEvidence;
    private @Nullable Long mergedSeqNo;
    private long deadlineNanos;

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

    /** Without a {@code reportedPointSeqNo}, the disks may have any age, so the timeout does not end while home can give a bound. */
    void addHomeReply(@Nullable Long reportedPointSeqNo, boolean canReachHomePosition) {
        if (homeEvidence == null) {
            homeEvidence = new HomeEvidence(reportedPointSeqNo);
        }
        if (homeEvidence.pointSeqNo() == null && canReachHomePosition) {
            restartTimeout();
        }
    }

    /** Returns the result of the merge once the timeout has ended, unless a later point is known. */
    OptionalLong findBound() {
        Long seqNo = mergedSeqNo;
        return seqNo != null && loop.getNanoTime() - deadlineNanos >= 0 && seqNo >= getHighestKnownSeqNo()
                ? OptionalLong.of(seqNo)
                : OptionalLong.empty();
    }

    private long getHighestKnownSeqNo() {
        Long reportedSeqNo = homeEvidence == null ? null : homeEvidence.pointSeqNo();
        return servedSeqNosByNode.values().stream().reduce(reportedSeqNo == null ? 0 : reportedSeqNo, Math::max);
    }

    private void restartTimeout() {
        deadlineNanos = loop.getNanoTime() + TIMEOUT.toNanos();
    }
}
