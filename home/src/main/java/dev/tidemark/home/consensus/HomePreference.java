package dev.tidemark.home.consensus;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Decides when a leader outside the home region hands over to a log node of that region. Not thread-safe. */
final class HomePreference {
    /** For this long, some node of home must have been able to lead. */
    private static final Duration RETURN_DELAY = Duration.ofSeconds(5);

    /** Each return doubles the delay, because a home that keeps failing stops the writes each time. It is reset after this period. */
    private static final Duration BACKOFF_PERIOD = Duration.ofMinutes(5);

    private static final int MAX_BACKOFF_FACTOR = 16;

    private final ResourceDelays tolerance;
    private final StallTimer eligibilityTimer = new StallTimer();
    private List<String> lastHomeNodes = List.of();
    private int backoffFactor = 1;
    private long returnNanos;

    HomePreference(Duration electionTimeout) {
        tolerance = ResourceDelays.computeTolerance(electionTimeout);
    }

    /** Call it at each poll, on followers too. A planned move is no failure, so it resets the delay. */
    void observeHomeNodes(List<String> homeNodes, long nowNanos) {
        if (!homeNodes.equals(lastHomeNodes) || nowNanos - returnNanos > BACKOFF_PERIOD.toNanos()) {
            backoffFactor = 1;
        }
        lastHomeNodes = homeNodes;
    }

    /** Returns the candidates to one of which {@code leaderNode}, which has {@code delays}, must hand over, if any. */
    List<String> pollSuccessors(
            String leaderNode,
            long term,
            ResourceDelays delays,
            Map<String, DelayReport> reportsByCandidate,
            long nowNanos) {
        // A slow successor would hand back.
        List<String> successors = reportsByCandidate.entrySet().stream()
                .filter(entry -> lastHomeNodes.contains(entry.getKey())
                        && !entry.getValue()
                                .current()
                                .raiseTo(entry.getValue().asLeader())
                                .isSlowerThan(delays, tolerance))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        Long eligibleTerm = successors.isEmpty() || lastHomeNodes.contains(leaderNode) ? null : term;
        if (!eligibilityTimer.pollStalled(eligibleTerm, RETURN_DELAY.multipliedBy(backoffFactor), nowNanos)) {
            return List.of();
        }
        returnNanos = nowNanos;
        backoffFactor = Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR);
        return successors;
    }
}
