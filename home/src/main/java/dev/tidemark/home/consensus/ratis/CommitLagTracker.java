package dev.tidemark.home.consensus.ratis;

import dev.tidemark.home.consensus.ratis.MemberGuard.LeaderCommit;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a member has applied all that its leader had committed a short time ago. One that has not cannot stand
 * in for a failed member: a new leader commits nothing until a majority holds its whole log. Not thread-safe.
 */
final class CommitLagTracker {
    /** Outlasts an election, in which no leader reports a commit index. */
    private static final int MAX_LAG_TIMEOUT_COUNT = 3;

    private final Supplier<Duration> electionTimeout;
    private @Nullable LeaderCommit target;
    private @Nullable LeaderCommit reached;

    CommitLagTracker(Supplier<Duration> electionTimeout) {
        this.electionTimeout = electionTimeout;
    }

    boolean pollCurrent(LeaderCommit newest, long appliedIndex, long nowNanos) {
        if (appliedIndex >= newest.index()) {
            reached = newest;
            target = newest;
        } else if (target == null || appliedIndex >= target.index()) {
            reached = target;
            target = newest;
        }
        return reached != null && isRecent(reached, nowNanos);
    }

    boolean isRecent(LeaderCommit commit, long nowNanos) {
        return nowNanos - commit.receivedNanos() < electionTimeout.get().toNanos() * MAX_LAG_TIMEOUT_COUNT;
    }
}
