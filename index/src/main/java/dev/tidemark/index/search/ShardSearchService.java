package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.core.resources.NodeMemory;
import dev.tidemark.core.resources.NodeResources;
import dev.tidemark.core.resources.ReadQueue;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.core.runtime.HeapBudget.Pool;
import dev.tidemark.core.settings.SearchSettings;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.AccessPathService;
import dev.tidemark.index.paths.CopyLeases;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.vector.VectorIndexes;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.ShardViews;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.PointInTimeRequest;
import dev.tidemark.protocol.shard.SearchCancellation;
import dev.tidemark.protocol.shard.ShardGetRequest;
import dev.tidemark.protocol.shard.ShardGetRequest.FoundDocuments;
import dev.tidemark.protocol.shard.ShardInspectRequest;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.IndexSearcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers gateways' searches and document lookups on a bounded thread pool. Thread-safe. */
public final class ShardSearchService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardSearchService.class);
    private static final int CLOSE_TIMEOUT_SECONDS = 10;
    private static final int INSPECTION_SHAPE = -1;
    private static final int SEARCHES_PER_DISTANCE_SAMPLE = 16;

    /** Keeps the paths of the ticks at the read point, whatever {@code search.cache_ratio} is. */
    private static final long MIN_UNDO_BYTES = 16 << 20;

    /** A search with a larger body is parsed only by its own thread. */
    private static final int MAX_PARSED_AHEAD_BYTES = 2 << 10;

    private static final long MIN_VECTOR_BUILD_BYTES = 16 << 20;

    private final RoleContext context;
    private final PinnedViews shardViews;
    private final SearchLimits limits;
    private final NodeMemory memory;
    private final ReadQueue readQueue;
    private final Executor blockingExecutor;

    private final AccessPathService pathService;
    private final VectorIndexes vectorIndexes;
    private final SegmentCache cache;
    private final AggregationCache aggregationCache;
    private final ResponseCache responseCache;
    private final ParseQueue<ParsedSearch> parseQueue = new ParseQueue<>();
    private final Set<ActiveSearch> activeSearches = ConcurrentHashMap.newKeySet();
    private final Timer executionTimer;
    private final DistributionSummary readerDistance;
    private final Counter rejectionCounter;

    private record ActiveSearch(String gatewayNode, long searchId, SearchDeadline deadline) {}

    /** It receives no request before {@link #registerHandlers}. {@code profileDisk} keeps the statistics of the access paths. */
    public ShardSearchService(RoleContext context, ShardViews shardViews, Disk profileDisk) {
        this.context = context;
        NodeResources resources = context.resources();
        blockingExecutor = resources.getExecutor(WorkClass.BLOCKING);
        limits = SearchLimits.readLimits(context.settings());
        HeapBudget heap = context.getHeapBudget();
        long pinnedBytes = HeapBudget.FixedPool.POINTS_IN_TIME.getBytes();
        this.shardViews = new PinnedViews(
                shardViews,
                context.loop()::getNanoTime,
                new PinnedViews.HeapLimits(pinnedBytes, pinnedBytes + heap.getBytes(Pool.LIVE_BUFFERS)),
                blockingExecutor);
        memory = resources.getMemory();
        readQueue = resources.getScheduler().getReadQueue();
        long cacheBytes = heap.getBytes(Pool.SEARCH_CACHE, context.settings(), SearchSettings.CACHE_RATIO);
        long aggregationCacheBytes = cacheBytes / 8;
        long responseCacheBytes = cacheBytes / 32;
        pathService = new AccessPathService(
                new AccessPathManager.Limits(
                        memory.getAccount(MemoryPool.ACCESS_PATHS), Math.max(MIN_UNDO_BYTES, cacheBytes / 2)),
                profileDisk,
                this::handleBuildFailure);
        vectorIndexes = new VectorIndexes(
                new VectorIndexes.Limits(
                        memory.getAccount(MemoryPool.VECTOR_INDEXES), Math.max(MIN_VECTOR_BUILD_BYTES, cacheBytes / 4)),
                (shard, build) -> resources.runTask(WorkClass.MAINTENANCE, shard, build::run),
                this::handleBuildFailure);
        vectorIndexes.registerMeters(context.metrics());
        cache = new SegmentCache(pathService.getManager(), vectorIndexes);
        cache.getPaths().registerMeters(context.metrics());
        readerDistance = context.metrics().summary("tidemark.search.reader.distance.ticks");
        aggregationCache = new AggregationCache(aggregationCacheBytes);
        FunctionCounter.builder(
                        "tidemark.search.aggregation.cache.hits", aggregationCache, AggregationCache::getHitCount)
                .register(context.metrics());
        responseCache = new ResponseCache(responseCacheBytes);
        FunctionCounter.builder("tidemark.search.response.cache.hits", responseCache, ResponseCache::getHitCount)
                .register(context.metrics());
        executionTimer = context.metrics().timer("tidemark.search.execution");
        rejectionCounter = context.metrics().counter("tidemark.search.rejected");
    }

    public void registerHandlers() {
        IndexSearcher.setMaxClauseCount(limits.maxClauseCount());
        context.endpoint().onRequest(ShardSearchRequest.class, Runnable::run, this::handleSearch);
        context.endpoint().onRequest(ShardInspectRequest.class, Runnable::run, this::handleInspection);
        context.endpoint().onRequest(ShardGetRequest.class, Runnable::run, (_, request) -> handleGet(request));
        context.endpoint().onMessage(SearchCancellation.class, Runnable::run, this::handleCancellation);
        context.endpoint()
                .onRequest(
                        PointInTimeRequest.class,
                        context.loop(),
                        (_, request) -> CompletableFuture.completedFuture(shardViews.updatePoint(request)));
        context.loop().schedulePeriodically(PinnedViews.EXPIRY_INTERVAL, shardViews::closeExpiredPoints);
    }

    /** Executes {@code request} on the calling thread, serializes the response, and discards it. */
    public void warmUpSearch(ShardSearchRequest request, ShardView view) {
        SearchLimits defaults = SearchLimits.readLimits(Settings.DEFAULTS);
        SearchDeadline deadline = new SearchDeadline(context.loop(), defaults.timeout());
        Json.BINARY_MAPPER.readValue(Json.BINARY_MAPPER.writeValueAsBytes(request), ShardSearchRequest.class);
        try (FetchBudget budget = new FetchBudget(defaults)) {
            Json.BINARY_MAPPER.writeValueAsBytes(executeSearch(
                    request,
                    () -> ParsedSearch.parseRequest(request, view.getLayout(), defaults),
                    List.of(view),
                    defaults,
                    deadline,
                    budget));
        }
    }

    public AccessPathService getPathService() {
        return pathService;
    }

    /** See {@link SegmentCache#warmLengths}. */
    public void warmSegments(ShardId shard, List<LeafReader> segments) {
        try {
            cache.warmLengths(segments);
        } catch (IOException | RuntimeException | InternalError e) {
            handleBuildFailure(shard, e);
        }
    }

    private CompletableFuture<ShardSearchResponse> handleSearch(Address sender, ShardSearchRequest request) {
        ActiveSearch search = new ActiveSearch(
                sender.node(), request.searchId(), new SearchDeadline(context.loop(), limits.timeout()));
        activeSearches.add(search);
        return readViews(
                        request.watermark(),
                        request.shards(),
                        views -> awaitSchema(views).thenCompose(_ -> submitSearch(request, views, search.deadline())))
                .whenComplete((_, _) -> activeSearches.remove(search));
    }

    /** Keeps the search threads free during a compilation. It never fails, because only a submitted read releases {@code views}. */
    private CompletableFuture<?> awaitSchema(List<ShardView> views) {
        return Schema.loadSchema(views.getFirst().getLayout(), blockingExecutor).handle((_, _) -> null);
    }

    private CompletableFuture<ShardSearchResponse> submitSearch(
            ShardSearchRequest request, List<ShardView> views, SearchDeadline deadline) {
        ParseQueue<ParsedSearch>.Entry parsing = parseQueue.addSearch(
                () -> ParsedSearch.parseRequest(request, views.getFirst().getLayout(), limits),
                request.body().length <= MAX_PARSED_AHEAD_BYTES);
        return submitRead(
                        request.exhaustive(),
                        SearchShape.computeShape(request.indexName(), request.body())
                                + (request.fetch() == null ? 0 : 1),
                        views,
                        deadline,
                        (_, budget) -> executeSearch(request, parsing::takeResult, views, limits, deadline, budget))
                .whenComplete((_, _) -> parsing.close());
    }

    private CompletableFuture<ShardInspectRequest.Result> handleInspection(
            Address sender, ShardInspectRequest request) {
        SearchDeadline deadline = new SearchDeadline(context.loop(), limits.timeout());
        deadline.lowerTimeout(Duration.ofMillis(request.timeoutMillis()));
        ActiveSearch search = new ActiveSearch(sender.node(), request.searchId(), deadline);
        activeSearches.add(search);
        Function<ShardView, LiveSearcher> searchers = view -> new VectorSearcher(
                view, Segment.getCachedShard(view, cache, this::handleBuildFailure), deadline::throwIfExpired);
        return submitRead(INSPECTION_SHAPE, request.watermark(), request.shards(), deadline, (views, budget) -> {
                    try (CopyLeases.Lease _ = cache.openLease()) {
                        return ShardInspection.inspectShards(request, views, searchers, limits, deadline, budget);
                    }
                })
                .whenComplete((_, _) -> activeSearches.remove(search));
    }

    private ShardSearchResponse executeSearch(
            ShardSearchRequest request,
            Supplier<ParsedSearch> parser,
            List<ShardView> views,
            SearchLimits searchLimits,
            SearchDeadline deadline,
            FetchBudget budget) {
        List<Segment> segments = Segment.listSegments(views, cache, this::handleBuildFailure);
        if (ThreadLocalRandom.current().nextInt(SEARCHES_PER_DISTANCE_SAMPLE) == 0) {
            readerDistance.record((double) segments.stream()
                    .mapToLong(segment -> segment.data().getTickDistance())
                    .max()
                    .orElse(0));
        }
        List<Segment> firstSegments = Segment.listFirstSegments(segments);
        long[] readerIds = new long[firstSegments.size()];
        Arrays.setAll(readerIds, i -> firstSegments.get(i).data().getShard().getReaderId());
        return responseCache.getResponse(request, views.getFirst().getLayout(), readerIds, () -> {
            deadline.throwIfExpired();
            budget.reserveBody(request.body().length);
            try (CopyLeases.Lease _ = cache.openLease()) {
                ParsedSearch parsed = parser.get();
                ShardSearchResponse response = new NodeSearch(
                                request, parsed, views, segments, searchLimits, deadline, budget, aggregationCache)
                        .executeSearch();
                return new ResponseCache.Result(response, parsed.time().wasRead());
            }
        });
    }

    /** Searches go on reading that field from the files. If those are corrupt, the verification fails the replica. */
    private void handleBuildFailure(ShardId shard, Throwable failure) {
        LOG.warn("Cannot copy a field of shard [{}] to the search cache", shard, failure);
        shardViews.verifyReplica(shard);
    }

    private void handleCancellation(Address sender, SearchCancellation cancellation) {
        for (ActiveSearch search : activeSearches) {
            if (search.searchId() == cancellation.searchId()
                    && search.gatewayNode().equals(sender.node())) {
                search.deadline().cancel();
            }
        }
    }

    private CompletableFuture<FoundDocuments> handleGet(ShardGetRequest request) {
        List<ShardId> shards =
                request.lookups().stream().map(ShardGetRequest.ShardIds::shard).toList();
        if (request.lookups().stream().allMatch(lookup -> lookup.ids().isEmpty())) {
            // A refresh only asks whether the shards hold the tick, and must not wait behind searches.
            acquireViews(shards, request.watermark()).forEach(ShardView::close);
            return CompletableFuture.completedFuture(new FoundDocuments(List.of()));
        }
        SearchDeadline deadline = new SearchDeadline(context.loop(), limits.timeout());
        int idCount = request.lookups().stream()
                .mapToInt(lookup -> lookup.ids().size())
                .sum();
        return submitRead(Integer.highestOneBit(idCount), request.watermark(), shards, deadline, (views, budget) -> {
            List<Put> documents = new ArrayList<>();

            for (int i = 0; i < views.size(); i++) {
                ShardView view = views.get(i);
                for (String id : request.lookups().get(i).ids()) {
                    deadline.throwIfExpired();
                    Put document = ShardReadException.readShard(
                            view.getShard(),
                            () -> StoredDocuments.findDocument(
                                    view.getSearcher().getIndexReader(),
                                    view.getShard().indexId(),
                                    id));
                    if (document != null) {
                        documents.add(document);
                        budget.addBytes(document.source().length);
                    }
                }
            }
            return new FoundDocuments(documents);
        });
    }

    private List<ShardView> acquireViews(List<ShardId> shards, long watermark) {
        List<ShardView> views = new ArrayList<>(shards.size());
        try {
            for (ShardId shard : shards) {
                views.add(shardViews
                        .acquireView(shard, watermark)
                        .orElseThrow(() -> new ApiException(
                                ShardSearchRequest.TICK_NOT_HELD_STATUS,
                                "tick_not_held_exception",
                                "shard [" + shard + "] has no reader at seq_no " + watermark)));
            }
        } catch (ApiException e) {
            views.forEach(ShardView::close);
            throw e;
        }
        return views;
    }

    /** Acquires the views before queueing: the replicas release a tick soon after the read point has passed it. */
    private <R> CompletableFuture<R> submitRead(
            int shape,
            long watermark,
            List<ShardId> shards,
            SearchDeadline deadline,
            BiFunction<List<ShardView>, FetchBudget, R> read) {
        return readViews(watermark, shards, views -> submitRead(false, shape, views, deadline, read));
    }

    /** {@code read} must close the views. */
    private <R> CompletableFuture<R> readViews(
            long watermark, List<ShardId> shards, Function<List<ShardView>, CompletableFuture<R>> read) {
        List<ShardView> views;
        try {
            views = acquireViews(shards, watermark);
        } catch (ApiException e) {
            return CompletableFuture.failedFuture(e);
        }
        return read.apply(views);
    }

    private <R> CompletableFuture<R> submitRead(
            boolean laterRound,
            int shape,
            List<ShardView> views,
            SearchDeadline deadline,
            BiFunction<List<ShardView>, FetchBudget, R> read) {
        FetchBudget budget =
                new FetchBudget(limits, memory.getAccount(MemoryPool.LARGE_READS), memory.getHeapPressure());
        deadline.setBudget(budget);
        CompletableFuture<R> response = new CompletableFuture<>();
        queueAttempt(laterRound, shape, deadline, () -> executeRead(views, budget, read))
                .whenComplete((value, failure) -> {
                    // The transport encodes the response when it completes, so the permit also covers those copies.
                    try (budget) {
                        views.forEach(ShardView::close);
                        if (failure == null) {
                            response.complete(value);
                        } else {
                            response.completeExceptionally(failure);
                        }
                    } catch (RuntimeException e) {
                        response.completeExceptionally(e);
                    }
                });
        return response;
    }

    /** An attempt that lacks a permit is repeated once it has it. If the deadline passes first, the repetition fails at once. */
    private <R> CompletableFuture<R> queueAttempt(
            boolean laterRound, int shape, SearchDeadline deadline, Supplier<R> attempt) {
        AtomicBoolean started = new AtomicBoolean();
        return readQueue
                .submitRead(laterRound, shape, () -> {
                    started.set(true);
                    return attempt.get();
                })
                .exceptionallyCompose(failure -> {
                    if (Futures.unwrapFailure(failure) instanceof FetchBudget.PermitPendingException pending) {
                        return deadline.limitWait(pending.permit)
                                .thenCompose(_ -> queueAttempt(true, shape, deadline, () -> {
                                    deadline.throwIfExpired();
                                    return attempt.get();
                                }));
                    }
                    return CompletableFuture.failedFuture(started.get() ? failure : rejectRead(failure));
                });
    }

    private ApiException rejectRead(Throwable rejection) {
        rejectionCounter.increment();
        String node = "node [" + context.node().name() + "] ";
        return readQueue.isClosed()
                ? ApiException.unavailable(node + "is shutting down")
                : ApiException.rejected("the search queue of " + node + rejection.getMessage());
    }

    private <R> R executeRead(
            List<ShardView> views, FetchBudget budget, BiFunction<List<ShardView>, FetchBudget, R> read) {
        long startNanos = context.loop().getNanoTime();
        budget.startAttempt();
        try {
            return read.apply(views, budget);
        } catch (ShardReadException e) {
            LOG.error("Read failed", e);
            shardViews.failReplica(e.getShard(), e);
            throw ApiException.unavailable(String.valueOf(e.getMessage()));
        } catch (ApiException | FetchBudget.PermitPendingException e) {
            throw e;
        } catch (RuntimeException | AssertionError e) {
            // Either a bug or a corrupt file. The gateway repeats the read on another replica.
            views.forEach(view -> shardViews.verifyReplica(view.getShard()));
            throw e;
        } finally {
            executionTimer.record(context.loop().getNanoTime() - startNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Lets queued reads finish, so that each releases its views. Lucene's readers must not be interrupted. */
    @Override
    public void close() {
        shardViews.closeAllPoints();
        try {
            if (!readQueue.close(Duration.ofSeconds(CLOSE_TIMEOUT_SECONDS))) {
                activeSearches.forEach(search -> search.deadline().cancel());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        vectorIndexes.close();
        pathService.close();
    }
}
