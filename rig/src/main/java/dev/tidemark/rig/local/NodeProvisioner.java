package dev.tidemark.rig.local;

import dev.tidemark.core.config.ClusterConfig;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.rig.local.ClusterDirectory.State;
import dev.tidemark.rig.wan.WanSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds nodes to the files of a local cluster, and removes them, as an operator provisions machines. The catalog learns
 * of them from {@code tidemark cluster}. The caller holds the directory's lock.
 */
record NodeProvisioner(ClusterDirectory directory) {
    private record RouteAllocator(Iterator<Integer> freePorts, List<WanSpec.Route> routes) {
        /** Returns {@code proxyPorts} with a new route for each of {@code sourceRegions} that needs one. */
        Map<String, Integer> addRoutes(
                Map<String, Integer> proxyPorts, List<String> sourceRegions, String targetRegion, int targetPort) {
            Map<String, Integer> extendedPorts = new TreeMap<>(proxyPorts);
            for (String source : sourceRegions) {
                if (!source.equals(targetRegion) && !extendedPorts.containsKey(source)) {
                    int port = takePort(freePorts);
                    extendedPorts.put(source, port);
                    routes.add(new WanSpec.Route(port, source, targetRegion, targetPort));
                }
            }
            return extendedPorts;
        }
    }

    /** Assigns ports to the nodes, and to the emulated links that they need. A new region is {@code roundTrip} from all. */
    void addNodes(String region, @Nullable String zone, Map<String, List<Role>> rolesByNode, Duration roundTrip) {
        State state = directory.readState();
        List<WanSpec.Route> routes = new ArrayList<>(state.wan().routes());
        Iterator<Integer> ports = listFreePorts(state).iterator();
        List<NodeSpec> nodes = new ArrayList<>(state.topology().nodes());
        rolesByNode.forEach((name, roles) -> {
            int raftPort = roles.contains(Role.LOG) ? takePort(ports) : 0;
            int httpPort = roles.contains(Role.GATEWAY) ? takePort(ports) : 0;
            nodes.add(
                    new NodeSpec(name, region, roles, ClusterLayout.HOST, takePort(ports), raftPort, httpPort, Map.of())
                            .withZone(zone));
        });
        List<String> regions = nodes.stream().map(NodeSpec::region).distinct().toList();
        List<String> logRegions = state.topology().withNodes(nodes).listLogRegions();
        RouteAllocator allocator = new RouteAllocator(ports, routes);
        nodes.replaceAll(node -> node.withProxyPorts(
                        allocator.addRoutes(node.proxyPorts(), regions, node.region(), node.port()))
                .withRaftProxyPorts(allocator.addRoutes(
                        node.raftProxyPorts(),
                        node.hasRole(Role.LOG) ? logRegions : List.of(),
                        node.region(),
                        node.raftPort())));
        List<WanSpec.Link> links = new ArrayList<>(state.wan().links());
        long bitsPerSecond = links.isEmpty() ? 0 : links.getFirst().bitsPerSecond();
        for (String other : regions) {
            if (!other.equals(region)
                    && links.stream()
                            .noneMatch(link ->
                                    Set.of(link.region(), link.otherRegion()).equals(Set.of(region, other)))) {
                links.add(new WanSpec.Link(other, region, roundTrip.toNanos() / 1_000, bitsPerSecond));
            }
        }
        writeNodes(state, nodes, new WanSpec(state.wan().controlPort(), links, routes));
    }

    /** The routes to the nodes remain, because the emulator keeps listening on their ports. */
    void removeNodes(List<String> names) {
        State state = directory.readState();
        writeNodes(
                state,
                state.topology().nodes().stream()
                        .filter(node -> !names.contains(node.name()))
                        .toList(),
                state.wan());
    }

    private void writeNodes(State state, List<NodeSpec> nodes, WanSpec wan) {
        Topology topology = new Topology(state.topology().homeRegion(), List.copyOf(nodes));
        try {
            ClusterConfig previous = ClusterConfig.readFile(directory.getConfigFile(), (_, _) -> {});
            String text = new ClusterConfig(previous.clusterId(), topology, previous.settings()).toYaml();
            // An invalid file must not replace the one that every node starts from.
            ClusterConfig.parseText("the changed cluster.yaml", text, (_, _) -> {});
            Files.writeString(directory.getConfigFile(), text);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot update " + directory.getConfigFile() + ": " + e, e);
        }
        directory.writeState(state.withNodes(topology, wan));
    }

    private static List<Integer> listFreePorts(State state) {
        Set<Integer> usedPorts = Stream.concat(
                        state.topology().nodes().stream()
                                .flatMap(node -> Stream.of(node.port(), node.raftPort(), node.httpPort())),
                        state.wan().routes().stream()
                                .flatMap(route -> Stream.of(route.listenPort(), route.targetPort())))
                .collect(Collectors.toSet());
        int basePort = state.wan().controlPort();
        return IntStream.range(basePort + 1, basePort + ClusterLayout.PORT_BLOCK_SIZE)
                .filter(port -> !usedPorts.contains(port))
                .boxed()
                .toList();
    }

    private static int takePort(Iterator<Integer> ports) {
        if (!ports.hasNext()) {
            throw new IllegalArgumentException(
                    "the " + ClusterLayout.PORT_BLOCK_SIZE + " ports of the local cluster are in use");
        }
        return ports.next();
    }
}
