package dev.tidemark.index.lucene;

import dev.tidemark.channel.readpoint.DiskUsage;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.resources.MemoryPool;
import dev.tidemark.core.resources.NodeResources;
import dev.tidemark.core.resources.ThreadResources;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.core.runtime.HeapBudget.Pool;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.store.DiskPressure;
import dev.tidemark.index.store.NodeStorage;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.mapping.Schema;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;

/** One directory per shard, and one heap budget that all writers of the node share. Thread-safe. */
public final class LuceneNodeStorage implements NodeStorage {
    private static final Pattern SHARD_DIRECTORY_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,9})-(\\d{1,9})");
    private static final String PARTITIONS_PREFIX = "partitions-";
    private static final long MIN_BUFFER_BYTES = 1 << 20;
    private static final long MAX_BUFFER_BYTES = 256 << 20;

    private final Path path;
    private final IndexMetrics metrics;
    private final DiskBudget diskBudget;
    private final MemorySegmentCopier segmentCopier;
    private final MappingBudget mappingBudget;
    private final IOFunction<Path, Directory> directoryFactory;
    private final long bufferBudgetBytes;
    private final OversizedBuffers oversizedBuffers;
    private final BuildLimits buildLimits;

    private final UnreadableCommits unreadableCommits = new UnreadableCommits();
    private final AtomicInteger backfillCount = new AtomicInteger();
    private final AtomicInteger verificationEpoch = new AtomicInteger();

    private final FlushSchedule.RunningFlushes runningFlushes = new FlushSchedule.RunningFlushes();
    private final List<DerivedIndex.Factory<?>> derivedIndexFactories;
    private final NodeResources resources;

    private volatile long verificationIntervalNanos;
    private volatile long lastExpiryNanos = System.nanoTime();
    private volatile List<DiskUsage.ShardSize> shardSizes = List.of();
    private volatile BackfillLimits backfillLimits;
    private volatile boolean writesNewFormats = true;
    private volatile SegmentWarmer segmentWarmer;

    /** Guarded by this. */
    private final List<LuceneWriter> writers = new ArrayList<>();

    /** Guarded by this. */
    private final Set<LuceneShardStorage> openShards = new HashSet<>();

    /**
     * What a node's reads need of its files.
     *
     * @param verificationInterval the time for which a verified block is trusted
     * @param derivedIndexFactories each gives an index to each disk segment that a writer opens, flushes or merges
     * @param segmentWarmer receives each segment that is flushed, merged, or opened from a commit
     */
    public record ReadOptions(
            Duration verificationInterval,
            List<DerivedIndex.Factory<?>> derivedIndexFactories,
            SegmentWarmer segmentWarmer) {
        public static final ReadOptions NONE =
                new ReadOptions(Duration.ofNanos(Long.MAX_VALUE), List.of(), (_, _) -> {});
    }

    public LuceneNodeStorage(Path path, IndexMetrics metrics, NodeResources resources, ReadOptions options) {
        this(path, metrics, resources, options, FileNamingDirectory::new, MappingBudget.readProcessLimit());
    }

    /** Creates a storage outside a node, with resources of its own. */
    public LuceneNodeStorage(Path path, IndexMetrics metrics) {
        this(path, metrics, FileNamingDirectory::new);
    }

    /** Creates a storage outside a node that opens each of its Lucene directories with {@code directoryFactory}. */
    public LuceneNodeStorage(Path path, IndexMetrics metrics, IOFunction<Path, Directory> directoryFactory) {
        this(
                path,
                metrics,
                ThreadResources.createStandalone(),
                ReadOptions.NONE,
                directoryFactory,
                MappingBudget.readProcessLimit());
    }

    LuceneNodeStorage(
            Path path,
            IndexMetrics metrics,
            NodeResources resources,
            ReadOptions options,
            IOFunction<Path, Directory> directoryFactory,
            long maxMappingCount) {
        this.resources = resources;
        verificationIntervalNanos = options.verificationInterval().toNanos();
        derivedIndexFactories = new CopyOnWriteArrayList<>(options.derivedIndexFactories());
        segmentWarmer = options.segmentWarmer();
        resources.getScheduler().addQuantumListener(this::expireOldVerifications);
        HeapBudget heap = resources.getMemory().getHeapBudget();
        mappingBudget = new MappingBudget(maxMappingCount);
        bufferBudgetBytes = heap.getBytes(Pool.LIVE_BUFFERS);
        oversizedBuffers = new OversizedBuffers(
                resources.getMemory().getAccount(MemoryPool.OVERSIZED_BUFFERS),
                resources.getMemory().getHeapPressure(),
                resources.getScheduler()::setBlockingShards);
        backfillLimits = BackfillLimits.createLimits(heap.getBytes(Pool.BACKFILL_BUFFERS), resources.getCoreCount());
        buildLimits = BuildLimits.createLimits(heap.getBytes(Pool.BACKFILL_BUFFERS), resources.getCoreCount());
        this.path = path;
        segmentCopier = new MemorySegmentCopier(this, path.resolve("segment-copy"));
        this.metrics = metrics;
        this.directoryFactory = directoryFactory;
        // Unlike a FileStore, this reports 0 on an error, which must not end a merge that the writer has registered.
        diskBudget = new DiskBudget(
                resources.getCoreCount(),
                this::measureFreeBytes,
                () -> path.toFile().getTotalSpace());
    }

    @Override
    public List<ShardId> listShards() throws IOException {
        return listDirectories("");
    }

    @Override
    public List<ShardId> listPartitionedShards() throws IOException {
        return listDirectories(PARTITIONS_PREFIX);
    }

    private List<ShardId> listDirectories(String prefix) throws IOException {
        Files.createDirectories(path);
        FileDisk.syncDirectory(path.resolve(".."));
        try (Stream<Path> children = Files.list(path)) {
            return children.map(child -> child.getFileName().toString())
                    .filter(name -> name.startsWith(prefix))
                    .flatMap(name -> parseShardId(name.substring(prefix.length())).stream())
                    .toList();
        }
    }

    private static Optional<ShardId> parseShardId(String directoryName) {
        return Optional.of(SHARD_DIRECTORY_NAME.matcher(directoryName))
                .filter(Matcher::matches)
                .map(name -> new ShardId(
                        Long.parseLong(name.group(1)),
                        Integer.parseInt(name.group(2)),
                        Integer.parseInt(name.group(3))));
    }

    @Override
    public synchronized ShardStorage openShard(ShardId shard, Layout layout, Consumer<Throwable> onFailure) {
        LuceneShardStorage storage =
                new LuceneShardStorage(this, shard, layout, path.resolve(shard.toString()), onFailure);
        openShards.add(storage);
        distributeBufferBudget();
        return storage;
    }

    @Override
    public ShardStorage openPartitions(ShardId shard, Layout layout) {
        return new LuceneShardStorage(this, shard, layout, path.resolve(PARTITIONS_PREFIX + shard), _ -> {});
    }

    @Override
    public void deletePartitions(ShardId shard) throws IOException {
        deleteDirectory(path.resolve(PARTITIONS_PREFIX + shard));
    }

    @Override
    public int getMaxBuildCount() {
        return buildLimits.buildCount();
    }

    int getBuildThreadCount() {
        return buildLimits.threadCount();
    }

    synchronized void unregisterShard(LuceneShardStorage storage) {
        openShards.remove(storage);
        distributeBufferBudget();
    }

    @Override
    public String describeShard(ShardId shard) {
        return getShardPath(shard).toString();
    }

    public Path getShardPath(ShardId shard) {
        return path.resolve(shard.toString());
    }

    @Override
    public void deleteShard(ShardId shard) throws IOException {
        deleteDirectory(getShardPath(shard));
    }

    private void deleteDirectory(Path directory) throws IOException {
        unreadableCommits.listCommits(directory).forEach(unreadableCommits::removeCommit);
        IOUtils.rm(directory);
    }

    @Override
    public DiskPressure measureDiskPressure(DiskPressure previous) {
        return diskBudget.measurePressure(previous);
    }

    @Override
    public long measureFreeBytes() {
        return path.toFile().getUsableSpace();
    }

    /** Reads the size of every file. Blocks. */
    public DiskUsage measureDiskUsage() {
        Map<ShardId, File> directories = new HashMap<>();
        DiskUsageMeter.streamChildren(path.toFile())
                .forEach(child -> parseShardId(child.getName()).ifPresent(shard -> directories.put(shard, child)));
        LongSummaryStatistics sizes = directories.values().stream()
                .mapToLong(DiskUsageMeter::measureBytes)
                .summaryStatistics();
        shardSizes = DiskUsageMeter.measureShardSizes(directories);
        return diskBudget
                .createUsage(sizes.getSum(), Math.max(0, sizes.getMax()))
                .withShardSizes(shardSizes);
    }

    @Override
    public long estimateShardBytes(ShardId shard) {
        return shardSizes.stream()
                .filter(size -> size.indexId() == shard.indexId() && size.generation() == shard.generation())
                .mapToLong(DiskUsage.ShardSize::byteCount)
                .sum();
    }

    @Override
    public long computeLackingBytes(long byteCount) {
        return Math.max(0, byteCount + diskBudget.computeReserveBytes() - measureFreeBytes());
    }

    /** Returns a new snapshot with the documents of {@code snapshot}, and no segment on the heap. It blocks. */
    public LuceneSnapshot copySnapshotToDisk(ShardId shard, Layout layout, LuceneSnapshot snapshot) throws IOException {
        return segmentCopier.copySnapshot(shard, Schema.of(layout), snapshot);
    }

    /** Makes every block of every open file be verified again before it is next read. */
    public void expireVerifiedBlocks() {
        verificationEpoch.incrementAndGet();
    }

    /** Sets the time after which {@link #expireOldVerifications} takes effect. */
    void setVerificationInterval(Duration interval) {
        verificationIntervalNanos = interval.toNanos();
    }

    /** Calls {@link #expireVerifiedBlocks} once per interval. It precedes every stretch of reads, since a timer could run after them. */
    public void expireOldVerifications() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastExpiryNanos >= verificationIntervalNanos) {
            expireVerifiedBlocks();
            lastExpiryNanos = nowNanos;
        }
    }

    /** Sets the warmer of each segment that is flushed, merged, or opened from a commit. */
    void setSegmentWarmer(SegmentWarmer segmentWarmer) {
        this.segmentWarmer = segmentWarmer;
    }

    /** Only tests pass false, to obtain segments in the formats that release 0.3.0 has stored. */
    public void setWritesNewFormats(boolean writesNewFormats) {
        this.writesNewFormats = writesNewFormats;
    }

    boolean writesNewFormats() {
        return writesNewFormats;
    }

    /** Gives each disk segment that a writer opens, flushes or merges from now on an index of {@code factory}. */
    public void addDerivedIndex(DerivedIndex.Factory<?> factory) {
        derivedIndexFactories.add(factory);
    }

    List<DerivedIndex.Factory<?>> getDerivedIndexFactories() {
        return derivedIndexFactories;
    }

    FlushSchedule createFlushSchedule() {
        return new FlushSchedule(runningFlushes, System::nanoTime, new Random());
    }

    public NodeResources getResources() {
        return resources;
    }

    /** Returns whether the generation of {@code shard} does not serve at this moment. */
    boolean isBackground(ShardId shard) {
        return resources.getScheduler().isBackground(shard);
    }

    void warmSegments(ShardId shard, List<LeafReader> segments) {
        segmentWarmer.warmSegments(shard, segments);
    }

    OversizedBuffers getOversizedBuffers() {
        return oversizedBuffers;
    }

    UnreadableCommits getUnreadableCommits() {
        return unreadableCommits;
    }

    /** Returns whether the disk has space for a second copy of {@code directory}, and for its merges. */
    boolean hasSpaceToReplace(Path directory) {
        return measureFreeBytes() - diskBudget.computeReserveBytes()
                > 2 * DiskUsageMeter.measureBytes(directory.toFile());
    }

    MappingBudget getMappingBudget() {
        return mappingBudget;
    }

    DiskBudget getDiskBudget() {
        return diskBudget;
    }

    IndexMetrics getMetrics() {
        return metrics;
    }

    Directory openDirectory(Path directory) throws IOException {
        return new VerifyingDirectory(directoryFactory.apply(directory), verificationEpoch);
    }

    void addBackfillCount(int change) {
        backfillCount.addAndGet(change);
    }

    int getBackfillCount() {
        return backfillCount.get();
    }

    BackfillLimits getBackfillLimits() {
        return backfillLimits;
    }

    void setBackfillLimits(BackfillLimits backfillLimits) {
        this.backfillLimits = backfillLimits;
    }

    static long clampBufferBytes(long byteCount) {
        return Math.clamp(byteCount, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    }

    synchronized void registerWriter(LuceneWriter writer) {
        writers.add(writer);
        distributeBufferBudget();
    }

    synchronized void unregisterWriter(LuceneWriter writer) {
        writers.remove(writer);
        distributeBufferBudget();
    }

    private void distributeBufferBudget() {
        for (LuceneWriter writer : writers) {
            writer.setBufferBytes(computeBufferBytes());
        }
    }

    /** Returns one writer's share of the heap for live buffers. It counts the shards without a writer, which all are at a start. */
    synchronized long computeBufferBytes() {
        return clampBufferBytes(bufferBudgetBytes / Math.max(1, Math.max(writers.size(), openShards.size())));
    }
}
