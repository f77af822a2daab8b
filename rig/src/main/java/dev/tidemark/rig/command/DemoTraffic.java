package dev.tidemark.rig.command;

import dev.tidemark.rig.workload.OpenLoop;
import dev.tidemark.rig.workload.SearchGenerator;
import dev.tidemark.rig.workload.SlotRanking;
import dev.tidemark.rig.workload.WriteEncoder;
import dev.tidemark.rig.workload.WriteGenerator;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import dev.tidemark.tools.client.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;

/** The standard workload with no history and no checks, so that it can run indefinitely in constant memory. */
final class DemoTraffic implements AutoCloseable {
    private static final Duration RAMP = Duration.ofSeconds(5);
    private static final Duration UNLIMITED = Duration.ofDays(36_500);

    private final LongAdder writeCount = new LongAdder();
    private final LongAdder searchCount = new LongAdder();
    private final LongAdder failureCount = new LongAdder();
    private final List<Thread> threads;

    /** Starts the traffic. {@code regions} has home first. */
    DemoTraffic(WriteEncoder encoder, List<RestTarget> regions, int writeRate, int searchRate) {
        threads = List.of(
                Thread.ofPlatform().daemon().unstarted(() -> runWrites(encoder, regions.getFirst(), writeRate)),
                Thread.ofPlatform().daemon().unstarted(() -> runSearches(encoder, regions, searchRate)));
        threads.forEach(Thread::start);
    }

    private void runWrites(WriteEncoder encoder, RestTarget home, int rate) {
        int listingCount = Math.toIntExact(encoder.listings().getLoadedCount());
        SplittableRandom random = new SplittableRandom(1);
        WriteGenerator generator =
                new WriteGenerator(encoder, new SlotRanking(listingCount, new int[0]), 1, rate, random.split());
        OpenLoop.createPoisson(System.nanoTime(), generator.getRequestsPerSecond(), RAMP, random)
                .run(
                        UNLIMITED,
                        generator::createBatch,
                        (batch, _) -> home.send(batch.request()).whenComplete((response, failure) -> {
                            List<WriteResult> results = failure != null
                                    ? WriteResult.createFailures(
                                            failure, batch.writes().size())
                                    : WriteResult.parseResponse(
                                            response,
                                            batch.bulk(),
                                            batch.writes().size());
                            writeCount.add(results.stream()
                                    .filter(WriteResult::isSaved)
                                    .count());
                            failureCount.add(results.stream()
                                    .filter(WriteResult::isRetryable)
                                    .count());
                        }));
    }

    private void runSearches(WriteEncoder encoder, List<RestTarget> regions, int rate) {
        SearchGenerator queries = new SearchGenerator(encoder.listings());
        SplittableRandom random = new SplittableRandom(2);
        String path = encoder.index().getPath("/_search");
        double homeShare = SearchGenerator.getRegionShare(true, regions.size());
        OpenLoop.createPoisson(System.nanoTime(), rate, RAMP, random.split())
                .run(
                        UNLIMITED,
                        () -> RestRequest.create(
                                "POST", path, queries.createQuery(random).toJson()),
                        (request, _) -> regions.get(
                                        random.nextDouble() < homeShare ? 0 : random.nextInt(1, regions.size()))
                                .send(request)
                                .whenComplete((response, failure) -> (failure == null && response.isSuccessful()
                                                ? searchCount
                                                : failureCount)
                                        .increment()));
    }

    String formatTotals() {
        return "%,d writes, %,d searches, %,d failed"
                .formatted(writeCount.sum(), searchCount.sum(), failureCount.sum());
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
