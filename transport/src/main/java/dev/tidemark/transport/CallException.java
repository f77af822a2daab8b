package dev.tidemark.transport;

/** A request got no response. */
public final class CallException extends RuntimeException {
    private final boolean possiblyDelivered;

    public CallException(String message, boolean possiblyDelivered) {
        super(message, null, false, false);
        this.possiblyDelivered = possiblyDelivered;
    }

    /** Returns false only if no handler received the request, so that sending it again cannot execute it twice. */
    public boolean isPossiblyDelivered() {
        return possiblyDelivered;
    }
}
