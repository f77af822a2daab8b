package dev.tidemark.gateway.read;

/** No replica could answer a shard at this read point. The read is attempted again at a newer one. */
final class ReplicaUnavailableException extends RuntimeException {
    ReplicaUnavailableException(String message) {
        super(message, null, false, false);
    }
}
