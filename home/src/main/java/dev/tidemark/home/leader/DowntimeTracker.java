package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.catalog.ReplacementPolicy.Liveness;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Measures for how long one region's relays have reported each of its nodes as down, in one term. Time counts only while a majority of the
 * voting relays reports and all of them agree, so neither a region that is cut off nor an earlier term adds any. Not thread-safe.
 */
final class DowntimeTracker {
    private static final int MAJORITY = Topology.VOTING_RELAY_COUNT / 2 + 1;

    private record ReceivedReport(RegionReport report, long nanoTime) {}

    private final long reportTimeoutNanos;
    private final Map<String, ReceivedReport> reportsByRelay = new HashMap<>();

    /** An entry stays until its node has recovered, so that a node which keeps crashing during its start expires too. */
    private final Map<String, Duration> downtimes = new HashMap<>();

    private long lastReportNanos;

    DowntimeTracker(Duration reportTimeout) {
        reportTimeoutNanos = reportTimeout.toNanos();
    }

    void addReport(RegionReport report, Topology topology, long nowNanos) {
        // The earlier reports describe the time until now, unless they have timed out.
        List<RegionReport> reports = listRecentReports(topology, report.status().region(), nowNanos);
        Duration elapsed = Duration.ofNanos(nowNanos - lastReportNanos);
        listDownNodes(reports).forEach(node -> downtimes.merge(node, elapsed, Duration::plus));
        downtimes.keySet().retainAll(report.status().unavailableNodes());
        reportsByRelay.put(report.status().relayNode(), new ReceivedReport(report, nowNanos));
        lastReportNanos = nowNanos;
    }

    Liveness assessLiveness(Topology topology, String region, Duration replaceAfter, long nowNanos) {
        List<RegionReport> reports = listRecentReports(topology, region, nowNanos);
        return new Liveness(
                listDownNodes(reports).stream()
                        .filter(node ->
                                downtimes.getOrDefault(node, Duration.ZERO).compareTo(replaceAfter) >= 0)
                        .collect(Collectors.toSet()),
                topology.nodes().stream()
                        .filter(node -> node.region().equals(region))
                        .map(NodeSpec::name)
                        .filter(node -> reports.stream()
                                        .filter(report -> !report.downNodes().contains(node))
                                        .count()
                                >= MAJORITY)
                        .collect(Collectors.toSet()));
    }

    private static List<String> listDownNodes(List<RegionReport> reports) {
        return reports.size() < MAJORITY
                ? List.of()
                : reports.getFirst().downNodes().stream()
                        .filter(node -> reports.stream()
                                .allMatch(report -> report.downNodes().contains(node)))
                        .toList();
    }

    private List<RegionReport> listRecentReports(Topology topology, String region, long nowNanos) {
        return topology.listVotingRelays(region).stream()
                .map(reportsByRelay::get)
                .filter(Objects::nonNull)
                .filter(received -> nowNanos - received.nanoTime() <= reportTimeoutNanos)
                .map(ReceivedReport::report)
                .toList();
    }
}
