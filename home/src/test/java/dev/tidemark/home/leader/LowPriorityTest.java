package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.HeapBudget.FixedPool;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The region applies every record at once, and reports a scripted search delay. {@code write.min_rate} is 2,000. */
class LowPriorityTest {
    private static final int STEPS_PER_SECOND = 20;
    private static final int BULK_SIZE = 200;

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private long savedLowCount;
    private long maxNormalLatencyMs;

    LowPriorityTest() {
        home.createIndex(INDEX_NAME, "");
    }

    @Test
    void throttlesOnlyLowPriorityWritesForDelayedSearches() {
        sendLowPriorityBulks();
        sendLowPriorityBulks();
        assertThat(measureLowRate(0, 0, 2)).isGreaterThan(3_000);

        measureLowRate(0, 50_000, 3);
        assertThat(measureLowRate(0, 50_000, 2)).isBetween(1_700L, 2_300L);
        measureLowRate(3_000, 50_000, 3);
        assertThat(measureLowRate(3_000, 50_000, 4)).isBetween(400L, 600L);
        assertThat(maxNormalLatencyMs).isLessThan(100);

        measureLowRate(0, 0, 3);
        assertThat(measureLowRate(0, 0, 2)).isGreaterThan(3_000);
    }

    /** The region never reports a record as synced, so the limit is about {@code write.min_rate}. */
    @Test
    void keepsAMinimumRateWhileNormalWritesFillTheQueue() {
        sendLowPriorityBulks();
        sendLowPriorityBulks();
        for (int step = 0; step < 8 * STEPS_PER_SECOND; step++) {
            savedLowCount = step == 4 * STEPS_PER_SECOND ? 0 : savedLowCount;
            runStep(10_000, 1, 0);
        }

        assertThat(savedLowCount / 4).isBetween(350L, 650L);
    }

    @Test
    void leavesHalfOfThePendingBytesToNormalWrites() {
        WriteOperation operation = createIndexWrite("a", "{" + " ".repeat(100_000) + "}");
        WriteRequest request = new WriteRequest(Collections.nCopies(20, operation));
        int requestCount = (int) (FixedPool.PENDING_WRITES.getBytes() / 2_000_000) + 2;
        List<CompletableFuture<WriteResponse>> responses =
                Collections.nCopies(requestCount, request.withPriority(WritePriority.LOW)).stream()
                        .map(home::send)
                        .toList();
        home.simulation.runFor(Duration.ofMillis(100));

        assertThat(responses.stream().filter(CompletableFuture::isCompletedExceptionally))
                .hasSizeGreaterThanOrEqualTo(requestCount / 2);
        assertThat(home.call(request).results()).allMatch(result -> result.seqNo() > 0);
    }

    @Test
    void keepsNoNormalWriteBehindTheLowPriorityQueueThroughAReservation() {
        home.write(createIndexWrite("large", "{'views':0,'stats':{'likes':0},'text':'" + "a".repeat(50_000) + "'}"));
        home.deferredCheckDelay = Duration.ofMillis(200);
        WriteOperation upsert = createUpdate("job", "{'doc':{},'doc_as_upsert':true,'detect_noop':false}");
        List<WriteOperation> operations = new ArrayList<>(Collections.nCopies(128, upsert));
        for (int count = 0; count < 120; count++) {
            repeatRequest(new WriteRequest(List.copyOf(operations)).withPriority(WritePriority.LOW));
        }
        measureLowRate(0, 50_000, 4);
        operations.set(0, createUpdate("large", "{'script':'" + "ctx._source.stats.likes++;".repeat(32) + "'}"));
        var deferred = home.send(new WriteRequest(operations).withPriority(WritePriority.LOW));

        WriteRequest increment = new WriteRequest(List.of(createUpdate("large", "{'script':'ctx._source.views++'}")));
        for (int step = 0; step < 8 * STEPS_PER_SECOND; step++) {
            measureNormalLatency(increment);
            runStep(0, home.committedBatches.getLast().lastSeqNo(), 50_000);
        }

        assertThat(home.awaitResponse(deferred).results().getFirst().error()).isNull();
        assertThat(maxNormalLatencyMs).isBetween(100L, 500L);
    }

    private void repeatRequest(WriteRequest request) {
        home.send(request).thenRun(() -> repeatRequest(request));
    }

    private void measureNormalLatency(WriteRequest request) {
        long startNanos = home.simulation.getNanoTime();
        home.send(request)
                .thenRun(() -> maxNormalLatencyMs =
                        Math.max(maxNormalLatencyMs, (home.simulation.getNanoTime() - startNanos) / 1_000_000));
    }

    private void sendLowPriorityBulks() {
        home.send(createRequest(BULK_SIZE).withPriority(WritePriority.LOW)).thenAccept(response -> {
            assertThat(response.results().stream().map(WriteResult::seqNo))
                    .doesNotContain(0L)
                    .isSorted();
            savedLowCount += BULK_SIZE;
            sendLowPriorityBulks();
        });
    }

    private long measureLowRate(int normalRate, long searchDelayMicros, int seconds) {
        savedLowCount = 0;
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            runStep(normalRate, home.committedBatches.getLast().lastSeqNo(), searchDelayMicros);
        }
        return savedLowCount / seconds;
    }

    private void runStep(int normalRate, long syncedSeqNo, long searchDelayMicros) {
        measureNormalLatency(createRequest(normalRate / STEPS_PER_SECOND));
        LinkStatus link = new LinkStatus("us-1", "us", List.of(), syncedSeqNo, 0, 0, 0, false);
        for (String region : List.of("us", "eu")) {
            home.send(new RegionReport(
                    new RegionStatus(region, region + "-1", Tick.ZERO, null, Map.of(), link, Map.of(), List.of()),
                    searchDelayMicros));
        }
        home.simulation.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
    }

    private static WriteRequest createRequest(int operationCount) {
        return new WriteRequest(Collections.nCopies(operationCount, createIndexWrite("a", "{}")));
    }
}
