package dev.tidemark.gateway.monitoring;

import dev.tidemark.channel.readpoint.TickTimeline.Timeline;
import dev.tidemark.channel.readpoint.TickTimeline.TimelineRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.monitoring.MetricsService.ScrapeRequest;
import dev.tidemark.gateway.monitoring.MetricsService.ScrapeResponse;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints for Prometheus, and the status page. */
public final class MonitoringRoutes {
    /** Shorter than the default scrape timeout of Prometheus, so that it records the cause. */
    private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration TIMELINE_TIMEOUT = Duration.ofMillis(100);

    private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final RoleContext context;
    private final ByteCountPolicy byteCounts;
    private final Executor workers;

    public MonitoringRoutes(RoleContext context, ByteCountPolicy byteCounts, Executor workers) {
        this.byteCounts = byteCounts;
        this.context = context;
        this.workers = workers;
    }

    public List<Route> listRoutes() {
        RestResponse page = StatusPage.createResponse();
        return List.of(
                Route.of("GET /metrics", Access.READ, Set.of("node"), this::getMetrics),
                Route.of("GET /_metrics/targets", Access.READ, Set.of(), this::listTargets),
                Route.of("GET /_metrics/ticks", Access.READ, Set.of(), _ -> listTickEvents()),
                Route.of("GET /_ui", Access.READ, Set.of(), _ -> CompletableFuture.completedFuture(page)));
    }

    private CompletableFuture<RestResponse> getMetrics(RestRequest request) {
        String nodeName = request.getParameters().get("node");
        CompletableFuture<ScrapeResponse> metrics = nodeName == null
                ? CompletableFuture.supplyAsync(() -> MetricsService.scrapeMetrics(context), workers)
                : fetchMetrics(nodeName);
        return metrics.thenCombineAsync(
                byteCounts.allowsSharedCounts(request.authorizeRequest()),
                (response, allowsByteCounts) -> {
                    String text = allowsByteCounts ? response.text() : ByteCountPolicy.redactMetrics(response.text());
                    return new RestResponse(
                            200, METRICS_TYPE, (text + formatRegions()).getBytes(StandardCharsets.UTF_8), List.of());
                },
                workers);
    }

    /** Lets an alert name a region of which Prometheus has no target. */
    private String formatRegions() {
        return context.getTopology().nodes().stream()
                .map(NodeSpec::region)
                .distinct()
                .map(region -> "tidemark_cluster_region{peer_region=\"" + region + "\"} 1\n")
                .collect(Collectors.joining(
                        "",
                        "# HELP tidemark_cluster_region 1 for each region of the cluster\n# TYPE tidemark_cluster_region gauge\n",
                        ""));
    }

    private CompletableFuture<ScrapeResponse> fetchMetrics(String nodeName) {
        NodeSpec node = context.getTopology()
                .findNode(nodeName)
                .orElseThrow(
                        () -> new ApiException(404, "resource_not_found_exception", "no such node [" + nodeName + "]"));
        return context.endpoint()
                .call(
                        new Address(nodeName, node.roles().getFirst()),
                        Lane.REQUEST,
                        new ScrapeRequest(),
                        SCRAPE_TIMEOUT);
    }

    /** Ages count back from this response, so that waiting for one relay does not distort the others' times. */
    private CompletableFuture<RestResponse> listTickEvents() {
        record Reply(String relay, Timeline timeline, long nanoTime) {}
        Queue<Reply> replies = new ConcurrentLinkedQueue<>();
        CompletableFuture<?>[] calls = context
                .getTopology()
                .listVotingRelays(context.node().region())
                .stream()
                .map(relay -> context.endpoint()
                        .call(new Address(relay, Role.RELAY), Lane.REQUEST, new TimelineRequest(), TIMELINE_TIMEOUT)
                        .thenAccept(timeline -> replies.add(
                                new Reply(relay, timeline, context.loop().getNanoTime()))))
                .toArray(CompletableFuture<?>[]::new);
        // A relay that does not answer is left out.
        return CompletableFuture.allOf(calls)
                .handleAsync(
                        (_, _) -> {
                            ObjectNode body = Json.MAPPER.createObjectNode();
                            ArrayNode events = body.putArray("events");
                            long nanoTime = context.loop().getNanoTime();
                            for (Reply reply : replies) {
                                reply.timeline()
                                        .events()
                                        .forEach(event -> events.addObject()
                                                .put("relay", reply.relay())
                                                .put(
                                                        "stage",
                                                        event.stage().name().toLowerCase(Locale.ROOT))
                                                .put("seq_no", event.seqNo())
                                                .put(
                                                        "age_us",
                                                        event.ageMicros() + (nanoTime - reply.nanoTime()) / 1_000));
                            }
                            return RestResponse.ofJson(200, body);
                        },
                        workers);
    }

    /**
     * Lists this region's nodes in the format of Prometheus's HTTP service discovery. Each is scraped through the
     * address that this request used, which may be that of a load balancer.
     */
    private CompletableFuture<RestResponse> listTargets(RestRequest request) {
        String authority = request.findHeader("Host");
        if (authority == null) {
            throw ApiException.illegalArgument("header [Host] is required");
        }
        ArrayNode groups = Json.MAPPER.createArrayNode();
        for (NodeSpec node : context.getTopology().nodes()) {
            if (node.region().equals(context.node().region())) {
                ObjectNode group = groups.addObject();
                group.putArray("targets").add(authority);
                group.putObject("labels")
                        .put("__param_node", node.name())
                        .put("instance", node.name())
                        .put("region", node.region());
            }
        }
        return CompletableFuture.completedFuture(RestResponse.ofJson(200, groups));
    }
}
