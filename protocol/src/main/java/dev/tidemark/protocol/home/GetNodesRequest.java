package dev.tidemark.protocol.home;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the state of every node. Idempotent. */
public record GetNodesRequest() implements Request<GetNodesRequest.NodeList> {
    /** The nodes in the order of the topology. */
    public record NodeList(List<NodeStatus> nodes) {}

    /**
     * One node.
     *
     * @param available whether it is up and has recovered; null if it is drained or its region does not report
     * @param replicaCount the replicas that the catalog places on it
     * @param drainBlocker why a draining node is not drained yet
     */
    public record NodeStatus(
            NodeSpec spec,
            NodeState state,
            @Nullable Boolean available,
            boolean votingRelay,
            int replicaCount,
            @Nullable String drainBlocker) {}

    @Override
    public Class<NodeList> getResponseType() {
        return NodeList.class;
    }
}
