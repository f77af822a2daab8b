package dev.tidemark.home.leader;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.MemberVersions;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.home.consensus.LeadershipLostException;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.ReplicatedLog;
import dev.tidemark.home.flow.CommitTimeline;
import dev.tidemark.home.sequencer.CommittedReceipts;
import dev.tidemark.home.sequencer.LeaderTerm;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.home.sequencer.ProposedRecords;
import dev.tidemark.home.sequencer.Proposer;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.AttributeState;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentReader;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.SourceDelta;
import dev.tidemark.home.store.StoreUpdate;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteDelivery;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The real leader code over a simulated log and worker pool, and a simulated or real store, each with random delays.
 */
final class SimulatedHome implements ReplicatedLog, DocumentReader {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private record Append(byte[] payload, CompletableFuture<Long> committed) {}

    final Simulation simulation;
    final SimulatedNetwork network;
    final RoleContext clientContext;
    final CommittedReceipts receipts = new CommittedReceipts();
    final List<Batch> committedBatches = new ArrayList<>();
    final List<Long> commitNanos = new ArrayList<>();

    /** Each announced lookup, as its id and whether it includes the source. */
    final List<String> prefetches = new ArrayList<>();

    /** While true, nothing commits, as for a leader that is cut off and does not know it. */
    boolean isolated;

    /** While true, the log refuses new entries and commits those that it has, as before a handover. */
    boolean draining;

    /** While true, a follower is catching up. */
    boolean failoverDelayed;

    /** The last tick that was committed when the newest committed entry was appended, so that a follower knows of it. */
    long followerTickSeqNo;

    /** The flow-control cost of all committed entries. */
    long committedCost;

    long unusedSeqNo;
    boolean mayHaveLostHistory = true;
    EpochCause epochCause = EpochCause.ELECTION;
    List<String> configuredRegions = TOPOLOGY.listRegions();
    int sourceReadCount;

    /** While true, every lookup fails. */
    boolean storeFailed;

    /** The log nodes whose removal from the group is committed. */
    final Set<String> formerMembers = new HashSet<>();

    /** The usual maximum delay between a commit and its write to the store. */
    int maxStoreDelayMs = 10;

    /** The least time that the preparation of a slice takes. */
    Duration workerDelay = Duration.ZERO;

    /** The time that a deferred check takes. */
    Duration deferredCheckDelay = Duration.ZERO;

    private final RoleContext context;
    private final ProposedRecords proposedRecords = new ProposedRecords();
    private final List<StoreUpdate> committedUpdates = new ArrayList<>();

    private final CatalogChangeSender changeSender;
    private final LeaderService service;
    private final CommitTimeline timeline;
    private final Deque<Append> uncommitted = new ArrayDeque<>();
    private final Map<DocumentKey, DocumentState> documents = new HashMap<>();
    private AppliedState applied = AppliedState.createEmpty(TOPOLOGY);
    private @Nullable DocumentStore store;
    private int storedBatchCount;
    private long currentTerm;
    private long epochId;
    private long writeRequestCount;

    SimulatedHome(long seed, Map<String, String> settings) {
        this(seed, settings, ClusterVersion.LATEST);
    }

    /** Every node has announced a build of {@code buildVersion}, or none if that is null. */
    SimulatedHome(long seed, Map<String, String> settings, @Nullable ClusterVersion buildVersion) {
        simulation = new Simulation(seed);
        network = new SimulatedNetwork(simulation, TOPOLOGY);
        context = network.startRole("us-1", Role.LOG, new Settings(settings));
        clientContext = network.startRole("us-2", Role.GATEWAY, Settings.DEFAULTS);
        if (buildVersion != null) {
            TOPOLOGY.nodes()
                    .forEach(node -> getMemberVersions().observeBuildNumber(node.name(), buildVersion.getNumber()));
        }
        changeSender = new CatalogChangeSender(clientContext, new HomeClient() {
            @Override
            public <R> CompletableFuture<R> callLeader(
                    Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
                return send(request);
            }

            @Override
            public void setRouteToHome(List<String> via) {}
        });
        timeline = new CommitTimeline(context.loop().getNanoTime());
        service = new LeaderService(context, context.loop(), this, timeline, this::findLeader);
        startTerm();
    }

    /**
     * As {@link #changeLeader()}. The next leader reads {@code nextStore}, after replaying the entries that it lacks.
     */
    void changeLeader(DocumentStore nextStore) {
        store = nextStore;
        storedBatchCount = Math.toIntExact(nextStore.getState().position().index() + 1);
        while (storedBatchCount < committedBatches.size()) {
            storeBatches(Math.min(
                    committedBatches.size(),
                    storedBatchCount + 1 + simulation.getRandom().nextInt(20)));
        }
        changeLeader();
    }

    /** Makes each later store keep the committed put at {@code seqNo} as {@code delta}, as under a leader of release 0.3.0. */
    void setLegacyDelta(long seqNo, SourceDelta delta) {
        committedUpdates.replaceAll(update -> new StoreUpdate(
                update.state(), update.batch(), Map.of(seqNo, delta), update.decodedRecords(), update.receipts()));
    }

    List<StoreUpdate> listCommittedUpdates() {
        return List.copyOf(committedUpdates);
    }

    /** Deposes the leader. The next one commits a random prefix of the uncommitted entries. */
    void changeLeader() {
        currentTerm++;
        service.endTerm();
        int survivorCount = simulation.getRandom().nextInt(uncommitted.size() + 1);
        for (Append append : uncommitted) {
            append.committed().completeExceptionally(new LeadershipLostException("deposed", true));
            if (survivorCount-- > 0) {
                applyEntry(append.payload());
            }
        }
        uncommitted.clear();
        isolated = false;
        startTerm();
    }

    /** Discards the times of all commits, as a restart does. */
    void discardTimeline() {
        timeline.restartAfter(context.loop().getNanoTime(), applied.seqNo());
    }

    /** Starts a leader after {@code restored}. No entry may be uncommitted. */
    void restoreState(AppliedState restored) {
        applied = restored;
        changeLeader();
    }

    /** Starts a leader on the current documents and catalog, as a cluster of {@code version} would have stored them. */
    void upgradeFrom(ClusterVersion version) {
        simulation.runUntil(uncommitted::isEmpty, Duration.ofSeconds(1));
        storeBatches(committedBatches.size());
        Catalog catalog = applied.catalog().withClusterVersion(version);
        if (version == ClusterVersion.V0_3) {
            catalog = convertToRelease030(catalog);
            documents.replaceAll((_, state) -> new DocumentState(
                    state.kind(),
                    state.seqNo(),
                    state.version(),
                    ExternalVersion.ofLastWrite(state.version()),
                    state.source(),
                    state.attributes() == null ? null : AttributeState.ofPut(state.seqNo())));
        }
        restoreState(new AppliedState(applied.position(), applied.seqNo(), applied.tick(), catalog));
    }

    /** Removes the features by which {@code VersionedDeletes} recognizes a later release. */
    private static Catalog convertToRelease030(Catalog catalog) {
        JsonNode json = Json.MAPPER.valueToTree(catalog);
        json.findParents("indexingVersion").forEach(layout -> ((ObjectNode) layout).put("indexingVersion", 3));
        for (String key : List.of("writtenPaths", "cause")) {
            json.findParents(key).forEach(parent -> ((ObjectNode) parent).remove(key));
        }
        return Json.MAPPER.treeToValue(json, Catalog.class);
    }

    private void startTerm() {
        storeBatches(committedBatches.size());
        currentTerm++;
        epochId = simulation.getRandom().nextLong();
        service.startTerm(
                new LeaderTerm(
                        this,
                        currentTerm,
                        epochId,
                        epochCause,
                        context.settings(),
                        context.loop(),
                        task -> runLater(workerDelay, 1, task),
                        4,
                        proposedRecords,
                        receipts,
                        context.metrics(),
                        task -> runLater(1, () -> simulation.schedule(deferredCheckDelay.toNanos(), task)),
                        () -> unusedSeqNo,
                        mayHaveLostHistory,
                        getMemberVersions(),
                        configuredRegions),
                applied);
    }

    /** Sends {@code request} once. Writes without a delivery are addressed to the current leader, and fail as not executed at another. */
    <R> CompletableFuture<R> send(Request<R> request) {
        if (request instanceof WriteRequest write
                && write.delivery() == null
                && !write.operations().isEmpty()) {
            var attempt = new WriteDelivery.Attempt(
                    epochId,
                    0,
                    context.loop().getNanoTime() + Duration.ofMinutes(1).toNanos());
            CompletableFuture<R> result = new CompletableFuture<>();
            send(write.withDelivery(new WriteDelivery(new UUID(0, ++writeRequestCount), attempt, List.of())))
                    .whenComplete((response, failure) -> {
                        if (failure == null && !response.results().isEmpty()) {
                            result.complete(request.getResponseType().cast(response));
                        } else {
                            result.completeExceptionally(
                                    failure == null ? Proposer.createNotLeaderFailure("") : failure);
                        }
                    });
            return result;
        }
        return clientContext
                .endpoint()
                .call(new Address("us-1", Role.LOG), Lane.REQUEST, request, Duration.ofMinutes(1));
    }

    /** Returns the response, or throws the {@link ApiException}. */
    <R> R call(Request<R> request) {
        return awaitResponse(send(request));
    }

    CompletableFuture<CatalogResponse> send(CatalogChange change) {
        return changeSender.sendChange(change, Duration.ofMinutes(1));
    }

    CatalogResponse call(CatalogChange change) {
        return awaitResponse(send(change));
    }

    <R> R awaitResponse(CompletableFuture<R> response) {
        assertThat(simulation.runUntil(response::isDone, Duration.ofMinutes(2))).isTrue();
        if (response.isCompletedExceptionally()) {
            throw (ApiException) Futures.unwrapFailure(response.exceptionNow());
        }
        return response.resultNow();
    }

    CatalogResponse createIndex(String name, String body) {
        return call(new CreateIndexRequest(name, encodeJson(body)));
    }

    List<WriteResult> write(WriteOperation... operations) {
        return call(new WriteRequest(List.of(operations))).results();
    }

    MemberVersions getMemberVersions() {
        return context.membership().getVersions();
    }

    int getUncommittedEntryCount() {
        return uncommitted.size();
    }

    AppliedState getApplied() {
        return applied;
    }

    List<LogRecord> listCommittedRecords() {
        return committedBatches.stream()
                .flatMap(batch -> batch.decodeRecords().stream())
                .toList();
    }

    /** As {@link #listCommittedRecords}, with each attribute update replaced by the whole document after it. */
    List<LogRecord> listFullStateRecords() {
        Map<DocumentKey, DocumentRecord> lastRecords = new HashMap<>();
        return listCommittedRecords().stream()
                .map(record -> record instanceof DocumentRecord document
                        ? lastRecords.merge(
                                new DocumentKey(document.indexId(), document.id()),
                                document,
                                DocumentRecord::mergeRecord)
                        : record)
                .toList();
    }

    /** Returns the source after the last put or update, with single quotes. */
    String getLastSource() {
        DocumentRecord.Put put = (DocumentRecord.Put) listFullStateRecords().reversed().stream()
                .filter(DocumentRecord.Put.class::isInstance)
                .findFirst()
                .orElseThrow();
        return new String(put.source(), UTF_8).replace('"', '\'');
    }

    /** Encodes JSON that is written with single quotes. */
    static byte[] encodeJson(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }

    @Override
    public CompletableFuture<Long> append(long term, byte[] payload) {
        if (term != currentTerm || draining) {
            return CompletableFuture.failedFuture(new LeadershipLostException("deposed", false));
        }
        assertThat(payload.length).isLessThanOrEqualTo(MAX_PAYLOAD_BYTES);
        Append append = new Append(payload, new CompletableFuture<>());
        uncommitted.addLast(append);
        long tickSeqNo = applied.tick().seqNo();
        append.committed().thenRun(() -> followerTickSeqNo = tickSeqNo);
        runLater(5, () -> {
            while (!isolated && !append.committed().isDone()) {
                Append first = uncommitted.removeFirst();
                applyEntry(first.payload());
                first.committed().complete(0L);
            }
        });
        return append.committed();
    }

    private void applyEntry(byte[] payload) {
        if (payload.length == 0) {
            return;
        }
        LogEntry entry = LogEntry.decodeEntry(payload);
        Batch batch = entry.batch();
        assertThat(batch.firstSeqNo()).isEqualTo(applied.seqNo() + 1);
        applied = new AppliedState(
                new LogPosition(1, committedBatches.size()),
                batch.lastSeqNo(),
                Objects.requireNonNullElse(batch.tick(), applied.tick()),
                batch.findCatalog().orElse(applied.catalog()));
        receipts.addEntry(entry);
        committedCost += entry.cost();
        timeline.addBatch(context.loop().getNanoTime(), batch.lastSeqNo(), entry.cost());
        committedBatches.add(batch);
        committedUpdates.add(new StoreUpdate(
                applied,
                batch,
                entry.deltasBySeqNo(),
                proposedRecords.takeRecords(entry),
                receipts.encodeUpdate(entry)));
        commitNanos.add(simulation.getNanoTime());
        int batchCount = committedBatches.size();
        runLater(maxStoreDelayMs, () -> storeBatches(batchCount));
    }

    private void storeBatches(int batchCount) {
        if (store != null && storedBatchCount < batchCount) {
            store.writeUpdates(committedUpdates.subList(storedBatchCount, batchCount));
            storedBatchCount = batchCount;
        }
        while (storedBatchCount < batchCount) {
            for (LogRecord record : committedBatches.get(storedBatchCount++).decodeRecords()) {
                if (record instanceof DocumentRecord document) {
                    DocumentKey key = new DocumentKey(document.indexId(), document.id());
                    documents.put(
                            key,
                            documents.getOrDefault(key, DocumentState.ABSENT).applyRecord(document));
                }
            }
        }
    }

    /** Runs {@code task} within {@code maxDelayMs}, and now and then ten times later. */
    private void runLater(int maxDelayMs, Runnable task) {
        runLater(Duration.ZERO, maxDelayMs, task);
    }

    private void runLater(Duration baseDelay, int maxDelayMs, Runnable task) {
        long factor = simulation.getRandom().nextInt(50) == 0 ? 10 : 1;
        simulation.schedule(
                baseDelay.toNanos() + simulation.getRandom().nextLong(factor * maxDelayMs * MILLISECOND_NANOS), task);
    }

    @Override
    public long getReadableSeqNo() {
        return storedBatchCount == 0
                ? 0
                : committedBatches.get(storedBatchCount - 1).lastSeqNo();
    }

    @Override
    public boolean isPrefetchUseful() {
        return true;
    }

    @Override
    public void prefetchDocument(DocumentKey key, boolean withSource) {
        prefetches.add(key.id() + " " + withSource);
    }

    @Override
    public DocumentState readDocument(DocumentKey key, boolean withSource) {
        sourceReadCount += withSource ? 1 : 0;
        if (storeFailed) {
            throw ApiException.unavailable("the store has failed");
        }
        if (store != null) {
            return store.readDocument(key, withSource);
        }
        DocumentState state = documents.getOrDefault(key, DocumentState.ABSENT);
        return withSource
                ? state
                : new DocumentState(
                        state.kind(),
                        state.seqNo(),
                        state.version(),
                        state.externalVersion(),
                        null,
                        state.attributes());
    }

    @Override
    public Optional<String> findLeader() {
        return Optional.of("us-1");
    }

    @Override
    public boolean isRecovered() {
        return true;
    }

    @Override
    public boolean hasLeftGroup(String node) {
        return formerMembers.contains(node);
    }

    @Override
    public boolean isFailoverDelayed() {
        return failoverDelayed;
    }

    @Override
    public void rejoinAsEmpty(String reason) {
        throw new AssertionError(reason);
    }

    @Override
    public void close() {}
}
