package dev.tidemark.transport;

import dev.tidemark.core.ApiError;
import dev.tidemark.core.settings.TransportSettings;

/** A request got no response. */
public final class CallException extends RuntimeException {
    /** What a node sends in place of a response for which its queue has no room. */
    public static final ApiError RESPONSE_DROPPED = new ApiError(
            503,
            "response_dropped_exception",
            "the response was dropped, because the queue to this node is at ["
                    + TransportSettings.MAX_OUTBOUND_BYTES.key() + "]");

    private final boolean possiblyDelivered;

    public CallException(String message, boolean possiblyDelivered) {
        super(message, null, false, false);
        this.possiblyDelivered = possiblyDelivered;
    }

    /** Returns false only if no handler received the request, so that sending it again cannot execute it twice. */
    public boolean isPossiblyDelivered() {
        return possiblyDelivered;
    }

    /** Returns whether the request was executed, and its response met a full queue. */
    public boolean isResponseDropped() {
        return RESPONSE_DROPPED.reason().equals(getMessage());
    }
}
