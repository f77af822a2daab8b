package dev.tidemark.rig.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.protocol.home.AbortRebuildRequest;
import dev.tidemark.protocol.home.AllowCutoverRequest;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.DeleteIndexRequest;
import dev.tidemark.protocol.home.DrainNodeRequest;
import dev.tidemark.protocol.home.GetNodesRequest;
import dev.tidemark.protocol.home.MoveHomeRequest;
import dev.tidemark.protocol.home.PauseRebuildRequest;
import dev.tidemark.protocol.home.ReleaseWriteHoldRequest;
import dev.tidemark.protocol.home.RemoveNodeRequest;
import dev.tidemark.protocol.home.ReseedRequest;
import dev.tidemark.protocol.home.RestoreIndexRequest;
import dev.tidemark.protocol.home.RollBackRebuildRequest;
import dev.tidemark.protocol.home.RollBackRegionRequest;
import dev.tidemark.protocol.home.UpdateDefinitionRequest;
import dev.tidemark.protocol.home.UpdateIndexSettingsRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The clients and the operator. They use random gateways, and ignore every failure. */
final class Workload {
    static final String MAIN_INDEX = "listings";
    static final List<String> INDEX_NAMES = List.of(MAIN_INDEX, "shops", "reviews");

    private static final int ID_COUNT = 48;
    private static final int HOT_ID_COUNT = 6;
    private static final int MAX_WRITE_INTERVAL_MS = 160;
    private static final int MAX_READ_INTERVAL_MS = 120;
    private static final int MAX_DEFINITION_INTERVAL_MS = 2_000;
    private static final int MAX_PENDING_READ_COUNT = 2;
    private static final List<WriteOperation.Type> WRITE_TYPES = List.of(
            WriteOperation.Type.INDEX,
            WriteOperation.Type.INDEX,
            WriteOperation.Type.UPDATE,
            WriteOperation.Type.CREATE,
            WriteOperation.Type.CREATE,
            WriteOperation.Type.DELETE);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final WriteChecker writeChecker;
    private boolean writing = true;
    private long acknowledgedSeqNo;

    Workload(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getRandom();
        writeChecker = new WriteChecker(cluster);
    }

    /** Loads the main index, and starts the writes and reads. */
    void startClients() {
        sendWrites(ID_COUNT);
        repeatTask(MAX_WRITE_INTERVAL_MS, () -> sendWrites(writing ? random.nextInt(1, 5) : 0));
        repeatTask(MAX_READ_INTERVAL_MS, this::sendRead);
    }

    /** Adds a field to an index about once a second, while writes continue. */
    void startDefinitionUpdates() {
        repeatTask(MAX_DEFINITION_INTERVAL_MS, () -> {
            if (writing) {
                String mappings = "{\"properties\":{\"field" + random.nextInt(1_000) + "\":{\"type\":\"long\"}}}";
                callHome(new UpdateDefinitionRequest(selectIndexName(), "{}", mappings.getBytes(UTF_8)));
            }
        });
    }

    boolean isWriting() {
        return writing;
    }

    void setWriting(boolean writing) {
        this.writing = writing;
    }

    String selectIndexName() {
        return random.nextBoolean() ? Scenario.selectElement(random, INDEX_NAMES) : MAIN_INDEX;
    }

    void createIndex(String name) {
        createIndex(name, drawSettings());
    }

    void createIndex(String name, String settings) {
        callHome(new CreateIndexRequest(name, ("{" + settings + "}").getBytes(UTF_8)));
    }

    /** Home accepts a re-seed only after a report of another history, so one is sent in the name of no real relay. */
    void reseedRegions() {
        LinkStatus link = new LinkStatus(
                null, null, List.of(), cluster.getHistory().getState().seqNo(), 0, 0, 0, true);
        RegionStatus status = new RegionStatus(
                cluster.listRegions().getLast(), "restored", Tick.ZERO, null, Map.of(), link, Map.of(), List.of());
        callHome(new RegionReport(status)).thenRun(() -> callHome(new ReseedRequest()));
        scheduleWriteHoldRelease(0);
    }

    /**
     * That report can begin one write hold, also after a delay. No write is lost, so the operator declines the exports. {@code
     * knownLossSeqNo} identifies that hold once it has begun; no later one is released.
     */
    private void scheduleWriteHoldRelease(long knownLossSeqNo) {
        cluster.getSimulation().schedule(Duration.ofSeconds(1).toNanos(), () -> {
            var catalog = cluster.getCatalog();
            if (catalog.writeHold() != null && (knownLossSeqNo == 0 || knownLossSeqNo == catalog.knownLossSeqNo())) {
                callHome(new ReleaseWriteHoldRequest());
                scheduleWriteHoldRelease(catalog.knownLossSeqNo());
            } else if (knownLossSeqNo == 0) {
                scheduleWriteHoldRelease(0);
            }
        });
    }

    void deleteIndex(String name) {
        callHome(new DeleteIndexRequest(name));
    }

    void restoreIndex(String name) {
        cluster.getCatalog().deletedIndexes().reversed().stream()
                .filter(deleted -> deleted.index().name().equals(name))
                .findFirst()
                .ifPresent(deleted -> callHome(new RestoreIndexRequest(deleted.getUuid(), null)));
    }

    void beginRebuild(String name, String source, String cutover) {
        beginRebuild(name, drawSettings(), source, cutover);
    }

    void beginRebuild(String name, String settings, String source, String cutover) {
        String body = "{" + settings + ",\"source\":\"" + source + "\",\"cutover\":\"" + cutover + "\"}";
        callHome(new BeginRebuildRequest(name, body.getBytes(UTF_8)));
    }

    void setReplicaCount(String name, int replicaCount) {
        callHome(new UpdateIndexSettingsRequest(name, "{\"number_of_replicas\":" + replicaCount + "}"));
    }

    void drainNode(String node) {
        callHome(new DrainNodeRequest(node, true));
    }

    /** Asks home, and runs the cluster until the request has an outcome. */
    boolean isSafeToStop(String node) {
        return cluster.awaitResult(callHome(new GetNodesRequest())).stream()
                .flatMap(list -> list.nodes().stream())
                .anyMatch(status -> status.spec().name().equals(node) && status.state() == NodeState.DRAINED);
    }

    void moveHome(String region) {
        callHome(new MoveHomeRequest(region));
    }

    void removeNode(String node) {
        callHome(new RemoveNodeRequest(node));
    }

    void rollBackRebuild(String name) {
        callHome(new RollBackRebuildRequest(name));
    }

    CompletableFuture<?> rollBackRegion(String name, String region) {
        return callHome(new RollBackRegionRequest(name, region));
    }

    /** Begins a rebuild that regions can take back for up to 3 s after the last cutover. */
    void beginReversibleRebuild(String name) {
        beginRebuild(name, drawSettings() + ",\"keep_previous\":\"" + random.nextInt(4) + "s\"", "auto", "auto");
    }

    void abortRebuild(String name) {
        callHome(new AbortRebuildRequest(name));
    }

    void pauseRebuild(String name) {
        callHome(new PauseRebuildRequest(name, null, true));
    }

    /** Resumes the rebuild, and lets every region switch. */
    void allowCutover(String name) {
        callHome(new PauseRebuildRequest(name, null, false));
        callHome(new AllowCutoverRequest(name, null));
    }

    static String formatSettings(int shardCount, int replicaCount) {
        return "\"settings\":{\"allow_recreate\":true,\"number_of_shards\":" + shardCount + ",\"number_of_replicas\":"
                + replicaCount + "}";
    }

    private String drawSettings() {
        return formatSettings(random.nextInt(1, 4), Scenario.selectElement(random, List.of(0, 1, 1, 1, 2)));
    }

    private void sendWrites(int count) {
        writeChecker.checkNewRecords();
        List<WriteOperation> operations = new ArrayList<>();
        List<NumberedWrite> writes = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            // Hot ids make a write race with the chunk that holds its document.
            String id = "d" + random.nextInt(random.nextInt(3) == 0 ? HOT_ID_COUNT : ID_COUNT);
            WriteOperation.Type type = Scenario.selectElement(random, WRITE_TYPES);
            writes.add(writeChecker.createWrite(type));
            String body = writes.getLast().formatBody();
            operations.add(new WriteOperation(type, selectIndexName(), id, body.getBytes(UTF_8), null));
        }
        List<GatewayNode> gateways = SimulatedCluster.listGateways(cluster.listNodes());
        if (count > 0 && !gateways.isEmpty()) {
            Scenario.selectElement(random, gateways).sendWrites(operations).thenAccept(results -> {
                for (int i = 0; i < count; i++) {
                    checkSaved(operations.get(i), results.get(i));
                    writeChecker.checkResult(writes.get(i), results.get(i));
                }
            });
        }
    }

    private void checkSaved(WriteOperation operation, WriteResult result) {
        acknowledgedSeqNo = Math.max(acknowledgedSeqNo, result.seqNo());
        boolean saved = false;
        for (LogRecord record : cluster.getHistory().listRecords(result.seqNo(), result.seqNo())) {
            saved = record instanceof DocumentRecord document
                    && document.id().equals(operation.id())
                    && document.version() == result.version();
        }
        if (!saved && result.error() == null) {
            cluster.getSimulation()
                    .reportFailure(new AssertionError("I1: " + result + " for id " + operation.id() + " is not saved"));
        }
    }

    private void sendRead() {
        FreshnessDemand demand = switch (random.nextInt(10)) {
            case 0 -> new FreshnessDemand(acknowledgedSeqNo, null, Duration.ofMillis(50));
            case 1 -> new FreshnessDemand(0, Duration.ofMillis(700), Duration.ofMillis(50));
            default -> FreshnessDemand.NONE;
        };
        SimulatedNode node = Scenario.selectElement(random, cluster.listNodes());
        for (GatewayNode gateway : SimulatedCluster.listGateways(List.of(node))) {
            if (gateway.getPendingReadCount() < MAX_PENDING_READ_COUNT) {
                gateway.readIndex(selectIndexName(), demand);
            }
        }
    }

    private CompletableFuture<CatalogResponse> callHome(CatalogChange change) {
        return callGateway(gateway -> gateway.callHome(change));
    }

    private <R> CompletableFuture<R> callHome(Request<R> request) {
        return callGateway(gateway -> gateway.callHome(request));
    }

    private <R> CompletableFuture<R> callGateway(Function<GatewayNode, CompletableFuture<R>> call) {
        List<GatewayNode> gateways = SimulatedCluster.listGateways(cluster.listNodes());
        return gateways.isEmpty() ? new CompletableFuture<>() : call.apply(Scenario.selectElement(random, gateways));
    }

    private void repeatTask(int maxIntervalMs, Runnable task) {
        cluster.getSimulation().schedule(random.nextLong(maxIntervalMs * 1_000_000L), () -> {
            task.run();
            repeatTask(maxIntervalMs, task);
        });
    }
}
