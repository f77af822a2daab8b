package dev.tidemark.home.store;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.core.runtime.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes updates to the store on its own threads, so that acknowledgements and the channel do not wait for RocksDB
 * while the bounded queue is not full. Updates are grouped, the groups are encoded in parallel, and one thread writes them
 * in order. Thread-safe for one submitting thread at a time.
 */
public final class StoreWriter implements AutoCloseable {
    private static final int MAX_QUEUED_BYTES = (int) FixedPool.STORE_QUEUE.getBytes();
    private static final int FULL_GROUP_BYTES = MAX_QUEUED_BYTES / 8;
    private static final int UPDATE_OVERHEAD_BYTES = 256;
    private static final int RECORD_OVERHEAD_BYTES = 128;

    /** A larger group has more writes to one document, and denser keys, so each of its writes costs less. */
    private static final Duration GROUP_INTERVAL = Duration.ofMillis(50);

    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(100);

    /** About three times the size of a group at 30,000 writes/s. */
    private static final int CATCH_UP_GROUP_BYTES = Math.min(FULL_GROUP_BYTES, 4 << 20);

    private static final Duration WARMING_DELAY = Duration.ofSeconds(1);

    private final DocumentStore store;
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BYTES);
    private final AtomicBoolean flushRequested = new AtomicBoolean();
    private volatile long lastCatchUpNanos = System.nanoTime() - WARMING_DELAY.toNanos();
    private final ThreadEventLoop loop = new ThreadEventLoop("home-store-writer");
    private final ExecutorService encoders = Threads.createPool(
            "home-store-encoder",
            // Compression limits a follower's catch-up. At the live rate, one thread at a time is busy.
            Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 12));

    // Guarded by this.
    private List<StoreUpdate> group = new ArrayList<>();
    private int groupBytes;

    public StoreWriter(DocumentStore store) {
        this.store = store;
        loop.schedulePeriodically(MAINTENANCE_INTERVAL, () -> runIfUsable(this::maintainDurablePosition));
        loop.schedulePeriodically(MAINTENANCE_INTERVAL, this::maybeWarmRowCache);
    }

    /** Queues {@code update}, and blocks while the queue is full. */
    public void submitUpdate(StoreUpdate update) {
        long recordBytes = update.batch() == null ? 0 : estimateHeapBytes(update.batch());
        int byteCount = (int) Math.min(UPDATE_OVERHEAD_BYTES + recordBytes, MAX_QUEUED_BYTES / 2);
        queueCapacity.acquireUninterruptibly(byteCount);
        synchronized (this) {
            List<StoreUpdate> open = group;
            open.add(update);
            groupBytes += byteCount;
            if (groupBytes >= FULL_GROUP_BYTES) {
                sealGroup();
            } else if (open.size() == 1) {
                loop.schedule(GROUP_INTERVAL, () -> sealGroupIfStartsWith(update));
            }
        }
    }

    /** The positions of a batch with a catalog can be mostly unused. */
    private static long estimateHeapBytes(Batch batch) {
        long recordCount = batch.hasCatalog() ? 0 : batch.lastSeqNo() - batch.firstSeqNo() + 1;
        return RecordCodec.getDecodedSize(batch.payload()) + recordCount * RECORD_OVERHEAD_BYTES;
    }

    /** Blocks until every submitted update has been written, or dropped because the store has failed. */
    public void awaitWritten() {
        sealGroup();
        queueCapacity.acquireUninterruptibly(MAX_QUEUED_BYTES);
        queueCapacity.release(MAX_QUEUED_BYTES);
    }

    /** Flushes the store soon, after the updates that have been submitted. */
    public void requestFlush() {
        flushRequested.set(true);
    }

    private synchronized void sealGroupIfStartsWith(StoreUpdate update) {
        if (!group.isEmpty()
                && group.getFirst().state().position().equals(update.state().position())) {
            sealGroup();
        }
    }

    /** The monitor puts the groups on the loop in order. */
    private synchronized void sealGroup() {
        List<StoreUpdate> updates = group;
        int byteCount = groupBytes;
        if (updates.isEmpty()) {
            return;
        }
        group = new ArrayList<>();
        groupBytes = 0;
        if (byteCount >= CATCH_UP_GROUP_BYTES) {
            lastCatchUpNanos = System.nanoTime();
        }
        CompletableFuture<EncodedUpdates> encoded =
                CompletableFuture.supplyAsync(() -> store.encodeUpdates(updates), encoders);
        loop.execute(() -> {
            try {
                runIfUsable(() -> store.writeEncoded(encoded.join()));
            } finally {
                queueCapacity.release(byteCount);
            }
        });
    }

    private void maintainDurablePosition() {
        if (flushRequested.getAndSet(false)) {
            sealGroup();
            loop.execute(() -> runIfUsable(store::startFlush));
        }
        store.refreshDurablePosition();
    }

    /** A node that is catching up needs the whole thread for its updates. */
    private void maybeWarmRowCache() {
        if (System.nanoTime() - lastCatchUpNanos >= WARMING_DELAY.toNanos()) {
            runIfUsable(store::warmRowCache);
        }
    }

    private static void runIfUsable(Runnable operation) {
        try {
            operation.run();
        } catch (ApiException | CompletionException e) {
            // The store stays unusable until it is reopened or replaced. The log then replays the dropped updates.
            if (!(Futures.unwrapFailure(e) instanceof ApiException)) {
                throw e;
            }
        }
    }

    @Override
    public void close() {
        awaitWritten();
        loop.close();
        encoders.shutdown();
    }
}
