package dev.tidemark.home.consensus;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects a leader that exchanges heartbeats but completes no append, while its followers could commit without it. Not
 * thread-safe.
 */
public final class LeaderStallDetector {
    /**
     * The positions of a leader.
     *
     * @param matchIndexes those of the other members that answer heartbeats
     */
    public record Progress(long term, long syncedIndex, long appliedIndex, List<Long> matchIndexes, int memberCount) {}

    private static final int SYNC_TIMEOUT_FACTOR = 4;
    private static final int COMMIT_TIMEOUT_FACTOR = 12;

    /** If every node is slow, the next leader is no faster. So each stall doubles the timeouts for this long. */
    private static final Duration BACKOFF_PERIOD = Duration.ofMinutes(1);

    private static final int MAX_BACKOFF_FACTOR = 16;

    private final Duration electionTimeout;
    private final StallTimer syncTimer = new StallTimer();
    private final StallTimer commitTimer = new StallTimer();
    private int backoffFactor = 1;
    private long lastStallNanos;

    LeaderStallDetector(Duration electionTimeout) {
        this.electionTimeout = electionTimeout;
    }

    /** Returns why the leader must hand over, if it must. {@code progress} is null while this node does not lead. */
    Optional<String> pollStall(@Nullable Progress progress, long nowNanos) {
        if (nowNanos - lastStallNanos > BACKOFF_PERIOD.toNanos() * backoffFactor / 2) {
            backoffFactor = 1;
        }
        List<Long> syncProgress = null;
        List<Long> commitProgress = null;
        if (progress != null && 2 * progress.matchIndexes().size() > progress.memberCount()) {
            List<Long> descending = progress.matchIndexes().stream()
                    .sorted(Comparator.reverseOrder())
                    .toList();
            int majorityCount = progress.memberCount() / 2 + 1;
            if (descending.get(majorityCount - 1) > progress.syncedIndex()) {
                syncProgress = List.of(progress.term(), progress.syncedIndex());
            }
            if (Math.max(progress.syncedIndex(), descending.getFirst()) > progress.appliedIndex()) {
                // A needed follower that is catching up makes progress too.
                long catchUpIndex = Math.min(descending.get(majorityCount - 2), progress.appliedIndex());
                commitProgress = List.of(progress.term(), progress.appliedIndex(), catchUpIndex);
            }
        }
        Duration syncTimeout = electionTimeout.multipliedBy((long) SYNC_TIMEOUT_FACTOR * backoffFactor);
        Duration commitTimeout = electionTimeout.multipliedBy((long) COMMIT_TIMEOUT_FACTOR * backoffFactor);
        boolean syncStalled = syncTimer.pollStalled(syncProgress, syncTimeout, nowNanos);
        if (!commitTimer.pollStalled(commitProgress, commitTimeout, nowNanos) && !syncStalled) {
            return Optional.empty();
        }
        lastStallNanos = nowNanos;
        backoffFactor = Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR);
        return Optional.of(
                syncStalled
                        ? "its disk has completed no sync for " + syncTimeout.toMillis() + " ms"
                        : "it has completed no append for " + commitTimeout.toMillis() + " ms");
    }
}
