package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.CommitPosition;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.home.api.CatalogResponse;
import dev.tidemark.home.api.GetNodesRequest;
import dev.tidemark.home.api.RebuildStatus;
import dev.tidemark.home.api.ReplicationStatus;
import dev.tidemark.home.api.WriteRequest;
import dev.tidemark.home.api.WriteResponse;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.flow.FlowControl;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.home.sequencer.Sequencer;
import dev.tidemark.home.sequencer.WriteDeduplicator;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentReader;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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
    private final Proposer proposer;
    private final FlowControl flowControl;
    private final Sequencer sequencer;
    private final WriteDeduplicator deduplicator;
    private final RegionMonitor regions;
    private final RebuildMonitor rebuilds;
    private final MembershipMonitor membership;
    private final CatalogService catalogService;
    private long failedCatalogSeqNo;

    /** Opens the term after {@code applied}, all of which {@code store} must show. */
    Leader(LeaderTerm term, AppliedState applied, DocumentReader store, CommitTimeline timeline) {
        // Barriers are most of an idle log's CPU time, so their interval grows about twice as fast as timer_scale.
        probeBarrierInterval = Duration.ofNanos(2 * term.loop().scaleTimeout(PROBE_BARRIER_INTERVAL.toNanos()))
                .minus(PROBE_BARRIER_INTERVAL);
        epochId = term.epochId();
        proposer = new Proposer(term, applied, this::stopLeading);
        regions = new RegionMonitor(term.loop());
        flowControl = new FlowControl(term.loop(), timeline, term.settings(), regions.getReportTimeout());
        sequencer = new Sequencer(term, proposer, store, flowControl);
        deduplicator = new WriteDeduplicator(term, proposer, sequencer);
        rebuilds = new RebuildMonitor(term.loop(), timeline, regions);
        membership = new MembershipMonitor(term, regions);
        catalogService = new CatalogService(term, proposer, regions::isReachable);
    }

    boolean isLeading() {
        return !proposer.isStopped();
    }

    void stopLeading() {
        sequencer.stopSequencing();
        proposer.stopProposing();
    }

    CompletableFuture<WriteResponse> executeWrites(WriteRequest request) {
        return deduplicator.executeRequest(request);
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
                proposer.getAppendedSeqNo(), proposer.getCatalog().history());
        return proposer.awaitCommit(probeBarrierInterval).thenApply(_ -> position);
    }

    CompletableFuture<CommitPosition> refreshRegions() {
        proposer.requestTick();
        // A client waits for this barrier, unlike for that of a relay's probe.
        var _ = proposer.awaitCommit();
        return probeCommitPosition();
    }

    void acceptReport(RegionStatus status) {
        Catalog catalog = proposer.getCatalog();
        String region = status.region();
        if (!catalog.topology().listRegions().contains(region)) {
            return;
        }
        regions.addReport(status);
        // The positions of another history say nothing about this one.
        if (status.link().needsReseed() || status.link().receivedSeqNo() > proposer.getAppendedSeqNo()) {
            return;
        }
        CatalogEditor editor = catalogService.createEditor();
        // The read point passes a re-seed only once the new shards are built, which may need a move off a lost node.
        if (status.link().reseeding()) {
            planChange(region, () -> membership.evaluateReport(status, editor))
                    .ifPresent(next -> catalogService.changeCatalog(_ -> next));
            return;
        }
        flowControl.updateRegion(region, regions.getSyncedSeqNo(region), regions.getAppliedSeqNo(region, catalog));
        planChange(region, () -> rebuilds.evaluateReport(status, editor))
                .or(() -> planChange(region, () -> membership.evaluateReport(status, editor)))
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
        ClusterReporter.Snapshot snapshot = ClusterReporter.Snapshot.createEmpty();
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

    CompletableFuture<CatalogResponse> reseedRegions() {
        return catalogService.changeCatalog(new ReseedPlanner(regions.listRecentStatuses(), epochId)::planCatalog);
    }

    CompletableFuture<CatalogResponse> rollBackRegion(String indexName, String region) {
        return catalogService.changeCatalog(editor -> rebuilds.rollBackRegion(editor, indexName, region));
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
                    catalog.topology().homeRegion(), leaderNode, proposer.getAppendedSeqNo(), replication);
        });
    }

    CompletableFuture<CatalogResponse> removeNode(String node) {
        return catalogService.changeCatalog(editor -> membership.removeNode(editor, node));
    }

    CompletableFuture<GetNodesRequest.NodeList> describeNodes() {
        return catalogService.readCatalog(_ -> membership.describeNodes(catalogService.createEditor()));
    }
}
