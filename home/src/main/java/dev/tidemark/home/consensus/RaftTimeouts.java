package dev.tidemark.home.consensus;

import dev.tidemark.channel.stream.RunningMinimum;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.ConsensusSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Extends the timeouts of the log by the longest round trip to a log node of another region. A round trip is the minimum of the
 * recent samples, so a queue does not count. Without such nodes, every timeout is as configured. Thread-safe.
 */
public final class RaftTimeouts {
    private final Duration configuredElectionTimeout;
    private final Map<String, RunningMinimum> samplesByNode = new HashMap<>();
    private final Map<String, Duration> roundTripsByNode = new HashMap<>();
    private volatile Duration longestRoundTrip = Duration.ZERO;

    public RaftTimeouts(Settings settings) {
        configuredElectionTimeout = settings.get(ConsensusSettings.ELECTION_TIMEOUT);
    }

    /** Records a round trip to {@code node}, which is in another region. */
    public synchronized void addSample(String node, long roundTripNanos, long nowNanos) {
        long minimumNanos =
                samplesByNode.computeIfAbsent(node, _ -> new RunningMinimum()).addSample(roundTripNanos, nowNanos);
        roundTripsByNode.put(node, Duration.ofNanos(minimumNanos));
        updateLongestRoundTrip();
    }

    /** A node that is down keeps its last round trip for as long as it is among {@code logNodes}. */
    public synchronized void retainNodes(List<String> logNodes) {
        samplesByNode.keySet().retainAll(logNodes);
        roundTripsByNode.keySet().retainAll(logNodes);
        updateLongestRoundTrip();
    }

    /** Returns zero for a node without a sample. */
    public synchronized Duration getRoundTrip(String node) {
        return roundTripsByNode.getOrDefault(node, Duration.ZERO);
    }

    public Duration getConfiguredElectionTimeout() {
        return configuredElectionTimeout;
    }

    public Duration getElectionTimeout() {
        return extendTimeout(configuredElectionTimeout);
    }

    /** Returns the timeout for an exchange of one round trip that has {@code localTimeout} inside a region. */
    public Duration extendTimeout(Duration localTimeout) {
        return localTimeout.plus(longestRoundTrip);
    }

    private void updateLongestRoundTrip() {
        longestRoundTrip = roundTripsByNode.values().stream()
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }
}
