package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.gateway.http.RequestArrival;
import dev.tidemark.gateway.http.RestRequest;
import dev.tidemark.protocol.home.WriteAuthorization;
import dev.tidemark.protocol.home.WritePriority;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that apply to a whole write request.
 *
 * @param priority null if the gateway chooses it
 * @param lowPriorityShare the request's {@link RestRequest#reserveLowPriorityShare}
 * @param startNanos when {@code timeout} began, on the clock of the gateway's loop
 * @param credentials the header {@code Authorization}. Writes with the same one can share a request.
 * @param authorization throws a 4xx status once the request's key is revoked, or its client has abandoned it
 */
record WriteOptions(
        Refresh refresh,
        Duration timeout,
        @Nullable WritePriority priority,
        Supplier<Runnable> lowPriorityShare,
        long startNanos,
        String credentials,
        WriteAuthorization authorization) {
    /** The value of the {@code refresh} parameter. Both kinds of refresh wait for the next read point. */
    enum Refresh {
        FALSE,
        TRUE,
        WAIT_FOR;

        static Refresh parse(String text) {
            return switch (text) {
                case "false" -> FALSE;
                case "", "true" -> TRUE;
                case "wait_for" -> WAIT_FOR;
                default -> throw new IllegalArgumentException("expected [true], [false] or [wait_for]");
            };
        }
    }

    static WriteOptions parseOptions(RestRequest request, Duration defaultTimeout, long nowNanos) {
        RequestArrival arrival = request.getArrival();
        return new WriteOptions(
                request.getParameter("refresh", Refresh::parse, Refresh.FALSE),
                request.getDuration("timeout", defaultTimeout),
                request.getParameters().containsKey("priority")
                        ? request.getParameter("priority", WritePriority::parseName, WritePriority.NORMAL)
                        : null,
                request::reserveLowPriorityShare,
                arrival.isDelayed() ? nowNanos - arrival.readDelay().toNanos() : nowNanos,
                Objects.requireNonNullElse(request.findHeader("Authorization"), ""),
                new ClientAuthorization(request));
    }

    private record ClientAuthorization(RestRequest request) implements WriteAuthorization {
        /** A client may close its connection right after a request, without abandoning it. */
        @Override
        public void authorizeRequest() {
            request.authorizeRequest();
            if (request.isDisconnected() && request.getArrival().isDelayed()) {
                throw ApiException.rejected("the connection is closed");
            }
        }

        @Override
        public boolean isAwaited() {
            return !request.isDisconnected();
        }

        @Override
        public CompletableFuture<Void> pollConnections() {
            return request.pollConnection();
        }
    }

    WriteOptions withDefaultPriority(WritePriority defaultPriority) {
        return priority == null
                ? new WriteOptions(
                        refresh, timeout, defaultPriority, lowPriorityShare, startNanos, credentials, authorization)
                : this;
    }

    WriteOptions withStartNanos(long newStartNanos) {
        return new WriteOptions(
                refresh, timeout, priority, lowPriorityShare, newStartNanos, credentials, authorization);
    }

    WriteOptions withAuthorization(WriteAuthorization newAuthorization) {
        return new WriteOptions(
                refresh, timeout, priority, lowPriorityShare, startNanos, credentials, newAuthorization);
    }

    /** Returns the options of the next part of a bulk. Its {@code timeout} begins with the end of this one, if a pause has outlasted that. */
    WriteOptions startNextPart(long nowNanos) {
        return withStartNanos(startNanos + Math.min(nowNanos - startNanos, timeout.toNanos()));
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - startNanos >= timeout.toNanos();
    }

    ApiException createExpiryFailure() {
        return ApiException.rejected("the write was not sent to home within its [timeout] of " + timeout.toMillis()
                + " ms, and is not saved");
    }

    /** Returns whether the request asks home for a tick. */
    boolean forcesRefresh() {
        return refresh == Refresh.TRUE;
    }
}
