package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.OpenLoop;
import dev.tidemark.rig.workload.SearchGenerator;
import dev.tidemark.rig.workload.SearchMix;
import dev.tidemark.rig.workload.SearchQuery;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** The searches that this process sends to one region. Each method blocks until the end of the run. */
record ReadLoad(
        RegionMonitor monitor,
        RestTarget target,
        ListingIndex index,
        SearchGenerator queries,
        SearchMix defaultMix,
        ResponseChecker checker,
        Recorder recorder) {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);
    private static final int SAMPLE_SIZE = 20;

    private record Search(SearchQuery query, RestRequest request, boolean checked) {}

    /** Sends the measured searches. */
    void runSearches(
            LoadClient client,
            double searchesPerSecond,
            List<SearchPhase> phases,
            double checkRatio,
            SplittableRandom random)
            throws IOException, InterruptedException {
        RunClock clock = recorder.clock();
        PendingRequests pendingRequests = new PendingRequests();
        OpenLoop.createPoisson(
                        clock.startNanos(), searchesPerSecond, clock.warmUp().dividedBy(2), random.split())
                .runFiltered(
                        clock.getTotalDuration(),
                        runTime -> {
                            SearchMix mix = SearchPhase.findMix(phases, runTime, defaultMix);
                            return mix.rateRatio() == 1 || random.nextDouble() < mix.rateRatio()
                                    ? Optional.of(createSearch(mix, checkRatio, random))
                                    : Optional.empty();
                        },
                        (search, scheduledNanos) ->
                                pendingRequests.trackRequest(sendSearch(client, search, scheduledNanos)));
        pendingRequests.awaitAll();
    }

    private CompletableFuture<?> sendSearch(LoadClient client, Search search, long scheduledNanos) {
        SearchQuery query = search.query();
        return monitor.sendRead(
                        () -> client.sendRequest(search.request(), scheduledNanos), "search", scheduledNanos, read -> {
                            String name = Series.SEARCH + read.region() + "/"
                                    + query.kind().getLabel() + (query.repeated() ? "/repeated" : "/unique");
                            recorder.recordLatency(name, scheduledNanos, read.response(), 1);
                            if (search.checked()) {
                                checker.checkSearch(read, query);
                            }
                        })
                .thenAccept(succeeded -> {
                    if (!succeeded) {
                        recorder.addCount(Series.FAILED_SEARCH + query.kind().getLabel(), scheduledNanos, 1);
                    }
                });
    }

    /** Sends a few unmeasured searches. A writer thereby checks hits in a region that only other processes search. */
    void runCheckedSearches(SplittableRandom random) throws IOException, InterruptedException {
        PendingRequests pendingRequests = new PendingRequests();
        createSampleSchedule()
                .run(
                        recorder.clock().getTotalDuration(),
                        () -> createSearch(defaultMix, 1, random),
                        (search, scheduledNanos) -> pendingRequests.trackRequest(monitor.sendRead(
                                target,
                                search.request(),
                                "sample",
                                scheduledNanos,
                                read -> checker.checkSearch(read, search.query()))));
        pendingRequests.awaitAll();
    }

    /** Searches for the ids of writes of the last second, which lie on both sides of the region's watermark. */
    void runWriteSamples(WriteLoad writeLoad, SplittableRandom random) throws IOException, InterruptedException {
        PendingRequests pendingRequests = new PendingRequests();
        createSampleSchedule().run(recorder.clock().getTotalDuration(), () -> true, (_, scheduledNanos) -> {
            int writeCount = writeLoad.getHistory().getWriteCount();
            if (writeCount == 0) {
                return;
            }
            int firstIndex = Math.max(0, writeCount - 1 - (int) writeLoad.getWritesPerSecond());
            List<Long> ids = random.ints(SAMPLE_SIZE, firstIndex, writeCount)
                    .mapToObj(writeIndex ->
                            writeLoad.getPartition().toId(writeLoad.getHistory().getSlot(writeIndex)))
                    .distinct()
                    .toList();
            Map<String, ?> query = Map.of(
                    "ids", Map.of("values", ids.stream().map(String::valueOf).toList()));
            RestRequest request = RestRequest.create(
                    "POST", index.getPath("/_search"), Map.of("size", SAMPLE_SIZE, "version", true, "query", query));
            pendingRequests.trackRequest(monitor.sendRead(
                    target, request, "sample", scheduledNanos, read -> checker.checkSample(read, ids)));
        });
        pendingRequests.awaitAll();
    }

    private OpenLoop createSampleSchedule() {
        return OpenLoop.createPeriodic(recorder.clock().startNanos(), SAMPLE_INTERVAL);
    }

    private Search createSearch(SearchMix mix, double checkRatio, SplittableRandom random) {
        SearchQuery query = queries.createQuery(mix, random);
        return new Search(
                query,
                RestRequest.create("POST", index.getPath("/_search"), query.toJson()),
                random.nextDouble() < checkRatio);
    }
}
