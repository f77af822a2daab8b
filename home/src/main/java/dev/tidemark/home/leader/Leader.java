package dev.tidemark.home.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.home.catalog.AliasEditor;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.CatalogRecovery;
import dev.tidemark.home.catalog.DeletedIndexEditor;
import dev.tidemark.home.catalog.HomeMove;
import dev.tidemark.home.catalog.MembershipEditor;
import dev.tidemark.home.catalog.RebuildPauseEditor;
import dev.tidemark.home.catalog.RollbackCheck;
import dev.tidemark.home.catalog.WriteHoldEditor;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.flow.FlowControl;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.home.sequencer.Sequencer;
import dev.tidemark.home.sequencer.WriteDeduplicator;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.protocol.home.AbortRebuildRequest;
import dev.tidemark.protocol.home.AddNodesRequest;
import dev.tidemark.protocol.home.AllowCutoverRequest;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogChangeRequest;
import dev.tidemark.protocol.home.CheckWriteHoldRequest;
import dev.tidemark.protocol.home.CommitPosition;
import dev.tidemark.protocol.home.CompareCatalogRequest;
import dev.tidemark.protocol.home.CompleteWriteHoldRequest;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.DeferReseedRequest;
import dev.tidemark.protocol.home.DeleteIndexRequest;
import dev.tidemark.protocol.home.DrainNodeRequest;
import dev.tidemark.protocol.home.GetNodesRequest;
import dev.tidemark.protocol.home.MoveHomeRequest;
import dev.tidemark.protocol.home.PauseRebuildRequest;
import dev.tidemark.protocol.home.PurgeIndexRequest;
import dev.tidemark.protocol.home.RebuildStatus;
import dev.tidemark.protocol.home.RecordLoadedExportRequest;
import dev.tidemark.protocol.home.RecoverCatalogRequest;
import dev.tidemark.protocol.home.ReleaseGenerationRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.RemoveNodeRequest;
import dev.tidemark.protocol.home.RemoveRegionRequest;
import dev.tidemark.protocol.home.ReplicationStatus;
import dev.tidemark.protocol.home.ReseedRequest;
import dev.tidemark.protocol.home.RestoreIndexRequest;
import dev.tidemark.protocol.home.RevokeNodeRequest;
import dev.tidemark.protocol.home.RollBackRebuildRequest;
import dev.tidemark.protocol.home.RollBackRegionRequest;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import dev.tidemark.protocol.home.UpdateDefinitionRequest;
import dev.tidemark.protocol.home.UpdateIndexSettingsRequest;
import dev.tidemark.protocol.home.UpdateSettingsRequest;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a log node does only while it leads, for one term. Confined to the term's event loop. */
final class Leader {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

    /** On an idle log, the probes of this interval share one barrier entry. Otherwise they share the next batch. */
    private static final Duration PROBE_BARRIER_INTERVAL = Duration.ofMillis(20);

    private final Duration probeBarrierInterval;
    private final long epochId;
    private final LongSupplier clockSeqNo;
    private final Proposer proposer;
    private final FlowControl flowControl;
    private final Sequencer sequencer;
    private final WriteDeduplicator deduplicator;
    private final RegionMonitor regions;
    private final LostHistoryGuard lostHistoryGuard;
    private final LostWriteDetector lostWriteDetector;
    private final RegionEvidence evidence;
    private final RebuildMonitor rebuilds;
    private final MembershipMonitor membership;
    private final DeletedIndexExpiry expiry;
    private final CatalogService catalogService;
    private final CatalogChangeSequencer changeSequencer;
    private final int maxReplicaCount;
    private long failedCatalogSeqNo;

    /** Opens the term after {@code applied}, all of which {@code store} must show. */
    Leader(LeaderTerm term, AppliedState applied, DocumentReader store, CommitTimeline timeline) {
        // Barriers are most of an idle log's CPU time, so their interval grows about twice as fast as timer_scale.
        probeBarrierInterval = Duration.ofNanos(2 * term.loop().scaleTimeout(PROBE_BARRIER_INTERVAL.toNanos()))
                .minus(PROBE_BARRIER_INTERVAL);
        epochId = term.epochId();
        clockSeqNo = term.clockSeqNo();
        proposer = new Proposer(term, applied, this::stopLeading);
        regions = new RegionMonitor(term.loop());
        flowControl = new FlowControl(term.loop(), timeline, term.settings(), regions.getReportTimeout());
        sequencer = new Sequencer(term, proposer, store, flowControl);
        deduplicator = new WriteDeduplicator(term, proposer, sequencer);
        lostHistoryGuard = new LostHistoryGuard(proposer, regions, term.mayHaveLostHistory() ? clockSeqNo : () -> 0);
        lostWriteDetector = new LostWriteDetector(term, proposer, regions, lostHistoryGuard);
        evidence = new RegionEvidence(term, proposer, lostHistoryGuard, regions.getReportTimeout());
        rebuilds = new RebuildMonitor(term.loop(), timeline, regions);
        membership = new MembershipMonitor(term, regions);
        expiry = new DeletedIndexExpiry(term.loop());
        catalogService = new CatalogService(term, proposer, regions::isReachable);
        changeSequencer = new CatalogChangeSequencer(term, proposer, catalogService, timeline);
        maxReplicaCount = term.settings().get(HomeSettings.MAX_REPLICAS_PER_NODE);
    }

    boolean isLeading() {
        return !proposer.isStopped();
    }

    void stopLeading() {
        sequencer.stopSequencing();
        proposer.stopProposing();
    }

    CompletableFuture<WriteResponse> executeWrites(WriteRequest request) {
        if (request.operations().isEmpty()) {
            return deduplicator.executeRequest(request);
        }
        History.Position preceding = request.precedingPosition();
        if (preceding != null
                && !proposer.getCatalog().history().containsPosition(preceding, proposer.getAppendedSeqNo())) {
            // A deposed leader lacks the epoch of its successor, and must redirect the request instead.
            return probeCommitPosition().thenApply(_ -> {
                throw new ApiException(
                        412,
                        "lost_write_exception",
                        "the operation was not executed, because home has lost an earlier write of the same request, at seq_no ["
                                + preceding.seqNo() + "]; repeat the whole request");
            });
        }
        return lostWriteDetector.admitRequest(() -> {
            lostHistoryGuard.maybeSkipPositions();
            return deduplicator.executeRequest(request);
        });
    }

    Sequencer getSequencer() {
        return sequencer;
    }

    FlowControl getFlowControl() {
        return flowControl;
    }

    CatalogService getCatalogService() {
        return catalogService;
    }

    /** Nothing after the appended position can be committed yet, and the barrier proves that for other leaders too. */
    CompletableFuture<CommitPosition> probeCommitPosition() {
        CommitPosition position = new CommitPosition(
                proposer.getAppendedSeqNo(),
                proposer.getCatalog().history(),
                regions.getReportedPointSeqNos(),
                proposer.getCatalog().topology().listRegions());
        return proposer.awaitCommit(probeBarrierInterval).thenApply(_ -> position);
    }

    /** Covers the records that are sequenced and not appended yet, because their writes may have timed out already. */
    CompletableFuture<CommitPosition> refreshRegions() {
        CommitPosition position = new CommitPosition(
                proposer.getNextSeqNo() - 1, proposer.getCatalog().history());
        proposer.requestTick();
        return proposer.awaitCommit().thenApply(_ -> position);
    }

    CompletableFuture<CatalogChangeRequest.Result> executeChange(CatalogChangeRequest request) {
        return changeSequencer.executeRequest(request, () -> prepareChange(request.change()));
    }

    /** Leaves a refusal to the transition, because an earlier transmission of {@code change} may be its cause. */
    private CompletableFuture<Function<CatalogEditor, Catalog>> prepareChange(CatalogChange change) {
        return CompletableFuture.completedFuture(change)
                .thenCompose(this::createTransition)
                .exceptionally(failure -> _ -> {
                    throw Futures.unwrapFailure(failure) instanceof ApiException refusal
                            ? refusal
                            : new CompletionException(failure);
                });
    }

    private CompletableFuture<Function<CatalogEditor, Catalog>> createTransition(CatalogChange change) {
        return switch (change) {
            case CreateIndexRequest request -> catalogService.prepareCreation(request);
            case BeginRebuildRequest request -> catalogService.prepareRebuild(request);
            case DeleteIndexRequest(String name) ->
                completedFuture(editor -> new DeletedIndexEditor(editor)
                        .deleteIndex(name, TimeUnit.MICROSECONDS.toMillis(clockSeqNo.getAsLong())));
            case RestoreIndexRequest request ->
                completedFuture(editor -> catalogService.checkSize(
                        new DeletedIndexEditor(editor).restoreIndex(request.uuid(), request.newName())));
            case PurgeIndexRequest(String uuid) ->
                completedFuture(editor -> new DeletedIndexEditor(editor).purgeIndex(uuid));
            case AbortRebuildRequest(String name) -> completedFuture(editor -> editor.abortRebuild(name));
            case RollBackRebuildRequest(String name, boolean confirmed) ->
                completedFuture(editor -> new RollbackCheck(name, null, confirmed)
                        .checkRollback(editor.catalog(), editor.rollBackRebuild(name)));
            case PauseRebuildRequest(String name, String region, boolean paused) ->
                completedFuture(editor -> new RebuildPauseEditor(editor).setPaused(name, region, paused));
            case ReleaseGenerationRequest(String name) ->
                completedFuture(editor -> editor.releaseRetainedGeneration(name));
            case AllowCutoverRequest request ->
                completedFuture(editor -> editor.allowCutover(request.indexName(), request.region()));
            case RollBackRegionRequest(String name, String region, boolean confirmed) ->
                completedFuture(editor -> new RollbackCheck(name, region, confirmed)
                        .checkRollback(editor.catalog(), rebuilds.rollBackRegion(editor, name, region)));
            case UpdateAliasesRequest(var actions) ->
                completedFuture(editor -> AliasEditor.applyActions(editor.catalog(), editor.seqNo(), actions));
            case ReseedRequest _ ->
                completedFuture(editor -> createReseedPlanner().planCatalog(editor));
            case DeferReseedRequest _ ->
                completedFuture(editor -> createReseedPlanner().planDeferredCatalog(editor));
            case RecordLoadedExportRequest request ->
                changeWriteHold(editor -> LoadedPositions.includePositions(
                        proposer.getCatalog(), evidence.recordLoad(editor, request), request.getCoverage()));
            case CompleteWriteHoldRequest(var coverage) ->
                changeWriteHold(editor -> LoadedPositions.includePositions(
                        proposer.getCatalog(), evidence.completeHold(editor, coverage), coverage));
            case RecoverCatalogRequest(var transition) ->
                completedFuture(editor -> {
                    CatalogRecovery recovery = new CatalogRecovery(editor, transition);
                    ReseedPlanner planner = createReseedPlanner();
                    Catalog merged = recovery.repeatAdmissions(
                            recovery.mergeCatalogs(),
                            node -> planner.confirmsAccess(editor, node, lostHistoryGuard.getHighestLostSeqNo()));
                    return recovery.repeatRevocations(merged, membership.listWorkingLogNodes());
                });
            case ReleaseWriteHoldRequest _ ->
                changeWriteHold(
                        editor -> createReseedPlanner().repeatRevocations(editor.editor(), editor.releaseHold()));
            case RemoveNodeRequest(String node) -> completedFuture(editor -> membership.removeNode(editor, node));
            case AddNodesRequest(var nodes) -> changeMembership(editor -> editor.addNodes(nodes));
            case RevokeNodeRequest(String node) ->
                completedFuture(editor -> new MembershipEditor(editor).revokeNode(node));
            case DrainNodeRequest(String node, boolean draining, boolean allowsSingleLogRegion) ->
                changeMembership(editor -> {
                    Topology topology = proposer.getCatalog().topology();
                    return draining
                            ? editor.drainNode(node, membership.listDownNodes(topology, node), allowsSingleLogRegion)
                            : editor.cancelDrain(node, membership.listNonWorkingLogNodes(topology, node));
                });
            case RemoveRegionRequest(String region) ->
                completedFuture(editor -> membership.removeRegion(editor, region));
            case MoveHomeRequest(String region) -> completedFuture(editor -> new HomeMove(editor).beginMove(region));
            case UpdateSettingsRequest(var values, var removedKeys) ->
                changeMembership(editor -> editor.updateSettings(values, removedKeys));
            case UpdateDefinitionRequest request -> catalogService.prepareDefinitionUpdate(request);
            case UpdateIndexSettingsRequest(String name, String changesJson) ->
                changeMembership(editor -> editor.updateIndexSettings(name, changesJson));
        };
    }

    private ReseedPlanner createReseedPlanner() {
        return createReseedPlanner(membership.listWorkingLogNodes());
    }

    private ReseedPlanner createReseedPlanner(List<String> workingLogNodes) {
        // No status has the positions that only a gateway or an index node has served.
        long unusedSeqNo = History.computeUnusedSeqNo(lostHistoryGuard.getHighestLostSeqNo(), clockSeqNo.getAsLong());
        return new ReseedPlanner(regions.listRecentStatuses(), epochId, unusedSeqNo, workingLogNodes);
    }

    private CompletableFuture<Function<CatalogEditor, Catalog>> changeWriteHold(
            Function<WriteHoldEditor, Catalog> change) {
        return completedFuture(
                editor -> createReseedPlanner().addDeferredReseed(editor, change.apply(new WriteHoldEditor(editor))));
    }

    private CompletableFuture<Function<CatalogEditor, Catalog>> changeMembership(
            Function<MembershipEditor, Catalog> change) {
        return completedFuture(editor -> {
            MembershipEditor membershipEditor = new MembershipEditor(editor);
            return membershipEditor.checkReplicasPerNode(change.apply(membershipEditor), maxReplicaCount);
        });
    }

    void expireDeletedIndexes() {
        Catalog next = expiry.planCatalog(catalogService.createEditor());
        if (next.seqNo() != proposer.getCatalog().seqNo()) {
            var _ = catalogService.commitCatalog(next, null);
        }
    }

    void acceptReport(RegionReport report) {
        RegionStatus status = report.status();
        Catalog catalog = proposer.getCatalog();
        String region = status.region();
        evidence.addReport(report);
        // A region that joined after the backup is no member, but may hold lost writes.
        if (!catalog.topology().listRegions().contains(region) && !status.link().needsReseed()) {
            return;
        }
        regions.addReport(status);
        catalogService.getRebuildEstimator().addReport(report);
        if (report.pointRecovered()) {
            regions.recordPoint(status);
        }
        lostWriteDetector.maybeBeginHold();
        if (status.link().historyMismatch()) {
            CatalogEditor editor = catalogService.createEditor();
            // A restored log node may still be starting, so only an operator's command revokes one.
            planChange(region, () -> createReseedPlanner(List.of()).repeatRevocations(editor, editor.catalog()))
                    .ifPresent(next -> catalogService.changeCatalog(_ -> next));
        }
        // The positions of another history say nothing about this one.
        if (status.link().needsReseed() || status.link().receivedSeqNo() > proposer.getAppendedSeqNo()) {
            return;
        }
        CatalogEditor editor = catalogService.createEditor();
        // The read point passes a re-seed only once the new shards are built, which may need a move off a lost node.
        if (status.link().reseeding()) {
            planChange(region, () -> membership.evaluateReport(report, editor))
                    .ifPresent(next -> catalogService.changeCatalog(_ -> next));
            return;
        }
        long syncedSeqNo = regions.getSyncedSeqNo(region);
        long pointSeqNo =
                regions.findRecentStatus(region).orElse(status).point().seqNo();
        flowControl.updateShardsAtPoint(
                region, Math.min(syncedSeqNo, regions.getAppliedSeqNo(region, catalog, pointSeqNo)));
        flowControl.updateRegion(
                region,
                syncedSeqNo,
                regions.getAppliedSeqNo(region, catalog, 0),
                regions.collectSecondCopySeqNos(region, catalog));
        planChange(region, () -> rebuilds.evaluateReport(status, editor))
                .or(() -> planChange(region, () -> membership.evaluateReport(report, editor)))
                .ifPresent(next -> catalogService.changeCatalog(_ -> next));
    }

    /**
     * Returns the catalog of {@code planner} if it is a new one. A planner that throws has proposed nothing, and would
     * throw for the same catalog on every later leader, so its failure must not halt the node.
     */
    private Optional<Catalog> planChange(String region, Supplier<Catalog> planner) {
        long catalogSeqNo = proposer.getCatalog().seqNo();
        try {
            return Optional.of(planner.get()).filter(next -> next.seqNo() != catalogSeqNo);
        } catch (RuntimeException e) {
            if (failedCatalogSeqNo != catalogSeqNo) {
                failedCatalogSeqNo = catalogSeqNo;
                LOG.error(
                        "cannot plan the cutovers or moves of region [{}] for the catalog at seq_no {}",
                        region,
                        catalogSeqNo,
                        e);
            }
            return Optional.empty();
        }
    }

    /**
     * For monitoring only: the catalog may not be committed yet. Omits a region whose first report may be in flight.
     */
    ClusterReporter.Snapshot createSnapshot() {
        Catalog catalog = proposer.getCatalog();
        ClusterReporter.Snapshot snapshot = ClusterReporter.Snapshot.createEmpty(catalog.writeHold() != null);
        for (String region : catalog.topology().listRegions()) {
            if (regions.findNewestStatus(region).isPresent() || !regions.isReachable(region)) {
                snapshot.regions().put(region, regions.describeRegion(region, catalog));
            }
        }
        for (IndexMetadata index : catalog.indexes()) {
            snapshot.indexIds().put(index.name(), index.id());
            if (index.rebuild() != null) {
                snapshot.rebuilds().put(index.name(), rebuilds.describeRebuild(catalog, index));
            }
        }
        return snapshot;
    }

    CompletableFuture<RebuildStatus> describeRebuild(String indexName) {
        return catalogService.readCatalog(catalog -> rebuilds.describeRebuild(catalog, catalog.getIndex(indexName)));
    }

    CompletableFuture<ReplicationStatus> describeReplication(String leaderNode) {
        return catalogService.readCatalog(catalog -> {
            Map<String, ReplicationStatus.RegionReplication> replication = new LinkedHashMap<>();
            for (String region : catalog.topology().listRegions()) {
                replication.put(region, regions.describeRegion(region, catalog));
            }
            return new ReplicationStatus(
                    catalog.topology().homeRegion(),
                    leaderNode,
                    proposer.getAppendedSeqNo(),
                    replication,
                    catalog.writeHold());
        });
    }

    CompletableFuture<CheckWriteHoldRequest.Result> checkWriteHold(CheckWriteHoldRequest request) {
        return catalogService.readCatalog(_ -> evidence.checkRegions(request.coverage()));
    }

    CompletableFuture<CompareCatalogRequest.Result> compareCatalog(CompareCatalogRequest request) {
        return catalogService.readCatalog(_ -> new CompareCatalogRequest.Result(
                new CatalogRecovery(catalogService.createEditor(), request.transition()).listDifferences()));
    }

    CompletableFuture<GetNodesRequest.NodeList> describeNodes() {
        return catalogService.readCatalog(_ -> membership.describeNodes(catalogService.createEditor()));
    }
}
