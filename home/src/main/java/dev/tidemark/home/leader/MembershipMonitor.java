package dev.tidemark.home.leader;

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
import dev.tidemark.home.catalog.MembershipEditor;
import dev.tidemark.home.catalog.RegionReconciler;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.protocol.home.GetNodesRequest.NodeList;
import dev.tidemark.protocol.home.GetNodesRequest.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Advances drains and shard moves on the regions' reports, and describes the nodes. Confined to the loop. */
final class MembershipMonitor {
    /** A plan visits every shard of a region, on the sequencer's thread. */
    private static final Duration PLAN_INTERVAL = Duration.ofMillis(250);

    private final EventLoop loop;
    private final ReplicatedLog log;
    private final RegionMonitor regions;
    private final MemberVersions versions;
    private final int maxMoveCount;
    private final Map<String, Long> planNanosByRegion = new HashMap<>();

    MembershipMonitor(LeaderTerm term, RegionMonitor regions) {
        this.loop = term.loop();
        this.log = term.log();
        this.regions = regions;
        versions = term.memberVersions();
        maxMoveCount = term.settings().get(HomeSettings.MAX_CONCURRENT_MOVES);
    }

    /** Returns the catalog after the step that the report calls for. */
    Catalog evaluateReport(RegionStatus status, CatalogEditor editor) {
        Long planNanos = planNanosByRegion.get(status.region());
        if (planNanos != null && loop.getNanoTime() - planNanos < PLAN_INTERVAL.toNanos()) {
            return editor.catalog();
        }
        planNanosByRegion.put(status.region(), loop.getNanoTime());
        return new RegionReconciler(editor, status).planStep(maxMoveCount);
    }

    NodeList describeNodes(CatalogEditor editor) {
        return new NodeList(
                editor.catalog().topology().nodes().stream()
                        .map(node -> describeNode(editor, node))
                        .toList(),
                editor.catalog().clusterVersion(),
                editor.catalog().supports(ClusterVersion.LATEST)
                        ? List.of()
                        : versions.listAwaitedNodes(editor.catalog().topology(), ClusterVersion.LATEST));
    }

    Catalog removeNode(CatalogEditor editor, String node) {
        if (isLeavingGroup(editor.catalog().topology(), node)) {
            throw ApiException.illegalArgument(
                    "node [" + node + "] is still leaving the Raft group; remove it once [safe_to_stop] is true");
        }
        return new MembershipEditor(editor).removeNode(node);
    }

    /** The drained state starts a log node's removal from Raft. Until that has ended, a restart needs its answer. */
    private boolean isLeavingGroup(Topology topology, String node) {
        return topology.getState(node) == NodeState.DRAINED
                && topology.getNode(node).hasRole(Role.LOG)
                && !log.hasLeftGroup(node);
    }

    private NodeStatus describeNode(CatalogEditor editor, NodeSpec node) {
        Topology topology = editor.catalog().topology();
        Integer buildNumber = versions.findBuildNumber(node.name()).orElse(null);
        if (isLeavingGroup(topology, node.name())) {
            return new NodeStatus(
                    node, NodeState.DRAINING, null, false, 0, "it is leaving the Raft group", buildNumber);
        }
        NodeState state = topology.getState(node.name());
        Optional<RegionReconciler> report = regions.findRecentStatus(node.region())
                .filter(_ -> state != NodeState.DRAINED)
                .map(status -> new RegionReconciler(editor, status))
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
                buildNumber);
    }
}
