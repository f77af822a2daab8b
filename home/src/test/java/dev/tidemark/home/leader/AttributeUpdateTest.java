package dev.tidemark.home.leader;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.home.store.DocumentKey;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.SourceDelta;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.verify.DocumentDigest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttributeUpdateTest {
    private static final String DEFINITION = """
            {'settings':{'sort.field':'created'},'mappings':{'properties':{
              'price':{'type':'%s'},'views':{'type':'long'},'created':{'type':'long'},'edited':{'type':'date'},
              'state':{'type':'keyword'},'sold':{'type':'boolean'},'point':{'type':'geo_point'},
              'stats':{'properties':{'likes':{'type':'integer','ignore_malformed':true}}},
              'year':{'type':'short','fields':{'text':{'type':'keyword'}}},'weight':{'type':'long','doc_values':false},
              'width':{'type':'long','copy_to':'size'},'size':{'type':'long'},
              'embedding':{'type':'knn_vector','dimension':2}}}}""";

    /** Accepts the same values of price, views and note, but none of them is an attribute. */
    private static final String DEFINITION_WITHOUT_ATTRIBUTES = """
            {'mappings':{'dynamic':true,'dynamic_templates':[{'copy':{'match':'unused','mapping':{'copy_to':'state'}}}],
              'properties':{'price':{'type':'float','doc_values':false},'views':{'type':'long','doc_values':false},
                'state':{'type':'keyword'}}}}""";

    private SimulatedHome home = new SimulatedHome(1, Map.of("limits.max_document_bytes", "1kb"));
    private long indexId;

    @BeforeEach
    void createIndex() {
        indexId = home.createIndex(INDEX_NAME, DEFINITION.formatted("float"))
                .catalog()
                .seqNo();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            { 'price': 1, 'state': 'a' }  | { 'price': 2.5, 'state': 'a' } | [price[0]=2.5]
            {'edited':'2026-01-01'}       | {'edited':'2026-01-02'}        | [edited[0]="2026-01-02"]
            {'stats':{'likes':1}}         | {'stats':{'likes':2}}          | [stats.likes[0]=2]
            {'unmapped':'a'}              | {'unmapped':'é'}               | [unmapped[0]="é"]
            {'embedding':[1,2],'price':1} | {'embedding':[1,2],'price':2}  | [price[2]=2]
            {'embedding':[1,2],'price':1} | {'embedding':[1,3],'price':1}  | put
            {'stats':{'likes':1}}         | {'stats':{'likes':'many'}}     | put
            {'price':1}                   | {'price':''}                   | put
            {'price':1,'state':'a'}       | {'price':2,'state':'b'}        | put
            {'price':1}                   | {'price':1,'views':1}          | put
            {'created':1}                 | {'created':2}                  | put
            {'sold':false}                | {'sold':true}                  | put
            {'point':{'lat':1,'lon':1}}   | {'point':{'lat':2,'lon':1}}    | put
            {'year':1}                    | {'year':2}                     | put
            {'weight':1}                  | {'weight':2}                   | put
            {'width':1}                   | {'width':2}                    | put
            {'size':1}                    | {'size':2}                     | put
            """)
    void recognizesAnAttributeUpdateInAPartialOrWholeDocument(String oldSource, String newSource, String expected) {
        for (WriteOperation write :
                List.of(createIndexWrite("a", newSource), createUpdate("b", "{'doc':" + newSource + "}"))) {
            home.write(createIndexWrite(write.id(), oldSource));
            home.changeLeader();
            home.write(write);

            assertThat(describeLastRecord()).isEqualTo(expected);
            assertThat(home.getLastSource()).isEqualTo(newSource);
        }
    }

    @Test
    void reindexesADocumentThatIsPutWithTheSameSource() {
        home.write(createIndexWrite("a", "{'price':1}"), createIndexWrite("a", "{'price':1}"));

        assertThat(describeLastRecord()).isEqualTo("put");
    }

    @Test
    void putsOnceIfAnUpdatedFieldIsNoAttributeInARebuild() {
        home.write(createIndexWrite("a", "{'price':1,'views':1}"));
        assertThat(updateDocument("{'price':2}")).isEqualTo("[price[0]=2]");
        home.call(new BeginRebuildRequest(
                INDEX_NAME,
                SimulatedHome.encodeJson("{'confirm_field_changes':['price'],"
                        + DEFINITION.formatted("keyword").substring(1))));

        assertThat(updateDocument("{'views':2}")).isEqualTo("put");
        assertThat(updateDocument("{'views':3}")).isEqualTo("[views[1]=3]");
        assertThat(updateDocument("{'price':3}")).isEqualTo("put");
    }

    @Test
    void putsAtTheSeventeenthUpdatedField() {
        home.write(createIndexWrite(
                "a",
                IntStream.range(0, 17)
                        .mapToObj(index -> "'f" + index + "':0")
                        .collect(Collectors.joining(",", "{", "}"))));
        for (int index = 0; index < 16; index++) {
            assertThat(updateDocument("{'f" + index + "':1}")).startsWith("[f0[0]=1");
        }

        assertThat(updateDocument("{'f16':1}")).isEqualTo("put");
    }

    @Test
    void rejectsAnUpdateThatExceedsTheLengthLimitOrIsNoUtf8() {
        home.write(createIndexWrite("a", "{'note':'a','text':'" + "x".repeat(990) + "'}"));
        byte[] overlongEncoding = "{\"doc\":{\"note\":\"\u00c1\u0081\"}}".getBytes(ISO_8859_1);

        assertThat(home.write(createUpdate("a", "{'doc':{'note':'" + "x".repeat(40) + "'}}"))
                        .toString())
                .contains("over the limit");
        assertThat(home.write(new WriteOperation(WriteOperation.Type.UPDATE, INDEX_NAME, "a", overlongEncoding, null))
                        .toString())
                .contains("UTF-8");
        assertThat(describeLastRecord()).isEqualTo("put");
    }

    @Test
    void keepsTheContentPositionAndEveryUpdatedFieldThroughACheckpoint(@TempDir Path directory) {
        try (DocumentStore store =
                new DocumentStore(directory.resolve("store"), TOPOLOGY, 32 << 20, () -> {}, _ -> {})) {
            long contentSeqNo = home.write(createIndexWrite("a", "{'price':1,'views':1}"))
                    .getFirst()
                    .seqNo();
            updateDocument("{'price':2}");
            updateDocument("{'price':1}");
            home.changeLeader(store);
            store.createCheckpoint(directory.resolve("checkpoint"));
            store.replaceState(directory.resolve("checkpoint"));
            home.changeLeader(store);

            assertThat(updateDocument("{'views':2}")).isEqualTo("[price[0]=1, views[1]=2]");

            home.changeLeader(store);
            DocumentRecord.Put scanned = (DocumentRecord.Put)
                    store.scanRange(new BackfillRequest(indexId, HashRange.ALL, contentSeqNo, 0, 1 << 20), 0)
                            .orElseThrow()
                            .records()
                            .getFirst();
            assertThat(scanned.source()).isEqualTo(SimulatedHome.encodeJson("{'price':1,'views':2}"));
            assertThat(scanned.contentSeqNo()).isEqualTo(contentSeqNo);
            assertThat(DocumentDigest.ofRecord(scanned))
                    .isNotEqualTo(DocumentDigest.ofRecord(new DocumentRecord.Put(
                            scanned.seqNo(), indexId, "a", scanned.version(), scanned.source())));
        }
    }

    /** The second store replays the delta and the updates together. */
    @Test
    void updatesAnAttributeOfADocumentThatIsStoredAsADelta(@TempDir Path directory) {
        List<WriteResult> puts = home.write(
                createIndexWrite("a", "{'price':1,'state':'a'}"), createIndexWrite("a", "{'price':1,'state':'b'}"));
        home.setLegacyDelta(
                puts.getLast().seqNo(), new SourceDelta(puts.getFirst().seqNo(), 20, 2));
        try (DocumentStore store =
                        new DocumentStore(directory.resolve("first"), TOPOLOGY, 32 << 20, () -> {}, _ -> {});
                DocumentStore replayed =
                        new DocumentStore(directory.resolve("second"), TOPOLOGY, 32 << 20, () -> {}, _ -> {})) {
            home.changeLeader(store);

            assertThat(updateDocument("{'price':3}")).isEqualTo("[price[0]=3]");

            updateDocument("{'price':4}");
            home.changeLeader(store);
            replayed.writeUpdates(home.listCommittedUpdates());
            for (DocumentStore written : List.of(store, replayed)) {
                assertThat(written.readDocument(new DocumentKey(indexId, "a"), true)
                                .source())
                        .isEqualTo(SimulatedHome.encodeJson("{'price':4,'state':'b'}"));
            }
        }
    }

    @Test
    void resolvesUpdatesOfPatchedFieldsWithoutTheSource() {
        home.write(createIndexWrite("a", "{'price':1,'views':1}"));
        updateDocument("{'price':2,'views':2}");
        home.changeLeader();
        home.sourceReadCount = 0;

        updateDocument("{'price':300}");
        home.write(createUpdate("a", "{'script':'ctx._source.views += 8'}"));

        assertThat(home.getLastSource()).isEqualTo("{'price':300,'views':10}");
        assertThat(home.sourceReadCount).isZero();
    }

    /** In the reference, every update merges the whole source. The writes of a bulk conflict in the serial step. */
    @Test
    void matchesTheResultsOfMergingWholeSources() {
        SimulatedHome reference = new SimulatedHome(1, Map.of("limits.max_document_bytes", "1kb"));
        reference.createIndex(INDEX_NAME, DEFINITION_WITHOUT_ATTRIBUTES);
        Random random = new Random(1);
        for (int step = 0; step < 600; step++) {
            WriteOperation[] writes = Stream.generate(() -> createRandomWrite(random))
                    .limit(1 + random.nextInt(step % 10 == 0 ? 200 : 6))
                    .toArray(WriteOperation[]::new);
            home.maxStoreDelayMs = step % 100 < 50 ? 1 : 50;
            assertThat(describeResults(home.write(writes))).isEqualTo(describeResults(reference.write(writes)));
        }

        assertThat(listSources(home)).isEqualTo(listSources(reference));
        assertThat(reference.listCommittedRecords())
                .noneMatch(record -> record instanceof DocumentRecord.Update update
                        && !update.patch().values().isEmpty());
        assertThat(home.listCommittedRecords())
                .filteredOn(DocumentRecord.Update.class::isInstance)
                .hasSizeGreaterThan(1_500);
    }

    private static WriteOperation createRandomWrite(Random random) {
        String id = "id" + random.nextInt(4);
        String field = selectRandomly(random, "price", "views", "note");
        String value = random.nextBoolean()
                ? Integer.toString(random.nextInt(3))
                : selectRandomly(
                        random,
                        "1.0",
                        "1.00",
                        "'2'",
                        "'x'",
                        "'é'",
                        "null",
                        "true",
                        "[1]",
                        "9223372036854775807",
                        "1." + "1".repeat(61),
                        "1e99");
        String extra = selectRandomly(
                random,
                "",
                "",
                ",'views.x':1",
                ",'note.x':{}",
                ",'text':'" + "x".repeat(780 + random.nextInt(200)) + "'");
        return switch (random.nextInt(12)) {
            case 0, 1 -> createIndexWrite(id, "{'price':1,'note':1, 'views':" + random.nextInt(3) + extra + "}");
            case 2, 3 ->
                createUpdate(id, "{'doc':{'" + field + "':" + value + "},'detect_noop':" + random.nextBoolean() + "}");
            case 4 -> createUpdate(id, "{'doc':{'price':" + value + ",'views':1}}");
            case 5, 6 ->
                createUpdate(
                        id,
                        "{'script':{'source':'ctx._source." + field + selectRandomly(random, "=", "-=")
                                + "params.v; ctx._source.views++','params':{'v':" + value + "}}}");
            default -> createUpdate(id, "{'script':'ctx._source." + field + "++'}");
        };
    }

    private static String selectRandomly(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static List<String> describeResults(List<WriteResult> results) {
        return results.stream()
                .map(result -> result.outcome() + " " + result.version() + " " + result.error())
                .toList();
    }

    private static List<String> listSources(SimulatedHome simulatedHome) {
        return simulatedHome.listFullStateRecords().stream()
                .filter(DocumentRecord.Put.class::isInstance)
                .map(record -> new String(((DocumentRecord.Put) record).source(), ISO_8859_1))
                .toList();
    }

    private String updateDocument(String patch) {
        assertThat(home.write(createUpdate("a", "{'doc':" + patch + "}"))
                        .getFirst()
                        .error())
                .isNull();
        return describeLastRecord();
    }

    /** Returns the values of an attribute update, or {@code put}. */
    private String describeLastRecord() {
        return home.listCommittedRecords().reversed().stream()
                .filter(DocumentRecord.class::isInstance)
                .map(record -> record instanceof DocumentRecord.Update update
                        ? update.patch().values().toString()
                        : "put")
                .findFirst()
                .orElseThrow();
    }
}
