package dev.tidemark.home.leader;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.uplink.CommitProbe;
import dev.tidemark.channel.uplink.RelayAdmission;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.home.catalog.CatalogEditor;
import dev.tidemark.home.catalog.MembershipEditor;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.protocol.home.CatalogChangeRequest;
import dev.tidemark.protocol.home.CheckWriteHoldRequest;
import dev.tidemark.protocol.home.CompareCatalogRequest;
import dev.tidemark.protocol.home.EstimateRebuildRequest;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.GetNodesRequest;
import dev.tidemark.protocol.home.GetRebuildRequest;
import dev.tidemark.protocol.home.GetReplicationRequest;
import dev.tidemark.protocol.home.RefreshRequest;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.transport.Acknowledgement;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Passes the leader's requests to the current term, and declines them between terms. Thread-safe. */
public final class LeaderService {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration TERM_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration STORE_POLL_INTERVAL = Duration.ofMillis(5);

    private final RoleContext context;
    private final EventLoop loop;
    private final DocumentReader store;
    private final CommitTimeline timeline;
    private final Supplier<Optional<String>> leaderHint;
    private volatile @Nullable Leader leader;

    /** Confined to the loop. */
    private @Nullable LeaderTerm lastTerm;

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
            current.getFlowControl().updateSearchDelay(report.status().region(), report.searchDelayMicros());
            current.acceptReport(report);
            return CompletableFuture.completedFuture(new Acknowledgement());
        });
        registerHandler(
                GetReplicationRequest.class,
                (current, _) -> current.describeReplication(context.node().name()));
        registerHandler(
                EstimateRebuildRequest.class,
                (current, request) -> current.getCatalogService().estimateRebuild(request));
        registerHandler(GetRebuildRequest.class, (current, request) -> current.describeRebuild(request.indexName()));
        registerHandler(
                GetCatalogRequest.class,
                (current, _) -> current.getCatalogService().changeCatalog(CatalogEditor::catalog));
        registerHandler(CheckWriteHoldRequest.class, Leader::checkWriteHold);
        registerHandler(CompareCatalogRequest.class, Leader::compareCatalog);
        registerHandler(CatalogChangeRequest.class, Leader::executeChange);
        ClusterReporter reporter = new ClusterReporter(context.metrics());
        loop.schedulePeriodically(REPORT_INTERVAL, () -> {
            Leader current = leader;
            reporter.publishSnapshot(
                    current == null ? ClusterReporter.Snapshot.createEmpty(false) : current.createSnapshot());
            if (current != null) {
                current.expireDeletedIndexes();
            }
        });
        loop.schedulePeriodically(TERM_POLL_INTERVAL, () -> {
            if (lastTerm != null && lastTerm.log().hasTermEnded(lastTerm.term())) {
                stopLeader();
            }
            Leader current = leader;
            if (current != null) {
                current.getCatalogService().maybeRaiseClusterVersion(true);
            }
        });
        registerMembershipHandlers();
        registerGauge("tidemark.home.leader", _ -> 1);
        registerGauge(
                "tidemark.home.write.rate.limit",
                current -> current.getFlowControl().getRateLimit());
        registerGauge(
                "tidemark.home.write.low.priority.rate.limit",
                current -> current.getFlowControl().getLowPriorityLimit().getRate());
        registerGauge(
                "tidemark.home.write.pending.bytes",
                current -> current.getSequencer().getPendingBytes());
    }

    /** Starts a term after {@code applied}, all of which the store must show. */
    public void startTerm(LeaderTerm term, AppliedState applied) {
        loop.execute(() -> {
            Leader next = new Leader(term, applied, store, timeline);
            next.getFlowControl().expectReports(applied.catalog().topology().listRegions());
            leader = next;
            lastTerm = term;
        });
    }

    public void endTerm() {
        loop.execute(this::stopLeader);
    }

    private void stopLeader() {
        Leader current = leader;
        leader = null;
        if (current != null) {
            current.stopLeading();
        }
    }

    /** Completes once this node's store shows every record that was sequenced before the call. Fails unless the node leads. */
    public CompletableFuture<@Nullable Void> awaitCurrentStore() {
        return CompletableFuture.supplyAsync(() -> callLeader(Leader::refreshRegions), loop)
                .thenCompose(refresh -> refresh.thenCompose(position -> awaitStoredPosition(position.seqNo())));
    }

    private CompletableFuture<@Nullable Void> awaitStoredPosition(long seqNo) {
        CompletableFuture<@Nullable Void> stored = new CompletableFuture<>();
        pollStore(seqNo, stored);
        return stored;
    }

    private void pollStore(long seqNo, CompletableFuture<@Nullable Void> stored) {
        if (leader == null) {
            stored.completeExceptionally(Proposer.createNotLeaderFailure(""));
        } else if (store.getReadableSeqNo() >= seqNo) {
            stored.complete(null);
        } else {
            loop.schedule(STORE_POLL_INTERVAL, () -> pollStore(seqNo, stored));
        }
    }

    private void registerMembershipHandlers() {
        registerHandler(GetNodesRequest.class, (current, _) -> current.describeNodes());
        registerHandler(
                RelayAdmission.class,
                (current, request) -> current.getCatalogService()
                        .changeCatalog(
                                editor -> new MembershipEditor(editor).admitRelay(request.region(), request.version()))
                        .thenApply(_ -> new Acknowledgement()));
    }

    private <R, Q extends Request<R>> void registerHandler(
            Class<Q> type, BiFunction<Leader, Q, CompletableFuture<R>> handler) {
        context.endpoint()
                .onRequest(type, loop, (_, request) -> callLeader(current -> handler.apply(current, request)));
    }

    private <R> CompletableFuture<R> callLeader(Function<Leader, CompletableFuture<R>> call) {
        Leader current = leader;
        if (current != null && current.isLeading()) {
            return call.apply(current);
        }
        String presumedLeader = leaderHint
                .get()
                .filter(node -> !node.equals(context.node().name()))
                .orElse("");
        return CompletableFuture.failedFuture(Proposer.createNotLeaderFailure(presumedLeader));
    }

    private void registerGauge(String name, ToDoubleFunction<Leader> valueWhileLeading) {
        Gauge.builder(name, () -> {
                    Leader current = leader;
                    return current == null ? 0 : valueWhileLeading.applyAsDouble(current);
                })
                .register(context.metrics());
    }
}
