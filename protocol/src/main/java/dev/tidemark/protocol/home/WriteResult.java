package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.core.ApiError;
import dev.tidemark.core.catalog.History;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one write.
 *
 * @param version the document's version afterwards; 0 if {@code FAILED}
 * @param seqNo the position of the record, or for {@code NOOP} and {@code SKIPPED} that of the unchanged document; 0 if {@code FAILED}
 * @param error present exactly if {@code FAILED}. With a 4xx status the write is not saved.
 * @param epochId the epoch of the leader that returned this result, or 0. It is not serialized: {@link WriteSender} sets it.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record WriteResult(
        Outcome outcome,
        long version,
        long seqNo,
        @Nullable ApiError error,
        @JsonIgnore long epochId) {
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

    @JsonCreator
    public WriteResult(
            @JsonProperty("outcome") Outcome outcome,
            @JsonProperty("version") long version,
            @JsonProperty("seqNo") long seqNo,
            @JsonProperty("error") @Nullable ApiError error) {
        this(outcome, version, seqNo, error, 0);
    }

    /** Returns a failure unchanged, because it has no position. */
    WriteResult withEpochId(long newEpochId) {
        return error == null ? new WriteResult(outcome, version, seqNo, null, newEpochId) : this;
    }

    public static WriteResult ofFailure(ApiError error) {
        return new WriteResult(Outcome.FAILED, 0, 0, error);
    }

    /** Returns the highest position of {@code results}, or {@link History.Position#NONE}. */
    public static History.Position findLastPosition(List<WriteResult> results) {
        return results.stream()
                .max(Comparator.comparingLong(WriteResult::seqNo))
                .map(result -> new History.Position(result.seqNo, result.epochId))
                .orElse(History.Position.NONE);
    }

    /** Returns whether the write has added a record to the log. */
    public boolean hasRecord() {
        return switch (outcome) {
            case CREATED, UPDATED, DELETED, NOT_FOUND -> true;
            case NOOP, SKIPPED, FAILED -> false;
        };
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
