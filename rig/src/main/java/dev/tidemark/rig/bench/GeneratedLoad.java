package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.GeneratedListings;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.JsonNode;

/** The load with {@code --generated-store}: home has the listings already, and a rebuild copies them to the new index's shards. */
final class GeneratedLoad {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private GeneratedLoad() {}

    static void backfillIndex(BenchContext context) throws IOException, InterruptedException {
        BenchOptions options = context.options();
        RestTarget home = context.openHome();
        checkLastListing(context, home);
        RebuildPoller poller = new RebuildPoller(home, context.getIndex(), options.settleTimeout);
        poller.startRebuild(context.getIndex()
                .createIndexBody(options.shardCount, options.replicaCount, options.indexSettings)
                .put("source", "home"));
        long startNanos = System.nanoTime();
        AtomicLong loggedInterval = new AtomicLong();
        JsonNode lastStatus = poller.awaitEnd(startNanos, status -> {
            long elapsedNanos = System.nanoTime() - startNanos;
            long interval = elapsedNanos / PROGRESS_INTERVAL.toNanos();
            if (loggedInterval.getAndSet(interval) < interval) {
                long count = RebuildPoller.countDocumentsDone(status);
                context.log()
                        .accept("backfilled %,d listings in all regions, %,.0f/s"
                                .formatted(count, count * 1e9 / elapsedNanos));
            }
        });
        if (!RebuildPoller.isActive(lastStatus)) {
            throw new IOException("the rebuild that loads the generated listings did not finish: " + lastStatus);
        }
    }

    /** An update with the expected source changes nothing if home generates the same listings. */
    private static void checkLastListing(BenchContext context, RestTarget home) throws IOException {
        long id = context.listings().getLoadedCount() - 1;
        RestResponse response = home.executeWithRetries(
                RestRequest.create(
                        "POST",
                        context.getIndex().getPath("/_update/" + id),
                        Map.of("doc", context.listings().createListing(id, 0))),
                context.options().settleTimeout);
        BenchOptions.checkOption(
                response.status() != 404
                        && response.requireJson().path("result").asString("").equals("noop"),
                "--generated-store needs a cluster that was created with log.first_seq_no=1000000001 and store.generated_rows="
                        + GeneratedListings.formatSpecification(
                                context.getIndex().name(), context.listings()));
    }
}
