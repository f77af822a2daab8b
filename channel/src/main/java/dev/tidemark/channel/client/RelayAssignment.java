package dev.tidemark.channel.client;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The relays that an index node uses while they are current. One relay for all of its shards spreads the nodes evenly,
 * and lets shards that replay together share that relay's reads.
 *
 * @param pool the region's leaf relays, if they are at least as many as the voting ones, and otherwise all relays
 * @param preferredRelay the node itself if it is in the pool, because its stream then needs no network
 */
record RelayAssignment(List<String> pool, String preferredRelay) {
    /** {@code wanRelays} also feed their peers and forward the backfills, so they are the last to get a node. */
    static RelayAssignment assignRelays(Topology topology, NodeSpec node, List<String> wanRelays) {
        List<String> relays = topology.listAssignableNodes(node.region(), Role.RELAY);
        List<String> voters = topology.listVotingRelays(node.region());
        List<String> leaves =
                relays.stream().filter(relay -> !voters.contains(relay)).toList();
        List<String> pool = leaves.size() >= voters.size() ? leaves : relays;
        if (pool.isEmpty() || pool.contains(node.name())) {
            return new RelayAssignment(pool, node.name());
        }
        List<String> remoteNodes = new ArrayList<>(topology.listNodes(node.region(), Role.INDEX));
        remoteNodes.removeAll(pool);
        List<String> order = new ArrayList<>(pool);
        wanRelays.stream()
                .filter(pool::contains)
                .findFirst()
                .ifPresent(relay -> Collections.swap(order, pool.indexOf(relay), pool.size() - 1));
        return new RelayAssignment(pool, order.get(Math.floorMod(remoteNodes.indexOf(node.name()), pool.size())));
    }

    /** Returns 0 for the preferred relay, 1 for another of the pool, and 2 for any other. */
    int getRank(String relay) {
        return relay.equals(preferredRelay) ? 0 : (pool.contains(relay) ? 1 : 2);
    }
}
