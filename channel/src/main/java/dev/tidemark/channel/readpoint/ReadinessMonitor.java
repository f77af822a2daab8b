package dev.tidemark.channel.readpoint;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the nodes of a region that are down or still recovering. One whose disk has failed is down. Confined to the loop. */
final class ReadinessMonitor {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final List<Role> RECOVERING_ROLES = List.of(Role.LOG, Role.RELAY);

    private final RoleContext context;
    private final Set<Address> recoveredRoles = new HashSet<>();
    private final Set<Address> failedDiskRoles = new HashSet<>();
    private final Set<Address> copyingRoles = new HashSet<>();

    ReadinessMonitor(RoleContext context) {
        this.context = context;
    }

    void probeNodes(long requiredSeqNo) {
        streamRegionNodes()
                .flatMap(ReadinessMonitor::streamRecoveringRoles)
                .forEach(address -> context.endpoint()
                        .call(address, Lane.CONTROL, new ReadinessProbe(requiredSeqNo), PROBE_TIMEOUT)
                        .whenCompleteAsync(
                                (readiness, failure) -> {
                                    updateSet(recoveredRoles, address, failure == null && readiness.recovered());
                                    updateSet(copyingRoles, address, failure == null && readiness.copiesRetainedLog());
                                    if (failure == null) {
                                        updateSet(failedDiskRoles, address, readiness.diskFailed());
                                    }
                                },
                                context.loop()));
    }

    private static void updateSet(Set<Address> roles, Address address, boolean isIncluded) {
        if (isIncluded) {
            roles.add(address);
        } else {
            roles.remove(address);
        }
    }

    /** Returns the log nodes that still copy the retained log. */
    List<String> listCopyingLogNodes() {
        return context.getTopology().listNodes(context.node().region(), Role.LOG).stream()
                .filter(node -> copyingRoles.contains(new Address(node, Role.LOG)))
                .toList();
    }

    List<String> listUnavailableNodes(Predicate<String> isWorkingIndexNode) {
        return streamRegionNodes()
                .filter(node -> isDown(node, isWorkingIndexNode)
                        || !streamRecoveringRoles(node)
                                .filter(address -> context.getTopology().servesAs(node, address.role()))
                                .allMatch(recoveredRoles::contains))
                .map(NodeSpec::name)
                .toList();
    }

    /** Returns the unavailable nodes except those that are only recovering. */
    List<String> listDownNodes(Predicate<String> isWorkingIndexNode) {
        return streamRegionNodes()
                .filter(node -> isDown(node, isWorkingIndexNode))
                .map(NodeSpec::name)
                .toList();
    }

    private boolean isDown(NodeSpec node, Predicate<String> isWorkingIndexNode) {
        return (needsHeartbeats(node) && !context.endpoint().isResponsive(node.name()))
                || streamRecoveringRoles(node).anyMatch(failedDiskRoles::contains)
                || (node.hasRole(Role.INDEX) && !isWorkingIndexNode.test(node.name()));
    }

    /** An index node's reports show that it is up, and a region can have hundreds of them. */
    private static boolean needsHeartbeats(NodeSpec node) {
        return !node.hasRole(Role.INDEX) || RECOVERING_ROLES.stream().anyMatch(node::hasRole);
    }

    private Stream<NodeSpec> streamRegionNodes() {
        return context.getTopology().nodes().stream()
                .filter(node -> node.region().equals(context.node().region())
                        && context.getTopology().getState(node.name()) != NodeState.DRAINED);
    }

    private static Stream<Address> streamRecoveringRoles(NodeSpec node) {
        return RECOVERING_ROLES.stream().filter(node::hasRole).map(role -> new Address(node.name(), role));
    }
}
