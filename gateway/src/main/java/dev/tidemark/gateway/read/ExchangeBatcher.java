package dev.tidemark.gateway.read;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.SendBatch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets reads share an exchange, whose three calls cost more than a typical search. A read waits until {@code interval}
 * has passed since the previous exchange began, or until its batch is full. Waiting only makes the exchange begin
 * later, so I4 holds. See journal/search-speed.md. Thread-safe.
 *
 * @param <P> the read point, with whatever else the reads of one batch share
 */
final class ExchangeBatcher<P> {
    static final int MAX_BATCH_SIZE = 32;

    /** Clients that each wait for their response fill every batch to the same size; waiting longer only slows them. */
    private static final int EQUAL_BATCH_COUNT = 3;

    /** For how many intervals such a size counts as full. */
    private static final int LEARNED_SIZE_INTERVALS = 50;

    /** Starting this many reads costs much more than waking a thread for them. */
    private static final int MIN_DISPATCHED_BATCH_SIZE = 16;

    private final EventLoop loop;
    private final Executor dispatcher;
    private final long intervalNanos;
    private final Supplier<CompletableFuture<P>> exchange;

    // All guarded by this.
    private @Nullable CompletableFuture<P> batch;
    private long batchNumber;
    private int batchSize;
    private long lastStartNanos;
    private int lastExpiredSize;
    private int equalBatchCount;
    private long learnedUntilNanos;

    /** {@code dispatcher} runs the reads of large batches, off the one thread that receives all exchanges. */
    ExchangeBatcher(EventLoop loop, Executor dispatcher, Duration interval, Supplier<CompletableFuture<P>> exchange) {
        this.loop = loop;
        this.dispatcher = dispatcher;
        this.intervalNanos = interval.toNanos();
        this.exchange = exchange;
        learnedUntilNanos = loop.getNanoTime();
        lastStartNanos = learnedUntilNanos - intervalNanos;
    }

    /** Returns the result of an exchange that begins after this call. */
    CompletableFuture<P> requestPoint() {
        CompletableFuture<P> result;
        int size;
        synchronized (this) {
            long nowNanos = loop.getNanoTime();
            result = batch == null ? new CompletableFuture<>() : batch;
            batch = result;
            batchSize++;
            long remainingNanos = lastStartNanos + intervalNanos - nowNanos;
            if (remainingNanos > 0 && batchSize < (isSizeLearned(nowNanos) ? lastExpiredSize : MAX_BATCH_SIZE)) {
                if (batchSize == 1) {
                    long number = batchNumber;
                    loop.schedule(Duration.ofNanos(remainingNanos), () -> expireBatch(number, result));
                }
                return result;
            }
            size = closeBatch(nowNanos);
        }
        startExchange(result, size);
        return result;
    }

    private void expireBatch(long number, CompletableFuture<P> expired) {
        int size;
        synchronized (this) {
            if (number != batchNumber) {
                return;
            }
            long nowNanos = loop.getNanoTime();
            if (!isSizeLearned(nowNanos)) {
                equalBatchCount = batchSize == lastExpiredSize ? Math.min(equalBatchCount + 1, EQUAL_BATCH_COUNT) : 1;
                lastExpiredSize = batchSize;
                if (equalBatchCount == EQUAL_BATCH_COUNT) {
                    learnedUntilNanos = nowNanos + LEARNED_SIZE_INTERVALS * intervalNanos;
                }
            }
            size = closeBatch(nowNanos);
        }
        startExchange(expired, size);
    }

    private boolean isSizeLearned(long nowNanos) {
        return nowNanos - learnedUntilNanos < 0;
    }

    /** Returns its size. */
    private int closeBatch(long nowNanos) {
        int size = batchSize;
        batch = null;
        batchNumber++;
        batchSize = 0;
        lastStartNanos = nowNanos;
        return size;
    }

    private void startExchange(CompletableFuture<P> result, int size) {
        exchange.get()
                .whenCompleteAsync(
                        (point, failure) -> {
                            if (failure == null) {
                                SendBatch.runBatched(() -> result.complete(point));
                            } else {
                                result.completeExceptionally(failure);
                            }
                        },
                        size >= MIN_DISPATCHED_BATCH_SIZE ? dispatcher : Runnable::run);
    }
}
