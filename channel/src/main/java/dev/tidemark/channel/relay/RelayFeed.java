package dev.tidemark.channel.relay;

import dev.tidemark.channel.backfill.BackfillForwarder;
import dev.tidemark.channel.backfill.ProxiedBackfillRequest;
import dev.tidemark.channel.log.SegmentLog;
import dev.tidemark.channel.readpoint.RelayObserver;
import dev.tidemark.channel.stream.HoleRepair;
import dev.tidemark.channel.stream.InboundStream;
import dev.tidemark.channel.stream.Publisher;
import dev.tidemark.channel.stream.RetainedLogCopy;
import dev.tidemark.channel.stream.StreamMessages.EndReason;
import dev.tidemark.channel.stream.StreamMessages.StartPointRequest;
import dev.tidemark.channel.stream.Subscriber;
import dev.tidemark.channel.stream.Subscriber.Source;
import dev.tidemark.channel.stream.Upstream;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills a relay's log from its best parent, and serves that log to others. Confined to the event loop. */
final class RelayFeed implements InboundStream.Sink, BackfillForwarder.Route, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RelayFeed.class);
    private static final Duration SELECT_INTERVAL = Duration.ofMillis(50);

    /** Covers 1 Gbit/s on a round trip of 250 ms, plus queueing and an fsync. */
    private static final long WINDOW_BYTES = 48 << 20;

    /** Long enough for new TCP connections to leave slow start. */
    private static final Duration MAX_OVERLAP = Duration.ofMillis(2500);

    private final RoleContext context;
    private final SegmentLog log;
    private final Consumer<Catalog> catalogListener;
    private final Publisher publisher;
    private final Subscriber subscriber;
    private final SlowPeerDetector slowPeerDetector;
    private final ParentSelector selector;
    private final HoleRepair repair;
    private final RetainedLogCopy retainedLogCopy;
    private final BackfillForwarder forwarder;
    private final List<EventLoop.Timer> timers;

    // A switch of parents overlaps the streams, so that it costs no lag: a successor becomes active once its source
    // answers, and its predecessor stays open until it has caught up.
    private @Nullable InboundStream predecessor;
    private @Nullable InboundStream active;
    private @Nullable InboundStream successor;
    private Upstream upstream = Upstream.NONE;
    private long gaplessNanos;
    private boolean fetchingStartPoint;
    private long liveWanBytes;
    private long gapCount;

    /** {@code observer} receives each new catalog before the log syncs its tick. */
    RelayFeed(RoleContext context, SegmentLog log, RelayObserver observer) {
        this.context = context;
        this.log = log;
        catalogListener = observer::onCatalog;
        gaplessNanos = context.loop().getNanoTime();
        publisher = new Publisher(context, log, () -> upstream);
        subscriber = new Subscriber(context);
        slowPeerDetector = new SlowPeerDetector(context, log);
        selector = new ParentSelector(context, log, subscriber, observer, slowPeerDetector);
        repair = new HoleRepair(context, log, subscriber);
        retainedLogCopy = new RetainedLogCopy(context, log, repair);
        forwarder = new BackfillForwarder(context, this);
        ProxiedBackfillRequest.registerHandler(context);
        timers = List.of(
                context.loop().schedulePeriodically(LivenessTimeouts.POLL_INTERVAL, selector::pollSources),
                context.loop().schedulePeriodically(SELECT_INTERVAL, this::updateParent));
        observeCatalog();
    }

    LinkStatus getLinkStatus() {
        List<String> route = upstream.connected()
                ? upstream.path().stream()
                        .filter(node -> !context.isInRegion(node))
                        .toList()
                : List.of();
        Topology topology = context.getTopology();
        String parentRegion = route.stream()
                .findFirst()
                .flatMap(topology::findNode)
                .map(NodeSpec::region)
                .orElse(
                        upstream.connected()
                                ? Objects.requireNonNullElse(upstream.logRegion(), topology.homeRegion())
                                : null);
        return new LinkStatus(
                findParent().map(source -> source.address().node()).orElse(null),
                parentRegion,
                route,
                log.getHeadSeqNo(),
                liveWanBytes,
                forwarder.getWanBytes(),
                gapCount,
                selector.hasHistoryMismatch(),
                false,
                log.getSyncedSeqNo(),
                listCopyingRelays(),
                log.getCheckpoint().catalog().topology().removedNodes());
    }

    private List<String> listCopyingRelays() {
        return Stream.concat(
                        listLocalSources().stream()
                                .filter(peer -> peer.status().upstream().copiesRetainedLog())
                                .map(peer -> peer.address().node()),
                        Stream.of(context.node().name()).filter(_ -> upstream.copiesRetainedLog()))
                .toList();
    }

    @Override
    public long getAvailableBytes() {
        return WINDOW_BYTES - log.getUnsyncedBytes();
    }

    @Override
    public void onArrival(InboundStream stream, long sentNanos, long payloadBytes) {
        if (stream.equals(successor)) {
            closeStream(predecessor);
            InboundStream replaced = active;
            context.loop().schedule(MAX_OVERLAP, () -> closeStream(replaced));
            // The log nodes of a region share one WAN link, on which two streams of a busy log would both lose packets.
            if (replaced != null
                    && publisher.isBusy()
                    && isFromRemoteLogNode(replaced)
                    && isFromRemoteLogNode(stream)
                    && context.getTopology()
                            .areInSameRegion(
                                    replaced.getSource().node(),
                                    stream.getSource().node())) {
                replaced.close();
            }
            predecessor = replaced;
            active = stream;
            successor = null;
            LOG.info(
                    "receiving from {} {} after seqNo {}",
                    stream.getSource().role(),
                    stream.getSource().node(),
                    log.getHeadSeqNo());
        }
        if (!context.isInRegion(stream.getSource().node())) {
            liveWanBytes += payloadBytes;
        }
        if (stream.equals(active)) {
            slowPeerDetector.addReceivedBytes(payloadBytes);
            forwarder.recordLiveArrival(stream.getSource(), sentNanos, payloadBytes);
        }
    }

    @Override
    public void onBatch(InboundStream stream, Batch batch) {
        context.loop().checkInEventLoop();
        long seqNo = batch.lastSeqNo();
        if (batch.hasCatalog()
                && (!isTrusted(stream.getSource(), stream.getHistory(), seqNo)
                        || batch.findCatalog().filter(this::removesRegion).isPresent())) {
            stream.close();
            return;
        }
        if (stream.equals(active) && seqNo >= log.getHeadSeqNo()) {
            closeStream(predecessor);
        }
        if (batch.firstSeqNo() == log.getHeadSeqNo() + 1) {
            publisher.publishBatch(batch);
            if (batch.hasCatalog()) {
                observeCatalog();
            }
        } else if (seqNo > log.getHeadSeqNo() || log.getHistory().conflictsWith(seqNo, stream.getHistory(), seqNo)) {
            // Another stream has advanced the log past the position at which this source compared histories, so the
            // overlap is compared here, before this stream appends again.
            stream.close();
        }
    }

    @Override
    public void onEnd(InboundStream stream, EndReason reason) {
        LOG.info("the subscription to {} ended: {}", stream.getSource().node(), reason);
    }

    @Override
    public Optional<String> findWanPeer() {
        return upstream.path().stream().takeWhile(context::isInRegion).reduce((_, farther) -> farther);
    }

    @Override
    public List<Source> listBackfillSources() {
        Optional<Source> parent = findParent().filter(_ -> upstream.pullsWanCopy());
        if (parent.isEmpty() || parent.get().address().role() == Role.RELAY) {
            return parent.stream().toList();
        }
        return Stream.concat(
                        selector.listSources().stream()
                                .filter(source -> source.address().role() == Role.LOG
                                        && !source.address().equals(parent.get().address())),
                        parent.stream())
                .toList();
    }

    @Override
    public void close() {
        timers.forEach(EventLoop.Timer::cancel);
        forwarder.close();
        subscriber.close();
        publisher.close();
    }

    private void updateParent() {
        InboundStream newest = successor != null ? successor : active;
        Address parent = newest == null ? null : newest.getSource();
        boolean hadMismatch = selector.hasHistoryMismatch();
        boolean logWritable = !log.isFailing() && log.getUnsyncedBytes() < WINDOW_BYTES / 2;
        ParentSelector.Selection selection =
                selector.selectParent(parent, logWritable, publisher.isBusy()).orElse(null);
        if (selector.hasHistoryMismatch() && !hadMismatch) {
            LOG.error(
                    "a source has a history that conflicts with this relay's at seqNo {}; it is not used",
                    log.getHeadSeqNo());
        }
        long nowNanos = context.loop().getNanoTime();
        if (selection == null || !selection.gap()) {
            gaplessNanos = nowNanos;
        }
        if (selection != null && !selection.gap()) {
            subscribeTo(selection.source().address());
        } else if (selection != null
                && (nowNanos - gaplessNanos > context.loop().scaleTimeout(LivenessTimeouts.RELAY_GAP_DELAY.toNanos())
                        || isEmptyAndLocal(selection))) {
            restartAfterGap(selection.source().address());
        }
        slowPeerDetector.checkStream(
                findParent().filter(source -> isPeer(source.address())).orElse(null), selector.listSources());
        upstream = describeUpstream(selection)
                .withSlowPeers(slowPeerDetector.listSlowPeers())
                .withRetainedLogCopy(retainedLogCopy.isCopying());
        repair.startRepair(upstream.pullsWanCopy() ? selector.listSources() : listLocalSources());
        boolean voting = context.getTopology()
                .listVotingRelays(context.node().region())
                .contains(context.node().name());
        retainedLogCopy.copyNextSegment(voting ? listLocalSources() : List.of());
    }

    private boolean isEmptyAndLocal(ParentSelector.Selection selection) {
        return log.getHeadSeqNo() == 0 && isPeer(selection.source().address());
    }

    private List<Source> listLocalSources() {
        return selector.listSources().stream()
                .filter(source -> isPeer(source.address()))
                .toList();
    }

    private void subscribeTo(Address source) {
        if (isOpenTo(active, source)) {
            closeStream(successor);
            successor = null;
        } else if (!isOpenTo(successor, source) && !subscriber.isLinkCongested(source)) {
            closeStream(successor);
            successor = subscriber.openStream(source, log.getHeadSeqNo(), log.getHistory(), null, this);
        }
    }

    private void restartAfterGap(Address source) {
        if (fetchingStartPoint) {
            return;
        }
        fetchingStartPoint = true;
        long headSeqNo = log.getHeadSeqNo();
        StartPointRequest request = new StartPointRequest(headSeqNo, isPeer(source));
        subscriber.fetchStartPoint(source, request, log.getHistory(), start -> {
            fetchingStartPoint = false;
            if (start.isEmpty()
                    || log.getHeadSeqNo() != headSeqNo
                    || removesRegion(start.get().checkpoint().catalog())
                    || !isTrusted(
                            source,
                            start.get().checkpoint().catalog().history(),
                            start.get().afterSeqNo())) {
                return;
            }
            LOG.warn(
                    "skipping seqNo {} to {}, which no source retains or no replica needs; continuing from {}",
                    headSeqNo + 1,
                    start.get().afterSeqNo(),
                    source.node());
            Stream.of(predecessor, active, successor).forEach(RelayFeed::closeStream);
            gapCount += headSeqNo > 0 || !isPeer(source) ? 1 : 0;
            gaplessNanos = context.loop().getNanoTime();
            publisher.resetLog(start.get());
            observeCatalog();
            subscribeTo(source);
        });
    }

    private Upstream describeUpstream(ParentSelector.@Nullable Selection selection) {
        Source parent = findParent().orElse(null);
        if (parent == null
                || parent.status().upstream().path().contains(context.node().name())) {
            // A peer that took over during a change of log nodes would pull a second copy over the same link.
            // The change includes the wait for a congested link.
            boolean resubscribing = selection != null
                    && !isPeer(selection.source().address())
                    && selector.getAccess() != Upstream.Access.NONE;
            return new Upstream(
                    false, false, resubscribing, selector.getAccess(), List.of(), 0, selector.getReachableSeqNo());
        }
        Upstream above = parent.status().upstream();
        List<String> path = new ArrayList<>(above.path());
        if (parent.address().role() == Role.RELAY) {
            path.addFirst(parent.address().node());
        }
        return new Upstream(
                        above.connected(),
                        above.reachesLeader() || (parent.address().role() == Role.LOG && selector.reachesLeader()),
                        !isPeer(parent.address()),
                        selector.getAccess(),
                        List.copyOf(path),
                        above.roundTripNanos() + parent.getRoundTripNanos(),
                        selector.getReachableSeqNo())
                .withLogRegion(above.logRegion());
    }

    /** Returns the source of the active stream, while it is reachable. */
    private Optional<Source> findParent() {
        InboundStream stream = active;
        if (stream == null || stream.isClosed()) {
            return Optional.empty();
        }
        Address address = stream.getSource();
        return subscriber.listLiveSources(List.of(address.node()), address.role()).stream()
                .findFirst();
    }

    private void observeCatalog() {
        Catalog catalog = log.getCheckpoint().catalog();
        context.membership().observeCatalog(catalog);
        forwarder.applySettings(catalog.settings());
        catalogListener.accept(catalog);
    }

    /**
     * Such a catalog places no shard in the region, which instead keeps answering from the records before it. If a later
     * topology has this node, the region has been added again.
     */
    private boolean removesRegion(Catalog catalog) {
        String region = context.node().region();
        Catalog current = log.getCheckpoint().catalog();
        return current.seqNo() > 0
                && current.topology().listRegions().contains(region)
                && !catalog.topology().listRegions().contains(region)
                && catalog.seqNo() > context.membership().getSnapshot().seqNo();
    }

    /** A source can change its history after the status by which it was selected. */
    private boolean isTrusted(Address source, History history, long seqNo) {
        return isPeer(source) || selector.isHistoryCompatible(history, seqNo);
    }

    private boolean isPeer(Address source) {
        return source.role() == Role.RELAY && context.isInRegion(source.node());
    }

    private boolean isFromRemoteLogNode(InboundStream stream) {
        Address source = stream.getSource();
        return source.role() == Role.LOG && !context.isInRegion(source.node());
    }

    private static boolean isOpenTo(@Nullable InboundStream stream, Address source) {
        return stream != null && !stream.isClosed() && stream.getSource().equals(source);
    }

    private static void closeStream(@Nullable InboundStream stream) {
        if (stream != null) {
            stream.close();
        }
    }
}
