package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tidemark.core.ApiError;
import org.jspecify.annotations.Nullable;

/**
 * The result of one write.
 *
 * @param version the document's version afterwards; 0 if {@code FAILED}
 * @param seqNo the position of the record, or for {@code NOOP} and {@code SKIPPED} that of the unchanged document; 0 if {@code FAILED}
 * @param error present exactly if {@code FAILED}. With a 4xx status the write is not saved.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record WriteResult(
        Outcome outcome, long version, long seqNo, @Nullable ApiError error) {
    /** Only for a {@link WriteRequest#coalesced} request, whose sender repeats the operation alone. */
    public static final WriteResult SEPARATE_REQUEST_REQUIRED = ofFailure(new ApiError(
            429, "separate_request_required_exception", "the write is too expensive for a coalesced request"));

    /** Except for {@code FAILED} and {@code SKIPPED}, the lower-case name is the API's {@code result}. */
    public enum Outcome {
        CREATED,
        UPDATED,
        DELETED,
        NOT_FOUND,
        NOOP,
        FAILED,
        /** A no-op by {@code skip_writes_to_deleted}. Before cluster version 0.4 it is a {@code NOOP}. */
        SKIPPED
    }

    public static WriteResult ofFailure(ApiError error) {
        return new WriteResult(Outcome.FAILED, 0, 0, error);
    }

    public int getHttpStatus() {
        if (error != null) {
            return error.status();
        }
        return switch (outcome) {
            case CREATED -> 201;
            case NOT_FOUND -> 404;
            default -> 200;
        };
    }
}
