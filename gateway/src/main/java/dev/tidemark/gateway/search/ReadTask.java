package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.access.Access;
import dev.tidemark.query.SourceFilter;
import dev.tidemark.query.dsl.SearchTime;
import dev.tidemark.transport.RoleContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all attempts and items of one client request share. Thread-safe. */
final class ReadTask {
    private final long id = ThreadLocalRandom.current().nextLong();
    private volatile long nowMillis = System.currentTimeMillis();
    private final String region;
    private final EventLoop clock;

    private final Counter repeatCounter;
    private final Executor workers;
    private final LongConsumer memoryReserver;
    private final Supplier<Access> roleSupplier;
    private final long startNanos;
    private final Duration maxTimeout;
    private final Queue<OperationLimits<?>> operations = new ConcurrentLinkedQueue<>();
    private final AtomicLong reservedBytes = new AtomicLong();
    private final Queue<Runnable> undoActions = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Long timeoutStartNanos;
    private volatile long attemptStartNanos;
    private volatile Duration requestTimeout;
    private volatile boolean callsAbandoned;
    private volatile boolean cancelled;
    private volatile boolean laterRoundFailed;

    ReadTask(
            RoleContext context,
            Counter repeatCounter,
            Executor workers,
            LongConsumer memoryReserver,
            Supplier<Access> roleSupplier,
            Duration maxTimeout) {
        this.maxTimeout = maxTimeout;
        requestTimeout = maxTimeout;
        this.roleSupplier = roleSupplier;
        this.workers = workers;
        this.memoryReserver = memoryReserver;
        this.repeatCounter = repeatCounter;
        region = context.node().region();
        clock = context.loop();

        startNanos = clock.getNanoTime();
    }

    /** Returns the executor for work that is too long for the transport's threads. */
    Executor getWorkers() {
        return this::submitStep;
    }

    /** A step that is still queued at the deadline gets a thread of its own, on which it fails at its first check of that deadline. */
    private void submitStep(Runnable step) {
        AtomicReference<@Nullable Runnable> queuedStep = new AtomicReference<>(step);
        EventLoop.Timer timer = scheduleAtDeadline(
                () -> Optional.ofNullable(queuedStep.getAndSet(null)).ifPresent(Thread::startVirtualThread));
        workers.execute(() -> {
            timer.cancel();
            Optional.ofNullable(queuedStep.getAndSet(null)).ifPresent(Runnable::run);
        });
    }

    /**
     * Completes once the schemas that a read of {@code indexNames} needs under {@code catalog} are compiled, and occupies no
     * thread meanwhile. Fails with status 504 at the deadline.
     */
    CompletableFuture<Void> awaitSchemas(Catalog catalog, Stream<String> indexNames) {
        CompletableFuture<Void> compiled = CompletableFuture.allOf(indexNames
                .flatMap(name -> catalog.findIndex(name).stream())
                .flatMap(index -> Stream.concat(
                        Stream.of(index.getActiveGeneration(region)), index.findPendingGeneration(region).stream()))
                .map(generation -> Schema.loadSchema(generation.layout(), workers))
                .toArray(CompletableFuture<?>[]::new));
        if (compiled.isDone()) {
            return compiled;
        }
        EventLoop.Timer timer = scheduleAtDeadline(() -> compiled.complete(null));
        // One worker must not run every waiting read.
        return compiled.whenComplete((_, _) -> timer.cancel())
                .thenRunAsync(() -> checkDeadline(requestTimeout), getWorkers());
    }

    private EventLoop.Timer scheduleAtDeadline(Runnable action) {
        return clock.schedule(
                Duration.ofNanos(
                        Math.max(0, computeRemainingTime(requestTimeout).toNanos())),
                action);
    }

    /** Counts heap that the request is about to use against the gateway's budget, or throws status 413 or 429. A negative count releases it. */
    void reserveMemory(long byteCount) {
        try {
            memoryReserver.accept(byteCount);
            reservedBytes.addAndGet(byteCount);
        } catch (ApiException e) {
            callsAbandoned = true;
            throw e;
        }
    }

    /** Throws status 403 if {@code filter} returns fields that the mapping hides from the request's role. */
    void checkSourceAccess(SourceFilter filter) {
        if (filter.ignoresMapping()) {
            requireAdminRole("[_source.ignore_mapping]");
        }
    }

    /** Returns the {@code _source} filter of the generation that is pending in this region, or null if none hides a field. */
    @Nullable
    SourceFilter findPendingMappingFilter(IndexMetadata index) {
        return SourceFilter.findPendingMappingFilter(index, region);
    }

    void requireAdminRole(String feature) {
        if (roleSupplier.get() != Access.ADMIN) {
            throw new ApiException(403, "security_exception", feature + " needs an API key with the role [admin]");
        }
    }

    long getId() {
        return id;
    }

    /** Returns the value of {@code now} in the request's date math. */
    long getNowMillis() {
        return nowMillis;
    }

    SearchTime createSearchTime() {
        return new SearchTime(nowMillis);
    }

    /** Continues an earlier request, whose scores and matches can depend on its {@code nowMillis}. */
    void setNowMillis(long nowMillis) {
        this.nowMillis = nowMillis;
    }

    long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - startNanos);
    }

    /** Counts a search that is repeated exhaustively. */
    void countRepeat() {
        repeatCounter.increment();
    }

    void recordLaterRoundFailure() {
        laterRoundFailed = true;
    }

    /** If true, a further attempt is exhaustive at once: its later round might find the tick released again. */
    boolean hasLaterRoundFailed() {
        return laterRoundFailed;
    }

    void cancel() {
        cancelled = true;
    }

    /**
     * Timeouts start with the first attempt, so that they exclude the wait for a fresh read point, but not that for a worker.
     *
     * @param timeout the longest timeout of the request's items
     */
    void startAttempt(Duration timeout) {
        requestTimeout = limitTimeout(timeout);
        attemptStartNanos = clock.getNanoTime();
        if (timeoutStartNanos == null) {
            restartTimeouts();
        }
        releaseResponses();
        long byteCount = reservedBytes.getAndSet(0);
        if (byteCount != 0) {
            memoryReserver.accept(-byteCount);
        }
        undoAttempt();
    }

    /** Runs {@code action} unless the client receives the current attempt's result with status 200. */
    void addUndoAction(Runnable action) {
        undoActions.add(action);
        if (cancelled) {
            undoAttempt();
        }
    }

    void undoAttempt() {
        for (Runnable action = undoActions.poll(); action != null; action = undoActions.poll()) {
            action.run();
        }
    }

    void restartTimeouts() {
        timeoutStartNanos = attemptStartNanos;
    }

    <R> OperationLimits<R> startOperation(Duration timeout, ToLongFunction<R> sizeEstimator) {
        OperationLimits<R> operation = new OperationLimits<>(this, timeout, sizeEstimator);
        operations.add(operation);
        return operation;
    }

    /** Releases the memory of the nodes' responses, once they are rendered or their attempt is discarded. */
    void releaseResponses() {
        for (OperationLimits<?> operation = operations.poll(); operation != null; operation = operations.poll()) {
            operation.retainBytes(0);
        }
    }

    /** Returns whether a limit of the gateway has ended an operation, on which index nodes may still work. */
    boolean hasAbandonedCalls() {
        return callsAbandoned;
    }

    Duration getRemainingTime() {
        return computeRemainingTime(requestTimeout);
    }

    Duration getMaxTimeout() {
        return maxTimeout;
    }

    void checkDeadline() {
        checkDeadline(maxTimeout);
    }

    /** Returns the time that is left of {@code requestedTimeout}. Throws if none is, or if the request is cancelled. */
    Duration checkDeadline(Duration requestedTimeout) {
        if (cancelled) {
            throw new ApiException(400, "task_cancelled_exception", "the search was cancelled");
        }
        Duration timeout = limitTimeout(requestedTimeout);
        Duration remaining = computeRemainingTime(timeout);
        if (!remaining.isPositive()) {
            callsAbandoned = true;
            throw new ApiException(
                    504,
                    "timeout_exception",
                    "the search exceeded its timeout of " + timeout.toMillis()
                            + " ms, and partial results are not returned");
        }
        return remaining;
    }

    private Duration limitTimeout(Duration timeout) {
        return timeout.compareTo(maxTimeout) < 0 ? timeout : maxTimeout;
    }

    private Duration computeRemainingTime(Duration timeout) {
        return timeout.minusNanos(clock.getNanoTime() - Objects.requireNonNullElse(timeoutStartNanos, startNanos));
    }
}
