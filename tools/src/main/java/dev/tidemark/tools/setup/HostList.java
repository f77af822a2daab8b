package dev.tidemark.tools.setup;

import dev.tidemark.core.config.ClusterConfigParser;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives a topology from arguments of the form {@code REGION=HOST[/ROLE+ROLE],HOST...}. */
public final class HostList {
    private static final int DEFAULT_LOG_NODE_COUNT = 3;

    /** {@code roles} is empty for a host that takes the default roles. */
    private record Host(String region, String address, List<Role> roles) {}

    private HostList() {}

    /**
     * A host without roles is an index node and a gateway, and also a relay and a log node while its region has fewer
     * than three. A host that is listed again runs a further node, on the next ports.
     *
     * @param homeRegion null selects the first region
     */
    public static Topology createTopology(List<String> regionArguments, @Nullable String homeRegion) {
        List<Host> hosts = regionArguments.stream()
                .flatMap(argument -> parseRegion(argument).stream())
                .toList();
        String home = homeRegion != null ? homeRegion : hosts.getFirst().region();
        List<Host> assigned = new ArrayList<>(hosts);
        List<NodeSpec> nodes = new ArrayList<>();
        for (int i = 0; i < hosts.size(); i++) {
            Host host = hosts.get(i);
            if (host.roles().isEmpty()) {
                host = new Host(host.region(), host.address(), chooseRoles(host.region(), home, assigned));
                assigned.set(i, host);
            }
            nodes.add(createNode(host, nodes));
        }
        return new Topology(home, List.copyOf(nodes));
    }

    private static List<Role> chooseRoles(String region, String homeRegion, List<Host> hosts) {
        List<Role> regionRoles = hosts.stream()
                .filter(host -> host.region().equals(region))
                .flatMap(host -> host.roles().stream())
                .toList();
        return Arrays.stream(Role.values())
                .filter(role -> {
                    int count = Collections.frequency(regionRoles, role);
                    return switch (role) {
                        case LOG -> region.equals(homeRegion) && count < DEFAULT_LOG_NODE_COUNT;
                        case RELAY -> count < Topology.VOTING_RELAY_COUNT;
                        case INDEX, GATEWAY -> true;
                    };
                })
                .toList();
    }

    private static NodeSpec createNode(Host host, List<NodeSpec> previousNodes) {
        long number = 1
                + previousNodes.stream()
                        .filter(node -> node.region().equals(host.region()))
                        .count();
        int portOffset = (int) previousNodes.stream()
                .filter(node -> node.host().equals(host.address()))
                .count();
        return new NodeSpec(
                host.region() + "-" + number,
                host.region(),
                host.roles(),
                host.address(),
                ClusterConfigParser.DEFAULT_TRANSPORT_PORT + portOffset,
                host.roles().contains(Role.LOG) ? ClusterConfigParser.DEFAULT_RAFT_PORT + portOffset : 0,
                host.roles().contains(Role.GATEWAY) ? ClusterConfigParser.DEFAULT_HTTP_PORT + portOffset : 0,
                Map.of());
    }

    private static List<Host> parseRegion(String argument) {
        String[] parts = argument.split("=", 2);
        try {
            if (parts.length < 2) {
                throw new IllegalArgumentException("expected REGION=HOST,HOST,HOST");
            }
            String region = ClusterConfigParser.parseName(parts[0].strip());
            return Arrays.stream(parts[1].split(",", -1))
                    .map(host -> parseHost(region, host.strip()))
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--region " + argument + ": " + e.getMessage(), e);
        }
    }

    private static Host parseHost(String region, String text) {
        String[] parts = text.split("/", 2);
        List<Role> roles = parts.length == 1
                ? List.of()
                : Arrays.stream(parts[1].split("\\+", -1))
                        .map(ClusterConfigParser::parseRole)
                        .distinct()
                        .toList();
        return new Host(region, ClusterConfigParser.parseHost(parts[0]), roles);
    }
}
