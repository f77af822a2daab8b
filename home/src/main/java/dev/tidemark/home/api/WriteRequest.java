package dev.tidemark.home.api;

import dev.tidemark.transport.Request;
import java.util.List;

/** Executes {@code operations} in order. Not idempotent. Status 429 for the whole request means that none was executed. */
public record WriteRequest(List<WriteOperation> operations) implements Request<WriteResponse> {
    @Override
    public Class<WriteResponse> getResponseType() {
        return WriteResponse.class;
    }
}
