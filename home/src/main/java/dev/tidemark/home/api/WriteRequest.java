package dev.tidemark.home.api;

import dev.tidemark.transport.Request;
import java.util.List;

/**
 * Executes {@code operations} in order. Not idempotent. Status 429 for the whole request means that none was executed.
 *
 * @param tickRequested whether the next tick should follow the operations without waiting for the tick interval
 */
public record WriteRequest(List<WriteOperation> operations, boolean tickRequested) implements Request<WriteResponse> {
    public WriteRequest(List<WriteOperation> operations) {
        this(operations, false);
    }

    @Override
    public Class<WriteResponse> getResponseType() {
        return WriteResponse.class;
    }
}
