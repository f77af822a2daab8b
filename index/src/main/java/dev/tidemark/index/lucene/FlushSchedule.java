package dev.tidemark.index.lucene;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one writer's buffer is flushed. All copies of an index's shards fill their buffers at one rate, and
 * simultaneous flushes take the CPU from searches in all of them. So each buffer is due at a random share of its limits,
 * and from then until a limit, it waits for the node's other flushes. Not thread-safe.
 */
final class FlushSchedule {
    /** Bounds the documents that each commit stores as records. */
    static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /**
     * Limits the concurrent flushes of buffers below {@link #SMALL_BUFFER_BYTES}. A flush unmaps a file, which needs a
     * handshake with every thread, and garbage collections wait behind those; see journal/resource-budgets.md.
     */
    private static final int MAX_SMALL_FLUSH_COUNT = 4;

    private static final long SMALL_BUFFER_BYTES = 1 << 20;
    private static final double MIN_DUE_SHARE = 0.8;

    /** The first buffer's share varies more, which spreads the writers that start together over a whole period. */
    private static final double MIN_FIRST_DUE_SHARE = 0.2;

    /** The running flushes of one node. Thread-safe. */
    static final class RunningFlushes {
        private final AtomicInteger totalCount = new AtomicInteger();
        private final AtomicInteger smallCount = new AtomicInteger();
    }

    private final RunningFlushes running;
    private final LongSupplier nanoClock;
    private final RandomGenerator random;
    private long startNanos;
    private double dueShare;

    FlushSchedule(RunningFlushes running, LongSupplier nanoClock, RandomGenerator random) {
        this.running = running;
        this.nanoClock = nanoClock;
        this.random = random;
        startNanos = nanoClock.getAsLong();
        dueShare = random.nextDouble(MIN_FIRST_DUE_SHARE, 1);
    }

    /** Notes that nothing waits for a flush. */
    void resetAge() {
        startNanos = nanoClock.getAsLong();
    }

    /** Returns the result of {@link #registerFlush} if a buffer of {@code byteCount} should be flushed now, or else null. */
    @Nullable
    Runnable tryRegisterFlush(long byteCount, long maxBytes) {
        double share =
                Math.max((double) (nanoClock.getAsLong() - startNanos) / MAX_AGE_NANOS, (double) byteCount / maxBytes);
        if (share < dueShare) {
            return null;
        }
        synchronized (running) {
            boolean exceedsLimit =
                    share >= 1 && (byteCount >= SMALL_BUFFER_BYTES || running.smallCount.get() < MAX_SMALL_FLUSH_COUNT);
            return exceedsLimit || running.totalCount.get() == 0 ? registerFlush(byteCount) : null;
        }
    }

    /** Notes a flush of {@code byteCount}, and the start of the next buffer. The caller runs the result when the flush ends. */
    Runnable registerFlush(long byteCount) {
        resetAge();
        dueShare = random.nextDouble(MIN_DUE_SHARE, 1);
        int smallCount = byteCount < SMALL_BUFFER_BYTES ? 1 : 0;
        running.totalCount.incrementAndGet();
        running.smallCount.addAndGet(smallCount);
        return () -> {
            running.totalCount.decrementAndGet();
            running.smallCount.addAndGet(-smallCount);
        };
    }
}
