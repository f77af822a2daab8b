package dev.tidemark.protocol.home;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.net.NoRouteToHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends catalog changes to home, and sends each again until its outcome is known or its timeout ends. A change takes effect at
 * most once, only before that timeout ends, and never after a change that was sent after its future completed. Thread-safe.
 */
public final class CatalogChangeSender {
    private static final Duration RESEND_DELAY = Duration.ofMillis(25);

    /** A slower response makes the change appear older than it is, so that home may refuse it for a new index. */
    private static final Duration MAX_RESPONSE_DELAY = Duration.ofMillis(500);

    /** A shorter wait in the socket is ordinary scheduling, and its measurement has the resolution of the kernel's timer. */
    private static final Duration MIN_SOCKET_DELAY = Duration.ofMillis(250);

    /** When a client's request reached this node, and a position that the request follows. */
    public record Arrival(long knownSeqNo, long nanoTime) {
        public Arrival raiseKnownSeqNo(long seqNo) {
            return new Arrival(Math.max(knownSeqNo, seqNo), nanoTime);
        }
    }

    private final RoleContext context;
    private final HomeClient home;
    private final EventLoop loop;
    private final long senderId;
    private final AtomicLong requestCount = new AtomicLong();

    public CatalogChangeSender(RoleContext context, HomeClient home) {
        this.context = context;
        this.home = home;
        loop = context.loop();
        senderId = context.random().nextLong();
    }

    /**
     * A failure with a 4xx status means that {@code change} has no effect. With any other failure its outcome is unknown.
     * Cancelling the future ends the transmissions.
     */
    public CompletableFuture<CatalogResponse> sendChange(CatalogChange change, Duration timeout) {
        return sendChange(change, timeout, recordArrival(), null, () -> {});
    }

    public Arrival recordArrival() {
        return new Arrival(context.membership().getSnapshot().seqNo(), loop.getNanoTime());
    }

    /** For a request that reached its socket {@code socketDelay} ago. This node may have learned later positions meanwhile. */
    public Arrival recordArrival(Duration socketDelay) {
        return socketDelay.compareTo(MIN_SOCKET_DELAY) < 0
                ? recordArrival()
                : new Arrival(0, loop.getNanoTime() - socketDelay.toNanos());
    }

    /** For a change that the gateway has derived from a request that arrived earlier. Its {@code timeout} began then. For {@code ifMaxSeqNo}, see {@link CatalogChangeRequest}. No transmission follows while {@code authorization} throws. */
    public CompletableFuture<CatalogResponse> sendChange(
            CatalogChange change,
            Duration timeout,
            Arrival arrival,
            @Nullable Long ifMaxSeqNo,
            Runnable authorization) {
        Call call = new Call(change, timeout, arrival, ifMaxSeqNo, authorization);
        call.fetchTimestamp();
        return call.outcome;
    }

    /** One change. At most one of its calls is unsettled at a time, which orders all access to its state. */
    private final class Call {
        private final CompletableFuture<CatalogResponse> outcome = new CompletableFuture<>();
        private final UUID requestId = new UUID(senderId, requestCount.incrementAndGet());
        private final long knownSeqNo;
        private final long arrivalNanos;
        private final Map<Long, Long> leaderArrivalNanosByEpoch = new HashMap<>();
        private final CatalogChange change;
        private final @Nullable Long ifMaxSeqNo;
        private final Runnable authorization;
        private final Lane lane;
        private final Duration timeout;
        private final long deadlineNanos;
        private long callStartNanos;
        private long transmissionNanos;
        private @Nullable Long unconfirmedAfterSeqNo;

        Call(
                CatalogChange change,
                Duration timeout,
                Arrival arrival,
                @Nullable Long ifMaxSeqNo,
                Runnable authorization) {
            this.authorization = authorization;
            this.ifMaxSeqNo = ifMaxSeqNo;
            knownSeqNo = arrival.knownSeqNo();
            arrivalNanos = arrival.nanoTime();
            this.change = change;
            this.timeout = timeout;
            deadlineNanos = arrivalNanos + timeout.toNanos();
            // Small changes must not wait behind bulk writes, and large ones must not delay heartbeats.
            lane = change instanceof CreateIndexRequest
                            || change instanceof BeginRebuildRequest
                            || change instanceof UpdateDefinitionRequest
                            || change instanceof UpdateAliasesRequest
                    ? Lane.REQUEST
                    : Lane.CONTROL;
        }

        void fetchTimestamp() {
            callLeader(
                    Lane.CONTROL,
                    ClockSample.TIMESTAMP_REQUEST,
                    true,
                    response -> transmitChange(response.timestamp()),
                    this::handleFailure);
        }

        private void transmitChange(LeaderTimestamp timestamp) {
            long nowNanos = loop.getNanoTime();
            long responseDelayNanos =
                    Math.min(nowNanos - callStartNanos, loop.scaleTimeout(MAX_RESPONSE_DELAY.toNanos()));
            long leaderArrivalNanos = leaderArrivalNanosByEpoch.computeIfAbsent(
                    timestamp.epochId(), _ -> timestamp.nanoTime() + responseDelayNanos - (nowNanos - arrivalNanos));
            ClockSample sample = new ClockSample(timestamp, nowNanos);
            // A transmission that outlasts its lease, by its size or its validation, gets a longer one next.
            long leaseNanos = nowNanos - transmissionNanos + loop.scaleTimeout(WriteLease.GRACE_PERIOD.toNanos());
            var request = new CatalogChangeRequest(
                    change,
                    requestId,
                    timestamp,
                    leaderArrivalNanos,
                    sample.convertDeadline(deadlineNanos),
                    knownSeqNo,
                    unconfirmedAfterSeqNo,
                    ifMaxSeqNo,
                    sample.convertDeadline(nowNanos + leaseNanos));
            callLeader(lane, request, false, this::handleResult, failure -> {
                if (isUnavailable(failure)
                        && (unconfirmedAfterSeqNo == null || timestamp.seqNo() < unconfirmedAfterSeqNo)) {
                    unconfirmedAfterSeqNo = timestamp.seqNo();
                }
                handleFailure(failure);
            });
        }

        private void handleResult(CatalogChangeRequest.Result result) {
            if (result.response() != null) {
                outcome.complete(result.response());
            } else if (result.error() != null) {
                outcome.completeExceptionally(result.error().toException());
            } else {
                transmitChange(result.timestamp());
            }
        }

        private void handleFailure(Throwable failure) {
            if (failure.getCause() instanceof NoRouteToHostException
                    || (!isUnavailable(failure) && unconfirmedAfterSeqNo == null)) {
                outcome.completeExceptionally(failure);
            } else if (deadlineNanos - loop.getNanoTime() <= RESEND_DELAY.toNanos()) {
                outcome.completeExceptionally(
                        ApiException.unavailable("home did not confirm the change within its [timeout] of "
                                + timeout.toMillis() + " ms: " + failure.getMessage()));
            } else {
                loop.schedule(RESEND_DELAY, this::fetchTimestamp);
            }
        }

        private void authorizeTransmission() {
            authorization.run();
            transmissionNanos = loop.getNanoTime();
        }

        private <R> void callLeader(
                Lane callLane,
                Request<R> request,
                boolean idempotent,
                Consumer<R> onResponse,
                Consumer<Throwable> onFailure) {
            if (outcome.isDone()) {
                return;
            }
            callStartNanos = loop.getNanoTime();
            var _ = home.callLeader(
                            callLane,
                            request,
                            idempotent,
                            Duration.ofNanos(deadlineNanos - callStartNanos),
                            this::authorizeTransmission)
                    .whenComplete((response, failure) -> {
                        if (failure == null) {
                            onResponse.accept(response);
                        } else {
                            onFailure.accept(Futures.unwrapFailure(failure));
                        }
                    });
        }
    }

    private static boolean isUnavailable(Throwable failure) {
        return failure instanceof ApiException error && error.getStatus() == 503;
    }
}
