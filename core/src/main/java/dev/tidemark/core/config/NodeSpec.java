package dev.tidemark.core.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster.
 *
 * @param port the port of the transport between nodes
 * @param raftPort the Raft port of a log node, otherwise 0
 * @param httpPort the HTTP port of a gateway, otherwise 0
 * @param proxyPorts for each region whose nodes connect through a WAN emulator on {@code host}, the port that they
 *     use instead of {@code port}
 * @param raftProxyPorts the same for {@code raftPort}
 * @param weight the share of its region's replicas that an index node holds, or null for {@link #DEFAULT_WEIGHT}
 * @param zone its failure domain inside the region, if one is configured
 */
public record NodeSpec(
        String name,
        String region,
        List<Role> roles,
        String host,
        int port,
        int raftPort,
        int httpPort,
        Map<String, Integer> proxyPorts,
        @JsonInclude(Include.NON_EMPTY) Map<String, Integer> raftProxyPorts,
        @JsonInclude(Include.NON_NULL) @Nullable Integer weight,
        @JsonInclude(Include.NON_NULL) @Nullable String zone) {
    public static final int DEFAULT_WEIGHT = 100;

    public NodeSpec {
        raftProxyPorts = Objects.requireNonNullElse(raftProxyPorts, Map.of());
    }

    /** Creates a node with the default weight. */
    public NodeSpec(
            String name,
            String region,
            List<Role> roles,
            String host,
            int port,
            int raftPort,
            int httpPort,
            Map<String, Integer> proxyPorts) {
        this(name, region, roles, host, port, raftPort, httpPort, proxyPorts, Map.of(), null, null);
    }

    public int resolveWeight() {
        return weight == null ? DEFAULT_WEIGHT : weight;
    }

    /** Returns the address on which the node listens. */
    public String resolveBindHost(Settings settings) {
        String bindHost = settings.get(CoreSettings.BIND_HOST);
        return bindHost.isEmpty() ? host : bindHost;
    }

    public boolean hasRole(Role role) {
        return roles.contains(role);
    }

    public NodeSpec withProxyPorts(Map<String, Integer> ports) {
        return new NodeSpec(name, region, roles, host, port, raftPort, httpPort, ports, raftProxyPorts, weight, zone);
    }

    public NodeSpec withRaftProxyPorts(Map<String, Integer> ports) {
        return new NodeSpec(name, region, roles, host, port, raftPort, httpPort, proxyPorts, ports, weight, zone);
    }

    public NodeSpec withWeight(@Nullable Integer newWeight) {
        return new NodeSpec(
                name, region, roles, host, port, raftPort, httpPort, proxyPorts, raftProxyPorts, newWeight, zone);
    }

    public NodeSpec withZone(@Nullable String newZone) {
        return new NodeSpec(
                name, region, roles, host, port, raftPort, httpPort, proxyPorts, raftProxyPorts, weight, newZone);
    }

    /** Returns a key that the nodes of one zone share. A node without a zone is a failure domain of its own. */
    public String resolveFailureDomain() {
        return zone == null ? name : region + "/" + zone;
    }

    /** Returns, by name, the properties that cannot change while the node is a member. */
    public Map<String, String> describeFixedProperties() {
        Map<String, String> properties = new LinkedHashMap<>();
        properties.put("region", region);
        properties.put("roles", roles.stream().sorted().map(Role::toString).collect(Collectors.joining(", ")));
        properties.put("address", host + ":" + port + (raftPort == 0 ? "" : ", raft_port " + raftPort));
        return properties;
    }

    /** Adds the node's addresses to {@code ownersByAddress}, and describes the first that has an owner already. */
    public Optional<String> claimAddresses(Map<String, String> ownersByAddress) {
        List<Integer> ports = new ArrayList<>(List.of(port, raftPort, httpPort));
        ports.addAll(proxyPorts.values());
        ports.addAll(raftProxyPorts.values());
        for (int claimedPort : ports) {
            String address = host + ":" + claimedPort;
            String owner = claimedPort == 0 ? null : ownersByAddress.putIfAbsent(address, name);
            if (owner != null) {
                return Optional.of("address [" + address + "] is already used by node [" + owner + "]");
            }
        }
        return Optional.empty();
    }

    /**
     * Throws {@link IllegalArgumentException} for a log node that Raft cannot dial: gRPC accepts only what {@link URI}
     * takes for a host. Only a new node is checked, so that a cluster which already has such a node still starts.
     */
    public void checkRaftHost() {
        if (hasRole(Role.LOG) && !host.contains(":") && URI.create("//" + host).getHost() == null) {
            throw new IllegalArgumentException("log node [" + name
                    + "] needs an IP address or a valid DNS name, without an underscore; got [" + host + "]");
        }
    }
}
