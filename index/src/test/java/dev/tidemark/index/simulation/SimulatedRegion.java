package dev.tidemark.index.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.channel.readpoint.RegionLink;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.index.apply.HeldTick;
import dev.tidemark.index.replica.NodeServices;
import dev.tidemark.index.replica.ReplicaManager;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.SimulatedResources;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Three index nodes with real replicas on real Lucene, in simulated time. Every tick that a replica reports is compared
 * with the model's state at that tick.
 */
final class SimulatedRegion implements AutoCloseable {
    static final List<String> NODES = List.of("a", "b", "c");
    private static final int ID_COUNT = 300;
    private static final Settings SETTINGS = new Settings(Map.of(
            "index.commit_interval", "1s",
            "index.scrub_interval", "3s",
            "rebuild.partition_documents", "40",
            "backfill.chunk_bytes", "300b",
            "backfill.window_chunks", "6"));

    /** One process of a node. */
    record NodeProcess(ReplicaManager manager, VolatileStorage storage, IndexMetrics metrics) {}

    final Simulation simulation;
    final RandomGenerator random;
    final Map<String, NodeProcess> processes = new TreeMap<>();
    final List<BackfillRequest> homeRequests = new ArrayList<>();

    /** The nodes that receive no further view. */
    final Set<String> isolatedNodes = new HashSet<>();

    /** The nodes whose builds and backfills make no progress. */
    final Set<String> stalledNodes = new HashSet<>();

    final ModelHome home;
    final ModelRelay relay;
    boolean writing = true;
    boolean cutsOver = true;

    /** The count of tasks on the live executors, which apply records and open and release snapshots. */
    int liveTaskCount;

    private final SimulatedNetwork network;
    private final Path root;
    private int diskCount;

    SimulatedRegion(long seed, Path root, List<List<String>> placement) {
        this.root = root;
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        Topology topology = new Topology(
                ModelHome.REGION,
                NODES.stream()
                        .map(name ->
                                new NodeSpec(name, ModelHome.REGION, List.of(Role.INDEX), "host", 0, 0, 0, Map.of()))
                        .toList());
        network = new SimulatedNetwork(simulation, topology);
        home = new ModelHome(topology, seed, placement);
        relay = new ModelRelay(home);
        for (int i = 0; i < ID_COUNT; i++) {
            home.putDocument("id" + i, "initial");
        }
        EventLoop loop = simulation.createLoop();
        loop.schedulePeriodically(Duration.ofMillis(15), this::writeRandomDocument);
        loop.schedulePeriodically(Duration.ofMillis(300), home::appendTickIfNeeded);
        loop.schedulePeriodically(Duration.ofMillis(20), relay::advance);
        loop.schedulePeriodically(Duration.ofMillis(200), this::maybeCutOver);
    }

    /** Sends {@code request} to the index role of {@code node}, and returns the finished call. */
    <R> CompletableFuture<R> callNode(String node, Request<R> request) {
        CompletableFuture<R> response = network.startRole("c", Role.GATEWAY, SETTINGS)
                .endpoint()
                .call(new Address(node, Role.INDEX), Lane.BULK, request, Duration.ofSeconds(1));
        awaitCondition("a response", response::isDone);
        return response;
    }

    Path createDisk() {
        return root.resolve("disk-" + diskCount++);
    }

    void startNode(String node, Path disk) throws IOException {
        RoleContext context = network.startRole(node, Role.INDEX, SETTINGS);
        EventLoop loop = context.loop();
        IndexMetrics metrics = IndexMetrics.registerMeters(new SimpleMeterRegistry());
        VolatileStorage storage = new VolatileStorage(disk, metrics);
        Executor liveExecutor = task -> {
            liveTaskCount++;
            createExecutor(loop, 20).execute(task);
        };
        SimulatedResources resources = network.getResources(node);
        resources.setDispatcher(WorkClass.APPLY, liveExecutor);
        resources.setDispatcher(WorkClass.BACKFILL, createBuildExecutor(node, loop));
        resources.setDispatcher(WorkClass.REBUILD, createExecutor(loop, 300));
        resources.setDispatcher(WorkClass.STORAGE, createExecutor(loop, 60));
        NodeServices services = new NodeServices(
                context, storage, relay.createClient(node, loop), request -> fetchFromHome(loop, request), metrics);
        relay.statusesByNode.put(node, new LinkedHashMap<>());
        relay.liveNodes.add(node);
        ReplicaManager manager =
                new ReplicaManager(services, storage.listShards(), listener -> startLink(node, loop, listener));
        processes.put(node, new NodeProcess(manager, storage, metrics));
    }

    /** Cuts the power of {@code node}, and returns what is left on its disk. */
    Path crashNode(String node) throws IOException {
        network.getProcess(node).kill();
        relay.liveNodes.remove(node);
        VolatileStorage storage = processes.remove(node).storage();
        Path disk = createDisk();
        storage.copyAfterPowerLoss(disk);
        storage.stopBackgroundWork();
        return disk;
    }

    List<List<String>> createPlacement(int shardCount) {
        List<List<String>> placement = new ArrayList<>();
        for (int i = 0; i < shardCount; i++) {
            List<String> nodes = new ArrayList<>(NODES);
            Collections.shuffle(nodes, random);
            placement.add(List.copyOf(nodes.subList(0, 2)));
        }
        return placement;
    }

    void awaitCondition(String description, BooleanSupplier condition) {
        assertThat(simulation.runUntil(condition, Duration.ofMinutes(2)))
                .as(() -> description + "; point " + relay.point + ", replicas " + relay.statusesByNode)
                .isTrue();
    }

    /** Stops the writes, and waits until exactly the placed replicas exist and hold the last tick. */
    void awaitConvergence() {
        writing = false;
        awaitCondition("convergence", () -> {
            Generation active = home.getIndex().getActiveGeneration(ModelHome.REGION);
            List<ShardId> shards = home.getIndex().listShards(active);
            return relay.point.seqNo() == home.getSeqNo()
                    && home.getIndex().generations().size() == 1
                    && shards.stream().allMatch(shard -> relay.countHolders(shard, relay.point) == 2)
                    && countStoredShards() == 2 * shards.size();
        });
        writing = true;
    }

    /** Returns the status of shard 0 of generation 2, or an empty one if {@code node} reports none. */
    ReplicaStatus getTargetStatus(String node) {
        ShardId target = new ShardId(ModelHome.INDEX_ID, 2, 0);
        return relay.statusesByNode
                .get(node)
                .getOrDefault(
                        target, new ReplicaStatus(target, ReplicaStatus.Phase.FAILED, List.of(), 0, 0, 0, 0, 0, null));
    }

    List<ReplicaStatus> listStatuses() {
        return relay.liveNodes.stream()
                .flatMap(node -> relay.statusesByNode.get(node).values().stream())
                .toList();
    }

    @Override
    public void close() {
        processes.values().forEach(process -> process.storage().stopBackgroundWork());
    }

    int countStoredShards() {
        int shardCount = 0;
        for (NodeProcess process : processes.values()) {
            try {
                shardCount +=
                        VolatileStorage.listChildren(process.storage().path).size();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return shardCount;
    }

    private void writeRandomDocument() {
        // Half of the writes go to a few ids, so that they often race with the chunk that holds the id.
        String id = "id" + random.nextInt(random.nextBoolean() ? 20 : ID_COUNT);
        if (writing && random.nextInt(4) == 0) {
            home.deleteDocument(id);
        } else if (writing) {
            int value = random.nextInt(100);
            if (value % 2 == 0 || !home.tryUpdateViews(id, value)) {
                home.putDocument(id, "word" + value);
            }
        }
    }

    private void maybeCutOver() {
        Generation target = home.getIndex().getTargetGeneration();
        long readyCount = listStatuses().stream()
                .filter(status -> status.shard().generation() == target.number()
                        && status.getState() == ReplicaStatus.State.FOLLOWING
                        && status.getNewestHeldSeqNo() >= relay.point.seqNo())
                .count();
        if (cutsOver
                && home.getIndex().generations().size() > 1
                && readyCount == 2L * target.layout().shardCount()) {
            home.cutOver();
        }
    }

    /** Tasks start after a random delay, so that they run in any order. */
    private Executor createExecutor(EventLoop loop, int maxDelayMillis) {
        return task -> loop.schedule(Duration.ofMillis(random.nextInt(maxDelayMillis)), task);
    }

    private Executor createBuildExecutor(String node, EventLoop loop) {
        return task -> createExecutor(loop, 300).execute(() -> {
            if (stalledNodes.contains(node)) {
                createBuildExecutor(node, loop).execute(task);
            } else {
                task.run();
            }
        });
    }

    /** The source lags or leads, sometimes ignores the minimum mark, and its answer is sometimes held back. */
    private CompletableFuture<BackfillChunk> fetchFromHome(EventLoop loop, BackfillRequest request) {
        homeRequests.add(request);
        CompletableFuture<BackfillChunk> response = new CompletableFuture<>();
        loop.schedule(Duration.ofMillis(random.nextInt(100)), () -> {
            if (!relay.connected || random.nextInt(20) == 0) {
                response.completeExceptionally(ApiException.unavailable("home is unreachable"));
                return;
            }
            long lowestMark = request.minimumMark() - (random.nextInt(10) == 0 ? 100 : 0);
            BackfillChunk chunk = home.readChunk(request, random.nextLong(lowestMark, home.getSeqNo() + 1));
            int delayMillis = random.nextInt(random.nextInt(8) == 0 ? 1500 : 100);
            loop.schedule(Duration.ofMillis(delayMillis), () -> response.complete(chunk));
        });
        return response;
    }

    private RegionLink startLink(String node, EventLoop loop, Consumer<RegionLink.View> listener) {
        ArrayDeque<RegionLink.View> views = new ArrayDeque<>();
        loop.schedulePeriodically(Duration.ofMillis(80), () -> {
            if (isolatedNodes.contains(node)) {
                return;
            }
            // The replicas' reports reach a node later than the point does.
            RegionLink.View view = relay.createView(loop.getNanoTime());
            views.add(view);
            RegionLink.View older = views.size() > 3 ? views.remove() : views.element();
            listener.accept(new RegionLink.View(
                    view.point(),
                    view.pointCatalog(),
                    view.latestCatalog(),
                    view.latestTick(),
                    older.replicas(),
                    older.confirmedNanos()));
        });
        Map<ShardId, ReplicaStatus> statuses = relay.statusesByNode.get(node);
        return new RegionLink() {
            @Override
            public void updateReplica(ReplicaStatus status) {
                assertThat(status.getState() != ReplicaStatus.State.FAILED
                                || processes.get(node).storage().faulty
                                || (status.isOutOfSpace() && processes.get(node).storage().hadPressure))
                        .as("shard %s on node %s fails only after a fault of its disk", status.shard(), node)
                        .isTrue();
                ReplicaStatus previous = statuses.put(status.shard(), status);
                for (Tick tick : status.heldTicks()) {
                    if (previous == null || !previous.heldTicks().contains(tick)) {
                        checkTick(node, status.shard(), tick);
                    }
                }
            }

            @Override
            public void removeReplica(ShardId shard) {
                statuses.remove(shard);
            }
        };
    }

    private void checkTick(String node, ShardId shard, Tick tick) {
        ReplicaManager.AcquiredTick acquired =
                processes.get(node).manager().acquireTick(shard, tick.seqNo()).orElseThrow();
        HashRange range =
                HashRange.ofShard(shard.shardNumber(), acquired.layout().shardCount());
        List<String> expected = home.listRecords(range, tick.seqNo()).stream()
                .filter(record -> record instanceof DocumentRecord.Put)
                .map(record -> describeDocument((DocumentRecord.Put) record))
                .toList();
        try (HeldTick held = acquired.held()) {
            assertThat(held.snapshot()
                            .scanRange(HashRange.ALL, Integer.MAX_VALUE)
                            .documents())
                    .as("shard %s on node %s at %s", shard, node, tick)
                    .map(SimulatedRegion::describeDocument)
                    .isEqualTo(expected);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String describeDocument(DocumentRecord.Put put) {
        return put.id() + "@" + put.seqNo() + "c" + put.contentSeqNo() + "v" + put.version()
                + new String(put.source(), StandardCharsets.UTF_8);
    }
}
