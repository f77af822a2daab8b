package dev.tidemark.gateway.read;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One read, from its arrival to its result. Only one attempt runs at a time, and every attempt takes its point from an
 * exchange that began after the read arrived (I4).
 *
 * <pre>
 * AWAITING_POINT -> RUNNING       the point meets the freshness demand
 * AWAITING_POINT -> BACKING_OFF   no point, or one that is not fresh enough
 * RUNNING        -> BACKING_OFF   no responsive replica holds the point, or the point is no longer fresh enough
 * BACKING_OFF    -> AWAITING_POINT
 * any other      -> FINISHED      a result, an error, the deadline or a cancellation
 * </pre>
 *
 * <p>Each state waits for exactly one future or timer, so the methods never run concurrently.
 */
final class RegionRead<T> {
    /** How long a read is retried while a shard or the read point is unavailable, before it fails with 503. */
    private static final Duration UNAVAILABILITY_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration MIN_BACKOFF = Duration.ofMillis(5);
    private static final Duration MAX_BACKOFF = Duration.ofMillis(50);

    private enum State {
        AWAITING_POINT,
        RUNNING,
        BACKING_OFF,
        FINISHED;

        boolean canPrecede(State next) {
            return switch (next) {
                case AWAITING_POINT -> this == BACKING_OFF;
                case RUNNING -> this == AWAITING_POINT;
                case BACKING_OFF -> this == AWAITING_POINT || this == RUNNING;
                case FINISHED -> this != FINISHED;
            };
        }
    }

    private final RegionReadExecutor executor;
    private final EventLoop loop;
    private final FreshnessDemand demand;
    private final Function<ReadSession, CompletableFuture<T>> operation;
    private final CompletableFuture<ReadResult<T>> result = new CompletableFuture<>();
    private final long arrivalNanos;
    private State state = State.BACKING_OFF;
    private boolean lastAttempt;

    /** Runs from the first of consecutive failures, so that a long first attempt does not use it up. */
    private @Nullable Long deadlineNanos;

    RegionRead(
            RegionReadExecutor executor,
            EventLoop loop,
            FreshnessDemand demand,
            Function<ReadSession, CompletableFuture<T>> operation) {
        this.executor = executor;
        this.loop = loop;
        this.demand = demand;
        this.operation = operation;
        arrivalNanos = loop.getNanoTime();
    }

    CompletableFuture<ReadResult<T>> start() {
        requestPoint();
        return result;
    }

    private void enterState(State next) {
        if (!state.canPrecede(next)) {
            throw new IllegalStateException("a read cannot go from " + state + " to " + next);
        }
        state = next;
    }

    private void requestPoint() {
        if (result.isCancelled()) {
            enterState(State.FINISHED);
            return;
        }
        enterState(State.AWAITING_POINT);
        awaitFuture(executor.openSession(), this::runOperation, failure -> {
            if (!tryBackOffUntilDeadline()) {
                failRead(failure);
            }
        });
    }

    private void runOperation(ScatterSession session) {
        if (!checkDemand(executor.describePoint(session))) {
            return;
        }
        enterState(State.RUNNING);
        awaitFuture(
                CompletableFuture.<ReadSession>completedFuture(lastAttempt ? new LastAttemptSession(session) : session)
                        .thenCompose(operation),
                value -> {
                    // The lag has grown while the operation ran, so the demand is checked against the reported value.
                    ReadPoint point = executor.describePoint(session);
                    if (checkDemand(point)) {
                        finishRead(new ReadResult.Success<>(point, value));
                    }
                },
                failure -> handleOperationFailure(executor.describePoint(session), failure));
    }

    private <V> void awaitFuture(
            CompletableFuture<V> future, Consumer<V> valueHandler, Consumer<Throwable> failureHandler) {
        future.whenComplete((value, failure) -> {
            try {
                if (failure == null) {
                    valueHandler.accept(value);
                } else {
                    failureHandler.accept(Futures.unwrapFailure(failure));
                }
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        });
    }

    private void handleOperationFailure(ReadPoint point, Throwable failure) {
        if (failure instanceof ApiException error) {
            // A 404 describes the state at the point, so it must meet the demand as a result does.
            if (error.getStatus() != 404 || checkDemand(point)) {
                finishRead(new ReadResult.Failure<>(point, error));
            }
        } else if (!(failure instanceof ReplicaUnavailableException unavailable)) {
            failRead(failure);
        } else if (lastAttempt) {
            finishRead(new ReadResult.Failure<>(
                    point, unavailable.toApiException(point.tick().seqNo())));
        } else if (!tryBackOffUntilDeadline()) {
            lastAttempt = true;
            enterState(State.BACKING_OFF);
            requestPoint();
        }
    }

    /** Returns whether {@code point} meets the demand; if not, the read backs off or is refused. */
    private boolean checkDemand(ReadPoint point) {
        String shortfall = findShortfall(point);
        if (shortfall == null) {
            return true;
        }
        deadlineNanos = null;
        if (!point.stale() && isWithinFreshnessTimeout()) {
            backOff();
        } else {
            String reason = "region [" + point.region() + "] is not fresh enough: " + shortfall;
            finishRead(new ReadResult.Failure<>(point, new ApiException(412, "stale_region_exception", reason)));
        }
        return false;
    }

    private @Nullable String findShortfall(ReadPoint point) {
        if (demand.minWatermark() > 0 && executor.hasHistoryMismatch(point.tick())) {
            return "it serves another history than home's, so min_watermark " + demand.minWatermark()
                    + " cannot be compared";
        }
        if (point.tick().seqNo() < demand.minWatermark()) {
            return "its watermark is " + point.tick().seqNo() + ", below min_watermark " + demand.minWatermark();
        }
        if (!demand.acceptsHistory(point.catalog().history(), point.tick().seqNo())) {
            return "its history lacks the write of min_watermark " + demand.minWatermark();
        }
        Long lagMs = point.lagMs();
        Duration maxLag = demand.maxLag();
        return maxLag != null && (lagMs == null || lagMs > maxLag.toMillis())
                ? "its lag is " + (lagMs == null ? "unknown" : lagMs + "ms") + ", above max_lag " + maxLag.toMillis()
                        + "ms"
                : null;
    }

    private boolean isWithinFreshnessTimeout() {
        return Duration.ofNanos(loop.getNanoTime() - arrivalNanos).compareTo(demand.timeout()) < 0;
    }

    private boolean tryBackOffUntilDeadline() {
        long nowNanos = loop.getNanoTime();
        if (deadlineNanos == null) {
            deadlineNanos = nowNanos + UNAVAILABILITY_TIMEOUT.toNanos();
        }
        if (nowNanos - deadlineNanos >= 0 && !(state == State.RUNNING && isWithinFreshnessTimeout())) {
            return false;
        }
        backOff();
        return true;
    }

    private void backOff() {
        enterState(State.BACKING_OFF);
        long ageNanos = loop.getNanoTime() - arrivalNanos;
        loop.schedule(
                Duration.ofNanos(Math.clamp(ageNanos / 32, MIN_BACKOFF.toNanos(), MAX_BACKOFF.toNanos())),
                this::requestPoint);
    }

    private void finishRead(ReadResult<T> outcome) {
        enterState(State.FINISHED);
        result.complete(outcome);
    }

    private void failRead(Throwable failure) {
        enterState(State.FINISHED);
        result.completeExceptionally(failure);
    }
}
