package dev.tidemark.protocol.home;

import java.util.List;

/**
 * The answer to a {@link WriteRequest}.
 *
 * @param results one for each operation, in the same order; none if the request was not addressed to the epoch of
 *     {@code timestamp}, and so was not executed
 * @param ordersCatalogChanges whether the leader accepts a {@link CatalogChangeRequest}; false from release 0.2.0
 */
public record WriteResponse(List<WriteResult> results, LeaderTimestamp timestamp, boolean ordersCatalogChanges) {
    public WriteResponse(List<WriteResult> results, LeaderTimestamp timestamp) {
        this(results, timestamp, true);
    }
}
