package dev.tidemark.protocol.home;

import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the state of every node. Idempotent. */
public record GetNodesRequest() implements Request<GetNodesRequest.NodeList> {
    /**
     * The nodes in the order of the topology.
     *
     * @param awaitedNodes the members whose upgrade the next cluster version needs
     * @param homeMoveBlocker why the leadership, or a log that is moving, is not at home yet
     */
    public record NodeList(
            List<NodeStatus> nodes,
            ClusterVersion clusterVersion,
            @Nullable List<String> awaitedNodes,
            @Nullable String homeMoveBlocker) {}

    /**
     * One node.
     *
     * @param available whether it is up and has recovered; null if it is drained or its region does not report
     * @param replicaCount the replicas that the catalog places on it
     * @param drainBlocker why a draining node is not drained yet
     * @param buildNumber what it has announced to the leader, if anything
     * @param lost whether it has been down for {@code placement.replace_after}
     */
    public record NodeStatus(
            NodeSpec spec,
            NodeState state,
            @Nullable Boolean available,
            boolean votingRelay,
            int replicaCount,
            @Nullable String drainBlocker,
            @Nullable Integer buildNumber,
            boolean spareLogNode,
            boolean lost) {}

    @Override
    public Class<NodeList> getResponseType() {
        return NodeList.class;
    }
}
