package dev.tidemark.protocol.home;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.protocol.home.WriteDelivery.Attempt;
import dev.tidemark.protocol.home.WriteFlow.Admission;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.net.NoRouteToHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends write requests to home, and sends each again until its outcome is known or its timeout ends. Home executes an
 * operation at most once, only before that timeout ends, and only under a current {@link WriteLease}. Thread-safe.
 */
public final class WriteSender {
    private static final Duration RESEND_DELAY = Duration.ofMillis(25);

    /** A deadline loses 1% of the sample's age, and no refresh succeeds on a route that is slower than its timeout. */
    private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(30);

    private static final String OVERLOAD_ERROR_TYPE = ApiException.rejected("").getType();

    private final HomeClient home;
    private final EventLoop loop;
    private final long senderId;
    private final LeaderClock clock;
    private final LeaseIssuer leases;
    private final AtomicLong requestCount = new AtomicLong();

    public WriteSender(RoleContext context, HomeClient home) {
        this.home = home;
        loop = context.loop();
        senderId = context.random().nextLong();
        clock = new LeaderClock(home, loop);
        leases = new LeaseIssuer(home, loop, senderId, clock);
    }

    /**
     * Returns one result for each operation. A failure with a 4xx status, of the future or of a result, means that the
     * operations are not saved. With any other failure their outcome is unknown.
     */
    public CompletableFuture<List<WriteResult>> sendRequest(WriteRequest request, Duration timeout) {
        return sendRequest(request, timeout, loop.getNanoTime(), List.of(), () -> {});
    }

    /**
     * As {@link #sendRequest(WriteRequest, Duration)}, with a {@code timeout} that began at {@code startNanos}. It reports to {@code tickets}
     * whether the request had to wait. No transmission follows once {@code authorization} throws an {@link ApiException} of a 4xx status.
     */
    public CompletableFuture<List<WriteResult>> sendRequest(
            WriteRequest request,
            Duration timeout,
            long startNanos,
            List<WriteClassifier.Ticket> tickets,
            WriteAuthorization authorization) {
        Call call = new Call(request, timeout, startNanos, tickets, authorization);
        long requestNumber = call.requestId.getLeastSignificantBits();
        leases.addRequest(requestNumber, authorization);
        var _ = call.results.whenComplete((_, _) -> leases.removeRequest(requestNumber));
        call.startAttempt();
        return call.results;
    }

    /** Returns whether {@code error} refuses a write for lack of capacity. A write hold has the same status. */
    public static boolean isOverloadError(@Nullable ApiError error) {
        return error != null && error.type().equals(OVERLOAD_ERROR_TYPE);
    }

    /** One request. At most one of its transmissions is unsettled at a time, which orders all access to its state. */
    private final class Call {
        private final CompletableFuture<List<WriteResult>> results = new CompletableFuture<>();
        private final UUID requestId = new UUID(senderId, requestCount.incrementAndGet());
        private final List<Attempt> unconfirmedAttempts = new ArrayList<>();
        private final WriteRequest request;
        private final Duration timeout;
        private final long deadlineNanos;
        private final List<WriteClassifier.Ticket> tickets;
        private final WriteAuthorization authorization;
        private boolean unauthorized;

        Call(
                WriteRequest request,
                Duration timeout,
                long startNanos,
                List<WriteClassifier.Ticket> tickets,
                WriteAuthorization authorization) {
            this.authorization = authorization;
            this.tickets = tickets;
            this.request = request;
            this.timeout = timeout;
            deadlineNanos = startNanos + timeout.toNanos();
        }

        void startAttempt() {
            ClockSample sample = clock.findSample();
            if (sample == null || loop.getNanoTime() - sample.receivedNanos() > MAX_SAMPLE_AGE.toNanos()) {
                callLeader(ClockSample.TIMESTAMP_REQUEST);
            } else {
                sendAttempt(sample);
            }
        }

        private void sendAttempt(ClockSample sample) {
            // A leader recognizes duplicates until the deadline, so all transmissions to it must have the same one.
            Attempt attempt = unconfirmedAttempts.stream()
                    .filter(earlier -> earlier.epochId() == sample.timestamp().epochId())
                    .findAny()
                    .orElseGet(() -> new Attempt(
                            sample.timestamp().epochId(),
                            sample.timestamp().seqNo(),
                            sample.convertDeadline(deadlineNanos)));
            callLeader(request.withDelivery(
                    new WriteDelivery(requestId, attempt, List.copyOf(unconfirmedAttempts)),
                    leases.createRequestLease(sample, deadlineNanos - timeout.toNanos(), authorization)));
            leases.maybeStartPolls(sample);
        }

        private void callLeader(WriteRequest transmission) {
            Duration remaining = Duration.ofNanos(deadlineNanos - loop.getNanoTime());
            var _ = home.callLeader(Lane.REQUEST, transmission, false, remaining, this::authorizeTransmission)
                    .whenComplete((response, failure) -> {
                        try {
                            if (failure == null) {
                                handleResponse(response);
                            } else {
                                handleFailure(transmission.delivery(), Futures.unwrapFailure(failure));
                            }
                        } catch (RuntimeException | Error e) {
                            failRequest(e);
                        }
                    });
        }

        private void handleResponse(WriteResponse response) {
            ClockSample sample = clock.recordSample(response);
            if (response.results().size() < request.operations().size()) {
                sendAttempt(sample);
                return;
            }
            long epochId = sample.timestamp().epochId();
            recordAdmission(response.queued() ? Admission.QUEUED : Admission.IMMEDIATE);
            results.complete(response.results().stream()
                    .map(result -> result.withEpochId(epochId))
                    .toList());
        }

        private void authorizeTransmission() {
            unauthorized = true;
            authorization.authorizeRequest();
            unauthorized = false;
        }

        private void recordAdmission(Admission admission) {
            tickets.forEach(ticket -> ticket.recordAdmission(admission));
        }

        private void failRequest(Throwable failure) {
            recordAdmission(
                    failure instanceof ApiException error && isOverloadError(error.toError())
                            ? Admission.REFUSED
                            : Admission.UNKNOWN);
            results.completeExceptionally(failure);
        }

        private void handleFailure(@Nullable WriteDelivery delivery, Throwable failure) {
            if (!(failure instanceof ApiException error)) {
                failRequest(failure);
            } else if (error.getCause() instanceof NoRouteToHostException
                    || (error.getStatus() != 503 && unconfirmedAttempts.isEmpty())) {
                failRequest(error);
            } else if (unauthorized) {
                failRequest(ApiException.unavailable(
                        "home did not confirm the write, which is not sent again: " + error.getReason()));
            } else if (deadlineNanos - loop.getNanoTime() <= RESEND_DELAY.toNanos()) {
                failRequest(ApiException.unavailable("home did not confirm the write within its [timeout] of "
                        + timeout.toMillis() + " ms: " + error.getReason()));
            } else {
                if (delivery != null && !unconfirmedAttempts.contains(delivery.attempt())) {
                    unconfirmedAttempts.add(delivery.attempt());
                }
                // The leader has probably changed, and the next one would decline whole requests for the old epoch.
                clock.discardSample();
                loop.schedule(RESEND_DELAY, this::startAttempt);
            }
        }
    }
}
