package dev.tidemark.protocol.home;

import dev.tidemark.transport.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@code operations} in order. Status 429 for the whole request means that this transmission executed none.
 *
 * @param tickRequested whether the next tick should follow the operations without waiting for the tick interval
 * @param coalesced whether the operations are single writes of different clients. One that would make the others wait for its
 *     analysis then gets {@link WriteResult#SEPARATE_REQUEST_REQUIRED}. A leader of release 0.2.0 ignores this.
 * @param delivery set by {@link WriteSender}; without it, the leader executes nothing and returns its timestamp
 */
public record WriteRequest(
        List<WriteOperation> operations,
        boolean tickRequested,
        boolean coalesced,
        @Nullable WriteDelivery delivery) implements Request<WriteResponse>, HomeClient.Resendable {
    public WriteRequest(List<WriteOperation> operations) {
        this(operations, false);
    }

    public WriteRequest(List<WriteOperation> operations, boolean tickRequested) {
        this(operations, tickRequested, false, null);
    }

    public WriteRequest withDelivery(WriteDelivery newDelivery) {
        return new WriteRequest(operations, tickRequested, coalesced, newDelivery);
    }

    @Override
    public Class<WriteResponse> getResponseType() {
        return WriteResponse.class;
    }
}
