package dev.tidemark.tools.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Sends a bulk and repeats the items that were throttled or whose outcome is unknown. Thread-safe. */
public record BulkWriter(RestTarget target, Duration retryTimeout) {
    public interface ResultConsumer<T> {
        /** {@code maybeRepeated} is true if an earlier attempt at this item may have been saved. */
        void accept(T item, WriteResult result, boolean maybeRepeated) throws IOException;
    }

    /**
     * Blocks until every item has a final result. Items must be idempotent.
     *
     * @throws IOException if no item gets a final result for {@code retryTimeout}
     */
    public <T> void writeItems(List<T> items, Function<List<T>, RestRequest> encoder, ResultConsumer<T> consumer)
            throws IOException {
        List<T> remaining = items;
        boolean maybeRepeated = false;
        long progressNanos = System.nanoTime();
        for (int attempt = 0; !remaining.isEmpty(); attempt++) {
            List<WriteResult> results = sendBulk(encoder.apply(remaining), remaining.size());
            List<T> retries = new ArrayList<>();
            String lastError = "";
            for (int index = 0; index < results.size(); index++) {
                WriteResult result = results.get(index);
                if (result.isRetryable()) {
                    retries.add(remaining.get(index));
                    lastError = result.error();
                } else {
                    consumer.accept(remaining.get(index), result, maybeRepeated);
                    progressNanos = System.nanoTime();
                }
            }
            maybeRepeated |= results.stream().anyMatch(WriteResult::isOutcomeUnknown);
            remaining = retries;
            if (!remaining.isEmpty()) {
                if (System.nanoTime() - progressNanos > retryTimeout.toNanos()) {
                    throw new IOException("no write succeeded for " + retryTimeout.toSeconds() + " s: " + lastError);
                }
                RestTarget.sleepBeforeRetry(attempt);
            }
        }
    }

    private List<WriteResult> sendBulk(RestRequest request, int itemCount) throws IOException {
        try {
            return WriteResult.parseResponse(target.execute(request), true, itemCount);
        } catch (RequestFailedException e) {
            return WriteResult.createFailures(e, itemCount);
        }
    }
}
