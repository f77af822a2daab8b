package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.MemberVersions;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.HomeMove;
import dev.tidemark.home.catalog.MembershipEditor;
import dev.tidemark.home.catalog.RegionCapacity;
import dev.tidemark.home.catalog.RegionReconciler;
import dev.tidemark.home.catalog.ReplacementPolicy;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.protocol.home.GetNodesRequest.NodeList;
import dev.tidemark.protocol.home.GetNodesRequest.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances drains, replacements and shard moves on the regions' reports, and describes the nodes. Confined to the loop. */
final class MembershipMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipMonitor.class);

    /** A plan visits every shard of a region, on the sequencer's thread. */
    private static final Duration PLAN_INTERVAL = Duration.ofMillis(250);

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final RegionMonitor regions;
    private final MemberVersions versions;
    private final int maxMoveCount;
    private final int maxReplicasPerNode;
    private final Duration configuredReplaceAfter;
    private final Map<String, DowntimeTracker> downtimesByRegion = new HashMap<>();
    private final Map<String, Long> planNanosByRegion = new HashMap<>();
    private final Map<String, Long> storedTopologySeqNosByRelay = new HashMap<>();
    private List<String> logNodes = List.of();

    /** A catalog since which {@link #logNodes} has not changed. */
    private long logNodesSeqNo;

    MembershipMonitor(LeaderTerm term, RegionMonitor regions) {
        this.loop = term.loop();
        this.log = term.log();
        this.regions = regions;
        versions = term.memberVersions();
        maxMoveCount = term.settings().get(HomeSettings.MAX_CONCURRENT_MOVES);
        maxReplicasPerNode = term.settings().get(HomeSettings.MAX_REPLICAS_PER_NODE);
        configuredReplaceAfter = term.settings().get(HomeSettings.REPLACE_AFTER);
    }

    /** Returns the catalog after the step that the report calls for. */
    Catalog evaluateReport(RegionReport report, CatalogEditor editor) {
        RegionStatus status = report.status();
        storedTopologySeqNosByRelay.put(status.relayNode(), report.storedTopologySeqNo());
        DowntimeTracker downtimes = downtimesByRegion.computeIfAbsent(
                status.region(), _ -> new DowntimeTracker(regions.getReportTimeout()));
        downtimes.addReport(report, editor.catalog().topology(), loop.getNanoTime());
        Long planNanos = planNanosByRegion.get(status.region());
        if (planNanos != null && loop.getNanoTime() - planNanos < PLAN_INTERVAL.toNanos()) {
            return editor.catalog();
        }
        planNanosByRegion.put(status.region(), loop.getNanoTime());
        HomeMove.GroupStatus group = describeGroup(editor.catalog());
        RegionReconciler reconciler = new RegionReconciler(editor, status, group.unavailableNodes());
        RegionCapacity capacity =
                new RegionCapacity(report.diskUsages(), report.searchDelayMicros(), maxReplicasPerNode);
        return new HomeMove(editor)
                .planStep(group)
                .or(() -> reconciler.isReportCurrent()
                        ? planReplacement(editor, status, group, downtimes)
                        : Optional.empty())
                .orElseGet(() -> reconciler.planStep(capacity, maxMoveCount));
    }

    private Optional<Catalog> planReplacement(
            CatalogEditor editor, RegionStatus status, HomeMove.GroupStatus group, DowntimeTracker downtimes) {
        Catalog catalog = editor.catalog();

        Topology topology = catalog.topology();
        Duration replaceAfter = catalog.settings().getOrDefault(HomeSettings.REPLACE_AFTER, configuredReplaceAfter);
        Optional<Topology> step = new ReplacementPolicy(topology, editor.seqNo(), status, group)
                .planStep(downtimes.assessLiveness(topology, status.region(), replaceAfter, loop.getNanoTime()));
        step.ifPresent(next -> LOG.info(
                "the lost nodes are now {}, the voting relays of region [{}] {}, and the log nodes {}",
                next.lostNodes(),
                status.region(),
                next.listVotingRelays(status.region()),
                next.listLogNodes()));
        return step.map(next -> catalog.withSeqNo(editor.seqNo()).withTopology(next));
    }

    NodeList describeNodes(CatalogEditor editor) {
        HomeMove.GroupStatus group = describeGroup(editor.catalog());
        return new NodeList(
                editor.catalog().topology().nodes().stream()
                        .map(node -> describeNode(editor, group, node))
                        .toList(),
                editor.catalog().clusterVersion(),
                editor.catalog().supports(ClusterVersion.LATEST)
                        ? List.of()
                        : versions.listAwaitedNodes(editor.catalog().topology(), ClusterVersion.LATEST),
                new HomeMove(editor).findBlocker(group).orElse(null));
    }

    /** Returns the nodes that a recent report of the region of {@code node} shows as down, or none without a report. */
    List<String> listDownNodes(Topology topology, String node) {
        return topology.findRegion(node)
                .flatMap(regions::findRecentStatus)
                .map(RegionStatus::unavailableNodes)
                .orElse(List.of());
    }

    /** Returns the log nodes without a vote, and then those that are reported as down in the region of {@code node}. */
    List<String> listNonWorkingLogNodes(Topology topology, String node) {
        return Stream.concat(
                        topology.listLogNodes().stream().filter(logNode -> !log.isMember(logNode)),
                        listDownNodes(topology, node).stream())
                .toList();
    }

    List<String> listWorkingLogNodes() {
        return log.listWorkingMembers();
    }

    Catalog removeNode(CatalogEditor editor, String node) {
        if (describeGroup(editor.catalog()).leavingNodes().contains(node)) {
            throw ApiException.illegalArgument(
                    "node [" + node + "] is still leaving the Raft group; remove it once [safe_to_stop] is true");
        }
        return new MembershipEditor(editor).removeNode(node);
    }

    /** The region's nodes may stop at once, so the Raft group must already work without them. */
    Catalog removeRegion(CatalogEditor editor, String region) {
        Catalog next = new MembershipEditor(editor).removeRegion(region);
        Topology topology = editor.catalog().topology();
        HomeMove.GroupStatus group = describeGroup(editor.catalog());
        List<String> workingNodes = Stream.concat(
                        topology.listLogNodes().stream()
                                .filter(node -> regions.isReachable(region) || node.equals(group.leaderNode())),
                        group.leavingNodes().stream())
                .filter(node -> topology.getNode(node).region().equals(region))
                .toList();
        if (!workingNodes.isEmpty()) {
            throw ApiException.illegalArgument(
                    "cannot remove region [" + region + "] while its log nodes " + workingNodes
                            + " take part in the Raft group; remove them first, or stop the region if it has fewer than half of the log nodes");
        }
        return next;
    }

    /** A node's removal from Raft starts once it is drained or a spare. Until that has ended, a restart needs its answer. */
    private HomeMove.GroupStatus describeGroup(Catalog catalog) {
        Topology topology = catalog.topology();
        if (!topology.listLogNodes().equals(logNodes)) {
            logNodes = topology.listLogNodes();
            logNodesSeqNo = catalog.seqNo();
        }
        List<String> unavailableNodes = new ArrayList<>();
        List<String> leavingNodes = new ArrayList<>();
        for (NodeSpec node : topology.nodes()) {
            if (topology.servesAs(node, Role.LOG)) {
                if (!isAvailable(node)) {
                    unavailableNodes.add(node.name());
                }
            } else if (node.hasRole(Role.LOG) && !log.hasLeftGroup(node.name())) {
                leavingNodes.add(node.name());
            }
        }
        List<String> outdatedRegions = topology.listRegions().stream()
                .filter(region -> !hasStoredLogNodes(topology.listVotingRelays(region)))
                .toList();
        return new HomeMove.GroupStatus(
                log.findLeader().orElse(""),
                unavailableNodes,
                leavingNodes,
                outdatedRegions,
                logNodes.stream().filter(log::hasLeftGroup).toList());
    }

    private boolean hasStoredLogNodes(List<String> votingRelays) {
        long storedCount = votingRelays.stream()
                .filter(relay -> storedTopologySeqNosByRelay.getOrDefault(relay, 0L) >= logNodesSeqNo)
                .count();
        return 2 * storedCount > votingRelays.size();
    }

    /** A relay that lacks the catalog of a new log node would not list it as unavailable. */
    private boolean isAvailable(NodeSpec node) {
        return regions.findRecentStatus(node.region())
                .filter(status -> status.link().receivedSeqNo() >= logNodesSeqNo
                        && !status.unavailableNodes().contains(node.name()))
                .isPresent();
    }

    private NodeStatus describeNode(CatalogEditor editor, HomeMove.GroupStatus group, NodeSpec node) {
        Topology topology = editor.catalog().topology();
        Integer buildNumber = versions.findBuildNumber(node.name()).orElse(null);
        if (topology.getState(node.name()) == NodeState.DRAINED
                && group.leavingNodes().contains(node.name())) {
            return new NodeStatus(
                    node,
                    NodeState.DRAINING,
                    null,
                    false,
                    0,
                    "it is leaving the Raft group",
                    buildNumber,
                    false,
                    false);
        }
        NodeState state = topology.getState(node.name());
        Optional<RegionReconciler> report = regions.findRecentStatus(node.region())
                .filter(_ -> state != NodeState.DRAINED)
                .map(status -> new RegionReconciler(editor, status, group.unavailableNodes()))
                .filter(RegionReconciler::isReportCurrent);
        return new NodeStatus(
                node,
                state,
                report.map(found -> !found.status().unavailableNodes().contains(node.name()))
                        .orElse(null),
                topology.listVotingRelays(node.region()).contains(node.name()),
                RegionReconciler.countPlacedReplicas(editor.catalog(), node),
                state == NodeState.DRAINING
                        ? report.flatMap(found -> found.findDrainBlocker(node))
                                .orElse("the leader waits for a report of region [" + node.region() + "]")
                        : null,
                buildNumber,
                topology.isSpareLogNode(node.name()),
                topology.isLost(node.name()));
    }
}
