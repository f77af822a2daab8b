package dev.tidemark.channel.client;

import dev.tidemark.channel.ChannelClient;
import dev.tidemark.channel.ShardFilter;
import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.channel.stream.InboundStream;
import dev.tidemark.channel.stream.ProgressTracker;
import dev.tidemark.channel.stream.StreamMessages;
import dev.tidemark.channel.stream.StreamMessages.EndReason;
import dev.tidemark.channel.stream.StreamMessages.StartPointRequest;
import dev.tidemark.channel.stream.Subscriber;
import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.channel.stream.SuspectedSource;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.HeapBudget.Pool;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Subscribes an index node's shards to the best current relay by {@link RelayAssignment}. Its state is confined to the
 * event loop.
 */
public final class RelayChannelClient implements ChannelClient, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RelayChannelClient.class);
    private static final Duration SELECT_INTERVAL = Duration.ofMillis(50);
    private static final long MIN_WINDOW_BYTES = 256 << 10;
    private static final long MAX_WINDOW_BYTES = 16 << 20;

    /** A backfill costs far more than waiting this long for a relay that restarts or lags, and may get the position. */
    private static final long RESTART_GRACE_NANOS = Duration.ofSeconds(10).toNanos();

    /** A shard returns to a better relay after one to two times this, so that a restarted relay is loaded gradually. */
    private static final long RETURN_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    private final RoleContext context;
    private final Subscriber subscriber;
    private final long totalWindowBytes;
    private final List<ShardSubscription> subscriptions = new ArrayList<>();
    private final ProgressTracker progress;
    private final SuspectedSource suspectedRelay;
    private final List<EventLoop.Timer> timers;
    private List<Source> liveRelays = List.of();
    private RelayAssignment assignment;
    private RegionLink.@Nullable View view;

    /** When a frame or a heartbeat last arrived on any stream, or no subscription had a stream. */
    private long streamActivityNanos;

    private long updateNanos;

    /** When the event loop started, or last ran again after a pause. */
    private long resumeNanos;

    private RelayChannelClient(RoleContext context) {
        updateNanos = context.loop().getNanoTime();
        resumeNanos = updateNanos;
        this.context = context;
        totalWindowBytes = context.getHeapBudget().getBytes(Pool.RECEIVED_BATCHES);
        this.progress =
                new ProgressTracker(context.loop(), relay -> relay.status().getServedSeqNo());
        suspectedRelay = new SuspectedSource(context.loop());
        subscriber = new Subscriber(context);
        streamActivityNanos = context.loop().getNanoTime();
        assignment = RelayAssignment.assignRelays(context.getTopology(), context.node(), List.of());
        timers = List.of(
                context.loop()
                        .schedulePeriodically(
                                LivenessTimeouts.POLL_INTERVAL,
                                () -> subscriber.pollSources(listRelays(), Role.RELAY, 0)),
                context.loop().schedulePeriodically(SELECT_INTERVAL, this::updateSubscriptions));
    }

    public static RelayChannelClient start(RoleContext context) {
        return new RelayChannelClient(context);
    }

    @Override
    public Subscription subscribe(long afterSeqNo, History history, ShardFilter filter, Listener listener) {
        ShardSubscription subscription = new ShardSubscription(afterSeqNo, history, filter, listener);
        context.loop().execute(() -> {
            subscriptions.add(subscription);
            subscription.updateRelay();
        });
        return subscription;
    }

    /** Takes the newest view of the region, on the event loop and before any replica acts on it. */
    public void observeView(RegionLink.View newView) {
        view = newView;
    }

    /** Returns whether the connections that relays open to this node work. The replies to its own requests use others. */
    public boolean isReceiving() {
        EventLoop loop = context.loop();
        long statusTimeoutNanos = loop.scaleTimeout(LivenessTimeouts.INDEX_NODE_TIMEOUT.toNanos());
        Predicate<String> hasStatus = relay -> subscriber.getStatusAgeNanos(relay, Role.RELAY) < statusTimeoutNanos;
        String localNode = context.node().name();
        List<String> remoteRelays =
                listRelays().stream().filter(relay -> !relay.equals(localNode)).toList();
        // The relay of this process needs no connection, so it counts only while no other is up.
        return (remoteRelays.stream().anyMatch(hasStatus)
                        || (hasStatus.test(localNode)
                                && remoteRelays.stream().noneMatch(context.endpoint()::isResponsive)))
                && loop.getNanoTime() - streamActivityNanos
                        < loop.scaleTimeout(LivenessTimeouts.SUBSCRIBER_TIMEOUT.toNanos());
    }

    @Override
    public void close() {
        timers.forEach(EventLoop.Timer::cancel);
        subscriber.close();
    }

    private boolean wasPaused() {
        return context.loop().getNanoTime() - updateNanos
                > context.loop().scaleTimeout(LivenessTimeouts.SOURCE_TIMEOUT.toNanos());
    }

    private void updateSubscriptions() {
        resumeNanos = wasPaused() ? context.loop().getNanoTime() : resumeNanos;
        updateNanos = context.loop().getNanoTime();
        liveRelays = omitDivergedLeaves(subscriber.listLiveSources(listRelays(), Role.RELAY));
        List<String> wanRelays = liveRelays.stream()
                .filter(relay -> relay.status().upstream().pullsWanCopy())
                .map(relay -> relay.address().node())
                .toList();
        assignment = RelayAssignment.assignRelays(context.getTopology(), context.node(), wanRelays);
        progress.selectCurrent(liveRelays, 0, context.loop().getNanoTime());
        List.copyOf(subscriptions).forEach(ShardSubscription::updateRelay);
        if (subscriptions.stream().noneMatch(ShardSubscription::hasOpenStream)) {
            streamActivityNanos = context.loop().getNanoTime();
        }
    }

    private List<String> listRelays() {
        return context.getTopology().listNodes(context.node().region(), Role.RELAY);
    }

    /**
     * The voting relays define the region's history. A leaf that has outlived their disks can hold another one, which
     * agrees with every subscription that is before the position at which the two part.
     */
    private List<Source> omitDivergedLeaves(List<Source> relays) {
        List<String> voterNames =
                context.getTopology().listVotingRelays(context.node().region());
        List<Source> voters = relays.stream()
                .filter(relay -> voterNames.contains(relay.address().node()))
                .toList();
        return relays.stream()
                .filter(relay -> voterNames.contains(relay.address().node())
                        || voters.stream()
                                .noneMatch(voter -> voter.conflictsWith(
                                        relay.status().history(), relay.status().getHeadSeqNo())))
                .toList();
    }

    /**
     * One voter can keep unpublished records that a restored home has lost, while the others follow that home. A replica that applied
     * them would fail, because it compares its history with the view's.
     */
    private boolean conflictsWithView(Source relay) {
        if (view == null) {
            return false;
        }
        History history = view.latestCatalog().history();
        return relay.status().getHeadSeqNo() >= history.reseedSeqNo()
                && relay.conflictsWith(history, view.latestTick().seqNo());
    }

    private final class ShardSubscription implements Subscription, InboundStream.Sink {
        private final ShardFilter filter;
        private final Listener listener;
        private final AtomicLong unreleasedBytes = new AtomicLong();
        private volatile boolean closed;
        private long seqNo;
        private History history;
        private @Nullable InboundStream stream;
        private long gaplessNanos = context.loop().getNanoTime();
        private long bestRelayNanos = gaplessNanos;
        private long returnDelayNanos;
        private boolean atGap;
        private boolean fetchingStartPoint;
        private boolean historyMismatch;

        ShardSubscription(long afterSeqNo, History history, ShardFilter filter, Listener listener) {
            this.seqNo = afterSeqNo;
            this.history = history;
            this.filter = filter;
            this.listener = listener;
        }

        @Override
        public void releaseCredit(Batch batch) {
            unreleasedBytes.addAndGet(-StreamMessages.getCreditBytes(batch));
        }

        @Override
        public void close() {
            closed = true;
            context.loop().execute(() -> {
                subscriptions.remove(this);
                closeStream();
            });
        }

        @Override
        public boolean isAtGap() {
            return atGap;
        }

        @Override
        public long getAvailableBytes() {
            long shareBytes = totalWindowBytes / Math.max(1, subscriptions.size());
            return Math.clamp(shareBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES) - unreleasedBytes.get();
        }

        @Override
        public void onBatch(InboundStream source, Batch batch) {
            if (!closed) {
                seqNo = batch.lastSeqNo();
                history = source.getHistory();
                unreleasedBytes.addAndGet(StreamMessages.getCreditBytes(batch));
                listener.onBatch(batch);
            }
        }

        @Override
        public void onEnd(InboundStream source, EndReason reason) {
            LOG.debug(
                    "the subscription of {} to {} ended: {}",
                    filter,
                    source.getSource().node(),
                    reason);
        }

        @Override
        public void onArrival(InboundStream source, long sentNanos, long payloadBytes) {
            streamActivityNanos = context.loop().getNanoTime();
            long delayNanos = source.getQueueDelayNanos();
            // A message that has waited for this process says nothing about the relay.
            if (delayNanos > context.loop().scaleTimeout(LivenessTimeouts.MAX_STREAM_LAG.toNanos())
                    && delayNanos < updateNanos - resumeNanos
                    && !wasPaused()) {
                suspectedRelay.reportSlowStream(source.getSource());
            }
        }

        boolean hasOpenStream() {
            return stream != null && !stream.isClosed();
        }

        void updateRelay() {
            List<Source> compatible = listCompatibleRelays();
            List<Source> current = compatible.stream()
                    .filter(relay -> relay.status().canServe(seqNo)
                            && progress.isCurrent(relay.status().getServedSeqNo()))
                    .toList();
            List<Source> candidates = !current.isEmpty()
                    ? omitSuspectedRelay(current)
                    : compatible.stream()
                            .filter(relay -> relay.status().continuesAfter(seqNo))
                            .toList();
            Optional<Source> longest = compatible.stream()
                    .filter(relay -> relay.status().getHeadSeqNo() > seqNo)
                    .max(Comparator.comparingLong(relay -> relay.status().getHeadSeqNo()));
            long nowNanos = context.loop().getNanoTime();
            if (!candidates.isEmpty() || longest.isEmpty()) {
                gaplessNanos = nowNanos;
            }
            atGap = nowNanos - gaplessNanos > context.loop().scaleTimeout(LivenessTimeouts.SHARD_GAP_DELAY.toNanos());
            if (!candidates.isEmpty()) {
                subscribeToBest(candidates, nowNanos);
            } else if (nowNanos - gaplessNanos
                    > (isAnyRelayRestarting()
                                    || compatible.stream()
                                            .anyMatch(relay -> relay.status().canServe(seqNo))
                            ? RESTART_GRACE_NANOS
                            : context.loop().scaleTimeout(LivenessTimeouts.SHARD_GAP_DELAY.toNanos()))) {
                longest.ifPresent(relay -> restartAfterGap(relay.address()));
            }
        }

        private List<Source> omitSuspectedRelay(List<Source> relays) {
            List<Source> others = relays.stream()
                    .filter(relay -> !suspectedRelay.isSuspected(relay.address()))
                    .toList();
            return others.isEmpty() ? relays : others;
        }

        private List<Source> listCompatibleRelays() {
            List<Source> compatible = liveRelays.stream()
                    .filter(relay -> !relay.conflictsWith(history, seqNo) && !conflictsWithView(relay))
                    .toList();
            // The relays pass a re-seed at slightly different times, which is no error.
            boolean mismatch = liveRelays.stream()
                    .anyMatch(relay ->
                            !compatible.contains(relay) && relay.status().getHeadSeqNo() >= history.reseedSeqNo());
            if (mismatch && !historyMismatch) {
                LOG.error("a relay has a history that conflicts with that of {} at seqNo {}", filter, seqNo);
            }
            historyMismatch = mismatch;
            return compatible;
        }

        private boolean isAnyRelayRestarting() {
            return listRelays().stream()
                    .filter(node -> liveRelays.stream()
                            .noneMatch(relay -> relay.address().node().equals(node)))
                    .anyMatch(node -> subscriber.getStatusAgeNanos(node, Role.RELAY) < RESTART_GRACE_NANOS);
        }

        private void subscribeToBest(List<Source> candidates, long nowNanos) {
            int bestRank = candidates.stream().mapToInt(this::getRank).min().orElseThrow();
            List<Source> best = candidates.stream()
                    .filter(relay -> getRank(relay) == bestRank)
                    .toList();
            InboundStream open = hasOpenStream() ? stream : null;
            Source source = candidates.stream()
                    .filter(relay -> open != null && relay.address().equals(open.getSource()))
                    .findFirst()
                    .orElse(null);
            if (source != null) {
                if (getRank(source) == bestRank) {
                    bestRelayNanos = nowNanos;
                    return;
                }
                // A relay whose peers are congested is relieved as soon as a better one has reached the shard.
                boolean relievesSource = source.status().limitSeqNo() > 0
                        && best.stream().allMatch(relay -> relay.status().getServedSeqNo() >= seqNo);
                if (nowNanos - bestRelayNanos < returnDelayNanos && !relievesSource) {
                    return;
                }
            }
            if (!closed) {
                closeStream();
                Source relay = best.get(context.random().nextInt(best.size()));
                stream = subscriber.openStream(relay.address(), seqNo, history, filter, this);
                bestRelayNanos = nowNanos;
                returnDelayNanos = context.random().nextLong(RETURN_DELAY_NANOS, 2 * RETURN_DELAY_NANOS);
            }
        }

        /** Among relays of equal rank in the assignment, one whose peers are congested is the last. */
        private int getRank(Source relay) {
            return 2 * assignment.getRank(relay.address().node())
                    + (relay.status().limitSeqNo() > 0 ? 1 : 0);
        }

        private void restartAfterGap(Address relay) {
            if (fetchingStartPoint) {
                return;
            }
            fetchingStartPoint = true;
            long gapSeqNo = seqNo;
            subscriber.fetchStartPoint(relay, new StartPointRequest(gapSeqNo, false), history, start -> {
                fetchingStartPoint = false;
                if (start.isPresent() && seqNo == gapSeqNo && !closed) {
                    closeStream();
                    seqNo = start.get().afterSeqNo();
                    history = start.get().checkpoint().catalog().history();
                    gaplessNanos = context.loop().getNanoTime();
                    listener.onGap(start.get().checkpoint());
                }
            });
        }

        private void closeStream() {
            if (stream != null) {
                stream.close();
            }
        }
    }
}
