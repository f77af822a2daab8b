package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.UUID;

/**
 * Identifies one transmission of a {@link WriteRequest}, so that home executes each operation at most once, and none
 * after its deadline. {@code models/write_resend.pml} checks the protocol.
 *
 * @param requestId the same in all transmissions of the request. Its halves are the sender's id and its count of requests.
 * @param unconfirmedAttempts the earlier attempts whose outcome the sender does not know; at most one for each epoch
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record WriteDelivery(UUID requestId, Attempt attempt, List<Attempt> unconfirmedAttempts) {
    /**
     * Lets only the leader of {@code epochId} sequence operations, until its clock passes {@code deadlineNanos}. Their
     * records follow {@code afterSeqNo}.
     */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Attempt(long epochId, long afterSeqNo, long deadlineNanos) {
        public boolean isExpired(long leaderNanoTime) {
            return leaderNanoTime - deadlineNanos >= 0;
        }
    }
}
