package dev.tidemark.channel.readpoint;

import dev.tidemark.channel.readpoint.RegionProtocol.CatalogRequest;
import dev.tidemark.channel.readpoint.RegionProtocol.GatewayReport;
import dev.tidemark.channel.readpoint.RegionProtocol.RegionPosition;
import dev.tidemark.channel.readpoint.RegionProtocol.RegionStatusRequest;
import dev.tidemark.channel.readpoint.RegionProtocol.ReplicaReport;
import dev.tidemark.channel.readpoint.RegisterProtocol.PointProposal;
import dev.tidemark.channel.readpoint.TickTimeline.Stage;
import dev.tidemark.channel.readpoint.TickTimeline.TimelineRequest;
import dev.tidemark.channel.uplink.CommitProbe;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.channel.uplink.RelayAdmission;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The read point's part of a relay: it holds one register, proposes candidates from the replicas' reports, bounds the
 * lag, and reports the region to home. On a leaf relay it is idle until a catalog makes that relay a voter.
 * Confined to the loop.
 */
public final class ReadPointService implements RelayObserver {
    private static final Logger LOG = LoggerFactory.getLogger(ReadPointService.class);
    private static final Duration EXCHANGE_INTERVAL = Duration.ofMillis(50);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Duration LEAF_PROBE_INTERVAL = Duration.ofMillis(500);
    private static final Duration HOME_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(30);

    /** A proposal reads every node's report, so one per report would cost the square of the node count. */
    private static final Duration PROPOSAL_GAP_PER_NODE = Duration.ofNanos(20_000);

    private final RoleContext context;
    private final EventLoop loop;
    private final String region;
    private final RegionStateLogger stateLogger;
    private final LagLogger lagLogger;
    private final HomeClient home;
    private final Supplier<LinkStatus> linkStatus;
    private final FreshnessTracker freshness;
    private final MaxRegister register;
    private final RegisterStore store;
    private final ReplicaTable replicas;
    private final LaggingReplicaCache laggingReplicas;
    private final PointProposer proposer;
    private final ReadinessMonitor readiness;
    private final ExchangeClient exchangeClient;
    private final CatalogCache peerCatalogs;
    private final ServedHistoryGuard servedHistories;
    private final ServedHistoryGuard gatewayHistories;
    private final long startNanos;
    private final TickTimeline timeline;
    private final RelayProgress logProgress;
    private final RelayProgress pointProgress;
    private volatile BooleanSupplier diskFailure = () -> false;
    private History history = History.EMPTY;
    private boolean homeReachable;
    private boolean historyMismatch;

    private boolean logEndsInHold;

    /** Whether the register has held a point outside a write hold since the start. An emptied region's has not. */
    private boolean hasHeldReadablePoint;

    /** Whether the log ends in a write hold, which no point of this region passes. */
    private boolean pointHeld;

    private boolean timersStarted;
    private boolean proposalScheduled;
    private boolean exchangedSinceProbe;
    private long lastProposalNanos;
    private long homeReseedSeqNo;

    /** The latest re-seed whose voting set this process has fetched from home, or is fetching. */
    private long fetchedReseedSeqNo;

    private ReadPointService(
            RoleContext context,
            Disk disk,
            AckMarkerStorage ackMarkerStorage,
            Executor diskExecutor,
            HomeClient home,
            Supplier<LinkStatus> linkStatus) {
        this.context = context;
        this.loop = context.loop();
        this.region = context.node().region();
        stateLogger = new RegionStateLogger(context.settings().get(CoreSettings.STALE_AFTER));
        this.home = home;
        this.linkStatus = linkStatus;
        lastProposalNanos = loop.getNanoTime();
        freshness = new FreshnessTracker(loop);
        lagLogger = new LagLogger(loop, freshness);
        replicas = new ReplicaTable(loop);
        laggingReplicas = new LaggingReplicaCache(region, replicas::getLiveReplicasByNode);
        register = new MaxRegister(context, disk, ackMarkerStorage, diskExecutor, freshness, laggingReplicas);
        store = register.getStore();
        proposer = new PointProposer(context, register, replicas, freshness);
        readiness = new ReadinessMonitor(context);
        exchangeClient = new ExchangeClient(context);
        peerCatalogs = new CatalogCache(context);
        timeline = new TickTimeline(loop);
        servedHistories = new ServedHistoryGuard(loop, "index node");
        gatewayHistories = new ServedHistoryGuard(loop, "gateway");
        startNanos = loop.getNanoTime();
        logProgress = new RelayProgress(
                loop,
                () -> linkStatus.get().syncedSeqNo(),
                () -> linkStatus.get().receivedSeqNo());
        pointProgress = new RelayProgress(
                loop,
                () -> Math.min(
                        register.getSyncedTick().seqNo(),
                        store.getDurableState().tick().seqNo()),
                () -> getPublishedTick().seqNo());
    }

    /**
     * Reads {@code disk} and starts the timers. {@code linkStatus} is called on the loop, never before this returns.
     */
    public static ReadPointService start(
            RoleContext context,
            Disk disk,
            AckMarkerStorage ackMarkerStorage,
            Executor diskExecutor,
            HomeClient home,
            Supplier<LinkStatus> linkStatus) {
        ReadPointService service =
                new ReadPointService(context, disk, ackMarkerStorage, diskExecutor, home, linkStatus);
        context.endpoint()
                .onRequest(
                        ReadinessProbe.class,
                        context.loop(),
                        (_, probe) -> CompletableFuture.completedFuture(new ReadinessProbe.Readiness(
                                service.isReady(probe), service.diskFailure.getAsBoolean())));
        service.register.start();
        service.registerHandlers();
        service.loop.schedulePeriodically(LEAF_PROBE_INTERVAL, service::probeHomeAsLeaf);
        return service;
    }

    /** Adds the result of {@code hasFailed}, which must not block, to each readiness, and returns this service. Thread-safe. */
    public ReadPointService reportDiskFailure(BooleanSupplier hasFailed) {
        diskFailure = hasFailed;
        return this;
    }

    @Override
    public void onCatalog(Catalog catalog) {
        history = catalog.history();
        logEndsInHold = catalog.writeHold() != null;
        pointHeld = logEndsInHold && !region.equals(catalog.topology().homeRegion());
        servedHistories.observeCatalog(catalog);
        gatewayHistories.observeCatalog(catalog);
        if (catalog.seqNo() > 0) {
            register.observeVotingSet(catalog.topology().getVotingSet(region));
        }
        if (register.isVoting()) {
            store.addCatalog(catalog);
        }
        maybeStartTimers();
    }

    @Override
    public void onSyncedTick(Tick tick) {
        servedHistories.advanceHead(tick.seqNo());
        gatewayHistories.advanceHead(tick.seqNo());
        timeline.recordTick(Stage.SYNCED, tick);
        register.advanceSyncedTick(tick);
        maybeStartTimers();
        proposeCandidate();
    }

    @Override
    public long getMinRetainedSeqNo() {
        return register.isVoting() || register.getVotingSet().version() < 0
                ? store.getPendingState().replayFloorSeqNo()
                : Long.MAX_VALUE;
    }

    @Override
    public CompletableFuture<Tick> fetchReadPoint() {
        return exchangeClient.readAndAdvancePoint(Tick.ZERO).thenApply(ObservedPoint::tick);
    }

    /**
     * A leaf relay is ready to take over from a voter once its log has reached the newest voting set, and the position
     * that home had when the process started, and while it keeps up with a voter. No relay is ready while its disk does not keep up.
     */
    private boolean isReady(ReadinessProbe probe) {
        if (!logProgress.isCurrent()) {
            return false;
        }
        LinkStatus link = linkStatus.get();
        return register.isVoting()
                ? (register.hasReachedMinReadSeqNo() || (register.isRecovered() && register.areBothPeersDrained()))
                        && pointProgress.isCurrent()
                : register.getSyncedTick().seqNo() >= register.getFirstHomeSeqNo()
                        && register.getVotingSet().version()
                                >= context.getTopology().getVotingSet(region).version()
                        && link.parentNode() != null
                        && link.syncedSeqNo() >= probe.requiredSeqNo()
                        && !link.historyMismatch();
    }

    private void registerHandlers() {
        context.endpoint().onMessage(GatewayReport.class, loop, (sender, report) -> {
            register.getUnprovenMerge()
                    .addServedPosition(sender, report.served().seqNo());
            gatewayHistories.raisePosition(sender.node(), report.served());
        });
        context.endpoint().onMessage(PointProposal.class, loop, (sender, proposal) -> {
            proposer.addPeerProposal(sender.node(), proposal);
            proposeCandidate();
        });
        context.endpoint()
                .onRequest(
                        TimelineRequest.class,
                        loop,
                        (_, _) -> CompletableFuture.completedFuture(timeline.getTimeline()));
        context.endpoint().onRequest(RegionStatusRequest.class, loop, (_, _) -> {
            requireRecovered();
            return CompletableFuture.completedFuture(getRegionStatus());
        });
        context.endpoint()
                .onRequest(
                        ReplicaReport.class,
                        loop,
                        (sender, report) -> CompletableFuture.completedFuture(acceptReport(sender.node(), report)));
        context.endpoint()
                .onRequest(
                        CatalogRequest.class,
                        loop,
                        (_, request) -> CompletableFuture.completedFuture(getCatalog(request.seqNo())));
    }

    private Catalog getCatalog(long seqNo) {
        return store.findCatalog(seqNo).orElseThrow(() -> ApiException.unavailable("no catalog at seq_no " + seqNo));
    }

    private void maybeStartTimers() {
        if (timersStarted || !register.isVoting()) {
            return;
        }
        timersStarted = true;
        loop.schedulePeriodically(EXCHANGE_INTERVAL, () -> {
            proposer.allowRetries();
            proposeCandidate();
        });
        loop.schedulePeriodically(PROBE_INTERVAL, this::probeHome);
        loop.schedulePeriodically(LivenessTimeouts.REGION_REPORT_INTERVAL, this::reportRegion);
        Gauge.builder(
                        "tidemark.region.watermark",
                        () -> exchangeClient.getLastPoint().tick().seqNo())
                .description("The seq_no of the region's read point")
                .register(context.metrics());
        Gauge.builder("tidemark.region.lag", () -> {
                    Long lagMs = exchangeClient.getLastPoint().findLagMs(loop.getNanoTime());
                    return lagMs == null ? Double.POSITIVE_INFINITY : lagMs / 1_000.0;
                })
                .baseUnit("seconds")
                .description("The upper bound on the region's lag; infinite if none is known")
                .register(context.metrics());
    }

    private RegionPosition acceptReport(String node, ReplicaReport report) {
        register.getUnprovenMerge()
                .addServedPosition(
                        new Address(node, Role.INDEX), report.served().seqNo());
        if (!servedHistories.acceptPosition(node, report.served())) {
            throw ApiException.unavailable(
                    "relay [" + context.node().name() + "] has another history than index node [" + node + "]");
        }
        requireRecovered();
        replicas.addReport(node, report);
        laggingReplicas.observeReport(node);
        scheduleProposal();
        return new RegionPosition(getPublishedTick(), register.getSyncedTick());
    }

    /** A relay that is still recovering could name an old catalog, and an index node would delete newer replicas. */
    private void requireRecovered() {
        if (!register.isRecovered()) {
            throw ApiException.unavailable("relay [" + context.node().name() + "] is recovering");
        }
    }

    private Tick getPublishedTick() {
        return store.getPendingState().publishedTick();
    }

    /** Proposes at once, unless a report has just caused a proposal. */
    private void scheduleProposal() {
        if (proposalScheduled) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        long delayNanos = lastProposalNanos + replicas.getNodeCount() * PROPOSAL_GAP_PER_NODE.toNanos() - nowNanos;
        if (delayNanos <= 0) {
            lastProposalNanos = nowNanos;
            proposeCandidate();
        } else {
            proposalScheduled = true;
            loop.schedule(Duration.ofNanos(delayNanos), () -> {
                proposalScheduled = false;
                scheduleProposal();
            });
        }
    }

    private void proposeCandidate() {
        observeRegisterPoint();
        if (!register.isRecovered()
                || hasServedOtherHistory()
                || awaitsServedPositions()
                || (replicas.isCollectingFirstReports()
                        && !context.getTopology().listNodes(region, Role.INDEX).stream()
                                .allMatch(replicas::isLive))) {
            return;
        }
        proposer.negotiateTick(history).filter(this::isAcceptedByGateways).ifPresent(candidate -> {
            timeline.recordTick(Stage.OPENED, candidate.tick());
            exchangedSinceProbe = true;
            runExchange(candidate);
        });
    }

    /** Once the region reads documents of this log's history, a gateway that reports another one stops only itself. */
    private void observeRegisterPoint() {
        RegisterState state = store.getPendingState();
        long seqNo = state.tick().seqNo();
        if (store.findCatalog(state.tick().catalogSeqNo())
                .filter(catalog -> seqNo > 0 && catalog.writeHold() == null)
                .isEmpty()) {
            return;
        }
        hasHeldReadablePoint = true;
        if (seqNo <= register.getSyncedTick().seqNo() && history.findEpochId(seqNo) == state.epochId()) {
            gatewayHistories.advanceReadablePoint(seqNo);
        }
    }

    /** Returns whether only an active gateway that has not reported may know what the region has served. */
    private boolean lacksGatewayReports() {
        return !hasHeldReadablePoint
                && !gatewayHistories.hasReports(context.getTopology().listActiveNodes(region, Role.GATEWAY));
    }

    /** The recovery commands need a point within the write hold, at which no document is read. */
    private boolean isAcceptedByGateways(EpochTick candidate) {
        return !gatewayHistories.hasConflict()
                || store.findCatalog(candidate.tick().catalogSeqNo())
                        .filter(catalog -> catalog.writeHold() != null)
                        .isPresent();
    }

    /**
     * After two lost registers, only an index node or a gateway can know a point of a history that home has lost. So a relay that has not voted
     * proposes the first point after a restore or a possible rollback only once every active index node has reported. A stopped gateway
     * knows nothing, so the wait for the gateways has a timeout, and applies to every relay.
     */
    private boolean awaitsServedPositions() {
        if (register.getPointEpoch()
                .hasPassedRestores(history, register.getSyncedTick().seqNo())) {
            return false;
        }
        boolean awaitsGateways =
                loop.getNanoTime() - startNanos < loop.scaleTimeout(GatewayWitness.REPORT_TIMEOUT.toNanos())
                        && !gatewayHistories.hasReports(context.getTopology().listActiveNodes(region, Role.GATEWAY));
        return awaitsGateways
                || (!store.getDurableState().voted()
                        && servedHistories.awaitsReports(context.getTopology().listActiveNodes(region, Role.INDEX)));
    }

    private void runExchange(EpochTick candidate) {
        exchangeClient
                .readAndAdvancePoint(candidate)
                .thenAccept(observed -> loop.execute(() -> publishPoint(observed.tick())));
    }

    private void publishPoint(Tick point) {
        timeline.recordTick(Stage.PUBLISHED, point);
        store.raiseHints(point, computeMinRetainedSeqNo());
        freshness.discardSamplesBefore(point);
        if (point.catalogSeqNo() > 0 && store.findCatalog(point.catalogSeqNo()).isEmpty()) {
            peerCatalogs
                    .fetchCatalog(point.catalogSeqNo())
                    .thenAccept(catalog -> loop.execute(() -> store.addCatalog(catalog)));
        }
    }

    /** The floor passes a point that waits for a backfill, because no replica replays the log from there. */
    private long computeMinRetainedSeqNo() {
        // I5: while home is unreachable, the log is the only way back to the point for a replica that restarts.
        return homeReachable
                ? Math.min(
                        replicas.getMinRetainedSeqNo(context.getTopology().listNodes(region, Role.INDEX)),
                        register.getSyncedTick().seqNo())
                : store.getPendingState().replayFloorSeqNo();
    }

    private void probeHomeAsLeaf() {
        if (!register.isVoting() && register.getFirstHomeSeqNo() == RegisterRecovery.UNKNOWN_SEQ_NO) {
            sendProbe();
        }
    }

    private void sendProbe() {
        long probeNanoTime = loop.getNanoTime();
        home.callLeader(Lane.CONTROL, new CommitProbe(), true, HOME_TIMEOUT)
                .whenComplete((position, failure) -> loop.execute(() -> {
                    if (failure == null) {
                        acceptCommitPosition(probeNanoTime, position);
                    } else {
                        homeReachable = false;
                    }
                }));
    }

    private void probeHome() {
        if (!register.isVoting()) {
            return;
        }
        sendProbe();
        register.getUnprovenMerge().observeLogEnd(linkStatus.get().receivedSeqNo(), !historyMismatch && !pointHeld);
        // On full disks an exchange may end only after retention has freed space.
        store.raiseHints(getPublishedTick(), computeMinRetainedSeqNo());
        // The exchange of a candidate also renews the point and its lag.
        if (!exchangedSinceProbe) {
            runExchange(EpochTick.ZERO);
        }
        exchangedSinceProbe = false;
    }

    private void acceptCommitPosition(long probeNanoTime, CommitPosition position) {
        boolean mismatch = hasServedOtherHistory()
                || history.conflictsWith(register.getSyncedTick().seqNo(), position.history(), position.seqNo());
        if (mismatch && !historyMismatch) {
            LOG.error(
                    "the history of home differs from that of region [{}]; the region serves its old state until 'tidemark reseed'",
                    region);
        }
        // Within a write hold, a gateway's conflict blocks no point, but home accepts a re-seed only after a report of
        // it.
        historyMismatch = mismatch || gatewayHistories.hasConflict();
        homeReseedSeqNo = position.history().reseedSeqNo();
        maybeFetchReseededVotingSet();
        homeReachable = !mismatch;
        register.getUnprovenMerge()
                .addHomeReply(
                        position.reportedPointSeqNos().getOrDefault(region, 0L),
                        !mismatch && !pointHeld && !position.excludesRegion(region));
        if (!mismatch) {
            freshness.addSample(probeNanoTime, position.seqNo());
            // A log that ends before home's epoch can still continue in a history that home has lost, whose points
            // exceed the position.
            if (history.containsEpoch(position.history().getLastEpochId())) {
                register.offerHomePosition(probeNanoTime, position);
            }
        }
    }

    /**
     * Home sends no records to a relay that joined in the lost history, and the voters of the re-seed do not contact it. Two such relays would
     * keep serving that history as a majority, so each asks home whether it still votes.
     */
    private void maybeFetchReseededVotingSet() {
        if (!register.isVoting()
                || homeReseedSeqNo
                        <= Math.max(fetchedReseedSeqNo, register.getVotingSet().version())) {
            return;
        }
        fetchedReseedSeqNo = homeReseedSeqNo;
        home.callLeader(Lane.REQUEST, new GetCatalogRequest(), true, CATALOG_TIMEOUT)
                .whenComplete((response, failure) -> loop.execute(() -> {
                    if (failure != null) {
                        fetchedReseedSeqNo = 0;
                        return;
                    }
                    VotingSet votingSet = response.catalog().topology().getVotingSet(region);
                    if (votingSet.findVoter(context.node().name()).isEmpty()) {
                        register.observeVotingSet(votingSet);
                    }
                }));
    }

    /** Returns whether an index node, a gateway or a peer's register has a point that the history of this relay's log lacks. */
    private boolean hasServedOtherHistory() {
        return servedHistories.hasConflict()
                || (gatewayHistories.hasConflict() && !logEndsInHold)
                || register.getPointEpoch()
                        .conflictsWith(history, register.getSyncedTick().seqNo());
    }

    private void reportRegion() {
        replicas.discardExpiredEntries();
        if (register.hasReachedMinReadSeqNo()) {
            replicas.observePoint(store.getPendingState().tick());
        }
        readiness.probeNodes(logProgress.getRequiredSeqNo());
        servedHistories.discardInactiveNodes(context.getTopology().listActiveNodes(region, Role.INDEX));
        gatewayHistories.discardInactiveNodes(context.getTopology().listActiveNodes(region, Role.GATEWAY));
        // Home gives no floor during a mismatch, and accepts a re-seed only after a report of it.
        if (register.isRecovered() || historyMismatch) {
            RegionStatus status = getRegionStatus();
            stateLogger.logChanges(status);
            store.findCatalog(status.point().catalogSeqNo())
                    .ifPresent(catalog -> lagLogger.logStages(status, register.getSyncedTick(), catalog));
            // Until home answers a probe, the conflict with a source does not show which of the two has the lost
            // history.
            if (historyMismatch || !status.link().needsReseed()) {
                home.callLeader(
                        Lane.CONTROL,
                        new RegionReport(
                                status,
                                replicas.getMeanSearchDelayMicros(),
                                readiness.listDownNodes(replicas::isLiveWithWorkingDisk),
                                replicas.collectDiskUsages(),
                                context.membership().getStoredSeqNo(),
                                listHeldPositions(status),
                                register.hasReachedMinReadSeqNo(),
                                lacksGatewayReports()),
                        false,
                        HOME_TIMEOUT);
            }
        }
        if (register.isJoining() && register.hasReachedMinReadSeqNo()) {
            home.callLeader(
                    Lane.CONTROL,
                    new RelayAdmission(region, register.getVotingSet().version()),
                    false,
                    HOME_TIMEOUT);
        }
    }

    private List<History.Position> listHeldPositions(RegionStatus status) {
        PointEpoch point = register.getPointEpoch();
        return Stream.of(
                        List.of(
                                history.findPosition(status.link().receivedSeqNo()),
                                new History.Position(point.seqNo(), point.epochId())),
                        servedHistories.listServedPositions(),
                        gatewayHistories.listServedPositions())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Until the point has passed a re-seed, the region serves the history that it replaces. */
    private boolean isSuperseded(Tick point) {
        return point.seqNo() > 0 && point.seqNo() < Math.max(history.reseedSeqNo(), homeReseedSeqNo);
    }

    private RegionStatus getRegionStatus() {
        ObservedPoint observed = exchangeClient.getLastPoint();
        LinkStatus link = linkStatus.get();
        Tick point = Tick.selectNewer(getPublishedTick(), observed.tick());
        Map<String, Integer> generations = new TreeMap<>();
        Optional<Catalog> catalog = store.findCatalog(point.catalogSeqNo());
        for (IndexMetadata index : catalog.map(Catalog::indexes).orElse(List.of())) {
            generations.put(index.name(), index.getActiveGeneration(region).publicNumber());
        }
        Map<String, List<ReplicaStatus>> replicasByNode = replicas.getLiveReplicasByNode();
        replicasByNode.replaceAll((_, statuses) ->
                statuses.stream().map(status -> status.summarizeTicks(point)).toList());
        return new RegionStatus(
                region,
                context.node().name(),
                point,
                observed.findLagMs(loop.getNanoTime()),
                generations,
                link.withHistoryMismatch(
                                historyMismatch || (link.historyMismatch() && !homeReachable),
                                isSuperseded(point),
                                catalog.map(Catalog::topology)
                                        .map(Topology::removedNodes)
                                        .orElse(List.of()))
                        .addCopyingNodes(readiness.listCopyingLogNodes()),
                replicasByNode,
                readiness.listUnavailableNodes(replicas::isLiveWithWorkingDisk),
                replicas.listPassedReplicas(point));
    }
}
