package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.uplink.CommitProbe;
import dev.tidemark.channel.uplink.RelayAdmission;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.api.AbortRebuildRequest;
import dev.tidemark.home.api.AddNodesRequest;
import dev.tidemark.home.api.AllowCutoverRequest;
import dev.tidemark.home.api.BeginRebuildRequest;
import dev.tidemark.home.api.CatalogResponse;
import dev.tidemark.home.api.CreateIndexRequest;
import dev.tidemark.home.api.DeleteIndexRequest;
import dev.tidemark.home.api.DrainNodeRequest;
import dev.tidemark.home.api.GetCatalogRequest;
import dev.tidemark.home.api.GetNodesRequest;
import dev.tidemark.home.api.GetRebuildRequest;
import dev.tidemark.home.api.GetReplicationRequest;
import dev.tidemark.home.api.RefreshRequest;
import dev.tidemark.home.api.ReleaseGenerationRequest;
import dev.tidemark.home.api.RemoveNodeRequest;
import dev.tidemark.home.api.RemoveRegionRequest;
import dev.tidemark.home.api.ReseedRequest;
import dev.tidemark.home.api.RollBackRebuildRequest;
import dev.tidemark.home.api.RollBackRegionRequest;
import dev.tidemark.home.api.UpdateAliasesRequest;
import dev.tidemark.home.api.UpdateIndexSettingsRequest;
import dev.tidemark.home.api.UpdateSettingsRequest;
import dev.tidemark.home.api.WriteRequest;
import dev.tidemark.home.catalog.AliasEditor;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.MembershipEditor;
import dev.tidemark.home.config.HomeSettings;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Passes the leader's requests to the current term, and declines them between terms. Thread-safe. */
public final class LeaderService {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

    private final RoleContext context;
    private final EventLoop loop;
    private final DocumentReader store;
    private final CommitTimeline timeline;
    private final Supplier<Optional<String>> leaderHint;
    private volatile @Nullable Leader leader;

    /** Registers the request handlers, which run on {@code loop}, the event loop of every term. */
    public LeaderService(
            RoleContext context,
            EventLoop loop,
            DocumentReader store,
            CommitTimeline timeline,
            Supplier<Optional<String>> leaderHint) {
        this.context = context;
        this.loop = loop;
        this.store = store;
        this.timeline = timeline;
        this.leaderHint = leaderHint;
        registerHandler(WriteRequest.class, Leader::executeWrites);
        registerHandler(CommitProbe.class, (current, _) -> current.probeCommitPosition());
        registerHandler(RefreshRequest.class, (current, _) -> current.refreshRegions());
        registerHandler(RegionReport.class, (current, report) -> {
            current.acceptReport(report.status());
            return CompletableFuture.completedFuture(new Acknowledgement());
        });
        registerHandler(
                GetReplicationRequest.class,
                (current, _) -> current.describeReplication(context.node().name()));
        registerHandler(ReseedRequest.class, (current, _) -> current.reseedRegions());
        registerHandler(GetRebuildRequest.class, (current, request) -> current.describeRebuild(request.indexName()));
        registerHandler(
                RollBackRegionRequest.class,
                (current, request) -> current.rollBackRegion(request.indexName(), request.region()));
        registerHandler(
                CreateIndexRequest.class,
                (current, request) -> current.getCatalogService().createIndex(request));
        registerHandler(
                BeginRebuildRequest.class,
                (current, request) -> current.getCatalogService().beginRebuild(request));
        registerChange(GetCatalogRequest.class, (editor, _) -> editor.catalog());
        registerChange(DeleteIndexRequest.class, (editor, request) -> editor.deleteIndex(request.indexName()));
        registerChange(RollBackRebuildRequest.class, (editor, request) -> editor.rollBackRebuild(request.indexName()));
        registerChange(
                ReleaseGenerationRequest.class,
                (editor, request) -> editor.releaseRetainedGeneration(request.indexName()));
        registerChange(AbortRebuildRequest.class, (editor, request) -> editor.abortRebuild(request.indexName()));
        registerChange(
                AllowCutoverRequest.class,
                (editor, request) -> editor.allowCutover(request.indexName(), request.region()));
        registerMembershipChange(
                UpdateSettingsRequest.class,
                (editor, request) -> editor.updateSettings(request.values(), request.removedKeys()));
        ClusterReporter reporter = new ClusterReporter(context.metrics());
        loop.schedulePeriodically(REPORT_INTERVAL, () -> {
            Leader current = leader;
            reporter.publishSnapshot(
                    current == null ? ClusterReporter.Snapshot.createEmpty() : current.createSnapshot());
        });
        registerMembershipHandlers();
        registerGauge("tidemark.home.leader", _ -> 1);
        registerGauge(
                "tidemark.home.write.rate.limit",
                current -> current.getFlowControl().getRateLimit());
        registerGauge(
                "tidemark.home.write.pending.bytes",
                current -> current.getSequencer().getPendingBytes());
    }

    /** Starts a term after {@code applied}, all of which the store must show. */
    public void startTerm(LeaderTerm term, AppliedState applied) {
        loop.execute(() -> leader = new Leader(term, applied, store, timeline));
    }

    public void endTerm() {
        loop.execute(() -> {
            Leader current = leader;
            leader = null;
            if (current != null) {
                current.stopLeading();
            }
        });
    }

    private void registerMembershipHandlers() {
        registerHandler(GetNodesRequest.class, (current, _) -> current.describeNodes());
        registerHandler(
                RelayAdmission.class,
                (current, request) -> current.getCatalogService()
                        .changeCatalog(
                                editor -> new MembershipEditor(editor).admitRelay(request.region(), request.version()))
                        .thenApply(_ -> new Acknowledgement()));
        registerMembershipChange(AddNodesRequest.class, (editor, request) -> editor.addNodes(request.nodes()));
        registerMembershipChange(
                DrainNodeRequest.class,
                (editor, request) ->
                        request.draining() ? editor.drainNode(request.node()) : editor.cancelDrain(request.node()));
        registerHandler(RemoveNodeRequest.class, (current, request) -> current.removeNode(request.node()));
        registerMembershipChange(RemoveRegionRequest.class, (editor, request) -> editor.removeRegion(request.region()));
        registerMembershipChange(
                UpdateIndexSettingsRequest.class,
                (editor, request) -> editor.updateIndexSettings(request.indexName(), request.changesJson()));
        registerChange(
                UpdateAliasesRequest.class,
                (editor, request) -> AliasEditor.applyActions(editor.catalog(), editor.seqNo(), request.actions()));
    }

    private <Q extends Request<CatalogResponse>> void registerMembershipChange(
            Class<Q> type, BiFunction<MembershipEditor, Q, Catalog> change) {
        int maxReplicaCount = context.settings().get(HomeSettings.MAX_REPLICAS_PER_NODE);
        registerChange(type, (editor, request) -> {
            MembershipEditor membership = new MembershipEditor(editor);
            return membership.checkReplicasPerNode(change.apply(membership, request), maxReplicaCount);
        });
    }

    private <Q extends Request<CatalogResponse>> void registerChange(
            Class<Q> type, BiFunction<CatalogEditor, Q, Catalog> change) {
        registerHandler(
                type,
                (current, request) ->
                        current.getCatalogService().changeCatalog(editor -> change.apply(editor, request)));
    }

    private <R, Q extends Request<R>> void registerHandler(
            Class<Q> type, BiFunction<Leader, Q, CompletableFuture<R>> handler) {
        context.endpoint().onRequest(type, loop, (_, request) -> {
            Leader current = leader;
            if (current != null && current.isLeading()) {
                return handler.apply(current, request);
            }
            String presumedLeader = leaderHint
                    .get()
                    .filter(node -> !node.equals(context.node().name()))
                    .orElse("");
            return CompletableFuture.failedFuture(Proposer.createNotLeaderFailure(presumedLeader));
        });
    }

    private void registerGauge(String name, ToDoubleFunction<Leader> valueWhileLeading) {
        Gauge.builder(name, () -> {
                    Leader current = leader;
                    return current == null ? 0 : valueWhileLeading.applyAsDouble(current);
                })
                .register(context.metrics());
    }
}
