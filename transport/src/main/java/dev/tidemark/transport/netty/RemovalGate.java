package dev.tidemark.transport.netty;

import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.Topology;
import dev.tidemark.transport.netty.Frame.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Stops the frames from and to removed nodes, whose certificates are still valid. Such a node may only ask for the topology, from which a
 * replaced home learns that it must stop, and receive the replies to its earlier requests. Thread-safe.
 *
 * @param authenticatesPeers false without TLS, where any process can claim any name
 */
record RemovalGate(Membership membership, boolean authenticatesPeers) {
    private static final String TOPOLOGY_REQUEST_TYPE = "TopologyRequest";

    /** Returns why {@code frame}, which the authenticated {@code peerName} has sent, must be dropped, or null. */
    @Nullable
    String findReceiveRefusal(String peerName, Frame frame) {
        Topology topology = membership.getTopology();
        if (!authenticatesPeers
                || topology.removedNodes().isEmpty()
                || (frame.kind() == Kind.REQUEST
                        && frame.isAtDestination()
                        && frame.type().equals(TOPOLOGY_REQUEST_TYPE))) {
            return null;
        }
        // A forwarder may not know of the removal yet.
        String sender = topology.isRemoved(peerName) ? peerName : frame.path().getFirst();
        return topology.isRemoved(sender) ? describeRemoval(sender) : null;
    }

    /** Returns why {@code frame} must not leave for its current node, or null. */
    @Nullable
    String findSendRefusal(Frame frame) {
        return !frame.isReply() && refusesNode(frame.getCurrentNode()) ? describeRemoval(frame.getCurrentNode()) : null;
    }

    boolean refusesNode(String node) {
        return authenticatesPeers && membership.getTopology().isRemoved(node);
    }

    private static String describeRemoval(String node) {
        return "node [" + node + "] has been removed from the cluster; add it again, or use another name";
    }
}
