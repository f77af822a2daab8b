package dev.tidemark.home.consensus.member;

import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.StatusRound;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node that cannot read a file may discard its data. The error may be transient and the data intact, so it
 * must have lasted, and a majority without this node must hold every entry that this node can hold. One instance covers
 * one period in which the node takes no part in Raft. Not thread-safe.
 */
final class ReadErrorMonitor {
    /** How long the other nodes must have held the entries. It far exceeds a sync, which a status does not wait for. */
    static final Duration DISCARD_DELAY = Duration.ofSeconds(10);

    /** The first status of a working leader. Its log included every entry committed until then. */
    private @Nullable MemberStatus firstLeaderStatus;

    private long redundantSinceNanos;
    private boolean redundant;

    /** Records {@code round}, which began after a failed read, and returns whether the data may be discarded. */
    boolean pollDiscardable(StatusRound round, long nowNanos) {
        boolean wasRedundant = redundant;
        redundant = isReplicatedWithoutThisNode(round);
        if (!wasRedundant) {
            redundantSinceNanos = nowNanos;
        }
        return redundant && nowNanos - redundantSinceNanos >= DISCARD_DELAY.toNanos();
    }

    private boolean isReplicatedWithoutThisNode(StatusRound round) {
        Optional<MemberStatus> leader = round.findWorkingLeader();
        if (leader.isEmpty()) {
            return false;
        }
        if (firstLeaderStatus == null || !firstLeaderStatus.sharesGroupWith(leader.get())) {
            firstLeaderStatus = leader.get();
        }
        LogPosition target = firstLeaderStatus.lastPosition();
        List<MemberStatus> holders = round.answers().stream()
                .filter(answer -> answer.lastPosition().compareTo(target) >= 0)
                .toList();
        return new StatusRound(holders).hasActiveMajority(leader.get().members());
    }
}
