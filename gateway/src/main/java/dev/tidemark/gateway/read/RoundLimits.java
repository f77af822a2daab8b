package dev.tidemark.gateway.read;

/** Bounds the time and the memory of a round of calls. A method fails the round by throwing an {@code ApiException}. */
public interface RoundLimits<R> {
    static <R> RoundLimits<R> createUnlimited() {
        return new RoundLimits<>() {};
    }

    /** Runs periodically while a round is overdue. */
    default void checkDeadline() {}

    /** Runs when {@code response} arrives, before the round keeps it. */
    default void reserveResponse(R response) {}
}
