package dev.tidemark.core.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One node of the cluster.
 *
 * @param port the port of the transport between nodes
 * @param raftPort the Raft port of a log node, otherwise 0
 * @param httpPort the HTTP port of a gateway, otherwise 0
 * @param proxyPorts for each region whose nodes connect through a WAN emulator on {@code host}, the port that they
 *     use instead of {@code port}
 */
public record NodeSpec(
        String name,
        String region,
        List<Role> roles,
        String host,
        int port,
        int raftPort,
        int httpPort,
        Map<String, Integer> proxyPorts) {

    /** Returns the address on which the node listens. */
    public String resolveBindHost(Settings settings) {
        String bindHost = settings.get(CoreSettings.BIND_HOST);
        return bindHost.isEmpty() ? host : bindHost;
    }

    public boolean hasRole(Role role) {
        return roles.contains(role);
    }

    public NodeSpec withProxyPorts(Map<String, Integer> ports) {
        return new NodeSpec(name, region, roles, host, port, raftPort, httpPort, ports);
    }

    /** Adds the node's addresses to {@code ownersByAddress}, and describes the first that has an owner already. */
    public Optional<String> claimAddresses(Map<String, String> ownersByAddress) {
        List<Integer> ports = new ArrayList<>(List.of(port, raftPort, httpPort));
        ports.addAll(proxyPorts.values());
        for (int claimedPort : ports) {
            String address = host + ":" + claimedPort;
            String owner = claimedPort == 0 ? null : ownersByAddress.putIfAbsent(address, name);
            if (owner != null) {
                return Optional.of("address [" + address + "] is already used by node [" + owner + "]");
            }
        }
        return Optional.empty();
    }
}
