package dev.tidemark.gateway.monitoring;

import dev.tidemark.core.runtime.Threads;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;

/** Serves a node's metrics over the transport, so that a gateway can expose those of a node without an HTTP port. */
public final class MetricsService implements AutoCloseable {
    private static final int MAX_QUEUED_SCRAPES = 16;

    /** Asks for the metrics of the whole node. Every role accepts it. Idempotent. */
    public record ScrapeRequest() implements Request<ScrapeResponse> {
        @Override
        public Class<ScrapeResponse> getResponseType() {
            return ScrapeResponse.class;
        }
    }

    /** The metrics in the Prometheus text format. */
    public record ScrapeResponse(String text) {}

    /** A scrape takes milliseconds, so it runs on no event loop. */
    private final ExecutorService executor =
            Threads.createBoundedPool(Threads.createFactory("metrics"), 1, MAX_QUEUED_SCRAPES);

    public void registerHandler(RoleContext context) {
        context.endpoint()
                .onRequest(
                        ScrapeRequest.class,
                        executor,
                        (_, _) -> CompletableFuture.completedFuture(scrapeMetrics(context)));
    }

    static ScrapeResponse scrapeMetrics(RoleContext context) {
        return new ScrapeResponse(
                context.metrics() instanceof PrometheusMeterRegistry registry ? registry.scrape() : "");
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
