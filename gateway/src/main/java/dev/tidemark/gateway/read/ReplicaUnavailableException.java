package dev.tidemark.gateway.read;

/** No replica could answer a shard at this read point. The read is attempted again at a newer one. */
public final class ReplicaUnavailableException extends RuntimeException {
    public ReplicaUnavailableException(String message) {
        super(message, null, false, false);
    }
}
