package dev.tidemark.core;

import org.jspecify.annotations.Nullable;

/** A failure that reaches the client as an OpenSearch error envelope. It crosses the transport unchanged. */
public final class ApiException extends RuntimeException {
    private final int status;
    private final String type;

    public ApiException(int status, String type, String reason) {
        this(status, type, reason, null);
    }

    public ApiException(int status, String type, String reason, @Nullable Throwable cause) {
        super(reason, cause, false, false);
        this.status = status;
        this.type = type;
    }

    public static ApiException illegalArgument(String reason) {
        return new ApiException(400, "illegal_argument_exception", reason);
    }

    public static ApiException indexNotFound(String indexName) {
        return new ApiException(404, "index_not_found_exception", "no such index [" + indexName + "]");
    }

    /** Status 429: the request was not executed. */
    public static ApiException rejected(String reason) {
        return new ApiException(429, "rejected_execution_exception", reason);
    }

    /** Status 503: a read cannot be answered, or the outcome of a write is unknown. */
    public static ApiException unavailable(String reason) {
        return new ApiException(503, "unavailable_exception", reason);
    }

    public int getStatus() {
        return status;
    }

    public String getType() {
        return type;
    }

    public String getReason() {
        return String.valueOf(getMessage());
    }

    public ApiError toError() {
        return new ApiError(status, type, getReason());
    }
}
