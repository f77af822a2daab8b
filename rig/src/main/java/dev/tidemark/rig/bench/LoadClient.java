package dev.tidemark.rig.bench;

import dev.tidemark.tools.client.RequestFailedException;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the measured requests of one kind to one region, with the timeouts and retries of {@code options}. Thread-safe.
 *
 * @param idempotent false for writes, of which only one that has certainly taken no position is repeated
 */
record LoadClient(RestTarget target, ClientOptions options, Recorder recorder, String requestKind, boolean idempotent) {
    /** Completes as {@link RestTarget#send} does for the last attempt. */
    CompletableFuture<RestResponse> sendRequest(RestRequest request, long scheduledNanos) {
        RestRequest timedRequest = options.reconnects ? request.withTimeout(options.clientTimeout) : request;
        CompletableFuture<RestResponse> result = new CompletableFuture<>();
        sendAttempt(timedRequest, scheduledNanos, scheduledNanos, options.getRetryCount(), result);
        return result;
    }

    private void sendAttempt(
            RestRequest request,
            long scheduledNanos,
            long startNanos,
            int remainingRetryCount,
            CompletableFuture<RestResponse> result) {
        target.send(request, startNanos).whenComplete((response, failure) -> {
            if (remainingRetryCount > 0 && isRetryable(response, failure)) {
                recorder.addCount(Series.RETRY + requestKind, scheduledNanos, 1);
                sendAttempt(request, scheduledNanos, System.nanoTime(), remainingRetryCount - 1, result);
            } else if (failure != null) {
                result.completeExceptionally(failure);
            } else {
                result.complete(response);
            }
        });
    }

    private boolean isRetryable(@Nullable RestResponse response, @Nullable Throwable failure) {
        if (response == null) {
            return failure instanceof RequestFailedException failed && (idempotent || !failed.isOutcomeUnknown());
        }
        return idempotent ? RestTarget.isRetryable(response.status()) : response.status() == 429;
    }
}
