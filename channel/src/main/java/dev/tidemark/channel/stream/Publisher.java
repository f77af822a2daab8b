package dev.tidemark.channel.stream;

import dev.tidemark.channel.Checkpoint;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.log.StartPoint;
import dev.tidemark.channel.stream.SendRateMonitor.SendRateProbe;
import dev.tidemark.channel.stream.StreamMessages.Credit;
import dev.tidemark.channel.stream.StreamMessages.EndReason;
import dev.tidemark.channel.stream.StreamMessages.Refusal;
import dev.tidemark.channel.stream.StreamMessages.SegmentStartRequest;
import dev.tidemark.channel.stream.StreamMessages.SourceQuery;
import dev.tidemark.channel.stream.StreamMessages.SourceStatus;
import dev.tidemark.channel.stream.StreamMessages.StartPointRequest;
import dev.tidemark.channel.stream.StreamMessages.Subscribe;
import dev.tidemark.channel.stream.StreamMessages.Unsubscribe;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves subscriptions from the log of a log node or relay. Confined to the event loop. */
public final class Publisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Publisher.class);

    private static final Duration TIMER_INTERVAL = Duration.ofMillis(10);

    /**
     * Records are invisible until their tick, so a frame that is not full and has no tick can wait this long for more.
     * All subscriptions send it at the same time, so that the copies of a shard get the same frames.
     */
    private static final long PARTIAL_FRAME_INTERVAL_NANOS =
            Duration.ofMillis(25).toNanos();

    /**
     * Smaller batches go to the relays of this region together, which at low write rates saves most of their wake-ups.
     */
    private static final long MIN_BURST_BYTES = 24 << 10;

    /** From this rate on, partial frames do not wait, so that less remains to be indexed when their tick arrives. */
    private static final long BUSY_BYTES_PER_SECOND = 2_500_000;

    private static final long MAX_READ_AHEAD_BYTES = 32 << 20;
    private static final int MAX_LOGGED_SUBSCRIPTION_COUNT = 16;

    private record Subscription(Address subscriber, Subscribe request, FrameSender sender, LogCursor<?> cursor)
            implements VoterPriority.Outbound {}

    private final RoleContext context;
    private final SegmentLog log;
    private final Supplier<Upstream> upstream;
    private final Map<Long, Subscription> subscriptions = new LinkedHashMap<>();
    private final DecodedLog decodedLog;
    private final VoterPriority voterPriority;
    private final ReseedReplay reseedReplay;
    private final LogRate logRate = new LogRate();
    private final HeadTimeline headTimeline = new HeadTimeline();
    private final Counter retransmitCounter;
    private final List<EventLoop.Timer> timers;
    private final LogBackoff backlogBackoff = new LogBackoff();
    private long previousHeadSeqNo;
    private long lastFlushNanos;
    private long burstBytes;

    public Publisher(RoleContext context, SegmentLog log, Supplier<Upstream> upstream) {
        this.context = context;
        this.log = log;
        this.upstream = upstream;
        Endpoint endpoint = context.endpoint();
        EventLoop loop = context.loop();
        decodedLog = new DecodedLog(log);
        voterPriority = new VoterPriority(context);
        reseedReplay = new ReseedReplay(log);
        lastFlushNanos = loop.getNanoTime();
        String role = endpoint.getAddress().role().toString();
        retransmitCounter = context.metrics().counter("tidemark.channel.retransmitted.frames", "role", role);
        Gauge.builder("tidemark.channel.subscriptions", subscriptions, Map::size)
                .tag("role", role)
                .register(context.metrics());
        timers = List.of(
                loop.schedulePeriodically(TIMER_INTERVAL, this::serveSubscriptions),
                loop.schedulePeriodically(Duration.ofSeconds(1), () -> {
                    logBacklogs();
                    logRate.endSecond(log.getHeadSeqNo());
                    decodedLog.releaseIdleBatches();
                }));
        endpoint.onMessage(Subscribe.class, loop, this::handleSubscribe);
        endpoint.onMessage(Credit.class, loop, this::handleCredit);
        endpoint.onMessage(Unsubscribe.class, loop, (_, message) -> subscriptions.remove(message.subscriptionId()));
        endpoint.onMessage(SourceQuery.class, loop, this::handleQuery);
        endpoint.onRequest(
                SendRateProbe.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(new Acknowledgement()));
        endpoint.onRequest(ReplayRequest.class, loop, (_, request) -> request.readPage(log));
        endpoint.onRequest(
                SegmentStartRequest.class,
                loop,
                (_, request) -> CompletableFuture.completedFuture(log.findSegmentStart(request.seqNo())
                        .orElseThrow(() ->
                                ApiException.unavailable("the log has no segment with seqNo " + request.seqNo()))));
        endpoint.onRequest(
                StartPointRequest.class,
                loop,
                (sender, request) -> reseedReplay
                        .findStartPoint(sender, request.afterSeqNo())
                        .thenComposeAsync(
                                start -> start.map(CompletableFuture::completedFuture)
                                        .orElseGet(() -> findStartPoint(request)),
                                loop)
                        .thenApply(start -> sender.role() == Role.INDEX ? removeIndexes(start) : start));
    }

    /** Appends {@code batch} to the log, and forwards it without waiting for the disk. */
    public void publishBatch(Batch batch) {
        log.append(batch);
        logRate.addBytes(StreamMessages.getCreditBytes(batch));
        if (batch.tick() != null) {
            lastFlushNanos = context.loop().getNanoTime();
        }
        if (batch.hasCatalog()) {
            reseedReplay.observeHead();
            endConflictingSubscriptions();
        }
        burstBytes += batch.payload().length;
        boolean burstDue = batch.tick() != null || burstBytes >= MIN_BURST_BYTES;
        burstBytes = burstDue ? 0 : burstBytes;
        for (Subscription subscription : subscriptions.values()) {
            if (batch.tick() != null
                    || (subscription.request().filter() == null && (burstDue || !isLocalRelay(subscription)))) {
                sendAvailable(subscription);
            }
        }
    }

    /** Returns whether the log has recently grown so fast that a second copy might not fit a WAN link. */
    public boolean isBusy() {
        return logRate.getPeakBytesPerSecond() >= BUSY_BYTES_PER_SECOND;
    }

    public long getPeakBytesPerSecond() {
        return logRate.getPeakBytesPerSecond();
    }

    /** Returns whether a relay's stream is more than {@link LivenessTimeouts#MAX_SOURCE_LAG} behind, beyond its round trip. */
    public boolean hasLaggingRelay() {
        long maxLagNanos = context.loop().scaleTimeout(LivenessTimeouts.MAX_SOURCE_LAG.toNanos());
        return subscriptions.values().stream()
                .anyMatch(open -> open.subscriber().role() == Role.RELAY
                        && open.sender().getLagNanos(headTimeline) > maxLagNanos);
    }

    /** Moves the head of the log past a gap. Subscriptions end when they reach the hole. */
    public void resetLog(StartPoint start) {
        log.reset(start);
        reseedReplay.observeHead();
        endConflictingSubscriptions();
    }

    @Override
    public void close() {
        timers.forEach(EventLoop.Timer::cancel);
    }

    private void handleSubscribe(Address subscriber, Subscribe request) {
        Subscription subscription = subscriptions.get(request.subscriptionId());
        if (subscription == null) {
            if (hasConflict(request)) {
                refuseHistory(subscriber, request);
                return;
            }
            ShardFilter filter = request.filter();
            LogCursor<?> cursor = filter == null
                    ? new LogCursor.Unfiltered(log, request.afterSeqNo())
                    : new LogCursor.Filtered(log, request.afterSeqNo(), filter, decodedLog, () -> isBackground(filter));

            FrameSender sender = new FrameSender(
                    context, subscriber, request, logRate, retransmitCounter, () -> isBackground(filter));
            subscription = new Subscription(subscriber, request, sender, cursor);
            subscriptions.put(request.subscriptionId(), subscription);
        }
        subscription.sender().sendHeartbeat(log.getHeadSeqNo());
        sendAvailable(subscription);
    }

    private void handleCredit(Address subscriber, Credit credit) {
        Subscription subscription = subscriptions.get(credit.subscriptionId());
        if (subscription == null || !subscription.sender().handleCredit(credit)) {
            endSubscription(subscriber, credit.subscriptionId(), EndReason.UNKNOWN_SUBSCRIPTION);
        } else {
            sendAvailable(subscription);
        }
    }

    private void handleQuery(Address sender, SourceQuery query) {
        voterPriority.recordQuery(sender, query.headSeqNo());
        long replayStartSeqNo =
                log.findReplayStart(0).map(StartPoint::afterSeqNo).orElse(0L);
        SourceStatus status = new SourceStatus(
                query.sentNanos(),
                log.listRanges(),
                replayStartSeqNo,
                log.getHistory(),
                upstream.get(),
                voterPriority.getLimitSeqNo());
        context.endpoint().send(sender, Lane.CONTROL, status);
        // A relay of another region subscribes to this log node as soon as its parent or its peer fails.
        // The rate of a burst may be far above the link's, and padding for it would displace the burst itself.
        if (context.endpoint().getAddress().role() == Role.LOG
                && !context.isInRegion(sender.node())
                && logRate.isRecent(query.headSeqNo())
                && subscriptions.values().stream()
                        .noneMatch(open -> open.subscriber().equals(sender))) {
            context.endpoint().primeLiveLane(sender.node(), logRate.getSustainedBytesPerSecond());
        }
    }

    private CompletableFuture<StartPoint> findStartPoint(StartPointRequest request) {
        Checkpoint newest = log.getCheckpoint();
        long tickSeqNo = newest.tick().seqNo();
        Optional<StartPoint> start =
                request.fromReplayFloor() ? log.findReplayStart(request.afterSeqNo() + 1) : Optional.empty();
        if (start.isPresent()) {
            return CompletableFuture.completedFuture(start.get());
        }
        if (tickSeqNo > request.afterSeqNo()
                && tickSeqNo >= log.listRanges().getLast().afterSeqNo()) {
            return CompletableFuture.completedFuture(new StartPoint(tickSeqNo, newest));
        }
        return CompletableFuture.failedFuture(
                ApiException.unavailable("the log has no tick after seqNo " + request.afterSeqNo()));
    }

    /** An index node asks once for each shard, which needs only the history of the catalog. */
    private static StartPoint removeIndexes(StartPoint start) {
        Checkpoint checkpoint = start.checkpoint();
        return new StartPoint(
                start.afterSeqNo(),
                new Checkpoint(checkpoint.tick(), checkpoint.catalog().withoutDefinitions()));
    }

    private void serveSubscriptions() {
        decodedLog.releaseFrames();
        long nowNanos = context.loop().getNanoTime();
        headTimeline.addSample(log.getHeadSeqNo(), nowNanos);
        boolean flushDue = nowNanos - lastFlushNanos >= PARTIAL_FRAME_INTERVAL_NANOS
                || logRate.getSustainedBytesPerSecond() >= BUSY_BYTES_PER_SECOND;
        lastFlushNanos = flushDue ? nowNanos : lastFlushNanos;
        burstBytes = flushDue ? 0 : burstBytes;
        List<Subscription> openSubscriptions = List.copyOf(subscriptions.values());
        voterPriority.updateLimit(openSubscriptions);
        for (Subscription subscription : openSubscriptions) {
            long subscriptionId = subscription.request().subscriptionId();
            FrameSender sender = subscription.sender();
            if (sender.isExpired()) {
                subscriptions.remove(subscriptionId);
            } else if (subscription.cursor().isAtHole() && sender.isDrained()) {
                endSubscription(subscription.subscriber(), subscriptionId, EndReason.POSITION_UNAVAILABLE);
            } else {
                if (flushDue || !isLocalRelay(subscription)) {
                    sendAvailable(subscription);
                }
                if (flushDue) {
                    subscription.cursor().flushBuffer(sender);
                }
                sender.updateParity(headTimeline, log.getHeadSeqNo());
                sender.sendHeartbeatIfDue(log.getHeadSeqNo());
            }
        }
    }

    /** Logs the subscriptions that have not been sent what the log held at the previous call. */
    private void logBacklogs() {
        List<Subscription> lagging = subscriptions.values().stream()
                .filter(subscription -> subscription.cursor().getAfterSeqNo() < previousHeadSeqNo)
                .toList();
        previousHeadSeqNo = log.getHeadSeqNo();
        List<String> descriptions = lagging.stream()
                .filter(subscription -> !isBackground(subscription.request().filter()))
                .limit(MAX_LOGGED_SUBSCRIPTION_COUNT)
                .map(this::describeBacklog)
                .toList();
        if (backlogBackoff.shouldLog(!descriptions.isEmpty(), context.loop().getNanoTime())) {
            LOG.info(
                    "{} of {} subscriptions are over 1 s behind; unsent records and limit, without rebuilds: {}",
                    lagging.size(),
                    subscriptions.size(),
                    descriptions);
        }
    }

    private String describeBacklog(Subscription subscription) {
        ShardFilter filter = subscription.request().filter();
        return "%s%s=%d (%s)"
                .formatted(
                        subscription.subscriber().node(),
                        filter == null ? "" : "/" + filter.indexId() + "-" + filter.generation(),
                        log.getHeadSeqNo() - subscription.cursor().getAfterSeqNo(),
                        subscription.cursor().isReading()
                                ? "log read"
                                : subscription.sender().describeLimit());
    }

    private boolean isLocalRelay(Subscription subscription) {
        return subscription.request().filter() == null
                && context.isInRegion(subscription.subscriber().node());
    }

    private void sendAvailable(Subscription subscription) {
        long maxSeqNo = voterPriority.getMaxSeqNo(subscription.subscriber());
        subscription.cursor().sendAvailable(subscription.sender(), maxSeqNo, () -> {
            if (subscription.equals(subscriptions.get(subscription.request().subscriptionId()))) {
                sendAvailable(subscription);
                trimReadAhead(subscription.cursor());
            }
        });
    }

    long getReadAheadBytes() {
        return subscriptions.values().stream()
                .mapToLong(subscription -> subscription.cursor().getReadAheadBytes())
                .sum();
    }

    /** Bounds what all shards together have read and wait to send. {@code cursor} reads the excess again. */
    private void trimReadAhead(LogCursor<?> cursor) {
        if (cursor.getReadAheadBytes() > 0) {
            cursor.dropReadAhead(getReadAheadBytes() - MAX_READ_AHEAD_BYTES);
        }
    }

    /**
     * A subscriber that was ahead of this log has been compared only up to the log's head. Histories diverge only at
     * a catalog record, so comparing again at each one finds a conflict before any frame is sent.
     */
    private void endConflictingSubscriptions() {
        for (Subscription subscription : List.copyOf(subscriptions.values())) {
            if (hasConflict(subscription.request())) {
                refuseHistory(subscription.subscriber(), subscription.request());
            }
        }
    }

    /** Returns whether the newest catalog makes another generation of the subscriber's index serve this region. */
    private boolean isBackground(@Nullable ShardFilter filter) {
        return filter != null
                && log.getCheckpoint()
                        .catalog()
                        .findIndex(filter.indexId())
                        .filter(index ->
                                index.getActiveGeneration(context.node().region())
                                                .number()
                                        != filter.generation())
                        .isPresent();
    }

    private boolean hasConflict(Subscribe request) {
        return request.history().conflictsWith(request.afterSeqNo(), log.getHistory(), log.getHeadSeqNo());
    }

    private void refuseHistory(Address subscriber, Subscribe request) {
        LOG.error(
                "refusing the subscription of node {}: its history at seqNo {} conflicts with this log's",
                subscriber.node(),
                request.afterSeqNo());
        endSubscription(subscriber, request.subscriptionId(), EndReason.HISTORY_MISMATCH);
    }

    private void endSubscription(Address subscriber, long subscriptionId, EndReason reason) {
        subscriptions.remove(subscriptionId);
        context.endpoint().send(subscriber, Lane.CONTROL, new Refusal(subscriptionId, reason));
    }
}
