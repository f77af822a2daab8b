package dev.tidemark.index;

import dev.tidemark.channel.DiskProbe;
import dev.tidemark.channel.DiskThreads;
import dev.tidemark.channel.backfill.BackfillClient;
import dev.tidemark.channel.client.RelayChannelClient;
import dev.tidemark.channel.readpoint.DiskUsage;
import dev.tidemark.channel.readpoint.RelayRegionLink;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.core.settings.SearchSettings;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.lucene.PageLoader;
import dev.tidemark.index.replica.NodeServices;
import dev.tidemark.index.replica.ReplicaManager;
import dev.tidemark.index.runtime.CpuScheduler;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.KernelStatistics;
import dev.tidemark.index.runtime.ReadQueue;
import dev.tidemark.index.search.ShardSearchService;
import dev.tidemark.index.verify.ReplicaVerifyService;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.ShardViews;
import dev.tidemark.index.view.SnapshotView;
import dev.tidemark.protocol.shard.ShardStatsRequest;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/** The index role of a node: its replicas on Lucene, and the searches on them. */
public final class IndexRole implements ShardViews, AutoCloseable {

    private static final long CLOSE_TIMEOUT_SECONDS = 10;
    private static final Duration DISK_USAGE_INTERVAL = Duration.ofSeconds(5);

    /** On a saturated machine, the replicas start beside the warm-up. */
    private static final Duration MAX_WARM_UP_WAIT = Duration.ofSeconds(3);

    private final long startNanos = System.nanoTime();
    private final CpuScheduler scheduler;
    private final ExecutorService positionExecutor = DiskThreads.createExecutor("index-position-disk-");
    private final CompletableFuture<Void> warmedUp = new CompletableFuture<>();
    private final LuceneNodeStorage storage;
    private final DiskProbe diskProbe;
    private final ReplicaManager replicas;
    private final ReplicaVerifyService verifyService;
    private final ShardSearchService searchService;

    /** No free space until the first measurement. */
    private volatile DiskUsage diskUsage = new DiskUsage(0, 0, 0);

    private IndexRole(RoleContext context, Path directory) throws IOException {
        scheduler = createScheduler(context);
        Executor diskExecutor = scheduler.getStorageExecutor();
        IndexMetrics metrics = IndexMetrics.registerMeters(context.metrics());
        storage = new LuceneNodeStorage(directory, metrics, context.getHeapBudget());
        diskProbe = new DiskProbe(directory);
        storage.setTaskRunner(scheduler);
        storage.setVerificationInterval(context.settings().get(IndexSettings.BLOCK_VERIFICATION_INTERVAL));
        scheduler.setQuantumListener(storage::expireOldVerifications);
        context.loop()
                .schedulePeriodically(
                        PageLoader.SAMPLING_INTERVAL,
                        () -> PageLoader.observeDiskReads(KernelStatistics.readDiskReadBytes()));
        RelayChannelClient channel = RelayChannelClient.start(context);
        NodeServices services = new NodeServices(
                context, storage, channel, new BackfillClient(context)::fetchFromHome, scheduler, metrics);
        replicas = new ReplicaManager(
                services,
                storage.listShards(),
                listener -> RelayRegionLink.start(
                                context,
                                new FileDisk(directory.resolve("read-point")),
                                positionExecutor,
                                channel::isReceiving,
                                view -> {
                                    channel.observeView(view);
                                    storage.setWritesNewFormats(
                                            view.latestCatalog().supports(ClusterVersion.V0_4));
                                    // The manager opens and reports no replica before its first view. Views repeat.
                                    if (warmedUp.isDone()
                                            || System.nanoTime() - startNanos > MAX_WARM_UP_WAIT.toNanos()) {
                                        listener.accept(view);
                                    }
                                })
                        .reportSearchDelay(scheduler.getReadQueue()::getRecentDelayMicros)
                        .reportDiskUsage(() -> diskUsage.withFailed(diskUsage.failed() || diskProbe.hasFailed())));
        pollDiskUsage(context, diskExecutor);
        verifyService = new ReplicaVerifyService(context, replicas, diskExecutor);
        ShardStatsService statsService = new ShardStatsService(replicas, storage, diskExecutor);
        context.endpoint()
                .onRequest(
                        ShardStatsRequest.class, context.loop(), (_, request) -> statsService.measureShards(request));
        searchService = ShardSearchService.start(context, this, scheduler);
        searchService.getPathService().openProfileFile(new FileDisk(directory));
        storage.addDerivedIndex(searchService.getPathService().getManager());
        storage.setSegmentWarmer(searchService::warmSegments);
        diskExecutor.execute(() -> {
            try {
                WarmUp.warmUpNode(directory.resolve("warm-up"), searchService::warmUpSearch);
            } finally {
                warmedUp.complete(null);
            }
        });
        Gauge.builder("tidemark.index.replicas", replicas, ReplicaManager::getReplicaCount)
                .register(context.metrics());
    }

    private void pollDiskUsage(RoleContext context, Executor diskExecutor) {
        diskExecutor.execute(() -> {
            diskUsage = storage.measureDiskUsage();
            context.loop().schedule(DISK_USAGE_INTERVAL, () -> pollDiskUsage(context, diskExecutor));
        });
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
        storage.expireOldVerifications();
        return replicas.acquireSearchableTick(shard, seqNo)
                .map(tick -> new SnapshotView(
                        shard,
                        tick.layout(),
                        (LuceneSnapshot) tick.held().snapshot(),
                        task -> scheduler.getExecutors(shard).live().execute(() -> closeFiles(shard, task))));
    }

    private void closeFiles(ShardId shard, Runnable closer) {
        try {
            closer.run();
        } catch (RuntimeException e) {
            replicas.failReplica(shard, e);
        }
    }

    @Override
    public ShardView copyViewToDisk(ShardView view) throws IOException {
        storage.expireOldVerifications();
        return ((SnapshotView) view).copyToDisk(storage);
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
        scheduler.close();
        positionExecutor.shutdown();
        diskProbe.close();
    }

    /** Creates the scheduler of a node's settings and cores. */
    public static CpuScheduler createScheduler(RoleContext context) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        int threadCount = context.settings().get(SearchSettings.THREAD_COUNT);
        ReadQueue.Limits limits = new ReadQueue.Limits(
                threadCount > 0 ? threadCount : coreCount, context.settings().get(SearchSettings.QUEUE_SIZE));
        return new CpuScheduler(context.loop(), coreCount, limits, context.metrics());
    }
}
