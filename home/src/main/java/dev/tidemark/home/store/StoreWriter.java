package dev.tidemark.home.store;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.ThreadEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes updates to the store on its own thread, so that acknowledgements and the channel do not wait for RocksDB
 * while the bounded queue has room. Thread-safe for one submitting thread at a time.
 */
public final class StoreWriter implements AutoCloseable {
    private static final int MAX_QUEUED_BYTES = 16 << 20;
    private static final int UPDATE_OVERHEAD_BYTES = 256;
    private static final int MAX_UPDATES_PER_WRITE = 16;
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(100);

    private final DocumentStore store;
    private final LinkedBlockingQueue<StoreUpdate> queue = new LinkedBlockingQueue<>();
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_BYTES);
    private final AtomicBoolean flushRequested = new AtomicBoolean();
    private final ThreadEventLoop loop = new ThreadEventLoop("home-store-writer");

    public StoreWriter(DocumentStore store) {
        this.store = store;
        loop.schedulePeriodically(MAINTENANCE_INTERVAL, () -> runIfUsable(this::maintainDurablePosition));
    }

    /** Queues {@code update}, and blocks while the queue is full. */
    public void submitUpdate(StoreUpdate update) {
        queueCapacity.acquireUninterruptibly(getQueuedBytes(update));
        queue.add(update);
        loop.execute(this::writeQueuedUpdates);
    }

    /** Blocks until every submitted update has been written, or dropped because the store has failed. */
    public void awaitWritten() {
        queueCapacity.acquireUninterruptibly(MAX_QUEUED_BYTES);
        queueCapacity.release(MAX_QUEUED_BYTES);
    }

    /** Flushes the store soon, after the updates that have been submitted. */
    public void requestFlush() {
        flushRequested.set(true);
    }

    private void writeQueuedUpdates() {
        List<StoreUpdate> updates = new ArrayList<>();
        if (queue.drainTo(updates, MAX_UPDATES_PER_WRITE) > 0) {
            try {
                runIfUsable(() -> store.writeUpdates(updates));
            } finally {
                updates.forEach(update -> queueCapacity.release(getQueuedBytes(update)));
            }
        }
    }

    private void maintainDurablePosition() {
        if (flushRequested.getAndSet(false)) {
            loop.execute(() -> runIfUsable(store::startFlush));
        }
        store.refreshDurablePosition();
    }

    private static void runIfUsable(Runnable operation) {
        try {
            operation.run();
        } catch (ApiException _) {
            // The store stays unusable until it is reopened or replaced. The log then replays the dropped updates.
        }
    }

    private static int getQueuedBytes(StoreUpdate update) {
        int payloadBytes = update.batch() == null ? 0 : update.batch().payload().length;
        return Math.min(UPDATE_OVERHEAD_BYTES + payloadBytes, MAX_QUEUED_BYTES);
    }

    @Override
    public void close() {
        awaitWritten();
        loop.close();
    }
}
