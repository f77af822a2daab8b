package dev.tidemark.index.lucene;

import com.sun.management.OperatingSystemMXBean;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.index.build.BuiltSegment;
import dev.tidemark.index.memory.DocumentIndexer;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.index.runtime.BackgroundTasks;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.index.updates.UpdateFiles;
import dev.tidemark.index.updates.UpdateTable;
import dev.tidemark.mapping.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.StandardDirectoryReader;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link IndexWriter} in a scratch directory, which records reach through a {@link BufferedIndex}. It never commits:
 * {@link CommitFiles} makes any of its snapshots durable elsewhere. The directory is deleted once the writer and all of
 * its snapshots are closed.
 */
final class LuceneWriter implements ShardWriter {
    private static final long MEMORY_BYTES =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    private static final Logger LOG = LoggerFactory.getLogger(LuceneWriter.class);

    /** About 20,000 documents of 1 KB. A search reads the buffer without early termination. */
    private static final long MAX_BUFFER_BYTES = 64 << 20;

    private final LuceneNodeStorage node;
    private final ShardId shard;
    private final Supplier<Layout> layoutSupplier;
    private final Path path;
    private final Directory directory;
    private final ShardMergePolicy mergePolicy;
    private final Services services;
    private final DiskSegments diskSegments;
    private final IndexWriter writer;
    private final IndexMetrics metrics;

    /** One for the owner, and one for each open reader. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private final AtomicBoolean destroyed = new AtomicBoolean();
    private final AtomicLong unindexedCount = new AtomicLong();
    /** The merges that have ended, those before the newest reader was opened, and those in the newest snapshot. */
    private final AtomicLong finishedMergeCount = new AtomicLong();

    private volatile long openedMergeCount;
    private volatile long adoptedMergeCount;

    /** Kept from one load to the next. A new vocabulary takes half of a thread's first buffer. */
    private final Queue<Vocabularies> loadVocabularies = new ConcurrentLinkedQueue<>();

    private final Object syncLock = new Object();
    private Set<String> syncedFiles = Set.of();
    private @Nullable IOException syncFailure;
    private volatile @Nullable String unindexedDocumentError;
    private volatile boolean limitsSteps;
    private volatile long segmentBytes;
    private volatile Set<String> oldFormatSegmentNames = Set.of();
    private volatile long bufferBytes = MAX_BUFFER_BYTES;

    // The fields below are guarded by this.
    /** Null before {@link #openSegments}, and after closing. */
    private @Nullable BufferedIndex buffered;

    private @Nullable LuceneSnapshot latestSnapshot;
    private Layout layout;

    /** Set from a backfill's first put of an absent id until the next snapshot, if the node has cores for it. */
    private volatile @Nullable ParallelLoad load;

    /** Set from the first record of a backfill until its result has been committed. Flushes and merges read it. */
    private volatile boolean backfilling;

    LuceneWriter(
            LuceneNodeStorage node,
            ShardId shard,
            Supplier<Layout> layoutSupplier,
            Path path,
            @Nullable String unindexedDocumentError,
            Consumer<Throwable> onFailure)
            throws IOException {
        this.node = node;
        this.shard = shard;
        this.layoutSupplier = layoutSupplier;
        layout = layoutSupplier.get();
        this.path = path;
        this.unindexedDocumentError = unindexedDocumentError;
        metrics = node.getMetrics();
        directory = new ScratchDirectory(node.openDirectory(path));
        mergePolicy = new ShardMergePolicy(
                node.getDiskBudget(),
                MEMORY_BYTES,
                node.getMappingBudget()::requiresCompoundFiles,
                segment -> oldFormatSegmentNames.contains(segment.info.name) && node.writesNewFormats(),
                // Such a merge would delay the cutover, and need the disk space that the previous generation still has.
                segment -> BuiltSegment.isBuilt(segment.info) && node.isBackground(shard));
        services = new Services(new UpdateFiles(directory, this::registerUpdateFile));
        diskSegments = new DiskSegments(services);
        IndexWriterConfig config = WriterConfigs.createConfig(
                Schema.of(layout),
                node::writesNewFormats,
                new AdoptedSegmentPolicy(mergePolicy, diskSegments),
                this::runMerge,
                diskSegments::prepareMergedSegment,
                failure -> {
                    if (!destroyed.get()) {
                        onFailure.accept(failure);
                    }
                });
        writer = new IndexWriter(directory, config);
    }

    @Override
    public void applyRecord(DocumentRecord record, Mode mode) throws IOException {
        ParallelLoad runningLoad = load;
        if (runningLoad != null && mode == Mode.BACKFILL_ABSENT) {
            runningLoad.awaitCapacity();
        }
        dispatchRecord(record, mode);
    }

    private synchronized void dispatchRecord(DocumentRecord record, Mode mode) throws IOException {
        BufferedIndex index = getIndex();
        Layout newestLayout = layoutSupplier.get();
        // Within a generation, other changes do not affect indexing, and their compilation would delay every index.
        if (!newestLayout.mappingsJson().equals(layout.mappingsJson())) {
            index.setSchema(Schema.of(newestLayout));
        }
        layout = newestLayout;
        if (mode == Mode.LIVE) {
            finishLoad();
            index.applyRecord(record, mode, limitsSteps, computeMaxBufferBytes());
            return;
        }
        setBackfilling(true);
        index.makeFlushOnly();
        BackfillLimits limits = node.getBackfillLimits();
        int backfillCount = node.getBackfillCount();
        int threadCount = limits.computeThreadCount(backfillCount);
        if (load == null && mode == Mode.BACKFILL_ABSENT && threadCount > 1) {
            SegmentLoader loader = new SegmentLoader(writer, diskSegments, services, threadCount, loadVocabularies);
            load = new ParallelLoad(index, diskSegments, loader, threadCount);
        }
        ParallelLoad runningLoad = load;
        if (runningLoad == null) {
            index.applyRecord(record, mode, limitsSteps, limits.computeBufferBytes(backfillCount));
            return;
        }
        runningLoad.applyRecord(record, mode, limitsSteps, limits.computeHeapBytes(backfillCount));
        if (runningLoad.isFull()) {
            finishLoad();
        }
    }

    /** A load that fails stays in place, so every later call fails too. */
    private void finishLoad() throws IOException {
        ParallelLoad runningLoad = load;
        if (runningLoad != null) {
            runningLoad.finishLoad();
            load = null;
        }
    }

    @Override
    public void setLimitsSteps(boolean limitsSteps) {
        this.limitsSteps = limitsSteps;
    }

    @Override
    public @Nullable String getUnindexedDocumentError() {
        return unindexedDocumentError;
    }

    @Override
    public synchronized Snapshot openSnapshot() throws IOException {
        long startNanos = System.nanoTime();
        LuceneSnapshot previous = latestSnapshot;
        LuceneSnapshot snapshot = createSnapshot(previous);
        latestSnapshot = snapshot;
        if (previous != null && !previous.equals(snapshot)) {
            previous.close();
        }
        snapshot.tryAcquire();
        metrics.refreshDuration().record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        return snapshot;
    }

    @Override
    public boolean hasReplacedSegments() {
        return finishedMergeCount.get() > adoptedMergeCount;
    }

    @Override
    public synchronized boolean startFinalMerges() throws IOException {
        // A commit keeps the inputs on disk. Without space for both, the merges follow the deletion of the previous
        // generation.
        if (!node.isBackground(shard) || !node.hasSpaceToReplace(path)) {
            return false;
        }
        finishLoad();
        getIndex().makeSearchable();
        getIndex().adoptNewSegments();
        mergePolicy.requestFinalMerges();
        services.requestMerges();
        return true;
    }

    @Override
    public synchronized boolean pollFinalMerges() throws IOException {
        if (mergePolicy.hasFinalMerges() && node.isBackground(shard)) {
            getIndex().pollNewSegments();
            return false;
        }
        getIndex().adoptNewSegments();
        return true;
    }

    @Override
    public void close() {
        try {
            releaseReaders();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            releaseReference();
        }
    }

    /** Opens and warms the segments of {@code commit}, whose files the directory has. It precedes every other call. */
    synchronized void openSegments(SegmentInfos commit) throws IOException {
        DirectoryReader reader = openReader();
        try {
            diskSegments.openSegments(reader, commit);
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(diskSegments, reader);
            throw e;
        }
        buffered = new BufferedIndex(
                writer, reader, Schema.of(layout), diskSegments, node.createFlushSchedule(), services);
    }

    /** Frees the memory of the backfill. */
    synchronized void finishBackfill() {
        if (buffered != null) {
            setBackfilling(false);
            getIndex().discardVocabularies();
            loadVocabularies.clear();
        }
    }

    void recordSearch() {
        mergePolicy.recordSearch();
    }

    Path getPath() {
        return path;
    }

    boolean isDestroyed() {
        return destroyed.get();
    }

    void setBufferBytes(long bufferBytes) {
        this.bufferBytes = bufferBytes;
    }

    /** Makes the contents of {@code files} durable. Segment files are immutable, so each is synced once. After a failure, a repeated sync would succeed without the lost pages. */
    void syncFiles(Collection<String> files) throws IOException {
        synchronized (syncLock) {
            if (syncFailure != null) {
                throw new IOException("an earlier sync in " + path + " has failed", syncFailure);
            }
            Set<String> unsynced = new HashSet<>(files);
            unsynced.removeAll(syncedFiles);
            try {
                directory.sync(unsynced);
            } catch (IOException e) {
                syncFailure = e;
                throw e;
            }
            syncedFiles = new HashSet<>(files);
        }
    }

    /** Stops the merges and deletes the directory. Open snapshots stay readable, because their files are mapped. */
    void destroy() {
        if (destroyed.getAndSet(true)) {
            return;
        }
        node.unregisterWriter(this);
        try {
            IOUtils.close(writer, this::releaseReaders, directory, () -> IOUtils.rm(path));
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot discard the scratch directory {}: {}", path, e.toString());
        }
    }

    private void setBackfilling(boolean value) {
        if (backfilling != value) {
            backfilling = value;
            node.addBackfillCount(value ? 1 : -1);
            mergePolicy.setBackfilling(value);
        }
    }

    private void runMerge(MergePolicy.OneMerge merge, TaskScope.Action action) throws IOException {
        long byteCount = merge.estimatedMergeBytes;
        try (DiskBudget.Reservation _ = byteCount < DiskBudget.MIN_RESERVED_BYTES
                ? () -> {}
                : node.getDiskBudget().reserveBytes(byteCount, () -> node.isBackground(shard), merge::isAborted)) {
            // If the smaller merges yielded, segments would accumulate and make the searches still more costly.
            WorkClass workClass =
                    byteCount >= DiskBudget.EXCLUSIVE_MERGE_BYTES ? WorkClass.LARGE_MERGE : getFlushClass();
            node.getResources().runTask(workClass, shard, action::run);
        }
        finishedMergeCount.incrementAndGet();
    }

    /** The flushes and merges of a backfill have its priority. */
    private WorkClass getFlushClass() {
        return backfilling ? WorkClass.MAINTENANCE : WorkClass.FLUSH;
    }

    private Closeable registerUpdateFile(String fileName) {
        Closeable mapping = node.getMappingBudget().reserveMapping();
        return () -> {
            mapping.close();
            // The path of a destroyed writer may belong to a new one, which has the same file from the same commit.
            if (!destroyed.get()) {
                directory.deleteFile(fileName);
            }
        };
    }

    private BufferedIndex getIndex() {
        if (buffered == null) {
            throw new AlreadyClosedException("the writer of shard " + shard + " is closed");
        }
        return buffered;
    }

    /**
     * One buffer fills while the previous one is flushed. The snapshots of each older reader keep a further buffer on
     * the heap, and while the read point stalls a replica holds dozens, so beyond four readers the buffers shrink.
     */
    private long computeMaxBufferBytes() {
        int readerCount = referenceCount.get() - 1;
        return Math.min(2 * bufferBytes / Math.max(4, readerCount), MAX_BUFFER_BYTES);
    }

    private void reportUnindexed(DocumentRecord.Put put, RuntimeException cause) {
        String error = DocumentIndexer.describeFailure(put.id(), cause);
        if (unindexedDocumentError == null) {
            unindexedDocumentError = error;
        }
        // This fails a rebuild, but the mapped fields are indexed.
        if (cause instanceof ApiException rejection && rejection.getType().equals(Schema.STRICT_ERROR_TYPE)) {
            return;
        }
        metrics.unindexedDocuments().increment();
        long count = unindexedCount.incrementAndGet();
        if (Long.bitCount(count) == 1) {
            LOG.error("Shard {} has stored {} documents unindexed; {}", shard, count, error);
        }
    }

    private LuceneSnapshot createSnapshot(@Nullable LuceneSnapshot previous) throws IOException {
        BufferedIndex index = getIndex();
        finishLoad();
        index.makeSearchable();
        index.maybeFlush(computeMaxBufferBytes(), () -> finishedMergeCount.get() > openedMergeCount);
        if (!index.isFlushing()) {
            adoptedMergeCount = openedMergeCount;
        }
        List<LeafReader> leaves = index.publishStates(computeMaxBufferBytes());
        if (previous != null && previous.getLeaves().equals(leaves)) {
            return previous;
        }
        index.getBase().incRef();
        return new LuceneSnapshot(shard.indexId(), index.getBase(), leaves, this);
    }

    private DirectoryReader openReader() throws IOException {
        openedMergeCount = finishedMergeCount.get();
        DirectoryReader reader = node.getMappingBudget().reserveMappings(DirectoryReader.open(writer));
        try {
            oldFormatSegmentNames = LuceneSnapshot.listLeaves(reader).stream()
                    .filter(segment -> MergeCodec.hasOldPostings(segment.getFieldInfos()))
                    .map(segment -> ((SegmentReader) segment).getSegmentName())
                    .collect(Collectors.toUnmodifiableSet());
            segmentBytes = ShardMergePolicy.sumSegmentBytes(((StandardDirectoryReader) reader).getSegmentInfos());
        } catch (IOException e) {
            IOUtils.closeWhileHandlingException(reader);
            throw e;
        }
        referenceCount.incrementAndGet();
        reader.getReaderCacheHelper().addClosedListener(_ -> releaseReference());
        return reader;
    }

    private synchronized void releaseReaders() throws IOException {
        LuceneSnapshot snapshot = latestSnapshot;
        BufferedIndex index = buffered;
        latestSnapshot = null;
        buffered = null;
        ParallelLoad runningLoad = load;
        if (runningLoad != null) {
            load = null;
            runningLoad.cancelLoad();
        }
        loadVocabularies.clear();
        setBackfilling(false);
        IOUtils.close(snapshot == null ? null : snapshot::close, index == null ? null : index::close);
    }

    private void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            destroy();
        }
    }

    private final class Services implements WriterServices {
        private final UpdateFiles updateFiles;

        Services(UpdateFiles updateFiles) {
            this.updateFiles = updateFiles;
        }

        @Override
        public ShardId getShard() {
            return shard;
        }

        @Override
        public DirectoryReader openReader() throws IOException {
            return LuceneWriter.this.openReader();
        }

        @Override
        public void runFlush(TaskScope.Action flush) throws IOException {
            node.getDiskBudget().checkFlush(segmentBytes);
            node.getResources().runTask(getFlushClass(), shard, flush::run);
        }

        @Override
        public <T> CompletableFuture<T> submitFlush(IOSupplier<T> flush) {
            return submitFlush("index-flush", flush);
        }

        private <T> CompletableFuture<T> submitFlush(String threadName, IOSupplier<T> flush) {
            return BackgroundTasks.startTask(
                    threadName, node.getResources().getExecutor(getFlushClass(), shard), () -> {
                        node.getDiskBudget().checkFlush(segmentBytes);
                        return flush.get();
                    });
        }

        @Override
        public OversizedBuffers.Meter openMeter(BufferSegment buffer, long maxBufferBytes) {
            boolean yielding = backfilling || node.isBackground(shard);
            return node.getOversizedBuffers().openMeter(shard, yielding, buffer, maxBufferBytes);
        }

        @Override
        public void requestMerges() {
            node.getResources().submitTask(WorkClass.BLOCKING, () -> {
                try {
                    writer.maybeMerge();
                } catch (IOException | IllegalStateException e) {
                    // The writer is closed, or has reported its failure, or the next request meets the same error.
                    LOG.debug("Shard {} cannot select merges: {}", shard, e.toString());
                }
            });
        }

        @Override
        public CompletableFuture<UpdateTable> submitMerge(boolean freesHeap, IOSupplier<UpdateTable> task) {
            return freesHeap
                    ? submitFlush("index-update-merge", task)
                    : BackgroundTasks.startTask(
                            "index-update-merge", node.getResources().getExecutor(WorkClass.MAINTENANCE, shard), task);
        }

        @Override
        public long getMaxMergeBytes() {
            return node.getDiskBudget().getMaxMergeBytes();
        }

        @Override
        public UpdateFiles getUpdateFiles() {
            return updateFiles;
        }

        @Override
        public List<DerivedIndex.Factory<?>> getDerivedIndexFactories() {
            return node.getDerivedIndexFactories();
        }

        @Override
        public void warmSegment(LeafReader segment) {
            node.warmSegments(shard, List.of(segment));
        }

        @Override
        public void reportUnindexed(DocumentRecord.Put put, RuntimeException cause) {
            LuceneWriter.this.reportUnindexed(put, cause);
        }
    }
}
