package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.client.WriteResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends reads to one region, and checks the replication headers of every response across its gateways. Thread-safe. */
final class RegionMonitor {
    static final long UNKNOWN = -1;

    /** A successful read. {@code watermark} and {@code lagMillis} may be {@link #UNKNOWN}. */
    record Read(String region, RestResponse response, long watermark, long lagMillis) {}

    private final String region;
    private final Recorder recorder;
    private final BenchOptions options;
    private final AtomicLong maxWatermark = new AtomicLong(UNKNOWN);
    private final AtomicLong maxGeneration = new AtomicLong(UNKNOWN);

    RegionMonitor(String region, Recorder recorder, BenchOptions options) {
        this.region = region;
        this.recorder = recorder;
        this.options = options;
    }

    String getRegion() {
        return region;
    }

    /** Passes a successful read to {@code consumer} on an I/O thread, and records any other as a failure. */
    CompletableFuture<?> sendRead(
            RestTarget target, RestRequest request, String requestKind, long scheduledNanos, Consumer<Read> consumer) {
        return sendRead(() -> target.send(request), requestKind, scheduledNanos, consumer);
    }

    /** As the other {@code sendRead}, for a request that {@code sender} sends. Completes with whether the read has succeeded. */
    CompletableFuture<Boolean> sendRead(
            Supplier<CompletableFuture<RestResponse>> sender,
            String requestKind,
            long scheduledNanos,
            Consumer<Read> consumer) {
        // Read before sending: both maxima come from responses that finished before this request started.
        long minWatermark = maxWatermark.get();
        long minGeneration = maxGeneration.get();
        return sender.get().handle((response, failure) -> {
            if (failure != null) {
                recorder.recordFailure(
                        requestKind,
                        scheduledNanos,
                        WriteResult.getFailureStatus(failure),
                        () -> String.valueOf(failure.getMessage()));
            } else if (!response.isSuccessful()) {
                recorder.recordFailure(requestKind, scheduledNanos, response.status(), response::describe);
            } else {
                recorder.recordDelay(requestKind, scheduledNanos, response);
                consumer.accept(
                        options.openSearch
                                ? new Read(region, response, UNKNOWN, UNKNOWN)
                                : checkHeaders(response, minWatermark, minGeneration));
            }
            return failure == null && response.isSuccessful();
        });
    }

    private Read checkHeaders(RestResponse response, long minWatermark, long minGeneration) {
        long watermark =
                checkOrder(Check.WATERMARK_ORDER, response, "X-Tidemark-Watermark", minWatermark, maxWatermark);
        checkOrder(Check.GENERATION_ORDER, response, "X-Tidemark-Generation", minGeneration, maxGeneration);
        long lagMillis = parseNumber(response.headers().get("X-Tidemark-Lag-Ms"));
        String stale = response.headers().get("X-Tidemark-Stale");
        boolean expectedStale = lagMillis == UNKNOWN || lagMillis > options.staleAfter.toMillis();
        recorder.checks()
                .recordCheck(
                        Check.STALE_LABEL,
                        String.valueOf(expectedStale).equals(stale),
                        () -> describeResponse(response) + " has stale=" + stale + " with lag_ms=" + lagMillis
                                + " and --stale-after " + options.staleAfter.toMillis() + "ms");
        return new Read(region, response, watermark, lagMillis);
    }

    private long checkOrder(Check check, RestResponse response, String header, long minimum, AtomicLong maximum) {
        long value = parseNumber(response.headers().get(header));
        recorder.checks()
                .recordCheck(
                        check,
                        value != UNKNOWN && value >= minimum,
                        () -> describeResponse(response) + " has " + header + " "
                                + response.headers().get(header) + " after an earlier response had " + minimum);
        maximum.accumulateAndGet(value, Math::max);
        return value;
    }

    private String describeResponse(RestResponse response) {
        return recorder.formatTime(recorder.clock().toRunTime(response.receivedNanos())) + " a response of " + region
                + " (" + response.gateway() + ")";
    }

    private static long parseNumber(@Nullable String text) {
        return text == null
                        || text.isEmpty()
                        || text.length() > 18
                        || !text.chars().allMatch(Character::isDigit)
                ? UNKNOWN
                : Long.parseLong(text);
    }
}
