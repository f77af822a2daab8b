package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.CatalogRecord;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import dev.tidemark.protocol.home.UpdateAliasesRequest.Action;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose analysis or errors are large. */
class ExpensiveWriteTest {
    private static final String TRIGRAM_DEFINITION = """
            {'settings': {'analysis': {'filter.g': {'type': 'ngram', 'min_gram': 3, 'max_gram': 3},
                                       'analyzer.default': {'tokenizer': 'keyword', 'filter': 'g'}}},
             'mappings': {'properties': {'t': {'type': 'text'}}}}""";
    private static final String SLOW_TEXT = "a".repeat(5_000);

    private SimulatedHome home = new SimulatedHome(1, Map.of());

    @Test
    void savesOtherWritesDuringASlowAnalysis() {
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        home.deferredCheckDelay = Duration.ofSeconds(2);
        var slow = home.send(new WriteRequest(List.of(Writes.createIndexWrite("slow", "{'t': '" + SLOW_TEXT + "'}"))));
        home.simulation.runFor(Duration.ofMillis(100));

        long otherSeqNo =
                home.write(Writes.createIndexWrite("other", "{}")).getFirst().seqNo();

        assertThat(slow).isNotDone();
        assertThat(otherSeqNo)
                .isPositive()
                .isLessThan(home.awaitResponse(slow).results().getFirst().seqNo());
    }

    @Test
    void savesOtherWritesDuringALongScriptOnALargeDocument() {
        home.createIndex(Writes.INDEX_NAME, "{}");
        home.write(Writes.createIndexWrite("large", "{'views':0,'text':'" + "a".repeat(50_000) + "'}"));
        home.deferredCheckDelay = Duration.ofSeconds(2);
        WriteOperation update = Writes.createUpdate("large", "{'script':'" + "ctx._source.views++;".repeat(32) + "'}");
        var slow = home.send(new WriteRequest(List.of(update)));
        home.simulation.runFor(Duration.ofMillis(100));

        assertThat(home.write(Writes.createIndexWrite("other", "{}")).getFirst().error())
                .isNull();

        assertThat(slow).isNotDone();
        home.write(Writes.createUpdate("large", "{'doc':{'views':100}}"));
        assertThat(home.awaitResponse(slow).results().getFirst().error()).isNull();
        assertThat(home.getLastSource()).startsWith("{'views':132,");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savesADeferredUpdateWhileItsDocumentIsIncremented(boolean coalesced) {
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        home.write(Writes.createIndexWrite("a", "{'views':0,'t':'" + SLOW_TEXT + "'}"));
        home.workerDelay = Duration.ofMillis(300);
        var slow = home.send(new WriteRequest(List.of(Writes.createUpdate("a", "{'doc':{'state':'sold'}}"))));
        List<WriteOperation> increment = List.of(Writes.createUpdate("a", "{'script':'ctx._source.views++'}"));
        List<CompletableFuture<WriteResponse>> responses = new ArrayList<>();
        for (int count = 0; count < 150; count++) {
            responses.add(home.send(new WriteRequest(increment, false, coalesced, null)));
            home.simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(home.awaitResponse(slow).results().getFirst().error()).isNull();
        for (var response : responses) {
            WriteResult result = home.awaitResponse(response).results().getFirst();
            if (result.equals(WriteResult.SEPARATE_REQUEST_REQUIRED) && coalesced) {
                result = home.call(new WriteRequest(increment)).results().getFirst();
            }
            assertThat(result.error()).isNull();
        }
        assertThat(home.getLastSource()).startsWith("{'views':150,").endsWith("'state':'sold'}");
    }

    @Test
    void releasesTheDocumentOfADeferredUpdateThatTimesOut() {
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        home.write(Writes.createIndexWrite("a", "{'views':0,'t':'" + SLOW_TEXT + "'}"));
        home.workerDelay = Duration.ofMillis(300);
        var slow = home.send(new WriteRequest(List.of(Writes.createUpdate("a", "{'doc':{'state':'sold'}}"))));
        WriteOperation increment = Writes.createUpdate("a", "{'script':'ctx._source.views++'}");
        home.simulation.runFor(Duration.ofMillis(100));
        home.send(new WriteRequest(List.of(increment)));
        home.simulation.runFor(Duration.ofMillis(350));
        home.deferredCheckDelay = Duration.ofSeconds(11);
        home.simulation.runFor(Duration.ofSeconds(5));

        assertThat(slow).isNotDone();
        assertThat(home.write(increment).getFirst().error()).isNull();
        assertThat(home.awaitResponse(slow).results().getFirst().getHttpStatus())
                .isEqualTo(429);
        assertThat(home.getLastSource()).startsWith("{'views':2,").doesNotContain("sold");
    }

    @Test
    void refusesAWriteThatWaitsForAReservedDocumentBeyondTheQueueTimeout() {
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        home.write(Writes.createIndexWrite("a", "{'views':0,'t':'" + SLOW_TEXT + "'}"));
        home.workerDelay = Duration.ofMillis(300);
        var slow = home.send(new WriteRequest(List.of(Writes.createUpdate("a", "{'doc':{'state':'sold'}}"))));
        WriteRequest increment =
                new WriteRequest(List.of(Writes.createUpdate("a", "{'script':'ctx._source.views++'}")));
        home.simulation.runFor(Duration.ofMillis(100));
        home.send(increment);
        home.simulation.runFor(Duration.ofMillis(350));
        home.deferredCheckDelay = Duration.ofSeconds(60);
        home.simulation.runFor(Duration.ofSeconds(1));
        var waiter = home.send(increment);

        home.simulation.runFor(Duration.ofSeconds(11));

        assertThat(slow).isNotDone();
        assertThat(waiter).isDone();
        assertThat(waiter.resultNow().results().getFirst().getHttpStatus()).isEqualTo(429);
    }

    @Test
    void releasesTheDocumentOfADeferredUpdateWhoseAliasMoves() {
        for (String indexName : List.of(Writes.INDEX_NAME, "next")) {
            home.createIndex(indexName, TRIGRAM_DEFINITION);
            byte[] source = SimulatedHome.encodeJson("{'views':0,'t':'" + SLOW_TEXT + indexName + "'}");
            home.write(new WriteOperation(WriteOperation.Type.INDEX, indexName, "a", source, null));
        }
        home.call(new UpdateAliasesRequest(List.of(new Action(true, Writes.INDEX_NAME, "shop"))));
        home.workerDelay = Duration.ofMillis(300);
        byte[] body = SimulatedHome.encodeJson("{'doc':{'state':'sold'}}");
        var slow = home.send(
                new WriteRequest(List.of(new WriteOperation(WriteOperation.Type.UPDATE, "shop", "a", body, null))));
        WriteOperation increment = Writes.createUpdate("a", "{'script':'ctx._source.views++'}");
        home.simulation.runFor(Duration.ofMillis(100));
        home.send(new WriteRequest(List.of(increment)));
        home.simulation.runFor(Duration.ofMillis(350));
        home.deferredCheckDelay = Duration.ofSeconds(3);
        home.simulation.runFor(Duration.ofSeconds(1));
        var waiter = home.send(new WriteRequest(List.of(increment)));

        home.call(new UpdateAliasesRequest(
                List.of(new Action(false, Writes.INDEX_NAME, "shop"), new Action(true, "next", "shop"))));

        assertThat(waiter).isNotDone();
        assertThat(home.awaitResponse(slow).results().getFirst().error()).isNull();
        assertThat(home.awaitResponse(waiter).results().getFirst().error()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void recordsANewPathOfManyIndexesInFewCatalogs(int bulkSize) {
        String definition = "{'mappings':{'_meta':{'note':'" + "a".repeat(4_000) + "'}}}";
        List<WriteOperation> operations = new ArrayList<>();
        for (int number = 0; number < 100; number++) {
            home.createIndex("shop-" + number, definition);
            byte[] source = SimulatedHome.encodeJson("{'imported':1}");
            operations.add(new WriteOperation(WriteOperation.Type.INDEX, "shop-" + number, "a", source, null));
        }
        int earlierRecordCount = home.listCommittedRecords().size();

        List<CompletableFuture<WriteResponse>> responses = new ArrayList<>();
        for (int start = 0; start < operations.size(); start += bulkSize) {
            responses.add(home.send(new WriteRequest(operations.subList(start, start + bulkSize))));
            home.simulation.runFor(Duration.ofMillis(20));
        }

        assertThat(responses)
                .flatMap(response -> home.awaitResponse(response).results())
                .allMatch(WriteResult::hasRecord);
        int catalogCount = 0;
        Catalog catalog = null;
        for (LogRecord record :
                home.listCommittedRecords().stream().skip(earlierRecordCount).toList()) {
            if (record instanceof CatalogRecord(Catalog next)) {
                catalog = next;
                catalogCount++;
            } else if (record instanceof DocumentRecord document) {
                assertThat(catalog.findIndex(document.indexId())
                                .orElseThrow()
                                .writtenPaths()
                                .paths())
                        .containsExactly("imported");
            }
        }
        assertThat(catalogCount).isLessThan(20);
    }

    @Test
    void defersAMergeOfDottedKeysAmongManyMembers() {
        home.createIndex(Writes.INDEX_NAME, "{}");
        home.write(Writes.createIndexWrite("a", "{'sizes.count':0,'sizes':[" + "{'s':0},".repeat(10_000) + "{}]}"));
        home.deferredCheckDelay = Duration.ofSeconds(2);
        var slow = home.send(new WriteRequest(List.of(Writes.createUpdate("a", "{'doc':{'sizes.count':1}}"))));
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(slow).isNotDone();
        home.awaitResponse(slow);
        assertThat(home.getLastSource()).startsWith("{'sizes.count':1,");
    }

    @ParameterizedTest
    @CsvSource({"300000, 0", "3000, 32"})
    void savesOtherWritesBetweenExpensiveUpdatesWithSmallRecords(int textLength, int statementCount) {
        home.createIndex(Writes.INDEX_NAME, "{}");
        home.write(Writes.createIndexWrite("a", "{'stats':{'views':0},'text':'" + "a".repeat(textLength) + "'}"));
        WriteOperation update = Writes.createUpdate(
                "a",
                statementCount == 0
                        ? "{'doc':{'stats':{'views':0}}}"
                        : "{'script':'" + "ctx._source.stats.views++;".repeat(statementCount) + "'}");
        var bulk = home.send(new WriteRequest(Collections.nCopies(300, update)));
        home.simulation.runFor(Duration.ofNanos(100_000));

        long otherSeqNo = home.write(Writes.createUpdate("a", "{'doc':{'state':'sold'}}"))
                .getFirst()
                .seqNo();

        assertThat(home.awaitResponse(bulk).results())
                .allMatch(result -> result.error() == null)
                .filteredOn(result -> result.seqNo() < otherSeqNo)
                .hasSizeLessThan(40);
    }

    @Test
    void returnsTheExpensiveWritesOfACoalescedRequestUnsaved() {
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        home.write(Writes.createIndexWrite("slow", "{'t': '" + SLOW_TEXT + "'}"));
        WriteOperation update = Writes.createUpdate("slow", "{'doc': {'price': 1}}");
        List<WriteOperation> operations = List.of(
                Writes.createIndexWrite("a", "{}"),
                update,
                Writes.createIndexWrite("b", "{}"),
                Writes.createIndexWrite("c", "{'t': '" + SLOW_TEXT + "'}"));

        List<WriteResult> results =
                home.call(new WriteRequest(operations, false, true, null)).results();

        assertThat(results).extracting(WriteResult::getHttpStatus).containsExactly(201, 429, 201, 429);
        assertThat(results.get(1)).isEqualTo(WriteResult.SEPARATE_REQUEST_REQUIRED);
        assertThat(home.write(update).getFirst().outcome()).isEqualTo(WriteResult.Outcome.UPDATED);
    }

    @Property(tries = 5)
    void keepsTheOrderOfARequestWithSlowItems(@ForAll long seed) {
        home = new SimulatedHome(seed, Map.of());
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        home.write(Writes.createIndexWrite("a", "{}"));
        List<CompletableFuture<WriteResponse>> responses = new ArrayList<>();
        for (int request = 0; request < 2; request++) {
            List<WriteOperation> operations = new ArrayList<>();
            for (int index = 0; index < 60; index++) {
                String source = "{'t': '" + (home.simulation.getRandom().nextInt(20) == 0 ? SLOW_TEXT : "coat") + "'}";
                operations.add(
                        index % 2 == 0
                                ? Writes.createIndexWrite("a", source)
                                : Writes.createUpdate("a", "{'detect_noop': false, 'doc': " + source + "}"));
            }
            responses.add(home.send(new WriteRequest(operations)));
        }

        Set<Long> versions = new HashSet<>();
        for (var response : responses) {
            List<Long> requestVersions = home.awaitResponse(response).results().stream()
                    .map(WriteResult::version)
                    .toList();
            assertThat(requestVersions).isSorted();
            versions.addAll(requestVersions);
        }
        assertThat(versions).hasSize(120).allMatch(version -> version >= 2 && version <= 121);
    }

    @Test
    void failsOnlyTheWriteThatOverflowsTheStack() {
        home.createIndex(Writes.INDEX_NAME, """
                {'settings': {'analysis': {'char_filter.p': {'type': 'pattern_replace', 'pattern': '\\\\R+'},
                                           'analyzer.default': {'tokenizer': 'standard', 'char_filter': 'p'}}},
                 'mappings': {'properties': {'t': {'type': 'text'}}}}""");

        assertThat(home.write(
                        Writes.createIndexWrite("a", "{'t': '" + "\\r\\n\\n".repeat(150_000) + "'}"),
                        Writes.createIndexWrite("b", "{'t': 'coat'}")))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(400, 201);
    }

    @Test
    void updatesASavedDocumentThatExceedsTheLimitsOfANewOne() {
        String source = "{'t': '" + "a".repeat(900_000) + "'}";
        home.createIndex(Writes.INDEX_NAME, "{}");
        home.write(Writes.createIndexWrite("a", source), Writes.createIndexWrite("b", "{}"));
        home.call(new BeginRebuildRequest(Writes.INDEX_NAME, SimulatedHome.encodeJson("""
                {'settings': {'analysis': {'filter.short': {'type': 'length', 'max': 10},
                                           'analyzer.default': {'tokenizer': 'keyword', 'filter': 'short'}}},
                 'mappings': {'properties': {'t': {'type': 'text'}}}}""")));

        assertThat(home.write(
                        Writes.createUpdate("a", "{'doc': {'status': 'sold'}}"),
                        Writes.createUpdate("b", "{'doc': " + source + "}")))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(200, 400);
    }

    @Test
    void fitsTheErrorsOfABulkIntoOneEntry() {
        home.createIndex(Writes.INDEX_NAME, "{'mappings': {'dynamic': 'strict'}}");
        List<WriteOperation> operations = new ArrayList<>(
                Collections.nCopies(500, Writes.createIndexWrite("a", "{'" + "n".repeat(40_000) + "': 1}")));
        operations.add(Writes.createIndexWrite("a", "{}"));

        List<WriteResult> results = home.call(new WriteRequest(operations)).results();

        assertThat(results.getFirst().error().reason()).hasSizeLessThan(1100).endsWith("is not allowed");
        assertThat(results.getLast().getHttpStatus()).isEqualTo(201);
    }
}
