package dev.tidemark.gateway.changes;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.settings.GatewaySettings;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.gateway.http.RestResponse;
import dev.tidemark.gateway.http.Route;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.region.ReadProtocol;
import dev.tidemark.gateway.region.RegionWaiter;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** The change feed. It reads the relays' logs up to the read point, and keeps no state per consumer. See journal/change-feed.md. Thread-safe. */
public final class ChangeRoutes {
    private final ChangeFeed feed;
    private final int maxRequestCount;
    private final Semaphore permits;

    public ChangeRoutes(RoleContext context, RegionReader reader, ReadProtocol protocol, Executor workers) {
        feed = new ChangeFeed(
                context,
                reader,
                protocol,
                workers,
                new ChangeCache(
                        context.node().region(),
                        (request, history) -> new RelayLogRead(context, request, history).fetchPage(),
                        workers),
                new ShardProbes(context.loop()::getNanoTime),
                new WatermarkMonitor(new RegionWaiter(reader, context.loop()), context.loop()),
                Counter.builder("tidemark.changes.sent")
                        .description("Changes returned to consumers")
                        .register(context.metrics()));
        // Requests that wait must leave room for searches and writes.
        maxRequestCount = Math.ceilDiv(context.settings().get(GatewaySettings.MAX_REQUEST_COUNT), 4);
        permits = new Semaphore(maxRequestCount);
    }

    public List<Route> listRoutes() {
        return List.of(Route.of("GET /{index}/_changes", Access.READ, ChangeQuery.PARAMETERS, this::readChanges));
    }

    /** Answers the waiting requests with their cursors, because a stopping server does not outlast their {@code wait}. */
    public void stopWaiting() {
        feed.monitor().stopWaiting();
    }

    private CompletableFuture<RestResponse> readChanges(RestRequest request) {
        ChangePoll poll = new ChangePoll(feed, request);
        if (!permits.tryAcquire()) {
            throw ApiException.rejected(
                    "this gateway has " + maxRequestCount + " requests for [_changes] in flight, a quarter of ["
                            + GatewaySettings.MAX_REQUEST_COUNT.key() + "]");
        }
        return poll.start().whenComplete((_, _) -> permits.release());
    }
}
