package dev.tidemark.gateway.search;

import dev.tidemark.gateway.read.ReadPoint;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP response to a read that obtained a read point.
 *
 * @param generation the generation that answered; 0 if the index does not exist
 * @param remainingTime what is left of the timeout of a single search
 */
public record ReadResponse(
        int status,
        byte[] body,
        ReadPoint point,
        long generation,
        @Nullable String indexName,
        @Nullable Duration remainingTime) {
    public ReadResponse(int status, byte[] body, ReadPoint point, long generation) {
        this(status, body, point, generation, null, null);
    }

    ReadResponse withRemainingTime(@Nullable Duration time) {
        return new ReadResponse(status, body, point, generation, indexName, time);
    }
}
