package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.uplink.CommitProbe;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.DeleteIndexRequest;
import dev.tidemark.protocol.home.GetCatalogRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.RefreshRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class SequencerTest {
    private record Sent(int firstNumber, int count, CompletableFuture<WriteResponse> response) {}

    /** Write {@code n} adds the field {@code wn} to a document, so a lost or repeated write shows in the sources. */
    @Property(tries = 25)
    void keepsEveryAcknowledgedWriteThroughLeaderChanges(@ForAll long seed) {
        SimulatedHome home = new SimulatedHome(seed, Map.of("log.first_seq_no", Long.toString((1L << 32) - 500)));
        home.createIndex(INDEX_NAME, "");
        RandomGenerator random = home.simulation.getRandom();
        List<Sent> sent = new ArrayList<>();
        int writeCount = 0;
        for (int step = 0; step < 200; step++) {
            int count = 1 + random.nextInt(random.nextInt(8) == 0 ? 150 : 4);
            List<WriteOperation> operations = IntStream.range(writeCount, writeCount + count)
                    .mapToObj(number -> createUpdate(
                            "id" + random.nextInt(60), "{'doc':{'w" + number + "':1},'doc_as_upsert':true}"))
                    .toList();
            sent.add(new Sent(writeCount, count, home.send(new WriteRequest(operations))));
            writeCount += count;
            home.simulation.runFor(Duration.ofNanos(random.nextLong(4_000_000)));
            if (random.nextInt(25) == 0) {
                home.changeLeader();
            }
        }
        home.simulation.runFor(Duration.ofSeconds(1));

        Map<Integer, DocumentRecord> recordsByNumber = checkDocumentHistories(home.listCommittedRecords());
        sent.forEach(request -> checkResponse(request, recordsByNumber));
        checkTicks(home);
        assertThat(home.getApplied().seqNo()).isGreaterThan(1L << 32);
    }

    @Test
    void announcesTheLookupsThatFollowTheFirst() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "");
        WriteResponse response = home.call(new WriteRequest(List.of(
                createUpdate("first", "{'doc':{}}"),
                createUpdate("updated", "{'doc':{}}"),
                new WriteOperation(WriteOperation.Type.DELETE, "missing", "unknown", new byte[0], null),
                new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, "deleted", new byte[0], null))));

        assertThat(response.results()).hasSize(4);
        assertThat(home.prefetches).containsExactly("updated true", "deleted false");
    }

    private static Map<Integer, DocumentRecord> checkDocumentHistories(List<LogRecord> records) {
        Map<Integer, DocumentRecord> recordsByNumber = new HashMap<>();
        Map<String, List<String>> fieldsById = new HashMap<>();
        for (LogRecord record : records) {
            if (record instanceof DocumentRecord.Put put) {
                JsonNode source = Json.MAPPER.readTree(put.source());
                List<String> fields = List.copyOf(source.propertyNames());
                assertThat(fields.subList(0, fields.size() - 1))
                        .isEqualTo(fieldsById.getOrDefault(put.id(), List.of()));
                assertThat(put.version()).isEqualTo(fields.size());
                fieldsById.put(put.id(), fields);
                assertThat(recordsByNumber.put(Integer.valueOf(fields.getLast().substring(1)), put))
                        .isNull();
            }
        }
        return recordsByNumber;
    }

    private static void checkResponse(Sent request, Map<Integer, DocumentRecord> recordsByNumber) {
        assertThat(request.response()).isDone();
        long previousSeqNo = 0;
        for (int index = 0; index < request.count(); index++) {
            DocumentRecord record = recordsByNumber.get(request.firstNumber() + index);
            if (!request.response().isCompletedExceptionally()) {
                WriteResult result = request.response().resultNow().results().get(index);
                assertThat(result.seqNo()).isEqualTo(record.seqNo()).isGreaterThan(previousSeqNo);
                assertThat(result.version()).isEqualTo(record.version());
                previousSeqNo = result.seqNo();
            } else if (getFailureStatus(request.response()) != 503) {
                assertThat(getFailureStatus(request.response())).isEqualTo(HomeClient.NOT_LEADER_STATUS);
                assertThat(record).isNull();
            }
        }
    }

    private static void checkTicks(SimulatedHome home) {
        long tickCount = 0;
        long catalogSeqNo = 0;
        for (Batch batch : home.committedBatches) {
            List<LogRecord> records = batch.decodeRecords();
            if (records.stream().anyMatch(CatalogRecord.class::isInstance)) {
                assertThat(records).hasSize(2).last().isInstanceOf(Tick.class);
                catalogSeqNo = records.getFirst().seqNo();
            }
            assertThat(records.subList(0, records.size() - 1)).noneMatch(Tick.class::isInstance);
            if (batch.tick() != null) {
                assertThat(records.getLast()).isEqualTo(new Tick(batch.lastSeqNo(), ++tickCount, catalogSeqNo));
            }
        }
        assertThat(home.getApplied().tick().seqNo()).isEqualTo(home.getApplied().seqNo());
    }

    private static int getFailureStatus(CompletableFuture<?> response) {
        return ((ApiException) response.exceptionNow()).getStatus();
    }

    @Test
    void isolatedLeaderAnswersNothingFromItsOwnState() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "");
        home.write(createIndexWrite("a", "{'x':1}"));
        home.isolated = true;
        byte[] emptyObject = SimulatedHome.encodeJson("{}");
        List<CompletableFuture<?>> responses = List.of(
                home.send(new WriteRequest(List.of(createUpdate("a", "{'doc':{'x':1}}")))),
                home.send(new WriteRequest(List.of(createUpdate("unknown", "{'doc':{}}")))),
                home.send(new WriteRequest(
                        List.of(new WriteOperation(WriteOperation.Type.INDEX, "unknown", "a", emptyObject, null)))),
                home.send(new CreateIndexRequest(INDEX_NAME, emptyObject)),
                home.send(new DeleteIndexRequest("unknown")),
                home.send(new GetCatalogRequest()),
                home.send(new CommitProbe()));

        home.simulation.runFor(Duration.ofSeconds(5));
        assertThat(responses).noneMatch(CompletableFuture::isDone);

        home.changeLeader();
        home.simulation.runFor(Duration.ofSeconds(1));
        assertThat(responses).extracting(SequencerTest::getFailureStatus).containsOnly(HomeClient.NOT_LEADER_STATUS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void leavesNoOutcomeUnknownInAHandover(long seed) {
        SimulatedHome home = new SimulatedHome(seed, Map.of());
        home.createIndex(INDEX_NAME, "");
        List<CompletableFuture<?>> responses = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            home.draining = i >= 50;
            responses.add(home.send(new WriteRequest(List.of(createIndexWrite("id" + i, "{}")))));
            home.simulation.runFor(Duration.ofMillis(1));
        }
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(responses).allMatch(CompletableFuture::isDone);
        List<CompletableFuture<?>> failed = responses.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .toList();
        assertThat(failed).extracting(SequencerTest::getFailureStatus).containsOnly(HomeClient.NOT_LEADER_STATUS);
        assertThat(home.listCommittedRecords())
                .filteredOn(DocumentRecord.class::isInstance)
                .hasSize(responses.size() - failed.size());
    }

    @Test
    void ticksAtOnceAfterIdlenessAndThenOncePerInterval() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "");
        home.simulation.runFor(Duration.ofSeconds(1));
        WriteResult first = home.write(createIndexWrite("a", "{}")).getFirst();
        Tick firstTick = home.getApplied().tick();
        assertThat(firstTick.seqNo()).isEqualTo(first.seqNo() + 1);

        for (int step = 0; step < 1_000; step++) {
            home.send(new WriteRequest(List.of(createIndexWrite("a", "{}"))));
            home.simulation.runFor(Duration.ofMillis(1));
        }
        home.simulation.runFor(Duration.ofSeconds(5));

        assertThat(home.getApplied().tick().number() - firstTick.number()).isBetween(10L, 11L);
        assertThat(home.call(new CommitProbe()).seqNo())
                .isEqualTo(home.getApplied().tick().seqNo());
    }

    /** The rates are 14,000 and 30,000 writes/s. */
    @ParameterizedTest
    @CsvSource({"70, 13, 15", "150, 38, 51"})
    void ticksUpToFiveTimesPerIntervalUnderLoad(int bulkSize, long minTickCount, long maxTickCount) {
        SimulatedHome home = new SimulatedHome(1, Map.of("write.min_rate", "100000"));
        home.createIndex(INDEX_NAME, "");
        long firstNumber = home.getApplied().tick().number();
        for (int step = 0; step < 200; step++) {
            home.send(new WriteRequest(Collections.nCopies(bulkSize, createIndexWrite("a", "{}"))));
            home.simulation.runFor(Duration.ofMillis(5));
        }
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(home.getApplied().tick().number() - firstNumber).isBetween(minTickCount, maxTickCount);
    }

    @Test
    void ticksOnRequestAtMostTenTimesPerInterval() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "");
        long firstNumber = home.getApplied().tick().number();
        for (int step = 0; step < 1_000; step++) {
            home.send(new WriteRequest(List.of(createIndexWrite("a", "{}")), true));
            home.simulation.runFor(Duration.ofMillis(1));
        }
        home.simulation.runFor(Duration.ofSeconds(1));
        assertThat(home.getApplied().tick().number() - firstNumber).isBetween(95L, 102L);

        home.write(createIndexWrite("a", "{}"));
        long seqNo = home.write(createIndexWrite("a", "{}")).getFirst().seqNo();
        assertThat(home.getApplied().tick().seqNo()).isLessThan(seqNo);
        assertThat(home.call(new RefreshRequest()).seqNo()).isGreaterThanOrEqualTo(seqNo);
        home.simulation.runFor(Duration.ofMillis(20));
        Tick refreshed = home.getApplied().tick();
        assertThat(refreshed.seqNo()).isEqualTo(seqNo + 1);

        home.call(new RefreshRequest());
        home.simulation.runFor(Duration.ofSeconds(1));
        assertThat(home.getApplied().tick()).isEqualTo(refreshed);
    }

    /** The index is replaced while writes are between their validation and the serial step. */
    @Property(tries = 20)
    void validatesAgainAfterCatalogChange(@ForAll long seed) {
        SimulatedHome home = new SimulatedHome(seed, Map.of());
        long firstIndexId = home.createIndex(INDEX_NAME, "").catalog().seqNo();
        for (int step = 0; step < 200; step++) {
            home.send(new WriteRequest(List.of(createIndexWrite("id" + step, "{'price':'low'}"))));
            if (step == 100) {
                home.send(new DeleteIndexRequest(INDEX_NAME));
                home.send(new CreateIndexRequest(
                        INDEX_NAME, SimulatedHome.encodeJson("{'mappings':{'properties':{'price':{'type':'long'}}}}")));
            }
            home.simulation.runFor(Duration.ofNanos(100_000));
        }
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(home.listCommittedRecords().stream()
                        .dropWhile(record -> record.seqNo() <= firstIndexId
                                || !(record instanceof CatalogRecord(var catalog)
                                        && catalog.findIndex(firstIndexId).isEmpty())))
                .isNotEmpty()
                .noneMatch(DocumentRecord.class::isInstance);
    }

    @Property(tries = 5)
    void servesOtherRequestsBetweenSmallUpdatesOfLargeDocument(@ForAll long seed) {
        SimulatedHome home = new SimulatedHome(seed, Map.of());
        home.createIndex(INDEX_NAME, "");
        home.write(createIndexWrite("large", "{'text':'" + "x".repeat(300_000) + "'}"));
        List<WriteOperation> updates = IntStream.range(0, 300)
                .mapToObj(number -> createUpdate("large", "{'doc':{'price':" + number + "}}"))
                .toList();

        CompletableFuture<WriteResponse> response = home.send(new WriteRequest(updates));
        home.simulation.runFor(Duration.ofNanos(100_000));
        WriteResult small = home.write(createIndexWrite("small", "{}")).getFirst();
        List<WriteResult> results = home.awaitResponse(response).results();

        assertThat(results).filteredOn(result -> result.seqNo() < small.seqNo()).hasSizeLessThan(40);
        assertThat(results)
                .extracting(WriteResult::version)
                .isEqualTo(LongStream.rangeClosed(2, 301).boxed().toList());
    }

    @Test
    void boundsUncommittedBytesWhenSmallUpdatesHitLargeDocument() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "");
        home.write(createIndexWrite("large", "{'text':'" + "x".repeat(1_000_000) + "'}"));
        List<WriteOperation> updates = IntStream.range(0, 120)
                .mapToObj(number -> createUpdate("large", "{'doc':{'price':" + number + "}}"))
                .toList();

        home.isolated = true;
        CompletableFuture<WriteResponse> response = home.send(new WriteRequest(updates));
        home.simulation.runFor(Duration.ofSeconds(2));
        assertThat(home.getUncommittedEntryCount()).isBetween(1, 60);

        home.isolated = false;
        home.send(new CommitProbe());
        assertThat(home.awaitResponse(response).results().getLast().version()).isEqualTo(121);
    }
}
