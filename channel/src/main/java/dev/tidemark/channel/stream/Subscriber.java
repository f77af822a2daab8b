package dev.tidemark.channel.stream;

import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.log.StartPoint;
import dev.tidemark.channel.stream.StreamMessages.BlockSymbol;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.channel.stream.StreamMessages.Refusal;
import dev.tidemark.channel.stream.StreamMessages.SourceQuery;
import dev.tidemark.channel.stream.StreamMessages.SourceStatus;
import dev.tidemark.channel.stream.StreamMessages.StartPointRequest;
import dev.tidemark.channel.stream.StreamMessages.StreamHeartbeat;
import dev.tidemark.channel.stream.StreamMessages.Subscribe;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One role's subscriptions, and what it knows about the sources that it polls. Confined to the event loop. */
public final class Subscriber implements AutoCloseable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
    private static final Duration START_POINT_TIMEOUT = Duration.ofSeconds(2);

    /** A start point's catalog can have megabytes. The call fails sooner if its connection does. */
    private static final Duration WAN_START_POINT_TIMEOUT = Duration.ofMinutes(2);

    /** A poll interval, and the longest queueing delay at which a link can take another subscription. */
    private static final long MAX_STATUS_DELAY_NANOS = Duration.ofMillis(350).toNanos();

    private static final long CONGESTED_POLL_INTERVAL_NANOS =
            Duration.ofMillis(250).toNanos();
    private static final long STREAM_GAP_NANOS = Duration.ofMillis(150).toNanos();

    /**
     * A log node or relay, and its newest status.
     *
     * @param streamedSeqNo the highest position of the frames that have arrived from it since that status
     * @param lastArrivalNanos the arrival of the newest of those frames, or of the status
     */
    public record Source(
            Address address, SourceStatus status, long receivedNanos, long streamedSeqNo, long lastArrivalNanos) {
        /** Returns the position that the source is known to have reached. */
        public long getProgressSeqNo() {
            return Math.max(status.getHeadSeqNo(), streamedSeqNo);
        }

        public long getRoundTripNanos() {
            return receivedNanos - status.echoNanos();
        }

        public boolean conflictsWith(History history, long seqNo) {
            return history.conflictsWith(seqNo, status.history(), status.getHeadSeqNo());
        }
    }

    private final RoleContext context;
    private final Map<Long, InboundStream> streams = new LinkedHashMap<>();
    private final Map<Address, Source> sources = new HashMap<>();
    private final Map<Address, RunningMinimum> roundTrips = new HashMap<>();
    private final Map<Address, Long> pollNanos = new HashMap<>();
    private final EventLoop.Timer timer;
    private final long startNanos;

    public Subscriber(RoleContext context) {
        this.context = context;
        Endpoint endpoint = context.endpoint();
        EventLoop loop = context.loop();
        startNanos = loop.getNanoTime();
        timer = loop.schedulePeriodically(RETRY_INTERVAL, () -> {
            streams.values().removeIf(InboundStream::isClosed);
            List.copyOf(streams.values()).forEach(InboundStream::checkProgress);
        });
        endpoint.onMessage(Frame.class, loop, this::handleFrame);
        endpoint.onMessage(
                StreamHeartbeat.class,
                loop,
                (_, heartbeat) -> dispatchToStream(
                        heartbeat.subscriptionId(), stream -> stream.handleHeartbeat(heartbeat.sentNanos())));
        endpoint.onMessage(
                Refusal.class,
                loop,
                (_, refusal) ->
                        dispatchToStream(refusal.subscriptionId(), stream -> stream.endStream(refusal.reason())));
        endpoint.onMessage(
                BlockSymbol.class,
                loop,
                (sender, symbol) -> dispatchToStream(
                        symbol.subscriptionId(),
                        stream -> stream.handleSymbol(symbol).forEach(frame -> {
                            recordProgress(sender, frame);
                            stream.acceptFrame(frame);
                        })));
        endpoint.onMessage(SourceStatus.class, loop, this::handleStatus);
    }

    /** Subscribes to the records after {@code afterSeqNo}, which without a filter is the end of a batch. */
    public InboundStream openStream(
            Address source, long afterSeqNo, History history, @Nullable ShardFilter filter, InboundStream.Sink sink) {
        Subscribe request =
                new Subscribe(context.random().nextLong(), afterSeqNo, history, filter, sink.getAvailableBytes());
        InboundStream stream = new InboundStream(context, source, request, sink);
        streams.put(request.subscriptionId(), stream);
        stream.checkProgress();
        return stream;
    }

    /**
     * Asks {@code source} where to restart after a gap, and calls back on the event loop. The result is empty if the
     * call fails, or if the start point belongs to another history than {@code history}.
     */
    public void fetchStartPoint(
            Address source, StartPointRequest request, History history, Consumer<Optional<StartPoint>> callback) {
        context.endpoint()
                .call(
                        source,
                        Lane.CONTROL,
                        request,
                        context.isInRegion(source.node()) ? START_POINT_TIMEOUT : WAN_START_POINT_TIMEOUT)
                .whenComplete((response, _) -> context.loop()
                        .execute(() -> callback.accept(Optional.ofNullable(response)
                                .filter(start -> !history.conflictsWith(
                                        request.afterSeqNo(),
                                        start.checkpoint().catalog().history(),
                                        start.afterSeqNo())))));
    }

    /** Asks each node for its status. Call it about every 100 ms to keep the nodes in {@link #listLiveSources}. */
    public void pollSources(List<String> nodes, Role role, long headSeqNo) {
        long nowNanos = context.loop().getNanoTime();
        for (String node : nodes) {
            Address address = new Address(node, role);
            if (isPollDue(address, nowNanos)) {
                pollNanos.put(address, nowNanos);
                context.endpoint().send(address, Lane.CONTROL, new SourceQuery(nowNanos, headSeqNo));
            }
        }
    }

    /** Statuses can take half of a slow link, so a WAN source whose last one has queued is polled less often. */
    private boolean isPollDue(Address address, long nowNanos) {
        Source source = sources.get(address);
        long intervalNanos = context.loop().scaleTimeout(CONGESTED_POLL_INTERVAL_NANOS);
        return source == null
                || context.isInRegion(address.node())
                || source.getRoundTripNanos() - updateMinimumRoundTrip(address, source.getRoundTripNanos())
                        < intervalNanos
                || nowNanos - pollNanos.getOrDefault(address, startNanos) >= intervalNanos;
    }

    /** Returns those of {@code nodes} that have ever answered, in the same order. */
    public List<Source> listKnownSources(List<String> nodes, Role role) {
        return nodes.stream()
                .flatMap(node -> Stream.ofNullable(sources.get(new Address(node, role))))
                .toList();
    }

    /** Returns those of {@code nodes} that have answered recently, in the same order. */
    public List<Source> listLiveSources(List<String> nodes, Role role) {
        List<Source> live = new ArrayList<>();
        for (String node : nodes) {
            Source source = sources.get(new Address(node, role));
            boolean local = context.isInRegion(node);
            long timeoutNanos = context.loop()
                    .scaleTimeout(
                            local
                                    ? LivenessTimeouts.SOURCE_TIMEOUT.toNanos()
                                    : LivenessTimeouts.WAN_SOURCE_TIMEOUT.toNanos());
            // Heartbeats with the relays of every other region would be most of an idle node's traffic.
            boolean monitored = local || role == Role.LOG;
            boolean answers = (!monitored || context.endpoint().isResponsive(node))
                    && getStatusAgeNanos(node, role) < timeoutNanos;
            if (source != null
                    && (answers
                            || isStreaming(source)
                            || hasCongestedStream(source, LivenessTimeouts.STREAMING_SOURCE_TIMEOUT))) {
                live.add(source);
            }
        }
        return live;
    }

    /**
     * Returns whether the WAN link from {@code address} has a long queue. Its present stream then seems to have failed,
     * and another one would send the same records into that queue.
     */
    public boolean isLinkCongested(Address address) {
        Source source = sources.get(address);
        if (source == null || context.isInRegion(address.node())) {
            return false;
        }
        long ageNanos = context.loop().getNanoTime() - source.status().echoNanos();
        return ageNanos - updateMinimumRoundTrip(address, ageNanos)
                > context.loop().scaleTimeout(MAX_STATUS_DELAY_NANOS);
    }

    /**
     * Returns whether messages of a WAN stream from {@code source} have arrived late, and it has sent a frame or a
     * status within {@code maxSilence}. TCP's recovery from losses can silence all its connections at once.
     */
    public boolean hasCongestedStream(Source source, Duration maxSilence) {
        long nowNanos = context.loop().getNanoTime();
        long timeoutNanos = context.loop().scaleTimeout(maxSilence.toNanos());
        return !context.isInRegion(source.address().node())
                && streams.values().stream()
                        .anyMatch(stream -> stream.getSource().equals(source.address())
                                && stream.isCongested()
                                && Math.min(nowNanos - stream.getLastFrameNanos(), nowNanos - source.receivedNanos())
                                        < timeoutNanos);
    }

    /** Returns the recent round trip to {@code source} without any queue. */
    public long getMinimumRoundTripNanos(Source source) {
        return updateMinimumRoundTrip(source.address(), source.getRoundTripNanos());
    }

    private long updateMinimumRoundTrip(Address address, long roundTripNanos) {
        return roundTrips
                .computeIfAbsent(address, _ -> new RunningMinimum())
                .addSample(roundTripNanos, context.loop().getNanoTime());
    }

    /** Returns the time since the node's last status, or since this role started. */
    public long getStatusAgeNanos(String node, Role role) {
        Source source = sources.get(new Address(node, role));
        return context.loop().getNanoTime() - (source == null ? startNanos : source.receivedNanos());
    }

    @Override
    public void close() {
        timer.cancel();
    }

    private void handleFrame(Address sender, Frame frame) {
        recordProgress(sender, frame);
        dispatchToStream(frame.subscriptionId(), stream -> stream.handleFrame(frame));
    }

    private void recordProgress(Address sender, Frame frame) {
        Source known = sources.get(sender);
        InboundStream receiver = streams.get(frame.subscriptionId());
        // A source that no longer receives anything also misses the end of a subscription, and keeps sending.
        if (known != null && receiver != null && !receiver.isClosed() && !context.isInRegion(sender.node())) {
            long streamedSeqNo = Math.max(known.streamedSeqNo(), frame.batch().lastSeqNo());
            sources.put(
                    sender,
                    new Source(
                            sender,
                            known.status(),
                            known.receivedNanos(),
                            streamedSeqNo,
                            context.loop().getNanoTime()));
        }
    }

    /**
     * A source sends frames only while it receives credits. Frames that have outlasted its statuses show a lossy link, so
     * they may pause for as long.
     */
    private boolean isStreaming(Source source) {
        long timeoutNanos = Math.clamp(
                source.lastArrivalNanos() - source.receivedNanos(),
                STREAM_GAP_NANOS,
                context.loop().scaleTimeout(LivenessTimeouts.STREAMING_SOURCE_TIMEOUT.toNanos()));
        return source.streamedSeqNo() > 0 && context.loop().getNanoTime() - source.lastArrivalNanos() < timeoutNanos;
    }

    private void handleStatus(Address sender, SourceStatus status) {
        Source known = sources.get(sender);
        long nowNanos = context.loop().getNanoTime();
        // The answer to a query of this node's previous process echoes another clock, and may seem to be from the
        // future.
        if (status.echoNanos() - (known == null ? startNanos : known.status().echoNanos()) > 0
                && nowNanos - status.echoNanos() >= 0) {
            updateMinimumRoundTrip(sender, nowNanos - status.echoNanos());
            sources.put(sender, new Source(sender, status, nowNanos, 0, nowNanos));
        }
    }

    private void dispatchToStream(long subscriptionId, Consumer<InboundStream> handler) {
        InboundStream stream = streams.get(subscriptionId);
        if (stream != null && !stream.isClosed()) {
            handler.accept(stream);
        }
    }
}
