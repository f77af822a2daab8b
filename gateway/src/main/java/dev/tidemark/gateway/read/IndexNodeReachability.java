package dev.tidemark.gateway.read;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares a relay's view of the index nodes with the connections of this gateway, on which its reads depend. Thread-safe. */
final class IndexNodeReachability {
    /** Exceeds a pause that a read outlasts. */
    private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(1);

    private final RoleContext context;
    private volatile Map<String, Long> unresponsiveSinceNanos = Map.of();

    IndexNodeReachability(RoleContext context) {
        this.context = context;
    }

    void observeStatus(RegionStatus status) {
        Map<String, Long> sinceNanos = new HashMap<>();
        for (String node : status.replicas().keySet()) {
            // A removed node reports until it is stopped.
            if (context.isInRegion(node) && !context.endpoint().isReachable(node)) {
                sinceNanos.put(
                        node,
                        unresponsiveSinceNanos.getOrDefault(node, context.loop().getNanoTime()));
            }
        }
        unresponsiveSinceNanos = sinceNanos;
    }

    /** Returns {@code status} as if the index nodes that this gateway cannot reach were down. */
    RegionStatus removeUnreachableNodes(RegionStatus status) {
        long nowNanos = context.loop().getNanoTime();
        List<String> unreachableNodes = unresponsiveSinceNanos.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue() >= UNREACHABLE_TIMEOUT.toNanos())
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        return unreachableNodes.isEmpty() ? status : status.withoutNodes(unreachableNodes);
    }
}
