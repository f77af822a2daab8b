package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.SimulatedHome.encodeJson;
import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static dev.tidemark.home.leader.Writes.withCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersion.Origin;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.protocol.home.UpdateIndexSettingsRequest;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteCondition.VersionType;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class WriteRulesTest {
    enum AllowRecreate {
        FALSE,
        TRUE,
        ALWAYS
    }

    /**
     * Whether the versions admit a write, as in journal/external-versions.md. The columns are the states of {@link #findColumn}: live from
     * its last versioned write, updated since, recreated since, never versioned; deleted with a version, deleted without.
     */
    private static final Map<String, List<String>> VERSION_TABLE = """
            unversioned put           | yes yes yes yes 410 yes
            unversioned delete        | yes yes yes yes yes yes
            lower                     | 409 409 409 409 409 409
            higher                    | yes yes yes yes yes yes
            equal external put        | 409 409 409 409 409 409
            equal external_gte put    | yes 409 409 409 409 409
            equal external delete     | 409 409 409 yes 409 409
            equal external_gte delete | yes yes 409 yes yes yes
            """.lines()
            .map(line -> line.split(" *[|] "))
            .collect(Collectors.toMap(cells -> cells[0], cells -> List.of(cells[1].split(" "))));

    private static final int VERSIONED_TOMBSTONE_COLUMN = 4;

    /** A document of the reference model; a tombstone has no source. */
    private record Document(long version, ExternalVersion externalVersion, long seqNo, ObjectNode source) {}

    /** What the reference model expects; {@code version} is -1 if the write emits no record. */
    private record Expected(int status, long version, ObjectNode source) {
        static Expected ofUnsaved(int status) {
            return new Expected(status, -1, null);
        }
    }

    @Property(tries = 180)
    void matchesReferenceModel(
            @ForAll long seed,
            @ForAll AllowRecreate allowRecreate,
            @ForAll boolean skipWrites,
            @ForAll boolean isUpgraded) {
        SimulatedHome home =
                new SimulatedHome(seed, Map.of(), isUpgraded ? ClusterVersion.LATEST : ClusterVersion.MINIMUM);
        String settings =
                "{\"allow_recreate\":\"" + allowRecreate + "\",\"skip_writes_to_deleted\":" + skipWrites + "}";
        if (seed % 2 == 0) {
            home.createIndex(INDEX_NAME, "{'settings':" + settings + "}");
        } else {
            home.createIndex(INDEX_NAME, "");
            home.call(new UpdateIndexSettingsRequest(INDEX_NAME, settings));
        }
        Random random = new Random(seed);
        Map<String, Document> model = new HashMap<>();
        Map<Long, Document> expectedRecords = new HashMap<>();
        for (int round = 0; round < 12; round++) {
            int firstId = round * 5;
            List<WriteOperation> operations = Stream.generate(
                            () -> generateOperation(random, "id" + (firstId + random.nextInt(15)), model))
                    .limit(1 + random.nextInt(random.nextBoolean() ? 5 : 200))
                    .toList();
            List<WriteResult> results = home.call(new WriteRequest(operations)).results();
            for (int index = 0; index < operations.size(); index++) {
                WriteOperation operation = operations.get(index);
                WriteResult result = results.get(index);
                Expected expected = predictResult(operation, model.get(operation.id()), allowRecreate);
                boolean conditional =
                        operation.condition() != null && operation.condition().ifSeqNo() != null;
                boolean refusedAsDeleted = expected.version() < 0
                        && model.containsKey(operation.id())
                        && List.of(404, 410).contains(expected.status());
                boolean skipped = skipWrites && refusedAsDeleted && !conditional;
                if (skipped) {
                    expected = Expected.ofUnsaved(200);
                }
                assertThat(result.getHttpStatus())
                        .as("%s: %s", operation, result)
                        .isEqualTo(expected.status());
                if (expected.version() >= 0) {
                    assertThat(result.version()).isEqualTo(expected.version());
                    ExternalVersion externalVersion = predictExternalVersion(operation, model.get(operation.id()));
                    model.put(
                            operation.id(),
                            new Document(expected.version(), externalVersion, result.seqNo(), expected.source()));
                    expectedRecords.put(result.seqNo(), model.get(operation.id()));
                } else if (expected.status() == 200) {
                    Document unchanged = model.get(operation.id());
                    assertThat(result)
                            .isEqualTo(new WriteResult(
                                    skipped ? WriteResult.Outcome.SKIPPED : WriteResult.Outcome.NOOP,
                                    unchanged.version(),
                                    unchanged.seqNo(),
                                    null));
                }
            }
        }
        assertThat(collectDocuments(home.listFullStateRecords())).isEqualTo(expectedRecords);
    }

    @Test
    void replacesNoWriteAboveIfMaxSeqNo() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "{'settings':{'skip_writes_to_deleted':true}}");
        WriteOperation delete = new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, "a", new byte[0], null);
        long seqNo = home.call(new WriteRequest(List.of(createIndexWrite("a", "{}"))))
                .results()
                .getFirst()
                .seqNo();
        WriteCondition internal = new WriteCondition(VersionType.INTERNAL, null, null, null, seqNo, false);
        WriteCondition external = new WriteCondition(VersionType.EXTERNAL_GTE, 5L, null, null, seqNo, false);
        List<WriteOperation> operations = List.of(
                withCondition(createIndexWrite("a", "{'f':1}"), external),
                withCondition(createIndexWrite("a", "{'f':1}"), external),
                withCondition(createIndexWrite("a", "{'f':2}"), external),
                withCondition(createIndexWrite("a", "{'f':2}"), internal),
                withCondition(delete, internal),
                delete,
                withCondition(delete, internal),
                withCondition(createIndexWrite("a", "{}"), internal),
                withCondition(createIndexWrite("b", "{}"), internal));
        assertThat(home.call(new WriteRequest(operations)).results())
                .map(result -> result.getHttpStatus() + " " + result.outcome().name())
                .containsExactly(
                        "200 UPDATED",
                        "200 NOOP",
                        "409 FAILED",
                        "409 FAILED",
                        "409 FAILED",
                        "200 DELETED",
                        "200 NOOP",
                        "410 FAILED",
                        "201 CREATED");
    }

    @Test
    void letsADefaultLoadRowDeleteOnlyWhatALoadHasWritten() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "{'settings':{'allow_recreate':'always'}}");
        WriteCondition row = new WriteCondition(VersionType.EXTERNAL_GTE, 0L, null, null, Long.MAX_VALUE, false);
        home.write(
                withCondition(createIndexWrite("loaded", "{}"), row),
                withCondition(createIndexWrite("updated", "{}"), row),
                createUpdate("updated", "{'doc':{'f':1}}"),
                createIndexWrite("created", "{}"));

        assertThat(home.write(
                        withCondition(createDelete("updated"), row),
                        withCondition(createDelete("created"), row),
                        withCondition(createDelete("loaded"), row),
                        withCondition(createDelete("loaded"), row),
                        createIndexWrite("loaded", "{}"),
                        withCondition(createDelete("loaded"), row)))
                .map(result -> result.getHttpStatus() + " " + result.outcome())
                .containsExactly("409 FAILED", "409 FAILED", "200 DELETED", "200 NOOP", "201 CREATED", "409 FAILED");
    }

    @Test
    void trustsNoExternalVersionFromBeforeTheUpgrade() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "{'settings':{'allow_recreate':'always'}}");
        WriteCondition tenth = new WriteCondition(VersionType.EXTERNAL, 10L, null, null);
        WriteCondition eleventh = new WriteCondition(VersionType.EXTERNAL, 11L, null, null);
        home.write(
                withCondition(createIndexWrite("viewed", "{}"), tenth),
                createUpdate("viewed", "{'doc':{'views':1}}"),
                createDelete("relisted"));
        home.upgradeFrom(ClusterVersion.V0_3);

        assertThat(home.write(
                        withCondition(createDelete("viewed"), eleventh),
                        createIndexWrite("viewed", "{}"),
                        createDelete("relisted"),
                        createIndexWrite("relisted", "{}"),
                        withCondition(createIndexWrite("new", "{}"), eleventh),
                        withCondition(createDelete("new"), eleventh)))
                .map(WriteResult::getHttpStatus)
                .containsExactly(200, 410, 404, 201, 201, 409);
    }

    @Test
    void treatsALoadedDocumentOfAnEarlierReleaseAsOneThatItHasStored() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "{}");
        WriteCondition row = new WriteCondition(
                VersionType.EXTERNAL_GTE, 11L, null, null, Long.MAX_VALUE, true, ExternalVersion.ofInexactPut(11));
        WriteCondition tenth = new WriteCondition(VersionType.EXTERNAL, 10L, null, null);
        WriteCondition eleventh = new WriteCondition(VersionType.EXTERNAL, 11L, null, null);
        WriteCondition replay = new WriteCondition(VersionType.EXTERNAL_GTE, 11L, null, null);
        for (String id : List.of("sold", "replayed", "viewed")) {
            home.write(withCondition(createIndexWrite(id, "{'views':1}"), row));
        }

        assertThat(home.write(
                        withCondition(createIndexWrite("sold", "{}"), eleventh),
                        withCondition(createDelete("sold"), tenth),
                        withCondition(createDelete("sold"), eleventh),
                        withCondition(createIndexWrite("replayed", "{}"), replay),
                        withCondition(createDelete("replayed"), eleventh),
                        createUpdate("viewed", "{'doc':{'views':2}}"),
                        withCondition(createIndexWrite("viewed", "{}"), replay)))
                .map(WriteResult::getHttpStatus)
                .containsExactly(409, 409, 200, 200, 409, 200, 409);
    }

    @ParameterizedTest
    @CsvSource({"V0_5, 11:earlier_put, 409", "V0_6, 11:inexact_put, 200"})
    void keepsTheInexactVersionOfALoadedDocumentThroughUnversionedWrites(
            ClusterVersion clusterVersion, String expectedVersion, int expectedStatus) {
        SimulatedHome home = new SimulatedHome(1, Map.of(), clusterVersion);
        home.createIndex(INDEX_NAME, "{'settings':{'allow_recreate':'always'}}");
        WriteCondition row = new WriteCondition(
                VersionType.EXTERNAL_GTE, 11L, null, null, Long.MAX_VALUE, true, ExternalVersion.ofInexactPut(11));
        WriteCondition eleventh = new WriteCondition(VersionType.EXTERNAL, 11L, null, null);
        for (String id : List.of("relisted", "sold")) {
            home.write(
                    withCondition(createIndexWrite(id, "{'views':1}"), row),
                    createUpdate(id, "{'script':'ctx._source.views++'}"),
                    createUpdate(id, "{'doc':{'title':'new'}}"));
        }
        assertThat(collectDocuments(home.listFullStateRecords()).values())
                .filteredOn(document -> document.version() > 11)
                .extracting(document -> document.externalVersion().formatText())
                .containsOnly(expectedVersion);

        assertThat(home.write(
                        withCondition(createIndexWrite("sold", "{}"), eleventh),
                        withCondition(createDelete("sold"), eleventh),
                        createDelete("relisted"),
                        createIndexWrite("relisted", "{}"),
                        withCondition(createDelete("relisted"), eleventh)))
                .map(WriteResult::getHttpStatus)
                .containsExactly(409, expectedStatus, 200, 201, 409);
    }

    @Test
    void acceptsOnlyADeleteAtTheNextExternalVersionAfterOneUpdateOfAnEarlierRelease() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "{}");
        WriteCondition tenth = new WriteCondition(VersionType.EXTERNAL, 10L, null, null);
        WriteCondition eleventh = new WriteCondition(VersionType.EXTERNAL, 11L, null, null);
        for (String id : List.of("indexed", "updated", "viewed")) {
            home.write(
                    withCondition(createIndexWrite(id, "{'views':0}"), tenth), createUpdate(id, "{'doc':{'views':1}}"));
        }
        home.upgradeFrom(ClusterVersion.V0_3);
        WriteOperation put = withCondition(createIndexWrite("indexed", "{'views':2}"), eleventh);
        WriteOperation update = withCondition(createUpdate("updated", "{'script':'ctx._source.views++'}"), eleventh);
        WriteOperation retry = withCondition(createIndexWrite("indexed", "{'views':1}"), eleventh);

        assertThat(home.write(retry, put, update))
                .map(WriteResult::getHttpStatus)
                .containsExactly(409, 409, 409);
        assertThat(home.write(
                        createUpdate("viewed", "{'doc':{'views':2}}"),
                        createUpdate("viewed", "{'doc':{'views':3}}"),
                        createUpdate("viewed", "{'doc':{'title':'no attribute'}}"),
                        withCondition(createIndexWrite("viewed", "{}"), eleventh),
                        withCondition(createDelete("viewed"), tenth),
                        withCondition(createDelete("viewed"), eleventh)))
                .map(WriteResult::getHttpStatus)
                .containsExactly(200, 200, 200, 409, 409, 200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAReplayedUpsertAfterAVersionedDeleteOfTheLastRelease(boolean createdByEarlierRelease) {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "{'settings':{'allow_recreate':'always'}}");
        home.write(createDelete("earliest"));
        if (createdByEarlierRelease) {
            home.upgradeFrom(ClusterVersion.V0_3);
            home.createIndex("other", "{}");
        }
        WriteCondition nullRow = new WriteCondition(VersionType.EXTERNAL_GTE, 0L, null, null);
        home.write(createDelete("unversioned"), withCondition(createDelete("loaded"), nullRow));
        assertThat(sendUpsertAndDelete(home)).containsExactly(201, 200);

        home.upgradeFrom(ClusterVersion.V0_4);

        assertThat(sendUpsertAndDelete(home)).containsExactly(410, 409);
        assertThat(home.write(
                        createIndexWrite("earliest", "{}"),
                        createIndexWrite("unversioned", "{}"),
                        createIndexWrite("loaded", "{}")))
                .map(WriteResult::getHttpStatus)
                .containsOnly(201);
    }

    /** An expected failure: the tombstone equals that of an unversioned delete. Once it passes, keep only the inner assertion. */
    @Test
    void refusesAReplayedUpsertAfterAVersionedDeleteOfAnyRelease() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "{'settings':{'allow_recreate':'always'}}");
        sendUpsertAndDelete(home);
        home.upgradeFrom(ClusterVersion.V0_3);

        List<Integer> statuses = sendUpsertAndDelete(home);

        assertThat(statuses).containsExactly(201, 409);
        assertThatThrownBy(() -> assertThat(statuses).containsExactly(410, 409)).isInstanceOf(AssertionError.class);
    }

    private static List<Integer> sendUpsertAndDelete(SimulatedHome home) {
        WriteOperation delete =
                withCondition(createDelete("a"), new WriteCondition(VersionType.EXTERNAL, 101L, null, null));
        return home.write(createUpdate("a", "{'doc':{},'doc_as_upsert':true}"), delete).stream()
                .map(WriteResult::getHttpStatus)
                .toList();
    }

    private static WriteOperation createDelete(String id) {
        return new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, id, new byte[0], null);
    }

    private static Map<Long, Document> collectDocuments(List<LogRecord> records) {
        return records.stream()
                .filter(DocumentRecord.class::isInstance)
                .map(DocumentRecord.class::cast)
                .collect(Collectors.toMap(
                        DocumentRecord::seqNo,
                        record -> new Document(
                                record.version(),
                                record.externalVersion(),
                                record.seqNo(),
                                record instanceof DocumentRecord.Put put ? parseObject(put.source()) : null)));
    }

    private static WriteOperation generateOperation(Random random, String id, Map<String, Document> model) {
        String fields = "{'f" + random.nextInt(2) + "':" + random.nextInt(2) + "}";
        Document known = model.getOrDefault(id, new Document(1, ExternalVersion.NONE, 1, null));
        WriteCondition ifSeqNo = new WriteCondition(VersionType.INTERNAL, null, known.seqNo(), 1L);
        WriteCondition external = new WriteCondition(
                random.nextBoolean() ? VersionType.EXTERNAL : VersionType.EXTERNAL_GTE,
                Math.max(
                        0,
                        (random.nextBoolean()
                                        ? known.version()
                                        : known.externalVersion().value())
                                - 1
                                + random.nextInt(5)),
                null,
                null);
        WriteOperation delete = new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, id, new byte[0], null);
        return switch (random.nextInt(23)) {
            case 0 -> delete;
            case 1 -> withCondition(delete, random.nextBoolean() ? ifSeqNo : external);
            case 2, 3, 4 -> new WriteOperation(WriteOperation.Type.CREATE, INDEX_NAME, id, encodeJson(fields), null);
            case 5, 6 -> createIndexWrite(id, fields);
            case 7, 8 -> withCondition(createIndexWrite(id, fields), ifSeqNo);
            case 9, 10, 11 -> withCondition(createIndexWrite(id, fields), external);
            case 12 -> createUpdate(id, "{'doc':" + fields + ",'doc_as_upsert':true}");
            case 13 -> createUpdate(id, "{'doc':" + fields + ",'upsert':{'new':true}}");
            case 14 -> createUpdate(id, "{'doc':" + fields + ",'detect_noop':false}");
            case 15 -> withCondition(createUpdate(id, "{'doc':" + fields + "}"), ifSeqNo);
            case 16 -> withCondition(delete, external);
            case 17, 18 ->
                withCondition(
                        createUpdate(id, "{'doc':" + fields + (random.nextBoolean() ? ",'doc_as_upsert':true}" : "}")),
                        external);
            default -> createUpdate(id, "{'doc':" + fields + "}");
        };
    }

    private static ExternalVersion predictExternalVersion(WriteOperation operation, Document current) {
        if (operation.condition() != null && operation.condition().version() != null) {
            return ExternalVersion.ofLastWrite(operation.condition().version());
        }
        ExternalVersion last = current == null ? ExternalVersion.NONE : current.externalVersion();
        return last.origin() == Origin.LAST_WRITE && findColumn(current) != VERSIONED_TOMBSTONE_COLUMN
                ? new ExternalVersion(
                        last.value(), current.source() == null ? Origin.EARLIER_DELETE : Origin.EARLIER_PUT)
                : last;
    }

    private static int findColumn(Document current) {
        ExternalVersion last = current.externalVersion();
        if (current.source() == null) {
            return last.origin() == Origin.LAST_WRITE ? VERSIONED_TOMBSTONE_COLUMN : 5;
        }
        return switch (last.origin()) {
            case LAST_WRITE -> 0;
            case EARLIER_PUT, INEXACT_PUT -> 1;

            case EARLIER_DELETE, LOST_DELETE -> last.equals(ExternalVersion.NONE) ? 3 : 2;
        };
    }

    private static String findRow(WriteOperation.Type type, WriteCondition condition, long lastVersion) {
        String action = type == WriteOperation.Type.DELETE ? " delete" : " put";
        if (condition.version() == null) {
            return "unversioned" + action;
        }
        if (condition.version() != lastVersion) {
            return condition.version() < lastVersion ? "lower" : "higher";
        }
        return (condition.versionType() == VersionType.EXTERNAL ? "equal external" : "equal external_gte") + action;
    }

    private static Expected predictResult(WriteOperation operation, Document current, AllowRecreate allowRecreate) {
        WriteCondition condition = operation.condition() == null ? WriteCondition.NONE : operation.condition();
        if (operation.type() == WriteOperation.Type.UPDATE && condition.versionType() == VersionType.EXTERNAL_GTE) {
            return Expected.ofUnsaved(400);
        }
        boolean live = current != null && current.source() != null;
        boolean deleted = current != null && !live;
        boolean external = condition.version() != null;
        long version = external ? condition.version() : 1;
        String cell = "yes";
        if (current != null) {
            ExternalVersion last = current.externalVersion();
            cell = VERSION_TABLE
                    .get(findRow(operation.type(), condition, last.value()))
                    .get(findColumn(current));
            version = external && last.isImpliedBy(version)
                    ? current.version()
                    : Math.max(version, current.version() + 1);
        }
        if (cell.equals("409")) {
            return Expected.ofUnsaved(409);
        }
        boolean seqNoConflict = condition.ifSeqNo() != null && !(live && current.seqNo() == condition.ifSeqNo());
        if (operation.type() == WriteOperation.Type.DELETE) {
            return seqNoConflict ? Expected.ofUnsaved(409) : new Expected(live ? 200 : 404, version, null);
        }
        ObjectNode body = parseObject(operation.body());
        boolean update = operation.type() == WriteOperation.Type.UPDATE;
        boolean create = operation.type() == WriteOperation.Type.CREATE;
        if (update && !live && !body.has("upsert") && !body.has("doc_as_upsert")) {
            return Expected.ofUnsaved(404);
        }
        boolean settingRecreates =
                allowRecreate == AllowRecreate.ALWAYS || (allowRecreate == AllowRecreate.TRUE && (create || external));
        if (cell.equals("410") || (deleted && !settingRecreates)) {
            return Expected.ofUnsaved(410);
        }
        if (seqNoConflict || (create && live)) {
            return Expected.ofUnsaved(409);
        }
        if (!update) {
            return new Expected(live ? 200 : 201, version, body);
        }
        if (!live) {
            return new Expected(201, version, (ObjectNode) body.get(body.has("upsert") ? "upsert" : "doc"));
        }
        ObjectNode merged = current.source().deepCopy().setAll((ObjectNode) body.get("doc"));
        return merged.equals(current.source()) && !body.has("detect_noop") && !external
                ? Expected.ofUnsaved(200)
                : new Expected(200, version, merged);
    }

    private static ObjectNode parseObject(byte[] json) {
        return (ObjectNode) Json.MAPPER.readTree(json);
    }

    @Test
    void appliesTheConditionInAnUpdateBody() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "{}");
        long seqNo = home.write(createIndexWrite("a", "{}")).getFirst().seqNo();
        WriteOperation update = createUpdate("a", "{'doc':{'b':1},'if_seq_no': " + seqNo + " ,'if_primary_term':1}");
        assertThat(home.write(
                        withCondition(update, new WriteCondition(VersionType.INTERNAL, null, seqNo + 1, 1L)),
                        withCondition(update, new WriteCondition(VersionType.INTERNAL, null, seqNo, 1L)),
                        update))
                .map(WriteResult::getHttpStatus)
                .containsExactly(400, 200, 409);
    }

    @Test
    void rejectsOnlyTheInvalidItemsOfOneRequest() {
        SimulatedHome home = new SimulatedHome(1, Map.of("limits.max_document_bytes", "100b"));
        home.createIndex(INDEX_NAME, "{'mappings':{'properties':{'price':{'type':'long'}}}}");
        WriteOperation valid = createIndexWrite("a", "{'price':1,'text':'" + "x".repeat(50) + "'}");
        Map<WriteOperation, String> reasonsByOperation = Map.ofEntries(
                Map.entry(createIndexWrite("a", "{'price':'low'}"), "[price]"),
                Map.entry(createIndexWrite("a", "{'price':"), "failed to parse"),
                Map.entry(createIndexWrite("a", "[]"), "not a JSON object"),
                Map.entry(createIndexWrite("", "{}"), "must not be empty"),
                Map.entry(createIndexWrite("x".repeat(513), "{}"), "limits.max_id_bytes"),
                Map.entry(createIndexWrite("\ud800", "{}"), "surrogate"),
                Map.entry(createUpdate("a", "{'doc':{'price':'low'}}"), "[price]"),
                Map.entry(createUpdate("a", "{'doc':{'more':'" + "x".repeat(50) + "'}}"), "limits.max_document_bytes"),
                Map.entry(createUpdate("a", "{'script':'x'}"), "[script]"),
                Map.entry(createUpdate("a", "{'doc':1}"), "[doc] must be an object"),
                Map.entry(createUpdate("a", "{'doc':{}} {}"), "after the JSON object"),
                Map.entry(createUpdate("a", "{'doc':{'b':1,'b':2}}"), "Duplicate"),
                Map.entry(createUpdate("a", "{}"), "doc is missing"),
                Map.entry(createUpdate("a", ""), "expected a JSON object"),
                Map.entry(withCondition(valid, new WriteCondition(VersionType.INTERNAL, 3L, null, null)), "internal"),
                Map.entry(withCondition(valid, new WriteCondition(VersionType.EXTERNAL, null, null, null)), "version"),
                Map.entry(withCondition(valid, new WriteCondition(VersionType.INTERNAL, null, 3L, null)), "together"));

        reasonsByOperation.forEach((invalid, reason) -> {
            List<WriteResult> results = home.write(valid, invalid, valid);
            assertThat(results.get(1).getHttpStatus()).as(reason).isEqualTo(400);
            assertThat(results.get(1).error().reason()).contains(reason);
            assertThat(results.get(2).version()).isEqualTo(results.get(0).version() + 1);
        });
        WriteOperation unknownIndex = new WriteOperation(valid.type(), "other", "a", valid.body(), null);
        assertThat(home.write(unknownIndex).getFirst().error().type()).isEqualTo("index_not_found_exception");
    }

    @Test
    void rejectsUpdateThatIsNotUtf8() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "");
        byte[] body = "{\"doc\":{\"text\":\"\u00ed\u00a0\u0080\"}}".getBytes(StandardCharsets.ISO_8859_1);

        assertThat(home.write(
                        createIndexWrite("a", "{'text':'x'}"),
                        new WriteOperation(WriteOperation.Type.UPDATE, INDEX_NAME, "a", body, null)))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(201, 400);
    }

    @Test
    void rejectsIncrementOfTheHighestVersion() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, "");
        WriteOperation write = createIndexWrite("a", "{}");
        WriteCondition highest = new WriteCondition(VersionType.EXTERNAL, Long.MAX_VALUE, null, null);

        assertThat(home.write(withCondition(write, highest), write))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(201, 409);
    }

    @Test
    void limitsTheTokensOfAMergedDocument() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(INDEX_NAME, """
                {'settings': {'analysis': {'filter.prefixes': {'type': 'edge_ngram', 'max_gram': 255},
                                           'analyzer.default': {'tokenizer': 'standard', 'filter': 'prefixes'}}},
                 'mappings': {'properties': {'a': {'type': 'text'}, 'b': {'type': 'text'}}}}""");
        String text = ("x".repeat(255) + " ").repeat(600);

        List<WriteResult> results = home.write(
                Writes.createIndexWrite("1", "{'a': '" + text + "'}"),
                Writes.createUpdate("1", "{'doc': {'b': '" + text + "'}}"));

        assertThat(results).extracting(WriteResult::getHttpStatus).containsExactly(201, 400);
    }
}
