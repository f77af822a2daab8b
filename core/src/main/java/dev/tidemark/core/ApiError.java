package dev.tidemark.core;

/** The serializable form of an {@link ApiException}. */
public record ApiError(int status, String type, String reason) {
    public ApiException toException() {
        return new ApiException(status, type, reason);
    }
}
