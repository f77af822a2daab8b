package dev.tidemark.rig.bench;

import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.OpenLoop;
import dev.tidemark.rig.workload.Write;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Measures lag on a server that has no watermark. It samples a create every 100 ms, and searches for the sampled ids at
 * the interval of {@link LagProbe} until they appear.
 */
final class CreateLagProbe {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    /** A create that failed, or whose listing was deleted before a refresh, never appears. */
    private static final long SAMPLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    private final WriteLoad writeLoad;
    private final Recorder recorder;
    private final Map<String, Long> scheduledTimesById = new ConcurrentHashMap<>();
    private int nextWriteIndex;
    private long nextSampleTime;

    CreateLagProbe(WriteLoad writeLoad, Recorder recorder) {
        this.writeLoad = writeLoad;
        this.recorder = recorder;
    }

    /** Blocks until the end of the run. */
    void run(RegionMonitor monitor, RestTarget target, ListingIndex index) throws IOException, InterruptedException {
        PendingRequests pendingRequests = new PendingRequests();
        OpenLoop.createPeriodic(recorder.clock().startNanos(), LagProbe.INTERVAL)
                .run(recorder.clock().getTotalDuration(), this::sampleIds, (ids, scheduledNanos) -> {
                    Map<String, ?> query = Map.of("ids", Map.of("values", ids));
                    RestRequest request = RestRequest.create(
                            "POST",
                            index.getPath("/_search"),
                            Map.of("size", ids.size(), "_source", false, "query", query));
                    pendingRequests.trackRequest(
                            monitor.sendRead(target, request, "probe", scheduledNanos, this::recordLags));
                });
        pendingRequests.awaitAll();
    }

    private List<String> sampleIds() {
        WriteHistory history = writeLoad.getHistory();
        for (; nextWriteIndex < history.getWriteCount(); nextWriteIndex++) {
            long scheduledTime = history.getScheduledTime(nextWriteIndex);
            if (scheduledTime >= nextSampleTime && history.getKind(nextWriteIndex) == Write.Kind.CREATE) {
                long id = writeLoad.getPartition().toId(history.getSlot(nextWriteIndex));
                scheduledTimesById.put(String.valueOf(id), scheduledTime);
                nextSampleTime = scheduledTime + SAMPLE_INTERVAL_NANOS;
            }
        }
        long oldestTime = recorder.clock().getRunTime() - SAMPLE_TIMEOUT_NANOS;
        scheduledTimesById.values().removeIf(scheduledTime -> scheduledTime < oldestTime);
        return List.copyOf(scheduledTimesById.keySet());
    }

    private void recordLags(RegionMonitor.Read read) {
        long receivedTime = recorder.clock().toRunTime(read.response().receivedNanos());
        read.response().parseJson().at("/hits/hits").forEach(hit -> {
            Long scheduledTime = scheduledTimesById.remove(hit.path("_id").asString(""));
            if (scheduledTime != null) {
                recorder.measurements()
                        .recordNanos(Series.LAG + read.region(), scheduledTime, receivedTime - scheduledTime, 1);
            }
        });
    }
}
