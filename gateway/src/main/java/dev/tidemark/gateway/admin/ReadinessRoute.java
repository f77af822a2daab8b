package dev.tidemark.gateway.admin;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.gateway.region.ShardHealth;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * {@code GET /_ready}. A stale region and a red index are the same for every gateway, so neither takes this one out of a
 * load balancer. Thread-safe.
 */
final class ReadinessRoute {
    private final RoleContext context;
    private final RegionReader reader;
    private final RegionWaiter waiter;
    private final long startNanos;

    /** Never reset: a new index or an overload leaves replicas behind on all nodes at once, and the gateways must stay ready. */
    private volatile boolean hasRecovered;

    ReadinessRoute(RoleContext context, RegionReader reader, RegionWaiter waiter) {
        this.context = context;
        this.reader = reader;
        this.waiter = waiter;
        startNanos = context.loop().getNanoTime();
    }

    /** It ignores unknown parameters, which some probes add against caches. */
    Route createRoute() {
        return Route.of(
                "GET|HEAD " + Route.READINESS_PATH,
                Access.READ,
                Route.CHECKED_BY_HANDLER,
                _ -> checkReadiness()
                        .thenApply(
                                isReady -> RestResponse.ofJson(isReady ? 200 : 503, Json.MAPPER.createObjectNode())));
    }

    private CompletableFuture<Boolean> checkReadiness() {
        String nodeName = context.node().name();
        RegionStatus status = reader.findRegionStatus().orElse(null);
        if (status == null
                || status.replicas().isEmpty()
                || !context.isInRegion(nodeName)
                || context.getTopology().getState(nodeName) == NodeState.DRAINED) {
            return CompletableFuture.completedFuture(false);
        }
        return waiter.limitProbe(waiter.fetchReadPoint()
                .handle((point, failure) ->
                        failure == null && point.catalog().writeHold() == null && checkRecovery(point, status)));
    }

    /** A rolling restart continues once this holds. In a stale region, log nodes and relays may be unable to recover. */
    private boolean checkRecovery(ReadPoint point, RegionStatus status) {
        String nodeName = context.node().name();
        if (!hasRecovered
                && (isRegionStale(point) || !status.unavailableNodes().contains(nodeName))
                && !ShardHealth.hasAwaitedReplica(nodeName, point.catalog().indexes(), status)) {
            hasRecovered = true;
        }
        return hasRecovered;
    }

    /** The lag is also unknown for a moment after a start, so an unknown lag counts as the uptime. */
    private boolean isRegionStale(ReadPoint point) {
        Duration uptime = Duration.ofNanos(context.loop().getNanoTime() - startNanos);
        return point.lagMs() == null
                ? uptime.compareTo(context.settings().get(CoreSettings.STALE_AFTER)) > 0
                : point.stale();
    }
}
