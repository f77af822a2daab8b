package dev.tidemark.channel.backfill;

import dev.tidemark.channel.backfill.PacedBackfillRequest.TimedChunk;
import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.channel.uplink.WatchedCall;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.ChannelSettings;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards a region's backfill requests toward home, under one byte budget for the link, taking the requesting nodes
 * round-robin. A request is charged its expected size, and the difference on its return. Confined to the event loop.
 */
public final class BackfillForwarder implements AutoCloseable {
    static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(20);
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(1);
    private static final Logger LOG = LoggerFactory.getLogger(BackfillForwarder.class);
    private static final Duration CONTROL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PACING_INTERVAL = Duration.ofMillis(4);
    private static final int MAX_QUEUED_PER_NODE = 1024;
    private static final int MAX_IN_FLIGHT_COUNT = 256;
    private static final long MAX_IN_FLIGHT_BYTES = 64 << 20;
    private static final int INITIAL_CHUNK_BYTES = 192 << 10;
    private static final double BURST_SECONDS = 0.02;
    private static final double SOURCE_LATENCY_SECONDS = 0.5;
    private static final double UNLIMITED_BYTES_PER_SECOND = 1e12;
    private static final double NANOS_PER_SECOND = 1e9;

    /** Where a relay sends backfill requests. */
    public interface Route {
        /** Returns the other relay of this region that pulls the WAN copy, if there is one. */
        Optional<String> findWanPeer();

        /** Returns the log nodes, or the relay of another region, to use; none unless this relay pulls the copy. */
        List<Source> listBackfillSources();
    }

    private record Pending(PacedBackfillRequest request, long arrivalNanos, CompletableFuture<TimedChunk> result) {}

    private final RoleContext context;
    private final Route route;
    private final BackfillSourceFilter sourceFilter;
    private final EventLoop.Timer controlTimer;
    private final BulkRateController controller = new BulkRateController();
    private final QueueDelayEstimator liveDelay = new QueueDelayEstimator();
    private final QueueDelayEstimator bulkDelay = new QueueDelayEstimator();

    /** By requesting node, in round-robin order. No queue is empty. */
    private final LinkedHashMap<String, Deque<Pending>> queues = new LinkedHashMap<>();

    private List<Source> sources = List.of();
    private boolean adaptive = true;
    private double maxBytesPerSecond = UNLIMITED_BYTES_PER_SECOND;
    private double roundTripSeconds;
    private double budgetBytes;
    private long budgetNanos;
    private long intervalStartNanos;
    private long intervalLiveBytes;
    private long intervalBulkBytes;
    private @Nullable Address liveSender;
    private @Nullable Address wanSource;
    private int nextSourceIndex;

    private double averageChunkBytes = INITIAL_CHUNK_BYTES;

    private long inFlightBytes;
    private int inFlightCount;
    private boolean dispatchScheduled;
    private long wanBytes;

    public BackfillForwarder(RoleContext context, Route route) {
        this.context = context;
        this.route = route;
        sourceFilter = new BackfillSourceFilter(context.loop());
        // The regions start at different sources, which spreads the scans.
        nextSourceIndex =
                context.getTopology().listRegions().indexOf(context.node().region());
        budgetNanos = context.loop().getNanoTime();
        intervalStartNanos = budgetNanos;
        controlTimer = context.loop().schedulePeriodically(CONTROL_INTERVAL, this::closeInterval);
        context.endpoint().onRequest(PacedBackfillRequest.class, context.loop(), this::enqueueRequest);
        Gauge.builder("tidemark.backfill.rate.limit", this, BackfillForwarder::getBytesPerSecond)
                .description("The bytes per second that backfills may take from the link")
                .register(context.metrics());
        Gauge.builder("tidemark.backfill.in.flight.bytes", this, forwarder -> forwarder.inFlightBytes)
                .register(context.metrics());
    }

    /** Applies the catalog's settings, which override those of the configuration. */
    public void applySettings(Settings overrides) {
        Map<String, String> values = new HashMap<>(context.settings().values());
        values.putAll(overrides.values());
        Settings settings = new Settings(values);
        try {
            long bitsPerSecond = settings.get(ChannelSettings.BACKFILL_MAX_RATE);
            adaptive = settings.get(ChannelSettings.BACKFILL_ADAPTIVE);
            maxBytesPerSecond = bitsPerSecond == 0 ? UNLIMITED_BYTES_PER_SECOND : bitsPerSecond / 8.0;
        } catch (IllegalArgumentException e) {
            LOG.error("keeping the previous backfill pacing: {}", e.getMessage());
        }
    }

    /** Records a frame or heartbeat of the relay's live stream, stamped on the clock of {@code sender}. */
    public void recordLiveArrival(Address sender, long sentNanos, long payloadBytes) {
        liveSender = sender;
        liveDelay.addSample(sender, sentNanos, context.loop().getNanoTime());
        intervalLiveBytes += payloadBytes;
    }

    /** Returns the chunk bytes received from other regions. */
    public long getWanBytes() {
        return wanBytes;
    }

    @Override
    public void close() {
        controlTimer.cancel();
    }

    private CompletableFuture<TimedChunk> enqueueRequest(Address sender, PacedBackfillRequest paced) {
        if (sources.isEmpty()) {
            return CompletableFuture.failedFuture(describeMissingRoute());
        }
        Deque<Pending> queue = queues.computeIfAbsent(sender.node(), _ -> new ArrayDeque<>());
        if (queue.size() >= MAX_QUEUED_PER_NODE) {
            return CompletableFuture.failedFuture(ApiException.rejected(
                    "node [" + sender.node() + "] has " + queue.size() + " backfill requests queued"));
        }
        Pending pending = new Pending(paced, context.loop().getNanoTime(), new CompletableFuture<>());
        queue.addLast(pending);
        dispatchRequests();
        return pending.result();
    }

    private ApiException describeMissingRoute() {
        return route.findWanPeer()
                .map(peer -> new ApiException(PacedBackfillRequest.NOT_WAN_RELAY_STATUS, "not_wan_relay", peer))
                .orElseGet(() -> ApiException.unavailable("the region has no route to home"));
    }

    private double getBytesPerSecond() {
        return adaptive ? Math.min(controller.getBytesPerSecond(), maxBytesPerSecond) : maxBytesPerSecond;
    }

    private void dispatchRequests() {
        long nowNanos = context.loop().getNanoTime();
        double rate = getBytesPerSecond();
        budgetBytes = Math.min(rate * BURST_SECONDS, budgetBytes + rate * (nowNanos - budgetNanos) / NANOS_PER_SECOND);
        budgetNanos = nowNanos;
        // The window bounds the queue that builds if the link stalls, when no delay sample arrives.
        double windowBytes = Math.min(MAX_IN_FLIGHT_BYTES, rate * (roundTripSeconds + SOURCE_LATENCY_SECONDS));
        while (!queues.isEmpty() && inFlightBytes < windowBytes && inFlightCount < MAX_IN_FLIGHT_COUNT) {
            if (budgetBytes < 0) {
                scheduleDispatch();
                return;
            }
            Map.Entry<String, Deque<Pending>> firstQueue = queues.pollFirstEntry();
            Pending pending = firstQueue.getValue().removeFirst();
            if (!firstQueue.getValue().isEmpty()) {
                queues.putLast(firstQueue.getKey(), firstQueue.getValue());
            }
            forwardRequest(pending);
        }
    }

    private void scheduleDispatch() {
        if (!dispatchScheduled) {
            dispatchScheduled = true;
            context.loop().schedule(PACING_INTERVAL, () -> {
                dispatchScheduled = false;
                dispatchRequests();
            });
        }
    }

    private void forwardRequest(Pending pending) {
        long expectedBytes = (long) averageChunkBytes;
        budgetBytes -= expectedBytes;
        inFlightBytes += expectedBytes;
        inFlightCount++;
        Address source = selectSource();
        CompletableFuture<TimedChunk> call =
                context.endpoint().call(source, Lane.BULK, pending.request(), CALL_TIMEOUT);
        WatchedCall.watchNode(context, source.node(), HEARTBEAT_TIMEOUT, call)
                .whenComplete((response, failure) -> context.loop().execute(() -> {
                    inFlightBytes -= expectedBytes;
                    inFlightCount--;
                    budgetBytes += expectedBytes;
                    sourceFilter.recordResult(source, failure == null);
                    if (failure == null) {
                        recordChunk(source, response);
                        pending.result().complete(new TimedChunk(context.loop().getNanoTime(), response.chunk()));
                    } else {
                        wanSource = source.equals(wanSource) ? null : wanSource;
                        pending.result().completeExceptionally(PacedBackfillRequest.toApiException(failure));
                    }
                    dispatchRequests();
                }));
    }

    /**
     * Over a WAN link, one source serves every request until it fails. A link that shares its capacity among the sending
     * hosts would otherwise leave the live stream a third.
     */
    private Address selectSource() {
        Address selected = wanSource;
        if (selected == null || sources.stream().map(Source::address).noneMatch(selected::equals)) {
            selected = sources.get(Math.floorMod(nextSourceIndex++, sources.size()))
                    .address();
            wanSource = context.isInRegion(selected.node()) ? null : selected;
        }
        return selected;
    }

    private void recordChunk(Address source, TimedChunk response) {
        int bytes = response.chunk().payload().length;
        budgetBytes -= bytes;
        intervalBulkBytes += bytes;
        wanBytes += context.isInRegion(source.node()) ? 0 : bytes;
        // An underestimate releases a burst, so the average rises quickly and falls slowly.
        averageChunkBytes += (bytes > averageChunkBytes ? 0.3 : 0.1) * (bytes - averageChunkBytes);
        bulkDelay.addSample(source, response.sentNanos(), context.loop().getNanoTime());
    }

    private void closeInterval() {
        long nowNanos = context.loop().getNanoTime();
        sources = sourceFilter.selectSources(
                route.listBackfillSources(),
                source -> liveSender != null
                        && context.getTopology()
                                .areInSameRegion(source.address().node(), liveSender.node()));
        bulkDelay.retainSenders(sources.stream().map(Source::address).toList());
        liveDelay.retainSenders(sources.isEmpty() || liveSender == null ? List.of() : List.of(liveSender));
        double liveQueueSeconds = liveDelay.closeInterval(false) / NANOS_PER_SECOND;
        double bulkQueueSeconds = bulkDelay.closeInterval(inFlightCount == 0) / NANOS_PER_SECOND;
        if (!sources.isEmpty()) {
            roundTripSeconds = sources.getFirst().getRoundTripNanos() / NANOS_PER_SECOND;
            controller.addSample(new BulkRateController.Sample(
                    (nowNanos - intervalStartNanos) / NANOS_PER_SECOND,
                    roundTripSeconds,
                    intervalLiveBytes,
                    intervalBulkBytes,
                    averageChunkBytes,
                    liveQueueSeconds,
                    bulkQueueSeconds));
        }
        if (inFlightCount == 0 && queues.isEmpty()) {
            // The next backfill may have larger chunks than the last.
            averageChunkBytes += 0.1 * (INITIAL_CHUNK_BYTES - averageChunkBytes);
        }
        intervalStartNanos = nowNanos;
        intervalLiveBytes = 0;
        intervalBulkBytes = 0;
        failExpiredRequests(nowNanos);
        dispatchRequests();
    }

    private void failExpiredRequests(long nowNanos) {
        for (Deque<Pending> queue : queues.values()) {
            while (!queue.isEmpty()
                    && (sources.isEmpty() || nowNanos - queue.getFirst().arrivalNanos() > QUEUE_TIMEOUT.toNanos())) {
                ApiException failure = sources.isEmpty()
                        ? describeMissingRoute()
                        : ApiException.rejected("the link had no capacity for " + QUEUE_TIMEOUT.toSeconds() + " s");
                queue.removeFirst().result().completeExceptionally(failure);
            }
        }
        queues.values().removeIf(Deque::isEmpty);
    }
}
