package dev.tidemark.index;

import dev.tidemark.channel.DiskProbe;
import dev.tidemark.channel.DiskThreads;
import dev.tidemark.channel.backfill.BackfillClient;
import dev.tidemark.channel.client.RelayChannelClient;
import dev.tidemark.channel.readpoint.DiskUsage;
import dev.tidemark.channel.readpoint.RelayRegionLink;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.resources.NodeResources;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.settings.IndexSettings;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.lucene.PageLoader;
import dev.tidemark.index.replica.NodeServices;
import dev.tidemark.index.replica.ReplicaManager;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.KernelStatistics;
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
import java.util.List;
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
    private final NodeResources resources;
    private final ExecutorService positionExecutor = DiskThreads.createExecutor("index-position-disk");
    private final CompletableFuture<Void> warmedUp = new CompletableFuture<>();
    private final LuceneNodeStorage storage;
    private final DiskProbe diskProbe;
    private final ReplicaManager replicas;
    private final ReplicaVerifyService verifyService;
    private final ShardSearchService searchService;

    /** No free space until the first measurement. */
    private volatile DiskUsage diskUsage = new DiskUsage(0, 0, 0);

    private IndexRole(RoleContext context, Path directory) throws IOException {
        resources = context.resources();
        Executor diskExecutor = resources.getExecutor(WorkClass.STORAGE);
        IndexMetrics metrics = IndexMetrics.registerMeters(context.metrics());
        searchService = new ShardSearchService(context, this, new FileDisk(directory));
        storage = new LuceneNodeStorage(
                directory,
                metrics,
                resources,
                new LuceneNodeStorage.ReadOptions(
                        context.settings().get(IndexSettings.BLOCK_VERIFICATION_INTERVAL),
                        List.of(searchService.getPathService().getManager()),
                        searchService::warmSegments));
        diskProbe = new DiskProbe(directory);
        context.loop()
                .schedulePeriodically(
                        PageLoader.SAMPLING_INTERVAL,
                        () -> PageLoader.observeDiskReads(KernelStatistics.readDiskReadBytes()));
        RelayChannelClient channel = RelayChannelClient.start(context);
        NodeServices services =
                new NodeServices(context, storage, channel, new BackfillClient(context)::fetchFromHome, metrics);
        replicas = new ReplicaManager(
                services,
                storage.listShards(),
                listener -> RelayRegionLink.start(
                        context,
                        new FileDisk(directory.resolve("read-point")),
                        positionExecutor,
                        channel::isReceiving,
                        () -> diskUsage.withFailed(diskUsage.failed() || diskProbe.hasFailed()),
                        view -> {
                            channel.observeView(view);

                            // The manager opens and reports no replica before its first view. Views repeat.
                            if (warmedUp.isDone() || System.nanoTime() - startNanos > MAX_WARM_UP_WAIT.toNanos()) {
                                listener.accept(view);
                            }
                        }));
        pollDiskUsage(context, diskExecutor);
        verifyService = new ReplicaVerifyService(context, replicas, diskExecutor);
        ShardStatsService statsService = new ShardStatsService(replicas, storage, diskExecutor);
        context.endpoint()
                .onRequest(
                        ShardStatsRequest.class, context.loop(), (_, request) -> statsService.measureShards(request));
        searchService.registerHandlers();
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
                        task -> resources.submitTask(WorkClass.APPLY, shard, () -> closeFiles(shard, task))));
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
        positionExecutor.shutdown();
        diskProbe.close();
    }
}
