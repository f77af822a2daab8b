package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.core.ApiError;
import dev.tidemark.transport.Request;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One transmission of a {@link CatalogChange}. Its times are on the clock of the leader that issued {@code timestamp}.
 *
 * @param requestId the same in all transmissions of the change
 * @param timestamp read after the client's request arrived at the gateway. Only its leader executes the change, and only
 *     until it has executed one with a later timestamp.
 * @param arrivalNanos when the client's request arrived at the gateway
 * @param knownSeqNo a position that was committed before that arrival, or by a pipelined change of the same index before this one; or 0
 * @param unconfirmedAfterSeqNo a position before the records of all earlier transmissions whose outcome is unknown; null if
 *     there is no such transmission
 * @param ifMaxSeqNo the change fails if an index that it deletes, or takes an alias from, may have been written after this position
 * @param leaseDeadlineNanos after it, the sender must check the client's key again, so this transmission is not executed. Null from release 0.4.0.
 */
public record CatalogChangeRequest(
        @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) CatalogChange change,
        UUID requestId,
        LeaderTimestamp timestamp,
        long arrivalNanos,
        long deadlineNanos,
        long knownSeqNo,
        @Nullable Long unconfirmedAfterSeqNo,
        @Nullable Long ifMaxSeqNo,
        @Nullable Long leaseDeadlineNanos)
        implements Request<CatalogChangeRequest.Result>, HomeClient.Resendable {
    /**
     * The final outcome, in {@code response} or {@code error}. With neither, this transmission was not executed, and the
     * sender may repeat it under {@code timestamp}.
     */
    public record Result(
            @Nullable CatalogResponse response, @Nullable ApiError error, LeaderTimestamp timestamp) {}

    @Override
    public Class<Result> getResponseType() {
        return Result.class;
    }
}
