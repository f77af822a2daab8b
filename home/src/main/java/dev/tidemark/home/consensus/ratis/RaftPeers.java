package dev.tidemark.home.consensus.ratis;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.transport.RoleContext;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.util.PeerProxyMap;
import org.apache.ratis.util.function.CheckedFunction;

/** Converts between member ids and Ratis's peers, and selects the address at which a peer is dialed. */
final class RaftPeers {
    private RaftPeers() {}

    static RaftPeer createPeer(Topology topology, MemberId id) {
        NodeSpec node = topology.getNode(id.node());
        return RaftPeer.newBuilder()
                .setId(id.toString())
                .setAddress(formatAddress(node, node.raftPort()))
                .build();
    }

    static String getNode(RaftPeerId id) {
        return MemberId.parseId(id.toString()).node();
    }

    static List<MemberId> listMembers(LogEntryProto configurationEntry) {
        return listIds(LogProtoUtils.toRaftConfiguration(configurationEntry).getAllPeers());
    }

    static List<MemberId> listIds(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(peer -> peer.getId().toString())
                .sorted()
                .map(MemberId::parseId)
                .toList();
    }

    /**
     * Makes {@code server}, which has not started, dial through {@link NodeSpec#raftProxyPorts}. The address in the Raft configuration
     * is the same for every region, and Ratis has no public way to replace it.
     */
    @SuppressWarnings("unchecked")
    static void useProxyPorts(RaftServer server, RoleContext context) {
        PeerProxyMap<?> clients = GuardedRpcType.getServices(server).getProxies();
        try {
            Field field = PeerProxyMap.class.getDeclaredField("createProxy");
            field.setAccessible(true);
            var factory = (CheckedFunction<RaftPeer, Object, IOException>) field.get(clients);
            field.set(clients, (CheckedFunction<RaftPeer, Object, IOException>)
                    peer -> factory.apply(applyProxyPort(peer, context)));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot set PeerProxyMap.createProxy in this version of Ratis", e);
        }
    }

    private static RaftPeer applyProxyPort(RaftPeer peer, RoleContext context) {
        return context.getTopology()
                .findNode(getNode(peer.getId()))
                .flatMap(node -> Optional.ofNullable(
                                node.raftProxyPorts().get(context.node().region()))
                        .map(port -> RaftPeer.newBuilder(peer)
                                .setAddress(formatAddress(node, port))
                                .build()))
                .orElse(peer);
    }

    private static String formatAddress(NodeSpec node, int port) {
        return (node.host().contains(":") ? "[" + node.host() + "]" : node.host()) + ":" + port;
    }
}
