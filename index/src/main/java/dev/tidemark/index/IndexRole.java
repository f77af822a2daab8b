package dev.tidemark.index;

import dev.tidemark.channel.RelayChannelClient;
import dev.tidemark.channel.backfill.BackfillClient;
import dev.tidemark.channel.readpoint.RelayRegionLink;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.ThreadPriority;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.replica.NodeServices;
import dev.tidemark.index.replica.ReplicaManager;
import dev.tidemark.index.runtime.BulkExecutor;
import dev.tidemark.index.runtime.CpuHeadroom;
import dev.tidemark.index.runtime.IndexExecutors;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.LiveDelayMonitor;
import dev.tidemark.index.search.ShardSearchService;
import dev.tidemark.index.verify.ReplicaVerifyService;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** The index role of a node: its replicas on Lucene, and the searches on them. */
public final class IndexRole implements ShardViews, AutoCloseable {
    private static final int DISK_THREAD_COUNT = 8;

    /** A replica that catches up runs steps of seconds. The serving replicas must not wait for its thread. */
    private static final int LIVE_THREADS_PER_CORE = 4;

    private static final long CLOSE_TIMEOUT_SECONDS = 10;

    /** Applies to refreshes, merges and scans while there are no searches. */
    private static final Duration WRITER_VERIFICATION_INTERVAL = Duration.ofSeconds(1);

    /** On a saturated machine, the replicas start beside the warm-up. */
    private static final Duration MAX_WARM_UP_WAIT = Duration.ofSeconds(3);

    private final long startNanos = System.nanoTime();
    private final List<ExecutorService> pools = new ArrayList<>();
    private final CompletableFuture<Void> warmedUp = new CompletableFuture<>();
    private final LuceneNodeStorage storage;
    private final ReplicaManager replicas;
    private final ReplicaVerifyService verifyService;
    private final ShardSearchService searchService;

    private final long verificationIntervalNanos;
    private volatile long lastExpiryNanos = System.nanoTime();

    private IndexRole(RoleContext context, Path directory) throws IOException {
        int coreCount = Runtime.getRuntime().availableProcessors();
        LiveDelayMonitor liveDelays = new LiveDelayMonitor(context.loop(), this::executeSearchProbe);
        BulkExecutor bulkExecutor = createBulkExecutor(context, coreCount, liveDelays);
        IndexExecutors executors = new IndexExecutors(
                createPool("index-live-", LIVE_THREADS_PER_CORE * coreCount, UnaryOperator.identity()),
                createPool("index-background-", Math.max(4, coreCount), ThreadPriority::createBulkFactory),
                bulkExecutor,
                createPool("index-disk-", DISK_THREAD_COUNT, UnaryOperator.identity()));
        IndexMetrics metrics = IndexMetrics.registerMeters(context.metrics());
        storage = new LuceneNodeStorage(directory, metrics);
        storage.setThrottleFactory(bulkExecutor::createThrottle);
        context.loop().schedulePeriodically(WRITER_VERIFICATION_INTERVAL, storage::expireVerifiedBlocks);
        verificationIntervalNanos = context.settings()
                .get(IndexSettings.BLOCK_VERIFICATION_INTERVAL)
                .toNanos();
        NodeServices services = new NodeServices(
                context,
                storage,
                RelayChannelClient.start(context),
                new BackfillClient(context)::fetchFromHome,
                executors,
                liveDelays,
                metrics);
        replicas = new ReplicaManager(
                services,
                storage.listShards(),
                listener -> RelayRegionLink.start(
                        context, new FileDisk(directory.resolve("read-point")), executors.disk(), view -> {
                            // The manager opens and reports no replica before its first view. Views repeat.
                            if (warmedUp.isDone() || System.nanoTime() - startNanos > MAX_WARM_UP_WAIT.toNanos()) {
                                listener.accept(view);
                            }
                        }));
        verifyService = new ReplicaVerifyService(context, replicas, executors.disk());
        searchService = ShardSearchService.start(context, this);
        storage.setSegmentWarmer(searchService::warmSegments);
        executors.disk().execute(() -> {
            try {
                WarmUp.warmUpNode(directory.resolve("warm-up"), searchService);
            } finally {
                warmedUp.complete(null);
            }
        });
        Gauge.builder("tidemark.index.replicas", replicas, ReplicaManager::getReplicaCount)
                .register(context.metrics());
    }

    /** Starts the role with its files in {@code directory}, without waiting for other nodes. */
    public static IndexRole start(RoleContext context, Path directory) {
        try {
            return new IndexRole(context, directory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the index directory " + directory + ": " + e, e);
        }
    }

    @Override
    public Optional<ShardView> acquireView(ShardId shard, long seqNo) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastExpiryNanos >= verificationIntervalNanos) {
            storage.expireVerifiedBlocks();
            lastExpiryNanos = nowNanos;
        }
        return replicas.acquireTick(shard, seqNo)
                .map(tick -> new SnapshotView(
                        shard, tick.layout(), (LuceneSnapshot) tick.held().snapshot()));
    }

    @Override
    public void failReplica(ShardId shard, Throwable cause) {
        replicas.failReplica(shard, cause);
    }

    @Override
    public void verifyReplica(ShardId shard) {
        storage.expireVerifiedBlocks();
        replicas.scrubReplica(shard);
    }

    /** Waits briefly for running tasks. Nothing needs flushing: a restart replays from the last commit. */
    @Override
    public void close() {
        warmedUp.join();
        searchService.close();
        verifyService.close();
        replicas.closeReplicas()
                .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        pools.forEach(ExecutorService::shutdown);
    }

    private BulkExecutor createBulkExecutor(RoleContext context, int coreCount, LiveDelayMonitor liveDelays) {
        BulkExecutor executor = new BulkExecutor(
                context.loop(),
                new BulkExecutor.Pools(
                        createPool("index-bulk-guaranteed-", coreCount, UnaryOperator.identity()),
                        createPool("index-bulk-", coreCount, ThreadPriority::createBulkFactory)),
                coreCount,
                liveDelays,
                new CpuHeadroom(coreCount, this::getSearchNanos),
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
        Gauge.builder("tidemark.backfill.cpu.limit", executor, BulkExecutor::getLimitCores)
                .description("The cores that backfills may use on this node")
                .register(context.metrics());
        return executor;
    }

    private double getSearchNanos() {
        return warmedUp.isDone() ? searchService.getExecutionNanos() : 0;
    }

    private void executeSearchProbe(Runnable probe) {
        // The constructor assigns searchService before it starts the warm-up.
        Executor executor = warmedUp.isDone() ? searchService.getExecutor() : Runnable::run;
        executor.execute(probe);
    }

    /** The callers bound the queue: one step per subscription, one window of chunks, a few file tasks per replica. */
    private Executor createPool(String namePrefix, int threadCount, UnaryOperator<ThreadFactory> wrapFactory) {
        ThreadFactory threads = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                wrapFactory.apply(threads),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.prestartAllCoreThreads();
        pools.add(pool);
        return pool;
    }
}
