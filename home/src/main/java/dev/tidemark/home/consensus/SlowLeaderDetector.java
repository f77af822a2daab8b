package dev.tidemark.home.consensus;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Detects a leader that makes progress, but much more slowly than a follower would (journal/slow-leader.md). A follower has less
 * work, so its delays predict nothing once it has been slow only as the leader. Not thread-safe.
 */
final class SlowLeaderDetector {
    /** For this many election timeouts after a handover, both nodes' delays may still be those of its backlog. */
    private static final int SETTLING_TIMEOUT_COUNT = 5;

    private static final Duration LEADER_DELAY_RETENTION = Duration.ofMinutes(2);
    private static final Duration LOAD_DELAY_RETENTION = Duration.ofMinutes(10);

    /** Each handover doubles the time for which this node must be slow. It is reset after this period times that factor. */
    private static final Duration BACKOFF_PERIOD = Duration.ofSeconds(30);

    private static final int MAX_BACKOFF_FACTOR = 32;

    private final ResourceDelays tolerance;
    private final Duration slowTimeout;
    private final long settlingNanos;
    private final StallTimer slowTimer = new StallTimer();
    private final StallTimer healthyTimer = new StallTimer();
    private int backoffFactor = 1;
    private long handoverNanos;
    private volatile ResourceDelays leaderDelays = ResourceDelays.NONE;
    private long term = -1;
    private long termStartNanos;
    private long lastHealthyTerm = -1;

    /** The delays that have moved to this node with the leadership, and so are caused by the load. */
    private ResourceDelays loadDelays = ResourceDelays.NONE;

    SlowLeaderDetector(Duration electionTimeout) {
        tolerance = ResourceDelays.computeTolerance(electionTimeout);
        slowTimeout = electionTimeout.multipliedBy(3).dividedBy(2);
        settlingNanos = SETTLING_TIMEOUT_COUNT * electionTimeout.toNanos();
    }

    /** See {@link DelayReport#asLeader}. Thread-safe. */
    ResourceDelays getLeaderDelays() {
        return leaderDelays;
    }

    /** Records the {@code delays} of this node while it does not lead. */
    void recordFollowerDelays(ResourceDelays delays, long nowNanos) {
        long elapsedNanos = nowNanos - handoverNanos;
        // A fault that shows on a follower too needs no memory, because its end will show as well.
        boolean remainsSlow =
                elapsedNanos > settlingNanos && elapsedNanos < 2 * settlingNanos && !delays.isWithin(tolerance);
        if (remainsSlow || elapsedNanos > LEADER_DELAY_RETENTION.toNanos()) {
            leaderDelays = ResourceDelays.NONE;
        }
    }

    /** Records the {@code delays} of the leader of {@code ledTerm}, and returns the candidates to one of which it must hand over, if any. */
    List<String> pollSuccessors(
            long ledTerm, ResourceDelays delays, Map<String, DelayReport> reportsByCandidate, long nowNanos) {
        if (ledTerm != term) {
            term = ledTerm;
            termStartNanos = nowNanos;
            loadDelays = ResourceDelays.NONE;
        }
        if (nowNanos - handoverNanos > BACKOFF_PERIOD.toNanos() * backoffFactor) {
            backoffFactor = 1;
        }
        updateLoadDelays(delays, reportsByCandidate.values(), nowNanos);
        List<String> successors = reportsByCandidate.entrySet().stream()
                .filter(entry -> isFaster(entry.getValue(), delays))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        Long slowTerm = successors.isEmpty() || nowNanos - termStartNanos < settlingNanos ? null : term;
        if (!slowTimer.pollStalled(slowTerm, slowTimeout.multipliedBy(backoffFactor), nowNanos)) {
            return List.of();
        }
        handoverNanos = nowNanos;
        leaderDelays = delays;
        backoffFactor = Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR);
        return successors;
    }

    private void updateLoadDelays(ResourceDelays delays, Collection<DelayReport> reports, long nowNanos) {
        if (healthyTimer.pollStalled(
                delays.isWithin(tolerance) ? term : null, Duration.ofNanos(settlingNanos), nowNanos)) {
            lastHealthyTerm = term;
        }
        if (lastHealthyTerm == term || nowNanos - termStartNanos > LOAD_DELAY_RETENTION.toNanos()) {
            loadDelays = ResourceDelays.NONE;
        } else {
            loadDelays = reports.stream()
                    .filter(report -> report.asLeader().isSlowerThan(report.current(), tolerance))
                    .map(DelayReport::asLeader)
                    .reduce(loadDelays, ResourceDelays::raiseTo);
        }
    }

    private boolean isFaster(DelayReport candidate, ResourceDelays delays) {
        ResourceDelays expected = candidate.current().raiseTo(candidate.asLeader());
        return delays.isSlowerThan(expected.raiseTo(loadDelays), tolerance)
                && !expected.isSlowerThan(delays, tolerance);
    }
}
