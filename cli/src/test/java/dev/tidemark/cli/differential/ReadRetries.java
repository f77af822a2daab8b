package dev.tidemark.cli.differential;

import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Repeats a read that got 429, as a whole or in an item: on a busy machine, an index node sheds reads that have queued. */
final class ReadRetries {
    private static final int MAX_RETRY_COUNT = 30;

    private ReadRetries() {}

    /** Sends a write only once. */
    static RestResponse executeRequest(RestTarget target, RestRequest request) {
        boolean isRead =
                request.method().equals("GET") || request.path().matches(".*/_(m?search|count|mget|explain).*");
        try {
            for (int attempt = 0; ; attempt++) {
                RestResponse response = target.execute(request);
                if (!isRead
                        || attempt == MAX_RETRY_COUNT
                        || !new String(response.body(), StandardCharsets.UTF_8)
                                .contains("rejected_execution_exception")) {
                    return response;
                }
                RestTarget.sleepBeforeRetry(attempt);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
