package dev.tidemark.rig.workload;

import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.BulkWriter;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The initial load: every listing of a partition at revision 0, which leaves each at version 1. */
public final class ListingLoader {
    private static final int BULK_SIZE = 500;
    private static final int CONCURRENT_BULKS = 16;
    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private ListingLoader() {}

    /** Blocks until all listings are saved; fails after {@code timeout} without progress. */
    public static void loadListings(WriteEncoder encoder, RestTarget home, Duration timeout, Consumer<String> log)
            throws IOException {
        int slotCount = encoder.partition().getSlotCount(encoder.listings().getLoadedCount());
        BulkWriter writer = new BulkWriter(home, timeout);
        long startNanos = System.nanoTime();
        AtomicLong savedCount = new AtomicLong();
        AtomicLong loggedInterval = new AtomicLong();
        ParallelTasks.runAll(Math.ceilDiv(slotCount, BULK_SIZE), CONCURRENT_BULKS, bulkIndex -> {
            List<Write> writes = IntStream.range(
                            bulkIndex * BULK_SIZE, Math.min(slotCount, (bulkIndex + 1) * BULK_SIZE))
                    .mapToObj(slot -> new Write(Write.Kind.CREATE, slot, 0))
                    .toList();
            writer.writeItems(writes, encoder::encodeBulk, (write, result, maybeRepeated) -> {
                if (!result.isSaved() && !(maybeRepeated && result.status() == 409)) {
                    throw new IOException("listing " + encoder.partition().toId(write.slot())
                            + " was rejected with status " + result.status() + ": " + result.error());
                }
            });
            long count = savedCount.addAndGet(writes.size());
            long elapsedNanos = System.nanoTime() - startNanos;
            long interval = elapsedNanos / PROGRESS_INTERVAL_NANOS;
            if (loggedInterval.getAndAccumulate(interval, Math::max) < interval || count == slotCount) {
                log.accept(
                        "loaded %,d of %,d listings, %,.0f/s".formatted(count, slotCount, count * 1e9 / elapsedNanos));
            }
        });
    }

    /** Waits until {@code region} counts {@code expectedCount} listings; fails after {@code timeout} without change. */
    public static void awaitListingCount(ListingIndex index, RestTarget region, long expectedCount, Duration timeout)
            throws IOException {
        long lastCount = -1;
        long changeNanos = System.nanoTime();
        for (int attempt = 0; ; attempt++) {
            RestResponse response =
                    region.executeWithRetries(RestRequest.create("GET", index.getPath("/_count")), timeout);
            long count = response.status() == 404
                    ? -1
                    : response.requireJson().path("count").asLong(-1);
            if (count == expectedCount) {
                return;
            }
            if (count != lastCount) {
                lastCount = count;
                changeNanos = System.nanoTime();
            } else if (System.nanoTime() - changeNanos > timeout.toNanos()) {
                throw new IOException("expected " + expectedCount + " listings in index [" + index.name()
                        + "], but for " + timeout.toSeconds() + " s " + response.describe());
            }
            RestTarget.sleepBeforeRetry(attempt);
        }
    }
}
