package dev.tidemark.tools.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.core.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The outcome of a single write or of one bulk item.
 *
 * @param status the HTTP status, {@link #NOT_SENT} or {@link #NO_RESPONSE}
 * @param seqNo -1 if the write changed nothing or its outcome is unknown
 * @param error empty for a write that succeeded
 * @param noopSeqNo for a no-op, the position of the state that it left unchanged; otherwise -1
 */
public record WriteResult(int status, long seqNo, long version, String error, long noopSeqNo) {
    public static final int NOT_SENT = -1;
    public static final int NO_RESPONSE = -2;

    private record Item(
            @Nullable Integer status,
            @JsonProperty("_seq_no") @Nullable Long seqNo,
            @JsonProperty("_version") @Nullable Long version,
            @Nullable String result,
            @Nullable JsonNode error) {}

    private record Bulk(@Nullable List<Map<String, Item>> items) {}

    public WriteResult(int status, long seqNo, long version, String error) {
        this(status, seqNo, version, error, -1);
    }

    public boolean isSaved() {
        return seqNo >= 0;
    }

    public boolean isOutcomeUnknown() {
        return !isSaved() && (status == NO_RESPONSE || status >= 500);
    }

    /** Returns whether the write failed for a reason that may pass: no response, overload or unavailability. */
    public boolean isRetryable() {
        return status < 0 || RestTarget.isRetryable(status);
    }

    /** Returns the status of a request that failed with {@link RequestFailedException}. */
    public static int getFailureStatus(Throwable failure) {
        return failure instanceof RequestFailedException failed && !failed.isOutcomeUnknown() ? NOT_SENT : NO_RESPONSE;
    }

    public static List<WriteResult> createFailures(Throwable failure, int writeCount) {
        String error = String.valueOf(failure.getMessage());
        return Collections.nCopies(writeCount, new WriteResult(getFailureStatus(failure), -1, 0, error));
    }

    /** Returns exactly {@code writeCount} results. A response that cannot be parsed leaves every outcome unknown. */
    public static List<WriteResult> parseResponse(RestResponse response, boolean bulk, int writeCount) {
        if (bulk && !response.isSuccessful()) {
            return Collections.nCopies(writeCount, new WriteResult(response.status(), -1, 0, response.describe()));
        }
        List<WriteResult> results = new ArrayList<>(writeCount);
        try {
            if (bulk) {
                List<Map<String, Item>> items =
                        Json.MAPPER.readValue(response.body(), Bulk.class).items();
                if (items != null) {
                    items.forEach(entry -> entry.values().forEach(item -> results.add(toResult(item, NO_RESPONSE))));
                }
            } else {
                results.add(toResult(Json.MAPPER.readValue(response.body(), Item.class), response.status()));
            }
        } catch (JacksonException e) {
            results.clear();
        }
        return results.size() == writeCount
                ? results
                : Collections.nCopies(writeCount, new WriteResult(NO_RESPONSE, -1, 0, response.describe()));
    }

    private static WriteResult toResult(Item item, int defaultStatus) {
        // A no-op repeats the _seq_no of an earlier write.
        boolean isNoop = "noop".equals(item.result());
        return new WriteResult(
                item.status() == null ? defaultStatus : item.status(),
                item.seqNo() == null || isNoop ? -1 : item.seqNo(),
                item.version() == null ? 0 : item.version(),
                item.error() == null ? "" : RestResponse.describeError(item.error()),
                item.seqNo() != null && isNoop ? item.seqNo() : -1);
    }
}
