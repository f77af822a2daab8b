package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.Write;
import dev.tidemark.rig.workload.WriteEncoder;
import dev.tidemark.tools.ParallelTasks;
import dev.tidemark.tools.client.RestClient;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.client.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Unthrottled writers that set no priority. Each sends its next bulk when the previous one is answered. They overwrite listings in an
 * index of their own, so that the checks of the paced workload stay exact.
 */
final class BatchJob {
    /** The bulks are encoded before the run, and repeat after this many listings. */
    private static final int MAX_LISTING_COUNT = 100_000;

    private static final Duration BACKOFF = Duration.ofMillis(500);

    private final BenchContext context;
    private final BenchOptions options;
    private final List<RestRequest> bulks;
    private final AtomicInteger sentCount = new AtomicInteger();

    BatchJob(BenchContext context) {
        this.context = context;
        options = context.options();
        WriteEncoder encoder = new WriteEncoder(context.listings(), context.getBatchIndex(), Partition.ALL);
        int bulkSize = options.batchBulkSize;
        bulks = IntStream.range(0, Math.ceilDiv(Math.min(options.listingCount, MAX_LISTING_COUNT), bulkSize))
                .parallel()
                .mapToObj(bulkIndex ->
                        encoder.encodeBulk(IntStream.range(bulkIndex * bulkSize, (bulkIndex + 1) * bulkSize)
                                .mapToObj(slot -> new Write(Write.Kind.EDIT, slot, 0))
                                .toList()))
                .toList();
    }

    /** Blocks until the end of the run, and until every bulk has an outcome. */
    void runWriters(Recorder recorder) throws IOException, InterruptedException {
        RunClock clock = recorder.clock();
        clock.sleepUntil(options.batchAt == null ? clock.warmUp().toNanos() / 2 : clock.toRunTime(options.batchAt));
        try (RestClient client = new RestClient(1, context.client().getCredentials())) {
            RestTarget home = client.openTarget(
                    context.targets().getGateways(context.targets().home()));
            ParallelTasks.runAll(options.batchWriterCount, options.batchWriterCount, _ -> {
                while (clock.getRunTime() < clock.getTotalDuration().toNanos()) {
                    long failedCount = options.batchBulkSize - sendBulk(home, recorder);
                    if (failedCount > 0) {
                        recorder.measurements().addCount(Series.FAILED_BATCH_WRITE, clock.getRunTime(), failedCount);
                        Thread.sleep(BACKOFF);
                    }
                }
            });
        }
    }

    /** Returns the count of writes that are confirmed as saved. */
    private long sendBulk(RestTarget home, Recorder recorder) {
        long startNanos = System.nanoTime();
        RestResponse response;
        try {
            response = home.execute(bulks.get(Math.floorMod(sentCount.getAndIncrement(), bulks.size())));
        } catch (IOException _) {
            return 0;
        }
        long savedCount = WriteResult.parseResponse(response, true, options.batchBulkSize).stream()
                .filter(WriteResult::isSaved)
                .count();
        if (savedCount == 0) {
            return 0;
        }
        recorder.measurements()
                .recordNanos(
                        Series.BATCH_WRITE,
                        recorder.clock().getRunTime(),
                        response.receivedNanos() - startNanos,
                        savedCount);
        return savedCount;
    }
}
