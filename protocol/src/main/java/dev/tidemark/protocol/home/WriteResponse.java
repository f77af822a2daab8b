package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link WriteRequest}.
 *
 * @param results one for each operation, in the same order; none if the request was not addressed to the epoch of
 *     {@code timestamp}, and so was not executed
 * @param queued whether requests of its priority waited for admission while it was pending
 * @param demandedRequestNumbers the sender's requests that wait for a renewal, in the response to {@link WriteLease.Renewal#awaitsDemand}
 */
public record WriteResponse(
        List<WriteResult> results,
        LeaderTimestamp timestamp,
        boolean queued,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> demandedRequestNumbers) {
    public WriteResponse(List<WriteResult> results, LeaderTimestamp timestamp, boolean queued) {
        this(results, timestamp, queued, null);
    }

    public WriteResponse(List<WriteResult> results, LeaderTimestamp timestamp) {
        this(results, timestamp, false);
    }
}
