package dev.tidemark.channel.log;

import dev.tidemark.channel.Checkpoint;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Gauge;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The channel's log on one node: segment files, and the newest batches in memory. A batch is readable as soon as it
 * is appended, and is synced with the next tick. The log holds one history, but may have holes: before a {@link
 * #reset}, and where a file was corrupt. Confined to the event loop, which it never blocks after {@link #open}.
 */
public final class SegmentLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
    private static final long TAIL_BYTES = 16 << 20;
    private static final long FLUSH_BYTES = 4 << 20;
    private static final int BACKLOG_FLUSH_COUNT = 4;
    private static final long MAX_DECODED_READ_BYTES = 4 << 20;
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

    private final EventLoop loop;
    private final Executor diskExecutor;
    private final SegmentStore store;
    private final EventLoop.Timer maintenanceTimer;

    /** By {@code lastSeqNo}. Holds every unsynced batch; the appender bounds those by {@link #getUnsyncedBytes}. */
    private final NavigableMap<Long, Batch> tail = new TreeMap<>();

    private final List<SegmentStore.Write> pendingWrites = new ArrayList<>();
    private final List<CompletableFuture<Void>> pendingSyncs = new ArrayList<>();
    private Consumer<Checkpoint> syncListener = _ -> {};
    private LongSupplier minRetainedSeqNoSupplier = () -> Long.MAX_VALUE;
    private List<SeqNoRange> storedRanges;
    private StartPoint head;
    private StartPoint synced;
    private long tailBytes;
    private long unsyncedBytes;
    private boolean flushing;
    private boolean flushRequested;
    private boolean failing;
    private boolean closed;

    private SegmentLog(RoleContext context, Executor diskExecutor, SegmentStore store, StartPoint head) {
        this.loop = context.loop();
        this.diskExecutor = diskExecutor;
        this.store = store;
        this.head = head;
        this.synced = head;
        this.storedRanges = mergeRanges(store.listRanges());
        this.maintenanceTimer = loop.schedulePeriodically(MAINTENANCE_INTERVAL, this::startFlush);
    }

    /** Recovers the log from {@code disk}. Blocks; may be called on any thread. */
    public static SegmentLog open(RoleContext context, Disk disk, Executor diskExecutor) {
        SegmentStore store = new SegmentStore(disk, context.settings());
        StartPoint head = store.recoverSegments(context.loop().getNanoTime())
                .orElseGet(
                        () -> new StartPoint(0, new Checkpoint(Tick.ZERO, Catalog.createEmpty(context.getTopology()))));
        Gauge.builder("tidemark.channel.log.bytes", store, SegmentStore::getSizeBytes)
                .tag("role", context.endpoint().getAddress().role().toString())
                .register(context.metrics());
        return new SegmentLog(context, diskExecutor, store, head);
    }

    /** Sets the listener for each newer tick through which the log is synced. */
    public void setSyncListener(Consumer<Checkpoint> listener) {
        syncListener = listener;
    }

    /** Sets the source of the position after which records are kept, whatever the retention limits. */
    public void setMinRetainedSeqNo(LongSupplier minRetainedSeqNo) {
        minRetainedSeqNoSupplier = minRetainedSeqNo;
    }

    public long getHeadSeqNo() {
        return head.afterSeqNo();
    }

    /** Returns the newest tick and its catalog. */
    public Checkpoint getCheckpoint() {
        return head.checkpoint();
    }

    public History getHistory() {
        return head.checkpoint().catalog().history();
    }

    public long getSyncedSeqNo() {
        return synced.afterSeqNo();
    }

    public long getUnsyncedBytes() {
        return unsyncedBytes;
    }

    /** Returns whether the last write to the disk failed. It is retried until it succeeds. */
    public boolean isFailing() {
        return failing;
    }

    /** Appends the batch that follows the head. */
    public void append(Batch batch) {
        loop.checkInEventLoop();
        if (batch.firstSeqNo() != getHeadSeqNo() + 1) {
            throw new IllegalArgumentException(
                    "batch firstSeqNo " + batch.firstSeqNo() + " does not follow headSeqNo " + getHeadSeqNo());
        }
        pendingWrites.add(new SegmentStore.Write(getHeadSeqNo(), head, batch));
        head = head.advancePast(batch);
        tail.put(batch.lastSeqNo(), batch);
        tailBytes += batch.payload().length;
        unsyncedBytes += batch.payload().length;
        if (batch.tick() != null || unsyncedBytes >= FLUSH_BYTES) {
            requestFlush();
        }
    }

    /** Moves the head forward to {@code start}. The earlier records stay, before a hole. */
    public void reset(StartPoint start) {
        loop.checkInEventLoop();
        if (start.afterSeqNo() <= getHeadSeqNo()) {
            throw new IllegalArgumentException(
                    "reset afterSeqNo " + start.afterSeqNo() + " is not past headSeqNo " + getHeadSeqNo());
        }
        head = start;
        pendingWrites.add(new SegmentStore.Write(start.afterSeqNo(), start, null));
        requestFlush();
    }

    /** Creates an empty segment at {@code start}, and so a hole, if that precedes every segment and {@link #hasUnusedRetention}. */
    public void prependSegment(StartPoint start) {
        pendingWrites.add(new SegmentStore.Write(start.afterSeqNo(), null, null, start));
        requestFlush();
    }

    /** Returns whether the retention limits would keep records before the first segment. */
    public boolean hasUnusedRetention() {
        return store.hasUnusedRetention();
    }

    /** Returns the start of the segment that holds the record {@code seqNo}, or that precedes its hole. */
    public Optional<StartPoint> findSegmentStart(long seqNo) {
        return store.findStartBefore(seqNo).filter(start -> start.afterSeqNo() >= getServedStartSeqNo());
    }

    /** Stores a batch at the start of a hole. A batch that does not continue a segment is discarded. */
    public void fillHole(Batch batch) {
        loop.checkInEventLoop();
        pendingWrites.add(new SegmentStore.Write(batch.firstSeqNo() - 1, null, batch));
        unsyncedBytes += batch.payload().length;
        requestFlush();
    }

    /** Completes on the event loop once everything appended so far is durable. Waits while the disk fails. */
    public CompletableFuture<Void> sync() {
        loop.checkInEventLoop();
        CompletableFuture<Void> result = new CompletableFuture<>();
        pendingSyncs.add(result);
        requestFlush();
        return result;
    }

    /** Returns the maximal ranges that the log holds, ascending. The last ends at the head, and may be empty. */
    public List<SeqNoRange> listRanges() {
        List<SeqNoRange> ranges = new ArrayList<>(storedRanges);
        long afterSeqNo = synced.afterSeqNo();
        long lastSeqNo = afterSeqNo;
        for (Batch batch : tail.tailMap(afterSeqNo, false).values()) {
            if (batch.firstSeqNo() != lastSeqNo + 1) {
                ranges.add(new SeqNoRange(afterSeqNo, lastSeqNo));
                afterSeqNo = batch.firstSeqNo() - 1;
            }
            lastSeqNo = batch.lastSeqNo();
        }
        ranges.add(new SeqNoRange(afterSeqNo, lastSeqNo));
        ranges.add(new SeqNoRange(getHeadSeqNo(), getHeadSeqNo()));
        long startSeqNo = getServedStartSeqNo();
        return mergeRanges(ranges).stream()
                .filter(range -> range.lastSeqNo() >= startSeqNo)
                .map(range -> new SeqNoRange(Math.max(range.afterSeqNo(), startSeqNo), range.lastSeqNo()))
                .toList();
    }

    /** Returns the latest segment start from which the retention floor is reached, at or after a position. */
    public Optional<StartPoint> findReplayStart(long minimumSeqNo) {
        return store.findStartPoint(
                Math.max(minimumSeqNo, getServedStartSeqNo()), minRetainedSeqNoSupplier.getAsLong());
    }

    /** Returns the batch that holds the record after {@code afterSeqNo}, if it is in memory. */
    public @Nullable Batch findInMemory(long afterSeqNo) {
        Map.Entry<Long, Batch> entry = tail.higherEntry(afterSeqNo);
        return entry != null && entry.getValue().firstSeqNo() <= afterSeqNo + 1 && afterSeqNo >= getServedStartSeqNo()
                ? entry.getValue()
                : null;
    }

    /**
     * Reads the next consecutive batches after {@code afterSeqNo}, maps each on the disk executor, and passes them to
     * {@code callback} on the event loop. Passes none if the log does not hold the next record.
     */
    public <T> void readBatches(long afterSeqNo, Function<Batch, T> mapper, Consumer<List<T>> callback) {
        List<Batch> inMemory = collectBatches(
                afterSeqNo, seqNo -> Stream.ofNullable(findInMemory(seqNo)).toList());
        boolean readsDisk = inMemory.isEmpty() && afterSeqNo >= getServedStartSeqNo();
        diskExecutor.execute(() -> {
            List<Batch> batches = readsDisk ? collectBatches(afterSeqNo, store::readBatches) : inMemory;
            List<T> mapped = batches.stream().map(mapper).toList();
            loop.execute(() -> {
                if (mapped.isEmpty()) {
                    storedRanges = mergeRanges(store.listRanges());
                }
                callback.accept(mapped);
            });
        });
    }

    /** Returns the first position from {@code afterSeqNo} on whose next record is in a segment, or else the end of the synced log. */
    public long findStoredStartSeqNo(long afterSeqNo) {
        return storedRanges.stream()
                .filter(range -> range.lastSeqNo() > Math.max(afterSeqNo, range.afterSeqNo()))
                .mapToLong(range -> Math.max(afterSeqNo, range.afterSeqNo()))
                .findFirst()
                .orElse(Math.max(afterSeqNo, getSyncedSeqNo()));
    }

    /** Maps the next consecutive batches in the segments on the disk executor. Those before a re-seed may belong to another history. */
    public <T> CompletableFuture<T> readStoredBatches(long afterSeqNo, Function<List<Batch>, T> mapper) {
        return CompletableFuture.supplyAsync(
                () -> mapper.apply(collectBatches(afterSeqNo, store::readBatches)), diskExecutor);
    }

    /** Reads the catalog that was current at {@code seqNo}, if a segment holds the next record. */
    public CompletableFuture<Optional<Catalog>> readCatalog(long seqNo) {
        return readStartPoint(seqNo)
                .thenApply(start -> start.map(point -> point.checkpoint().catalog()));
    }

    /** Reads the start of the batch that holds the record after {@code seqNo}, if a segment has it. */
    public CompletableFuture<Optional<StartPoint>> readStartPoint(long seqNo) {
        return CompletableFuture.supplyAsync(() -> store.readStartPoint(seqNo), diskExecutor);
    }

    /** Closes the files. Unsynced batches are lost, as in a crash. May be called on any thread. */
    @Override
    public void close() {
        maintenanceTimer.cancel();
        synchronized (store) {
            closed = true;
            store.closeFiles();
        }
    }

    /**
     * Returns the tick of the latest re-seed, or 0. Histories are not compared before it, so the records through it
     * must appear as a hole: a subscriber there may hold any history.
     */
    public long getServedStartSeqNo() {
        long reseedSeqNo = getHistory().reseedSeqNo();
        return reseedSeqNo == 0 ? 0 : reseedSeqNo + 1;
    }

    private void requestFlush() {
        flushRequested = true;
        if (!failing) {
            startFlush();
        }
    }

    private void startFlush() {
        if (flushing) {
            return;
        }
        flushing = true;
        List<SegmentStore.Write> writes = List.copyOf(pendingWrites.subList(0, countNextWrites()));
        boolean partial = writes.size() < pendingWrites.size();
        flushRequested = partial;
        StartPoint end = partial
                ? Objects.requireNonNull(pendingWrites.get(writes.size()).start())
                : head;
        int syncCount = partial ? 0 : pendingSyncs.size();
        long minRetainedSeqNo = minRetainedSeqNoSupplier.getAsLong();
        boolean needsSpace = failing;
        diskExecutor.execute(() -> {
            try {
                synchronized (store) {
                    if (closed) {
                        return;
                    }
                    // Retention runs first, because on a full disk it is what lets the write succeed.
                    store.enforceRetention(minRetainedSeqNo, needsSpace, loop.getNanoTime());
                    store.scanSuspectSegments();
                    store.applyWrites(writes, loop.getNanoTime());
                }
                List<SeqNoRange> ranges = mergeRanges(store.listRanges());
                loop.execute(() -> finishFlush(writes.size(), end, ranges, syncCount));
            } catch (UncheckedIOException e) {
                loop.execute(() -> failFlush(e));
            }
        });
    }

    /** Splits a large backlog, so that a saturated disk advances in small steps and also serves the read point's register. */
    private int countNextWrites() {
        long remainingBytes = Math.max(FLUSH_BYTES, unsyncedBytes) / BACKLOG_FLUSH_COUNT;
        int writeCount = 0;
        for (SegmentStore.Write write : pendingWrites) {
            if (remainingBytes <= 0 && write.start() != null) {
                break;
            }
            Batch batch = write.batch();
            remainingBytes -= batch == null ? 0 : batch.payload().length;
            writeCount++;
        }
        return writeCount;
    }

    private void finishFlush(int writeCount, StartPoint end, List<SeqNoRange> ranges, int syncCount) {
        if (failing) {
            LOG.info("the segment log is writable again, and synced through seqNo {}", end.afterSeqNo());
        }
        flushing = false;
        failing = false;
        List<SegmentStore.Write> written = pendingWrites.subList(0, writeCount);
        for (SegmentStore.Write write : written) {
            Batch batch = write.batch();
            unsyncedBytes -= batch == null ? 0 : batch.payload().length;
        }
        written.clear();
        List<CompletableFuture<Void>> completedSyncs = List.copyOf(pendingSyncs.subList(0, syncCount));
        pendingSyncs.subList(0, syncCount).clear();
        boolean tickAdvanced =
                !end.checkpoint().tick().equals(synced.checkpoint().tick());
        synced = end;
        storedRanges = ranges;
        evictTail(ranges.isEmpty() ? 0 : ranges.getFirst().afterSeqNo());
        if (tickAdvanced) {
            syncListener.accept(end.checkpoint());
        }
        completedSyncs.forEach(sync -> sync.complete(null));
        if (flushRequested) {
            startFlush();
        }
    }

    private void failFlush(UncheckedIOException failure) {
        if (!failing) {
            LOG.error("cannot write the segment log; retrying: {}", failure.getMessage());
        }
        flushing = false;
        failing = true;
    }

    /**
     * Calls {@code reader} until it returns nothing, or the batches have {@link #MAX_DECODED_READ_BYTES}. A subscription
     * has one read at a time, so it catches up only if that covers more of the log than arrives during the read.
     */
    private static List<Batch> collectBatches(long afterSeqNo, LongFunction<List<Batch>> reader) {
        List<Batch> batches = new ArrayList<>(reader.apply(afterSeqNo));
        long decodedBytes = 0;
        for (int i = 0; i < batches.size(); i++) {
            decodedBytes += RecordCodec.getDecodedSize(batches.get(i).payload());
            if (decodedBytes >= MAX_DECODED_READ_BYTES) {
                return batches.subList(0, i + 1);
            }
            if (i == batches.size() - 1) {
                batches.addAll(reader.apply(batches.get(i).lastSeqNo()));
            }
        }
        return batches;
    }

    private void evictTail(long expiredSeqNo) {
        while (!tail.isEmpty()
                && tail.firstKey() <= synced.afterSeqNo()
                && (tailBytes > TAIL_BYTES || tail.firstKey() <= expiredSeqNo)) {
            tailBytes -= tail.pollFirstEntry().getValue().payload().length;
        }
    }

    private static List<SeqNoRange> mergeRanges(List<SeqNoRange> ascending) {
        List<SeqNoRange> merged = new ArrayList<>();
        for (SeqNoRange range : ascending) {
            if (merged.isEmpty() || merged.getLast().lastSeqNo() < range.afterSeqNo()) {
                merged.add(range);
            } else {
                SeqNoRange last = merged.removeLast();
                merged.add(new SeqNoRange(last.afterSeqNo(), Math.max(last.lastSeqNo(), range.lastSeqNo())));
            }
        }
        return merged;
    }
}
