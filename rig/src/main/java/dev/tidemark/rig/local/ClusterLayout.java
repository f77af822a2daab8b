package dev.tidemark.rig.local;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.rig.wan.WanSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns roles and ports to the nodes of a local cluster. A cluster owns one block of ports below the ephemeral range.
 * Its WAN emulator holds the block's first port, which keeps other clusters off the ports of a node that is down.
 */
final class ClusterLayout {
    static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();

    static final int PORT_BLOCK_SIZE = 512;
    private static final int FIRST_PORT_BLOCK = 10_240 / PORT_BLOCK_SIZE;
    private static final int END_PORT_BLOCK = 32_768 / PORT_BLOCK_SIZE;
    private static final int GATEWAY_COUNT = 2;

    private final LocalClusterSpec spec;
    private final int basePort;
    private final Topology topology;
    private int nextPort;

    ClusterLayout(LocalClusterSpec spec, int basePort) {
        this.spec = spec;
        this.basePort = basePort;
        nextPort = basePort + 1;
        List<String> regions = spec.listRegions();
        List<NodeSpec> nodes = new ArrayList<>();
        for (String region : regions) {
            List<List<Role>> roleSets = assignRoles(spec.countLogNodes(region));
            for (int i = 0; i < roleSets.size(); i++) {
                nodes.add(createNode(region + "-" + (i + 1), region, roleSets.get(i))
                        .withZone(spec.findZone(i)));
            }
        }
        if (nextPort > basePort + PORT_BLOCK_SIZE) {
            throw new IllegalArgumentException(nodes.size() + " nodes in " + regions.size() + " regions need "
                    + (nextPort - basePort) + " ports; a local cluster has " + PORT_BLOCK_SIZE);
        }
        topology = new Topology(regions.getFirst(), List.copyOf(nodes));
    }

    /** Returns the first port of every block, in random order, so that concurrent starts rarely collide. */
    static List<Integer> listBasePorts() {
        List<Integer> basePorts = IntStream.range(FIRST_PORT_BLOCK, END_PORT_BLOCK)
                .mapToObj(block -> block * PORT_BLOCK_SIZE)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(basePorts);
        return basePorts;
    }

    Topology getTopology() {
        return topology;
    }

    /** Probes the first port first, so that it never binds a port of another cluster's node that is down. */
    boolean arePortsFree() {
        for (int port = basePort; port < nextPort; port++) {
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                // Binding is the test.
            } catch (IOException inUse) {
                return false;
            }
        }
        return true;
    }

    WanSpec createWanSpec() {
        List<String> regions = spec.listRegions();
        List<WanSpec.Link> links = new ArrayList<>();
        for (int i = 0; i < regions.size(); i++) {
            for (int j = i + 1; j < regions.size(); j++) {
                long roundTripMicros = spec.getRoundTrip(i, j).toNanos() / 1_000;
                links.add(new WanSpec.Link(regions.get(i), regions.get(j), roundTripMicros, spec.bitsPerSecond()));
            }
        }
        List<WanSpec.Route> routes = new ArrayList<>();
        for (NodeSpec node : topology.nodes()) {
            node.proxyPorts()
                    .forEach((source, port) -> routes.add(new WanSpec.Route(port, source, node.region(), node.port())));
            node.raftProxyPorts()
                    .forEach((source, port) ->
                            routes.add(new WanSpec.Route(port, source, node.region(), node.raftPort())));
        }
        return new WanSpec(basePort, links, routes);
    }

    /** With combined roles, the first node has no gateway, so stopping the relay that pulls the WAN copy stops none. */
    private List<List<Role>> assignRoles(int logNodeCount) {
        List<List<Role>> roleSets = new ArrayList<>();
        for (Role role : Role.values()) {
            int count = switch (role) {
                case LOG -> logNodeCount;
                case RELAY -> Topology.VOTING_RELAY_COUNT;
                case INDEX -> spec.indexNodeCount();
                case GATEWAY -> GATEWAY_COUNT;
            };
            int firstCombinedIndex = role == Role.GATEWAY ? 1 : 0;
            int firstIndex = spec.separateRoles() ? roleSets.size() : firstCombinedIndex;
            for (int i = firstIndex; i < firstIndex + count; i++) {
                if (i == roleSets.size()) {
                    roleSets.add(new ArrayList<>());
                }
                roleSets.get(i).add(role);
            }
        }
        return roleSets;
    }

    private NodeSpec createNode(String name, String region, List<Role> roles) {
        int httpPort = roles.contains(Role.GATEWAY) ? nextPort++ : 0;
        int port = nextPort++;
        int raftPort = roles.contains(Role.LOG) ? nextPort++ : 0;
        Map<String, Integer> proxyPorts = new TreeMap<>();
        Map<String, Integer> raftProxyPorts = new TreeMap<>();
        for (String otherRegion : spec.listRegions()) {
            if (!otherRegion.equals(region)) {
                proxyPorts.put(otherRegion, nextPort++);
                if (raftPort != 0 && spec.countLogNodes(otherRegion) > 0) {
                    raftProxyPorts.put(otherRegion, nextPort++);
                }
            }
        }
        return new NodeSpec(name, region, List.copyOf(roles), HOST, port, raftPort, httpPort, proxyPorts)
                .withRaftProxyPorts(raftProxyPorts);
    }
}
