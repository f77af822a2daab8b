package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteOperation;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One write of an HTTP request. Its body is a range of the request's body.
 *
 * @param id null only together with {@code error}
 * @param error why the gateway refuses the item, or null if it goes to home
 */
record WriteItem(
        WriteOperation.Type type,
        String indexName,
        @Nullable String id,
        @Nullable WriteCondition condition,
        int bodyStart,
        int bodyEnd,
        @Nullable ApiError error) {

    int getBodyLength() {
        return bodyEnd - bodyStart;
    }

    WriteOperation toOperation(byte[] requestBody) {
        byte[] body = getBodyLength() == requestBody.length
                ? requestBody
                : Arrays.copyOfRange(requestBody, bodyStart, bodyEnd);
        return new WriteOperation(type, indexName, Objects.requireNonNull(id), body, condition);
    }
}
