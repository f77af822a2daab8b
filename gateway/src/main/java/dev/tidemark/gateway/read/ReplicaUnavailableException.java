package dev.tidemark.gateway.read;

import dev.tidemark.core.ApiException;

/** No replica could answer a shard at this read point. The read is attempted again at a newer one. */
public final class ReplicaUnavailableException extends RuntimeException {
    public ReplicaUnavailableException(String message) {
        super(message, null, false, false);
    }

    ApiException toApiException(long watermark) {
        return new ApiException(
                503,
                "no_shard_available_action_exception",
                "no replica can answer at watermark " + watermark + ": " + getMessage());
    }
}
