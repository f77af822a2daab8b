package dev.tidemark.protocol.home;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexCondition;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@code operations} in order. Status 429 for the whole request means that this transmission executed none.
 *
 * @param tickRequested whether the next tick should follow the operations without waiting for the tick interval
 * @param coalesced whether the operations are single writes of different clients. One that would make the others wait for its
 *     analysis then gets {@link WriteResult#SEPARATE_REQUEST_REQUIRED}.
 * @param delivery set by {@link WriteSender}; without it, the leader executes nothing and returns its timestamp
 * @param indexCondition an operation fails unless this holds at its position.
 * @param lowPriority whether the priority is {@link WritePriority#LOW}.
 * @param precedingPosition the last write of the earlier parts of the same client request. A leader whose history lacks it answers 412, so the
 *     last position of all parts implies the others.
 * @param cancelledRequestId an earlier request, whose operations get 429 unless they have been sequenced.
 * @param lease set by {@link WriteSender}. Without it, only the deadline limits the operations.
 * @param renewal of the leases of earlier requests.
 */
public record WriteRequest(
        List<WriteOperation> operations,
        boolean tickRequested,
        boolean coalesced,
        @Nullable WriteDelivery delivery,
        @Nullable IndexCondition indexCondition,
        boolean lowPriority,
        History.@Nullable Position precedingPosition,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable UUID cancelledRequestId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable WriteLease lease,
        @JsonInclude(JsonInclude.Include.NON_NULL) WriteLease.@Nullable Renewal renewal)
        implements Request<WriteResponse>, HomeClient.Resendable {
    public WriteRequest(List<WriteOperation> operations) {
        this(operations, false);
    }

    public WriteRequest(List<WriteOperation> operations, boolean tickRequested) {
        this(operations, tickRequested, false, null);
    }

    public WriteRequest(
            List<WriteOperation> operations,
            boolean tickRequested,
            boolean coalesced,
            @Nullable WriteDelivery delivery) {
        this(operations, tickRequested, coalesced, delivery, null, false, null, null, null, null);
    }

    static WriteRequest createCancellation(UUID requestId) {
        return new WriteRequest(List.of(), false, false, null, null, false, null, requestId, null, null);
    }

    static WriteRequest createRenewal(WriteLease.Renewal renewal) {
        return new WriteRequest(List.of(), false, false, null, null, false, null, null, null, renewal);
    }

    public WriteRequest withIndexCondition(IndexCondition newCondition) {
        return new WriteRequest(
                operations,
                tickRequested,
                coalesced,
                delivery,
                newCondition,
                lowPriority,
                precedingPosition,
                cancelledRequestId,
                lease,
                renewal);
    }

    public WriteRequest withDelivery(WriteDelivery newDelivery) {
        return withDelivery(newDelivery, lease);
    }

    WriteRequest withDelivery(WriteDelivery newDelivery, @Nullable WriteLease newLease) {
        return new WriteRequest(
                operations,
                tickRequested,
                coalesced,
                newDelivery,
                indexCondition,
                lowPriority,
                precedingPosition,
                cancelledRequestId,
                newLease,
                renewal);
    }

    public WriteRequest withPriority(WritePriority priority) {
        return new WriteRequest(
                operations,
                tickRequested,
                coalesced,
                delivery,
                indexCondition,
                priority == WritePriority.LOW,
                precedingPosition,
                cancelledRequestId,
                lease,
                renewal);
    }

    public WriteRequest withPrecedingPosition(History.Position position) {
        return new WriteRequest(
                operations,
                tickRequested,
                coalesced,
                delivery,
                indexCondition,
                lowPriority,
                position.seqNo() == 0 ? null : position,
                cancelledRequestId,
                lease,
                renewal);
    }

    @JsonIgnore
    public WritePriority getPriority() {
        return lowPriority ? WritePriority.LOW : WritePriority.NORMAL;
    }

    @Override
    public Class<WriteResponse> getResponseType() {
        return WriteResponse.class;
    }
}
