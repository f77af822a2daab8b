package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteClassifier;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rates are a tenth of the production defaults, {@code write.min_rate} included. */
class FlowControlTest {
    private static final long STEP_NANOS = 10_000_000;
    private static final int STEPS_PER_SECOND = 100;

    /** Writes are held back for this long before a slower region proves to be below {@code write.min_rate}. */
    private static final int MAX_DETECTION_DELAY_MS = 1_500;

    /** The same if the region reports each record. */
    private static final int MAX_RECORD_DETECTION_DELAY_MS = 300;

    private SimulatedHome home = new SimulatedHome(1, Map.of("write.min_rate", "200"));
    private final ShardId shard =
            new ShardId(home.createIndex(INDEX_NAME, "").catalog().seqNo(), 1, 0);

    private long oneWayNanos = 125_000_000;
    private double regionCapacity;
    private boolean connected = true;
    private boolean reporting = true;
    private boolean homeRegionReporting;
    private boolean replicasReported = true;
    private boolean progressReported = true;

    /** A replica reports each record. A link, or a replica of release 0.2.0, advances by whole ticks. */
    private boolean reportsEachRecord;

    private boolean reportsPoint;
    private List<ReplicaStatus> openingReplicas = List.of();
    private Map<Long, Double> applyCostsByIndexId = Map.of();
    private double attributeUpdateCost = 1;
    private int receivedBatchCount;
    private int appliedBatchCount;
    private double applyBudget;
    private long appliedTickSeqNo;
    private int progressStepCount = 1;
    private long reportedSeqNo;
    private long searchDelayMicros;
    private long maxLagMs;
    private long maxLatencyMs;
    private long savedCount;
    private long rejectedCount;
    private long refusedIndexCount;
    private LongSummaryStatistics indexLatenciesMs = new LongSummaryStatistics();

    /** At production scale, since bulk sizes matter: Poisson arrivals of bulks of 100 rise within 5 s to 30,000 index operations and 100,000 increments per second. */
    @Test
    void neitherThrottlesPacedIncrementsNorClassifiesThemAsLowPriority() {
        checkPacedIncrements(5, 2);
    }

    @Test
    void keepsPacedIncrementsNormalThatStartUnderTheInitialLimitOfALeader() {
        checkPacedIncrements(1, 4);
    }

    @Test
    void doesNotDelayPacedIncrementsUnderANewLeaderOnceEveryRegionHasReported() {
        homeRegionReporting = true;
        checkPacedIncrements(1, 0);
    }

    /** The region can apply the index operations and 30% of the increments. */
    @Test
    void refusesAnOverloadOfIncrementsQuicklyWithoutHarmToOtherWrites() {
        regionCapacity = 37_500;
        attributeUpdateCost = 0.25;
        schedulePacedIncrements(5, 32);
        runLoad(0, 3);
        indexLatenciesMs = new LongSummaryStatistics();
        runLoad(0, 13);
        assertThat(maxLatencyMs).as("until the flow counts as overloaded").isLessThan(3_500);
        maxLatencyMs = 0;
        runLoad(0, 7);
        assertThat(maxLagMs).isLessThan(2_500);
        maxLagMs = 0;
        savedCount = 0;
        runLoad(0, 9);

        assertThat(refusedIndexCount).isZero();
        assertThat(indexLatenciesMs.getMax()).isLessThan(500);
        assertThat(maxLatencyMs).isLessThan(400);
        assertThat(maxLagMs).isLessThan(500);
        assertThat(savedCount / 9).isGreaterThan(50_000);
    }

    /** The region can apply {@code capacityRatio} times the feed, except for 25 s. Its searches queue whatever the write rate. */
    @ParameterizedTest
    @CsvSource({"100, 60, 1.5", "500, 8, 1.5", "100, 40, 1.25"})
    void admitsAPacedFeedAgainAfterAnOverloadWhileSearchesQueue(
            int bulkSize, int bulksPerSecond, double capacityRatio) {
        home = new SimulatedHome(1, Map.of("write.min_rate", "500"));
        home.createIndex(INDEX_NAME, "");
        int feedRate = bulkSize * bulksPerSecond;
        regionCapacity = capacityRatio * feedRate;
        searchDelayMicros = 20_000;
        runLoad(100, 5);
        WriteClassifier classifier = new WriteClassifier(home.simulation::getNanoTime);
        WriteSender sender = createSender();
        List<WritePriority> priorities = new ArrayList<>();
        List<WriteOperation> bulk = Collections.nCopies(bulkSize, createIndexWrite("a", "{}"));
        home.simulation
                .createLoop()
                .schedulePeriodically(
                        Duration.ofSeconds(1).dividedBy(bulksPerSecond),
                        () -> priorities.add(sendClassifiedBulk(classifier, sender, bulk)));
        runLoad(0, 10);
        regionCapacity = 0.3 * feedRate;
        runLoad(0, 25);
        assertThat(priorities).as("during the overload").contains(WritePriority.LOW);
        regionCapacity = capacityRatio * feedRate;
        runLoad(0, 40);
        refusedIndexCount = 0;
        maxLatencyMs = 0;
        maxLagMs = 0;
        runLoad(0, 20);

        assertThat(refusedIndexCount).isZero();
        assertThat(maxLatencyMs).isLessThan(500);
        assertThat(maxLagMs).isLessThan(1_000);
    }

    /** The writers are refused under the limit for delayed searches, so the leader probes their demand. */
    @Test
    void throttlesABatchJobForSearchesAgainAfterAProbe() {
        regionCapacity = 4_000;
        searchDelayMicros = 20_000;
        for (int writer = 0; writer < 24; writer++) {
            repeatLowPriorityBulk();
        }
        List<Long> savedCounts = new ArrayList<>();
        for (int second = 0; second < 100; second++) {
            savedCount = 0;
            runLoad(0, 1);
            savedCounts.add(savedCount);
        }

        assertThat(savedCounts.stream().filter(count -> count > 1_500).count())
                .as("seconds above the minimum rate")
                .isBetween(10L, 40L);
    }

    private void repeatLowPriorityBulk() {
        home.send(new WriteRequest(Collections.nCopies(200, createIndexWrite("a", "{}")))
                        .withPriority(WritePriority.LOW))
                .whenComplete((response, failure) -> {
                    savedCount += failure != null
                            ? 0
                            : response.results().stream()
                                    .filter(result -> result.seqNo() > 0)
                                    .count();
                    home.simulation.schedule(failure == null ? 1_000_000 : 500_000_000, this::repeatLowPriorityBulk);
                });
    }

    private void checkPacedIncrements(int leaderAgeSeconds, int queueingSeconds) {
        regionCapacity = 170_000;
        List<WritePriority> priorities = schedulePacedIncrements(leaderAgeSeconds, 7);
        runLoad(0, queueingSeconds);
        assertThat(maxLatencyMs).as("under the initial limit").isLessThan(2_000);
        maxLatencyMs = 0;
        runLoad(0, 8 - queueingSeconds);

        assertThat(Collections.frequency(priorities, WritePriority.LOW))
                .as("low-priority bulks")
                .isZero();
        assertThat(savedCount).isEqualTo(100L * leaderAgeSeconds + 100L * priorities.size());
        assertThat(maxLatencyMs).isLessThan(50);
    }

    /** Returns a list that gets the priority of each bulk when it is sent. */
    private List<WritePriority> schedulePacedIncrements(int leaderAgeSeconds, int durationSeconds) {
        home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "");
        // A new leader keeps its initial limit for 3 s, unless region "us" reports too.
        runLoad(100, leaderAgeSeconds);
        WriteClassifier classifier = new WriteClassifier(home.simulation::getNanoTime);
        WriteSender sender = createSender();
        List<WritePriority> priorities = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);
        for (double seconds = 0;
                seconds < durationSeconds;
                seconds += random.nextExponential() / (1_300 * Math.clamp(seconds / 5, 0.1, 1))) {
            List<WriteOperation> bulk = Collections.nCopies(
                    100,
                    random.nextInt(13) < 3
                            ? createIndexWrite("a", "{}")
                            : Writes.createUpdate("b", "{'script':'ctx._source.views++','upsert':{'views':1}}"));
            home.simulation.schedule(
                    (long) (seconds * 1e9), () -> priorities.add(sendClassifiedBulk(classifier, sender, bulk)));
        }
        return priorities;
    }

    private WriteSender createSender() {
        return new WriteSender(home.clientContext, new HomeClient() {
            @Override
            public <R> CompletableFuture<R> callLeader(
                    Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
                return home.send(request);
            }

            @Override
            public void setRouteToHome(List<String> via) {}
        });
    }

    private WritePriority sendClassifiedBulk(
            WriteClassifier classifier, WriteSender sender, List<WriteOperation> bulk) {
        long startNanos = home.simulation.getNanoTime();
        WriteClassifier.Ticket ticket = classifier.classifyRequest(bulk);
        sender.sendRequest(
                        new WriteRequest(bulk).withPriority(ticket.getPriority()),
                        Duration.ofSeconds(30),
                        home.clientContext.loop().getNanoTime(),
                        List.of(ticket),
                        () -> {})
                .exceptionally(_ -> List.of())
                .thenAccept(results -> {
                    long latencyMs = (home.simulation.getNanoTime() - startNanos) / 1_000_000;
                    long bulkSavedCount = results.stream()
                            .filter(result -> result.seqNo() > 0)
                            .count();
                    maxLatencyMs = Math.max(maxLatencyMs, latencyMs);
                    savedCount += bulkSavedCount;
                    if (bulk.getFirst().type() == WriteOperation.Type.INDEX) {
                        indexLatenciesMs.accept(latencyMs);
                        refusedIndexCount += bulk.size() - bulkSavedCount;
                    }
                });
        return ticket.getPriority();
    }

    @ParameterizedTest
    @CsvSource({"400, 125", "1500, 10", "1500, 125", "3000, 250"})
    void keepsLagOfUnthrottledBulkLoadUnderThreeSeconds(int capacity, int oneWayMs) {
        regionCapacity = capacity;
        oneWayNanos = oneWayMs * 1_000_000L;
        runLoad(0, 1);
        startBulkLoaders(4, Collections.nCopies(200, createIndexWrite("a", "{}")));
        runLoad(0, 30);

        assertThat(maxLagMs).isLessThan(2_500);
        assertThat(rejectedCount).isZero();
        assertThat(savedCount).isGreaterThan(capacity * 30L * 85 / 100);

        regionCapacity = capacity * 0.6;
        runLoad(0, 10);
        assertThat(maxLagMs).isLessThan(3_000);
    }

    @Test
    void refusesExcessOfSustainedOverloadAfterBriefQueueing() {
        regionCapacity = 1_500;
        runLoad(0, 1);
        runLoad(5_000, 20);

        assertThat(maxLagMs).isLessThan(2_500);
        assertThat(maxLatencyMs).isLessThan(6_000);
        assertThat(savedCount).isGreaterThan(25_000);
        assertThat(rejectedCount).isGreaterThan(50_000);
    }

    @Test
    void refusesOnlyTheTailOfRequestThatOutlastsQueueTimeout() {
        regionCapacity = 100;
        runLoad(0, 1);
        sendWrites(Collections.nCopies(10_000, createIndexWrite("a", "{}")), () -> {});
        runLoad(0, 20);

        assertThat(savedCount).isBetween(2_000L, 5_000L);
        assertThat(savedCount + rejectedCount).isEqualTo(10_000);
        assertThat(home.write(createIndexWrite("a", "{}")).getFirst().version()).isEqualTo(savedCount + 1);
    }

    @Test
    void doesNotSlowWritesThatTheRegionKeepsUpWith() {
        regionCapacity = 4_000;
        runLoad(3_000, 10);
        maxLatencyMs = 0;
        runLoad(3_000, 10);
        assertThat(maxLatencyMs).isLessThan(100);

        connected = false;
        runLoad(3_000, 10);
        connected = true;
        runLoad(3_000, 40);
        assertThat(maxLatencyMs).as("while the region is silent or catching up").isLessThan(100);
        assertThat(getLagMs()).isLessThan(1_000);
    }

    @Test
    void slowsWritesForRecoveringRegionThatWouldNeverCatchUp() {
        regionCapacity = 1_000;
        runLoad(0, 1);
        connected = false;
        runLoad(2_000, 3);
        connected = true;
        runLoad(2_000, 70);

        assertThat(getLagMs()).isLessThan(3_000);
        assertThat(rejectedCount).isPositive();
    }

    @Test
    void doesNotSlowWritesForARestartedRegionThatIsStillGettingFaster() {
        regionCapacity = 4_000;
        runLoad(3_000, 10);
        connected = false;
        runLoad(3_000, 4);
        connected = true;
        maxLatencyMs = 0;
        rejectedCount = 0;
        for (regionCapacity = 600; regionCapacity < 5_000; regionCapacity += 200) {
            runLoad(3_000, 1);
        }
        runLoad(3_000, 12);
        assertThat(rejectedCount).isZero();
        assertThat(maxLatencyMs).isLessThan(100);
        assertThat(getLagMs()).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6, 30})
    void doesNotSlowSteadyWritesForAStalledRegion(int stallSeconds) {
        regionCapacity = 6_000;
        runLoad(3_000, 30);
        maxLatencyMs = 0;
        rejectedCount = 0;
        regionCapacity = 0;
        runLoad(3_000, stallSeconds);
        regionCapacity = 6_000;
        runLoad(3_000, stallSeconds + 3);

        assertThat(maxLatencyMs).isLessThan(100);
        assertThat(rejectedCount).isZero();
        assertThat(getLagMs()).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void boundsBulkLoadThatStartsWhileRegionIsStalled(int previousRate) {
        regionCapacity = 6_000;
        runLoad(previousRate, 30);
        regionCapacity = 0;
        startBulkLoaders(2, Collections.nCopies(20, createIndexWrite("a", "{}")));
        runLoad(0, 4);
        savedCount = 0;
        runLoad(0, 5);

        assertThat(savedCount / 5).isBetween(190L, Math.max(210, previousRate * 13L / 10));
    }

    @Test
    void recoversSoonAfterRegionHasBeenVerySlow() {
        regionCapacity = 6_000;
        runLoad(3_000, 20);
        maxLatencyMs = 0;
        regionCapacity = 150;
        runLoad(3_000, 7);
        regionCapacity = 6_000;
        // The backlog of 19,950 writes takes 6.7 s at the spare capacity.
        runLoad(3_000, 7);

        assertThat(maxLatencyMs).isLessThan(MAX_DETECTION_DELAY_MS);
        assertThat(getLagMs()).isLessThan(1_000);
        maxLatencyMs = 0;
        runLoad(3_000, 2);
        assertThat(maxLatencyMs).isLessThan(100);
    }

    @Test
    void recoversSoonAfterRegionHasRunAtATenthOfTheWriteRate() {
        regionCapacity = 6_000;
        runLoad(3_000, 20);
        regionCapacity = 300;
        runLoad(3_000, 7);
        regionCapacity = 6_000;
        runLoad(3_000, 7);

        assertThat(maxLagMs).isLessThan(7_000);
        assertThat(getLagMs()).isLessThan(1_000);
        maxLatencyMs = 0;
        runLoad(3_000, 2);
        assertThat(maxLatencyMs).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 140})
    void boundsLagOfBulkLoadWhenRegionReportsProgressInLargeSteps(int stepCount) {
        progressStepCount = stepCount;
        regionCapacity = 1_500;
        runLoad(0, 1);
        startBulkLoaders(4, Collections.nCopies(200, createIndexWrite("a", "{}")));
        runLoad(0, 42);

        assertThat(maxLagMs).isLessThan(2_500);
    }

    @Test
    void admitsMinimumRateWhileRegionIsSlowerThanThat() {
        regionCapacity = 100;
        runLoad(0, 1);
        startBulkLoaders(2, Collections.nCopies(20, createIndexWrite("a", "{}")));
        runLoad(0, 10);
        savedCount = 0;
        runLoad(0, 10);

        assertThat(savedCount).isBetween(1_900L, 2_100L);
    }

    @Test
    void chargesLargeDocumentsByTheirSize() {
        regionCapacity = 5;
        runLoad(0, 1);
        startBulkLoaders(2, List.of(createIndexWrite("a", "{'text':'" + "x".repeat(20 << 10) + "'}")));
        runLoad(0, 10);
        savedCount = 0;
        runLoad(0, 10);

        assertThat(savedCount).isBetween(90L, 110L);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 12, 25})
    void keepsLimitingAnOverloadThroughAStall(int stallSeconds) {
        regionCapacity = 1_500;
        runLoad(0, 1);
        runLoad(9_000, 10);
        regionCapacity = 0;
        runLoad(9_000, stallSeconds);
        regionCapacity = 1_500;
        runLoad(9_000, stallSeconds);

        assertThat(maxLagMs).isLessThan((stallSeconds + 3) * 1_000L);
        assertThat(getLagMs()).isLessThan(3_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 100, 150})
    void doesNotSlowSteadyWritesForAnImpairedRegion(int remainingCapacity) {
        regionCapacity = 6_000;
        runLoad(3_000, 15);
        maxLatencyMs = 0;
        rejectedCount = 0;
        regionCapacity = remainingCapacity;
        runLoad(3_000, 15);
        regionCapacity = 6_000;
        runLoad(3_000, 3);
        assertThat(maxLatencyMs).isLessThan(MAX_DETECTION_DELAY_MS);
        maxLatencyMs = 0;
        runLoad(3_000, 15);

        assertThat(rejectedCount).isZero();
        assertThat(maxLatencyMs).isLessThan(100);
        assertThat(getLagMs()).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 100, 150})
    void detectsAnImpairedReplicaFromItsProgressWithinAStep(int remainingCapacity) {
        reportsEachRecord = true;
        regionCapacity = 6_000;
        runLoad(3_000, 15);
        maxLatencyMs = 0;
        regionCapacity = remainingCapacity;
        runLoad(3_000, 7);
        regionCapacity = 6_000;
        runLoad(3_000, 8);

        assertThat(maxLatencyMs).isLessThan(MAX_RECORD_DETECTION_DELAY_MS);
        assertThat(getLagMs()).isLessThan(1_000);
    }

    /** Its first 2 s equal those of {@link #admitsAGrowingLoadWhileARegionStaysImpaired}, so writers must wait in both. */
    @Test
    void holdsWritersThroughAShortDipBelowTheMinimumRate() {
        regionCapacity = 6_000;
        runLoad(500, 10);
        regionCapacity = 100;
        runLoad(500, 2);
        regionCapacity = 250;
        runLoad(500, 15);

        assertThat(maxLagMs).isLessThan(3_000);
    }

    /** A tick's 300 records take the region a second. */
    @Test
    void keepsHoldingWritersForARegionThatAdvancesOncePerSecond() {
        regionCapacity = 6_000;
        runLoad(3_000, 15);
        regionCapacity = 300;
        runLoad(3_000, 60);

        assertThat(getLagMs()).isLessThan(3_000);
    }

    @Test
    void admitsAGrowingLoadWhileARegionStaysImpaired() {
        regionCapacity = 6_000;
        runLoad(500, 10);
        regionCapacity = 100;
        runLoad(500, 30);
        assertThat(maxLatencyMs)
                .as("until the backlog equals 6 s of write.min_rate")
                .isLessThan(6_000);
        maxLatencyMs = 0;
        runLoad(500, 50);
        runLoad(3_000, 5);

        assertThat(maxLatencyMs).isLessThan(100);
    }

    @Test
    void slowsSteadyWritesForARegionThatLosesLessThanHalfOfTheirRate() {
        regionCapacity = 6_000;
        runLoad(3_000, 15);
        regionCapacity = 2_100;
        runLoad(3_000, 20);

        assertThat(maxLagMs).isLessThan(3_000);
    }

    /** The region indexes 1 kB of prefixes six times as slowly as plain text, of which it could apply 1,200. */
    @Test
    void chargesDocumentsByTheirIndexingWork() {
        home.createIndex("prefixes", """
                {'settings': {'analysis': {'filter.prefixes': {'type': 'edge_ngram', 'max_gram': 20},
                                           'analyzer.default': {'tokenizer': 'standard', 'filter': 'prefixes'}}},
                 'mappings': {'properties': {'text': {'type': 'text'}}}}""");
        byte[] source = SimulatedHome.encodeJson("{'text':'" + "jacket ".repeat(140) + "'}");
        regionCapacity = 200;
        runLoad(0, 1);
        startBulkLoaders(
                2,
                Collections.nCopies(200, new WriteOperation(WriteOperation.Type.INDEX, "prefixes", "a", source, null)));
        runLoad(0, 15);

        assertThat(maxLagMs).isLessThan(2_500);
        assertThat(savedCount).isGreaterThan(2_500);
    }

    /** A document of 3,500 unclosed tags takes 196,000,000 steps, and one of 200 takes 640,000. */
    @ParameterizedTest
    @CsvSource({"3500, 4, 30", "200, 20, 200"})
    void chargesDocumentsByTheirStepsOfAnalysis(int tagCount, int documentsPerSecond, int documentCount) {
        regionCapacity = 2_000;
        WriteOperation operation = createHtmlWrite(tagCount, regionCapacity / documentsPerSecond);
        runLoad(0, 1);
        sendWrites(Collections.nCopies(documentCount, operation), () -> {});
        runLoad(0, 12);

        assertThat(maxLagMs).isLessThan(2_500);
        assertThat(savedCount).isGreaterThan(documentCount / 2L);
    }

    /** The rate that the region has reached with plain documents would admit all expensive ones within a second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6_000})
    void doesNotSlowOtherWritesForDocumentsThatAwaitTheirAnalysis(int remainingCapacity) {
        regionCapacity = 6_000;
        WriteRequest request = new WriteRequest(List.of(createHtmlWrite(3_500, 3_000)));
        runLoad(2_000, 10);
        maxLatencyMs = 0;
        regionCapacity = remainingCapacity;
        List<CompletableFuture<WriteResponse>> responses =
                Collections.nCopies(20, request).stream().map(home::send).toList();
        runLoad(2_000, 11);

        assertThat(maxLatencyMs).isLessThan(200);
        assertThat(maxLagMs).isLessThan(remainingCapacity == 0 ? 12_000 : 2_500);
        assertThat(responses).allMatch(CompletableFuture::isDone);
        List<Integer> statuses = responses.stream()
                .map(response -> response.join().results().getFirst().getHttpStatus())
                .toList();
        assertThat(statuses).containsOnly(200, 201, 429);
    }

    /** Creates an index whose documents take the region as long as {@code applyCost} plain ones, and returns a write to it. */
    private WriteOperation createHtmlWrite(int unclosedTagCount, double applyCost) {
        long indexId = home.createIndex("html", """
                {'settings': {'analysis': {'analyzer.default': {'tokenizer': 'standard', 'char_filter': 'html_strip'}}},
                 'mappings': {'properties': {'text': {'type': 'text'}}}}""").catalog().seqNo();
        applyCostsByIndexId = Map.of(indexId, applyCost);
        byte[] source = SimulatedHome.encodeJson("{'text':'" + "<?".repeat(unclosedTagCount) + "'}");
        return new WriteOperation(WriteOperation.Type.INDEX, "html", "a", source, null);
    }

    /** The new leader gets its first report after {@code reportDelaySeconds}. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void keepsLimitingAnOverloadThroughAChangeOfLeader(int reportDelaySeconds) {
        regionCapacity = 1_500;
        runLoad(0, 1);
        runLoad(6_000, 15);
        home.changeLeader();
        reporting = false;
        runLoad(6_000, reportDelaySeconds);
        reporting = true;
        runLoad(6_000, 15);

        assertThat(maxLagMs).isLessThan(2_500);
    }

    @Test
    void doesNotSlowSteadyWritesAtAChangeOfLeader() {
        regionCapacity = 6_000;
        runLoad(3_000, 15);
        maxLatencyMs = 0;
        connected = false;
        home.changeLeader();
        runLoad(3_000, 5);
        connected = true;
        runLoad(3_000, 8);

        assertThat(maxLatencyMs).isLessThan(100);
        assertThat(getLagMs()).isLessThan(1_000);
    }

    @Test
    void keepsLimitingAnOverloadWhileTheShardOfANewIndexOpens() {
        regionCapacity = 1_500;
        runLoad(0, 1);
        runLoad(6_000, 15);
        ShardId newShard = new ShardId(home.createIndex("empty", "").catalog().seqNo(), 1, 0);
        openingReplicas =
                List.of(new ReplicaStatus(newShard, ReplicaStatus.Phase.OPENING, List.of(), 0, 0, 0, 0, 0, null));
        runLoad(6_000, 1);
        openingReplicas = List.of();
        runLoad(6_000, 15);

        assertThat(maxLagMs).isLessThan(2_500);
    }

    @Test
    void keepsLimitingAnOverloadAfterAShortOutage() {
        regionCapacity = 1_500;
        runLoad(0, 1);
        runLoad(3_000, 15);
        connected = false;
        runLoad(3_000, 2);
        connected = true;
        runLoad(3_000, 20);

        assertThat(maxLagMs).isLessThan(3_000);
    }

    /** The region can apply little more than {@code write.min_rate}, and has never had a backlog. */
    @ParameterizedTest
    @ValueSource(ints = {220, 330})
    void boundsTheLagOfABurstAfterAPauseOfTheWriters(int capacity) {
        regionCapacity = capacity;
        runLoad(200, 25);
        runLoad(0, 8);
        for (int request = 0; request < 8; request++) {
            sendWrites(Collections.nCopies(200, createIndexWrite("a", "{}")), () -> {});
        }
        runLoad(200, 20);

        assertThat(maxLagMs).isLessThan(2_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 1_000, 1_400})
    void slowsSteadyWritesForARegionThatLosesMostOfTheirRate(int remainingCapacity) {
        regionCapacity = 6_000;
        runLoad(3_000, 15);
        regionCapacity = remainingCapacity;
        savedCount = 0;
        runLoad(3_000, 30);
        assertThat(maxLagMs).isLessThan(3_000);
        assertThat(savedCount).isGreaterThan(remainingCapacity * 30L * 9 / 10);

        regionCapacity = 6_000;
        runLoad(3_000, 10);
        maxLatencyMs = 0;
        runLoad(3_000, 5);
        assertThat(maxLatencyMs).isLessThan(100);
        assertThat(getLagMs()).isLessThan(1_000);
    }

    @Test
    void doesNotSlowWritersThatWereIdleWhenTheRegionReturned() {
        regionCapacity = 4_000;
        runLoad(3_000, 15);
        connected = false;
        runLoad(3_000, 30);
        runLoad(0, 6);
        connected = true;
        regionCapacity = 1_000;
        runLoad(0, 1);
        maxLatencyMs = 0;
        runLoad(3_000, 20);

        assertThat(maxLatencyMs).isLessThan(100);
    }

    @Test
    void keepsLimitingAnOverloadWhileTheOnlyCopyIsMissingFromTheReports() {
        regionCapacity = 1_500;
        runLoad(0, 1);
        runLoad(6_000, 15);
        replicasReported = false;
        runLoad(6_000, 2);
        replicasReported = true;
        runLoad(6_000, 15);

        assertThat(maxLagMs).isLessThan(2_500);
    }

    @Test
    void keepsHoldingSteadyWritersThroughALongStepOfASlowRegion() {
        regionCapacity = 6_000;
        runLoad(3_000, 15);
        regionCapacity = 1_000;
        runLoad(3_000, 2);
        progressReported = false;
        runLoad(3_000, 3);
        progressReported = true;
        runLoad(3_000, 10);

        assertThat(maxLagMs).isLessThan(3_000);
    }

    @Test
    void limitsABulkLoadWhileTheOnlyCopyOfAnotherIndexReplaysBehindThePoint() {
        ShardId replayingShard =
                new ShardId(home.createIndex("replaying", "").catalog().seqNo(), 1, 0);
        reportsPoint = true;
        regionCapacity = 1_500;
        runLoad(500, 15);
        openingReplicas = List.of(new ReplicaStatus(
                replayingShard, ReplicaStatus.Phase.STREAMING, List.of(), replayingShard.indexId(), 0, 0, 0, 0, null));
        runLoad(500, 1);
        savedCount = 0;
        startBulkLoaders(4, Collections.nCopies(200, createIndexWrite("a", "{}")));
        runLoad(0, 10);

        assertThat(maxLagMs).isLessThan(2_500);
        assertThat(savedCount).isGreaterThan(1_500 * 10 * 85 / 100);
    }

    private void startBulkLoaders(int loaderCount, List<WriteOperation> operations) {
        for (int loader = 0; loader < loaderCount; loader++) {
            sendWrites(operations, () -> startBulkLoaders(1, operations));
        }
    }

    private void sendWrites(List<WriteOperation> operations, Runnable afterResponse) {
        long startNanos = home.simulation.getNanoTime();
        CompletableFuture<WriteResponse> future = home.send(new WriteRequest(operations));
        future.whenComplete((_, failure) -> {
            if (failure instanceof ApiException refusal && refusal.getStatus() == 429) {
                rejectedCount += operations.size();
            }
        });
        future.thenAccept(response -> {
            maxLatencyMs = Math.max(maxLatencyMs, (home.simulation.getNanoTime() - startNanos) / 1_000_000);
            for (WriteResult result : response.results()) {
                savedCount += result.seqNo() > 0 ? 1 : 0;
                rejectedCount += result.getHttpStatus() == 429 ? 1 : 0;
            }
            afterResponse.run();
        });
    }

    /** Sends {@code writeRate} writes per second, open loop, while the region applies and reports. */
    private void runLoad(int writeRate, int seconds) {
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            sendWrites(Collections.nCopies(writeRate / STEPS_PER_SECOND, createIndexWrite("a", "{}")), () -> {});
            home.simulation.runFor(Duration.ofNanos(STEP_NANOS));
            advanceRegion();
            maxLagMs = Math.max(maxLagMs, getLagMs());
            reportedSeqNo = progressReported && step % progressStepCount == 0 ? getProgressSeqNo() : reportedSeqNo;
            if (connected && reporting && step % 7 == 0) {
                RegionReport report = createReport();
                home.simulation.schedule(oneWayNanos, () -> home.send(report));
            }
            if (homeRegionReporting && step % 7 == 0) {
                var _ = home.send(createHomeRegionReport());
            }
        }
    }

    private void advanceRegion() {
        while (connected
                && receivedBatchCount < home.committedBatches.size()
                && home.commitNanos.get(receivedBatchCount) + oneWayNanos <= home.simulation.getNanoTime()) {
            receivedBatchCount++;
        }
        applyBudget = Math.min(applyBudget, 0) + regionCapacity / STEPS_PER_SECOND;
        while (appliedBatchCount < receivedBatchCount
                && (applyBudget > 0
                        || home.committedBatches.get(appliedBatchCount).hasCatalog())) {
            Batch batch = home.committedBatches.get(appliedBatchCount++);
            applyBudget -= computeApplyCost(batch);
            appliedTickSeqNo = batch.tick() == null ? appliedTickSeqNo : batch.lastSeqNo();
        }
    }

    private long getProgressSeqNo() {
        if (!reportsEachRecord || appliedBatchCount == 0) {
            return appliedTickSeqNo;
        }
        Batch batch = home.committedBatches.get(appliedBatchCount - 1);
        return Math.clamp(batch.lastSeqNo() + (long) applyBudget, batch.firstSeqNo() - 1, batch.lastSeqNo());
    }

    private double computeApplyCost(Batch batch) {
        return applyCostsByIndexId.isEmpty() && attributeUpdateCost == 1
                ? (double) (batch.lastSeqNo() - batch.firstSeqNo() + 1)
                : batch.decodeRecords().stream()
                        .mapToDouble(record -> record instanceof DocumentRecord document
                                ? applyCostsByIndexId.getOrDefault(
                                        document.indexId(),
                                        record instanceof DocumentRecord.Update ? attributeUpdateCost : 1.0)
                                : 1)
                        .sum();
    }

    private long getLagMs() {
        return appliedBatchCount == home.committedBatches.size()
                ? 0
                : (home.simulation.getNanoTime() - home.commitNanos.get(appliedBatchCount)) / 1_000_000;
    }

    private RegionReport createReport() {
        long receivedSeqNo = receivedBatchCount == 0
                ? 0
                : home.committedBatches.get(receivedBatchCount - 1).lastSeqNo();
        LinkStatus link = new LinkStatus("us-1", "us", List.of(), receivedSeqNo, 0, 0, 0, false);
        Map<String, List<ReplicaStatus>> replicas = Map.of(
                "eu-1",
                List.of(createReplica(reportedSeqNo)),
                "eu-2",
                List.of(createReplica(0)),
                "eu-3",
                openingReplicas);
        Tick point = reportsPoint ? new Tick(reportedSeqNo, 0, 0) : Tick.ZERO;
        return new RegionReport(
                new RegionStatus(
                        "eu", "eu-1", point, null, Map.of(), link, replicasReported ? replicas : Map.of(), List.of()),
                searchDelayMicros);
    }

    /** Region "us" applies each batch at once. */
    private RegionReport createHomeRegionReport() {
        long seqNo = home.committedBatches.getLast().lastSeqNo();
        LinkStatus link = new LinkStatus("us-1", "us", List.of(), seqNo, 0, 0, 0, false);
        Map<String, List<ReplicaStatus>> replicas = Map.of("us-1", List.of(createReplica(seqNo)));
        return new RegionReport(new RegionStatus("us", "us-1", Tick.ZERO, null, Map.of(), link, replicas, List.of()));
    }

    private ReplicaStatus createReplica(long appliedSeqNo) {
        return new ReplicaStatus(shard, ReplicaStatus.Phase.STREAMING, List.of(), appliedSeqNo, 0, 0, 0, 0, null);
    }
}
