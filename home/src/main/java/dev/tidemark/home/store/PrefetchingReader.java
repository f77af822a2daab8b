package dev.tidemark.home.store;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.Threads;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Overlaps the disk reads of a store that is larger than memory, where each worker would wait for one read at a time. A
 * prefetch is a lookup whose result is discarded, so it affects only the caches. See journal/large-data.md.
 * Thread-safe.
 */
public final class PrefetchingReader implements DocumentReader {
    private static final int THREAD_COUNT = 32;
    private static final int MAX_QUEUED_LOOKUP_COUNT = 2_048;

    /** The workers alone keep up with a faster disk, where a prefetch would only cost CPU. */
    private static final long SLOW_LOOKUP_NANOS = 250_000;

    /** Decompressing a larger source is slow without any disk read. */
    private static final int MAX_TIMED_SOURCE_BYTES = 8 << 10;

    private static final float MIN_SLOW_RATIO = 0.06f;
    private static final int AVERAGED_LOOKUP_COUNT = 512;

    private final DocumentReader store;
    private final Executor executor;
    private final LongSupplier nanoClock;

    /** The moving average of the share of slow lookups, prefetches included. A race loses a sample. */
    private float slowRatio;

    /** The threads end when they have been idle for a minute, so there is nothing to close. */
    public PrefetchingReader(DocumentReader store) {
        this(store, createPool(), System::nanoTime);
    }

    PrefetchingReader(DocumentReader store, Executor executor, LongSupplier nanoClock) {
        this.store = store;
        this.executor = executor;
        this.nanoClock = nanoClock;
    }

    @Override
    public long getReadableSeqNo() {
        return store.getReadableSeqNo();
    }

    @Override
    public DocumentState readDocument(DocumentKey key, boolean withSource) {
        return readDocument(key, _ -> withSource);
    }

    @Override
    public DocumentState readDocument(DocumentKey key, Predicate<DocumentState> needsSource) {
        long startNanos = nanoClock.getAsLong();
        DocumentState state = store.readDocument(key, needsSource);
        boolean slow = nanoClock.getAsLong() - startNanos > SLOW_LOOKUP_NANOS
                && state.getSourceLength() <= MAX_TIMED_SOURCE_BYTES;
        slowRatio += ((slow ? 1 : 0) - slowRatio) / AVERAGED_LOOKUP_COUNT;
        return state;
    }

    @Override
    public boolean isPrefetchUseful() {
        return slowRatio >= MIN_SLOW_RATIO;
    }

    @Override
    public void prefetchDocument(DocumentKey key, boolean withSource) {
        executor.execute(() -> {
            try {
                readDocument(key, withSource);
            } catch (ApiException _) {
                // The store has failed or is closed, which the lookup that follows reports too.
            }
        });
    }

    private static Executor createPool() {
        ThreadPoolExecutor pool = Threads.createBoundedPool(
                Threads.createFactory("home-prefetch"), THREAD_COUNT, MAX_QUEUED_LOOKUP_COUNT);
        pool.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        return pool;
    }
}
