package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Rebuild;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.CoreSettings;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.resources.ThreadResources;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadPoint;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.ReadSession.NodeRequest;
import dev.tidemark.gateway.read.ReadSession.NodeResponse;
import dev.tidemark.gateway.read.RegionReader;
import dev.tidemark.gateway.read.RoundLimits;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.search.ShardSearchService;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.ShardViews;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.PointInTimeRequest;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.IOUtils;
import tools.jackson.databind.JsonNode;

/** The index {@code items} in real shard storage, behind the real read operations and shard search service. */
final class SearchFixture implements RegionReader, ReadSession, ShardViews, AutoCloseable {
    static final long WATERMARK = 1_000_000;

    final ReadOperations operations;
    final RoleContext context;
    final MeterRegistry metrics;
    final AtomicInteger openViewCount = new AtomicInteger();
    final AtomicInteger workerTaskCount = new AtomicInteger();
    final AtomicInteger exhaustiveRequestCount = new AtomicInteger();
    final AtomicInteger fetchCount = new AtomicInteger();
    final Set<Long> nowMillisValues = ConcurrentHashMap.newKeySet();
    final List<ShardId> failedShards = new CopyOnWriteArrayList<>();
    final List<ShardId> verifiedShards = new CopyOnWriteArrayList<>();

    /** The number of requests over which each scatter spreads the shards. */
    volatile int nodeCount = 1;

    /** Runs on a search thread whenever it obtains a searcher. */
    volatile Runnable searcherHook = () -> {};

    /** Runs before each fetch of omitted hits. */
    volatile Runnable fetchHook = () -> {};

    volatile boolean retriesOnce;

    /** Makes the next request about a point in time fail with {@code error}. */
    void failNextPointRequest(ApiException error) {
        endpoint.pointError.set(error);
    }

    private volatile long watermark = WATERMARK;
    private final Layout layout;
    private volatile Catalog catalog;
    private volatile List<IndexSearcher> searchers = new ArrayList<>();
    private final List<List<IndexSearcher>> searchersByTick = new ArrayList<>(List.of(searchers));
    private final List<ShardWriter> writers = new ArrayList<>();
    private final List<ShardStorage> storages = new ArrayList<>();
    private final Path directory = Files.createTempDirectory("search-fixture");
    private final LocalEndpoint endpoint = new LocalEndpoint();
    private final ThreadEventLoop loop;
    private final ShardSearchService service;
    private final ThreadResources resources;

    /** Applies {@code puts} in order, in segments whose sizes depend on {@code segmentSeed}. */
    SearchFixture(String definition, List<Put> puts, long segmentSeed, Map<String, String> settings)
            throws IOException {
        this(definition, puts, segmentSeed, settings, false);
    }

    /** With {@code mixesFormats}, each shard has two segments on disk, and the second has the formats of release 0.3.0. */
    SearchFixture(
            String definition, List<Put> puts, long segmentSeed, Map<String, String> settings, boolean mixesFormats)
            throws IOException {
        loop = new ThreadEventLoop("search-test", new Settings(settings).get(CoreSettings.TIMER_SCALE));
        layout = Layouts.parseLayout(parseJson(definition), null, Settings.DEFAULTS);
        Random random = new Random(segmentSeed);
        Topology topology = new Topology(
                "eu", List.of(new NodeSpec("eu-1", "eu", List.of(Role.values()), "127.0.0.1", 1, 2, 3, Map.of())));
        Generation generation = new Generation(
                1,
                1,
                layout,
                Generation.Source.HOME,
                Map.of("eu", Collections.nCopies(layout.shardCount(), List.of("eu-1"))));
        catalog = Catalog.create(
                1,
                History.EMPTY,
                topology,
                List.of(new IndexMetadata(1, "items", List.of(generation), Map.of(), null)),
                Settings.DEFAULTS);
        RoleContext simulated =
                new SimulatedNetwork(new Simulation(0), topology).startRole("eu-1", Role.INDEX, new Settings(settings));
        metrics = new SimpleMeterRegistry();
        resources = new ThreadResources(List.of(Role.INDEX), simulated.settings(), metrics);
        context = new RoleContext(
                simulated.node(),
                simulated.membership(),
                simulated.settings(),
                endpoint,
                loop,
                random,
                metrics,
                resources);
        service = new ShardSearchService(context, this, new SimulatedDisk());
        service.registerHandlers();
        forceAccessPaths();
        for (int shardNumber = 0; shardNumber < layout.shardCount(); shardNumber++) {
            HashRange range = HashRange.ofShard(shardNumber, layout.shardCount());
            searchers.add(buildShard(
                    shardNumber,
                    puts.stream()
                            .filter(put -> range.contains(HashRange.hashId(put.id())))
                            .toList(),
                    random,
                    mixesFormats));
        }
        service.getPathService().getManager().runMaintenance();
        operations = new ReadOperations(context, this, task -> {
            workerTaskCount.incrementAndGet();
            task.run();
        });
    }

    /** A test sends too few searches to pay for any path. */
    private void forceAccessPaths() {
        service.getPathService()
                .getManager()
                .addCredits(Schema.of(layout).getFields().stream()
                        .flatMap(field -> Stream.of(PathKey.Kind.FIELD, PathKey.Kind.GROUPED, PathKey.Kind.ORDERED)
                                .map(kind ->
                                        new AccessPathManager.PathCredit(1, new PathKey(kind, field.getName()), 1e18)))
                        .toList());
    }

    /** Adds generation 2 to the catalog. This region still serves generation 1, and another one {@code otherRegionGeneration}. */
    void beginRebuild(String definition, int otherRegionGeneration, boolean retainsPrevious) {
        Catalog previous = catalog;
        IndexMetadata index = previous.getIndex("items");
        Generation target = new Generation(
                2,
                2,
                Layouts.parseLayout(parseJson(definition), layout, Settings.DEFAULTS),
                Generation.Source.HOME,
                Map.of());
        Rebuild rebuild = new Rebuild(
                2,
                Rebuild.State.STARTED,
                false,
                List.of(),
                null,
                List.of(),
                new Rebuild.Fallback(1, retainsPrevious ? 1000L : null, 0),
                0,
                Map.of());
        IndexMetadata rebuilding = index.withGenerations(
                List.of(index.generations().getFirst(), target), Map.of("eu", 1, "us", otherRegionGeneration), rebuild);
        catalog = Catalog.create(3, History.EMPTY, previous.topology(), List.of(rebuilding), Settings.DEFAULTS);
    }

    void setClusterVersion(ClusterVersion version) {
        catalog = catalog.withClusterVersion(version);
    }

    void updateIndex(UnaryOperator<IndexMetadata> update) {
        catalog = catalog.replaceIndex(update.apply(catalog.getIndex("items")), catalog.seqNo() + 1);
    }

    /** Parses JSON that is written with single quotes. */
    static JsonNode parseJson(String text) {
        return Json.MAPPER.readTree(text.replace('\'', '"'));
    }

    /** Backfills the first records into a few segments, and leaves the last ones, and their deletions, in memory. */
    private IndexSearcher buildShard(int shardNumber, List<Put> puts, Random random, boolean mixesFormats)
            throws IOException {
        LuceneNodeStorage node =
                new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.addDerivedIndex(service.getPathService().getManager());

        ShardStorage storage = node.openShard(new ShardId(1, 1, shardNumber), layout, _ -> {});
        storages.add(storage);
        storage.loadCommits();
        ShardWriter writer = storage.openWriter(null);
        writers.add(writer);
        int backfillCount = puts.size() - random.nextInt(puts.size() / 16, puts.size() / 8 + 1);
        for (int i = 0; i < backfillCount; i++) {
            writer.applyRecord(puts.get(i), ShardWriter.Mode.BACKFILL);
            if (mixesFormats ? i == puts.size() / 2 : i > puts.size() * 5 / 8 && random.nextInt(puts.size()) < 24) {
                writer.openSnapshot().close();
                // In the opposite order, a merge would rewrite the older format at once.
                node.setWritesNewFormats(!mixesFormats);
            }
        }
        // This snapshot ends the backfill, so that the next one flushes nothing.
        writer.openSnapshot().close();
        for (Put put : puts.subList(backfillCount, puts.size())) {
            writer.applyRecord(put, ShardWriter.Mode.LIVE);
        }
        return ((LuceneSnapshot) writer.openSnapshot()).getSearcher();
    }

    /** Like {@link #applyTick}, at a higher watermark. The replicas release the previous one at once. */
    void advanceWatermark(List<? extends DocumentRecord> records) {
        try {
            applyTick(records);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        watermark = WATERMARK + searchersByTick.size();
    }

    /** Applies {@code records} as the next tick, which searches then read. */
    void applyTick(List<? extends DocumentRecord> records) throws IOException {
        for (DocumentRecord record : records) {
            writers.get(HashRange.findShard(HashRange.hashId(record.id()), writers.size()))
                    .applyRecord(record, ShardWriter.Mode.LIVE);
        }
        List<IndexSearcher> opened = new ArrayList<>();
        for (ShardWriter writer : writers) {
            opened.add(((LuceneSnapshot) writer.openSnapshot()).getSearcher());
        }
        searchersByTick.add(opened);
        searchers = opened;
    }

    /** Makes searches read an earlier tick. The constructor's is 0. */
    void selectTick(int tick) {
        searchers = searchersByTick.get(tick);
    }

    /** Reads a document as a local rebuild does. Returns null if it is absent. */
    Put findDocument(String id) throws IOException {
        IndexSearcher searcher = searchers.get(HashRange.findShard(HashRange.hashId(id), searchers.size()));
        return StoredDocuments.findDocument(searcher.getIndexReader(), 1, id);
    }

    List<LeafReader> listSegments() {
        return searchers.stream()
                .flatMap(searcher -> searcher.getLeafContexts().stream())
                .map(leaf -> FilterLeafReader.unwrap(leaf.reader()))
                .toList();
    }

    CompletableFuture<ReadResponse> startSearch(String body) {
        return operations.search(
                "items", Map.of(), body.replace('\'', '"').getBytes(UTF_8), FreshnessDemand.NONE, _ -> {});
    }

    JsonNode executeSearch(String body) {
        return Json.MAPPER.readTree(startSearch(body).join().body());
    }

    @Override
    public <T> CompletableFuture<ReadResult<T>> read(
            FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
        ReadPoint point = new ReadPoint("eu", new Tick(watermark, 1, 1), catalog, 12L, false);
        ReadSession session = new FixedSession(this, point.tick().seqNo());
        CompletableFuture<T> attempt = operation.apply(session);
        return (retriesOnce ? attempt.exceptionallyCompose(_ -> operation.apply(session)) : attempt)
                .handle((value, failure) -> {
                    if (failure != null && !(Futures.unwrapFailure(failure) instanceof ApiException)) {
                        throw new AssertionError(failure);
                    }
                    return failure == null
                            ? new ReadResult.Success<>(point, value)
                            : new ReadResult.Failure<>(point, (ApiException) Futures.unwrapFailure(failure));
                });
    }

    @Override
    public Optional<RegionStatus> findRegionStatus() {
        return Optional.empty();
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public List<String> listReportedHolders(ShardId shard) {
        return List.of("eu-1");
    }

    @Override
    public Generation getActiveGeneration(IndexMetadata index) {
        return index.getActiveGeneration("eu");
    }

    @Override
    public <R> CompletableFuture<List<NodeResponse<R>>> scatter(
            List<ShardId> shards,
            boolean laterRound,
            Function<List<ShardId>, Request<R>> requestFactory,
            RoundLimits<R> limits) {
        List<CompletableFuture<NodeResponse<R>>> calls =
                shards.stream()
                        .collect(Collectors.groupingBy(shard -> shard.shardNumber() % nodeCount))
                        .values()
                        .stream()
                        .map(group -> callNode(requestFactory.apply(group))
                                .thenApply(response -> admitResponse(group, response, limits)))
                        .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
    }

    @Override
    public <R> CompletableFuture<List<NodeResponse<R>>> callNodes(
            List<NodeRequest<R>> requests,
            Function<List<ShardId>, Request<R>> replacementFactory,
            RoundLimits<R> limits) {
        fetchCount.addAndGet(requests.size());
        List<CompletableFuture<NodeResponse<R>>> calls = requests.stream()
                .map(request -> CompletableFuture.runAsync(fetchHook, Runnable::run)
                        .thenCompose(_ -> callNode(request.request())
                                .exceptionallyCompose(_ -> callNode(replacementFactory.apply(request.shards()))))
                        .thenApply(response -> admitResponse(request.shards(), response, limits)))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
    }

    private static <R> NodeResponse<R> admitResponse(List<ShardId> shards, R response, RoundLimits<R> limits) {
        limits.reserveResponse(response);
        return new NodeResponse<>("eu-1", shards, response);
    }

    /** Serves the segments of {@code other} from now on. */
    void adoptSegments(SearchFixture other) {
        Collections.copy(searchers, other.searchers);
    }

    /** Places every shard on no node, as if the targets of its moves did not hold it yet. */
    void clearPlacement() {
        IndexMetadata index = catalog.indexes().getFirst();
        catalog = catalog.withIndexes(List.of(index.withGenerations(
                index.generations().stream()
                        .map(generation -> generation.withPlacement(
                                "eu", Collections.nCopies(generation.layout().shardCount(), List.of())))
                        .toList(),
                index.activeGenerations(),
                index.rebuild())));
    }

    /** Closes the point in time that was opened last, if any, as a restart of its replicas would. */
    void closeLastPoint() {
        PointInTimeRequest opened = endpoint.lastOpenedPoint;
        if (opened != null) {
            callNode(new PointInTimeRequest(
                            opened.id(), opened.watermark(), List.of(), PointInTimeRequest.CLOSE, false, null))
                    .join();
        }
    }

    private <R> CompletableFuture<R> callNode(Request<R> request) {
        if (request instanceof ShardSearchRequest search) {
            nowMillisValues.add(search.nowMillis());
        }
        if (request instanceof ShardSearchRequest search && search.exhaustive() && search.fetch() == null) {
            exhaustiveRequestCount.incrementAndGet();
        }
        return endpoint.call(endpoint.getAddress(), Lane.REQUEST, request, Duration.ZERO);
    }

    @Override
    public Optional<ShardView> acquireView(ShardId shard, long seqNo) {
        if (seqNo != watermark) {
            return Optional.empty();
        }
        List<IndexSearcher> tickSearchers = searchers;
        openViewCount.incrementAndGet();
        return Optional.of(new ShardView() {
            @Override
            public ShardId getShard() {
                return shard;
            }

            @Override
            public Layout getLayout() {
                return layout;
            }

            @Override
            public IndexSearcher getSearcher() {
                searcherHook.run();
                return tickSearchers.get(shard.shardNumber());
            }

            @Override
            public void close() {
                openViewCount.decrementAndGet();
            }
        });
    }

    @Override
    public ShardView copyViewToDisk(ShardView view) throws IOException {
        throw new IOException("the fixture keeps its views on the heap");
    }

    @Override
    public void verifyReplica(ShardId shard) {
        verifiedShards.add(shard);
    }

    @Override
    public void failReplica(ShardId shard, Throwable cause) {
        failedShards.add(shard);
    }

    @Override
    public void close() {
        service.close();
        resources.close();
        loop.close();
        storages.forEach(ShardStorage::close);
        try {
            IOUtils.rm(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record FixedSession(SearchFixture fixture, long watermark) implements ReadSession {
        @Override
        public long getWatermark() {
            return watermark;
        }

        @Override
        public Catalog getCatalog() {
            return fixture.getCatalog();
        }

        @Override
        public List<String> listReportedHolders(ShardId shard) {
            return fixture.listReportedHolders(shard);
        }

        @Override
        public Generation getActiveGeneration(IndexMetadata index) {
            return fixture.getActiveGeneration(index);
        }

        @Override
        public <R> CompletableFuture<List<NodeResponse<R>>> scatter(
                List<ShardId> shards,
                boolean laterRound,
                Function<List<ShardId>, Request<R>> requestFactory,
                RoundLimits<R> limits) {
            return fixture.scatter(shards, laterRound, requestFactory, limits);
        }

        @Override
        public <R> CompletableFuture<List<NodeResponse<R>>> callNodes(
                List<NodeRequest<R>> requests,
                Function<List<ShardId>, Request<R>> replacementFactory,
                RoundLimits<R> limits) {
            return fixture.callNodes(requests, replacementFactory, limits);
        }
    }

    /** Calls the handlers directly, and passes each response through its wire format. */
    private static final class LocalEndpoint implements Endpoint {
        private final Map<Class<?>, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();
        private volatile PointInTimeRequest lastOpenedPoint;
        private final AtomicReference<ApiException> pointError = new AtomicReference<>();

        @Override
        public Address getAddress() {
            return new Address("eu-1", Role.GATEWAY);
        }

        @Override
        public void send(Address destination, Lane lane, Message message) {
            handlers.get(message.getClass()).apply(message).join();
        }

        @Override
        public <R> CompletableFuture<R> call(Address destination, Lane lane, Request<R> request, Duration timeout) {
            ApiException error = request instanceof PointInTimeRequest ? pointError.getAndSet(null) : null;
            if (error != null) {
                return CompletableFuture.failedFuture(error);
            }
            if (request instanceof PointInTimeRequest point
                    && !point.shardsToOpen().isEmpty()) {
                lastOpenedPoint = point;
            }
            return handlers.get(request.getClass())
                    .apply(request)
                    .thenApply(response -> Json.BINARY_MAPPER.readValue(
                            Json.BINARY_MAPPER.writeValueAsBytes(response), request.getResponseType()));
        }

        @Override
        public <M extends Message> void onMessage(Class<M> type, Executor executor, BiConsumer<Address, M> handler) {
            handlers.put(
                    type,
                    message -> CompletableFuture.runAsync(
                            () -> handler.accept(getAddress(), type.cast(message)), executor));
        }

        @Override
        public <R, Q extends Request<R>> void onRequest(
                Class<Q> type, Executor executor, BiFunction<Address, Q, CompletableFuture<R>> handler) {
            handlers.put(type, request -> handler.apply(getAddress(), type.cast(request)));
        }

        @Override
        public boolean isResponsive(String node) {
            return true;
        }
    }
}
