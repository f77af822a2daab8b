package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.SimulatedHome.encodeJson;
import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static dev.tidemark.home.leader.Writes.createUpdate;
import static dev.tidemark.home.leader.Writes.withCondition;
import static org.assertj.core.api.Assertions.assertThat;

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
import tools.jackson.databind.node.ObjectNode;

class WriteRulesTest {
    enum AllowRecreate {
        FALSE,
        TRUE,
        ALWAYS
    }

    /** A document of the reference model; a tombstone has no source. */
    private record Document(long version, ExternalVersion externalVersion, long seqNo, ObjectNode source) {}

    /** What the reference model expects; {@code version} is 0 if the write emits no record. */
    private record Expected(int status, long version, ObjectNode source) {
        static Expected ofUnsaved(int status) {
            return new Expected(status, 0, null);
        }
    }

    @Property(tries = 180)
    void matchesReferenceModel(
            @ForAll long seed,
            @ForAll AllowRecreate allowRecreate,
            @ForAll boolean skipWrites,
            @ForAll ClusterVersion clusterVersion) {
        SimulatedHome home = new SimulatedHome(seed, Map.of(), clusterVersion);
        boolean upgraded = clusterVersion != ClusterVersion.V0_3;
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
                boolean refusedAsDeleted = expected.version() == 0
                        && model.containsKey(operation.id())
                        && List.of(404, 410).contains(expected.status());
                boolean skipped = skipWrites && refusedAsDeleted && !conditional;
                if (skipped) {
                    expected = Expected.ofUnsaved(200);
                }
                assertThat(result.getHttpStatus())
                        .as("%s: %s", operation, result)
                        .isEqualTo(expected.status());
                if (expected.version() > 0) {
                    assertThat(result.version()).isEqualTo(expected.version());
                    ExternalVersion externalVersion = upgraded
                            ? predictExternalVersion(operation, model.get(operation.id()))
                            : ExternalVersion.ofLastWrite(expected.version());
                    model.put(
                            operation.id(),
                            new Document(expected.version(), externalVersion, result.seqNo(), expected.source()));
                    expectedRecords.put(result.seqNo(), model.get(operation.id()));
                } else if (expected.status() == 200) {
                    Document unchanged = model.get(operation.id());
                    assertThat(result)
                            .isEqualTo(new WriteResult(
                                    skipped && upgraded ? WriteResult.Outcome.SKIPPED : WriteResult.Outcome.NOOP,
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
                        1,
                        (random.nextBoolean()
                                        ? known.version()
                                        : known.externalVersion().value())
                                - 1
                                + random.nextInt(5)),
                null,
                null);
        WriteOperation delete = new WriteOperation(WriteOperation.Type.DELETE, INDEX_NAME, id, new byte[0], null);
        return switch (random.nextInt(20)) {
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
            default -> createUpdate(id, "{'doc':" + fields + "}");
        };
    }

    private static ExternalVersion predictExternalVersion(WriteOperation operation, Document current) {
        if (operation.condition() != null && operation.condition().version() != null) {
            return ExternalVersion.ofLastWrite(operation.condition().version());
        }
        ExternalVersion last = current == null ? ExternalVersion.NONE : current.externalVersion();
        return last.origin() == Origin.LAST_WRITE
                ? new ExternalVersion(
                        last.value(), current.source() == null ? Origin.EARLIER_DELETE : Origin.EARLIER_PUT)
                : last;
    }

    private static Expected predictResult(WriteOperation operation, Document current, AllowRecreate allowRecreate) {
        WriteCondition condition = operation.condition() == null ? WriteCondition.NONE : operation.condition();
        boolean live = current != null && current.source() != null;
        boolean deleted = current != null && !live;
        boolean external = condition.version() != null;
        long currentVersion = current == null ? 0 : current.version();
        long version = currentVersion + 1;
        boolean versionConflict = false;
        if (external) {
            ExternalVersion last = current == null ? ExternalVersion.NONE : current.externalVersion();
            boolean gte = condition.versionType() == VersionType.EXTERNAL_GTE;
            boolean delete = operation.type() == WriteOperation.Type.DELETE;
            boolean equalAllowed = switch (last.origin()) {
                case LAST_WRITE -> gte && (delete || live);
                case EARLIER_PUT -> gte && delete;
                case EARLIER_DELETE -> delete && (gte || live);
            };
            versionConflict = condition.version() < last.value() + (equalAllowed ? 0 : 1);
            version = last.isImpliedBy(condition.version()) ? currentVersion : Math.max(version, condition.version());
        }
        boolean seqNoConflict = condition.ifSeqNo() != null && !(live && current.seqNo() == condition.ifSeqNo());
        if (operation.type() == WriteOperation.Type.DELETE) {
            return versionConflict || seqNoConflict
                    ? Expected.ofUnsaved(409)
                    : new Expected(live ? 200 : 404, version, null);
        }
        ObjectNode body = parseObject(operation.body());
        boolean update = operation.type() == WriteOperation.Type.UPDATE;
        boolean create = operation.type() == WriteOperation.Type.CREATE;
        if (update && !live && !body.has("upsert") && !body.has("doc_as_upsert")) {
            return Expected.ofUnsaved(404);
        }
        if (deleted && versionConflict) {
            return Expected.ofUnsaved(409);
        }
        if (deleted
                && allowRecreate != AllowRecreate.ALWAYS
                && !(allowRecreate == AllowRecreate.TRUE && (create || external))) {
            return Expected.ofUnsaved(410);
        }
        if (versionConflict || seqNoConflict || (create && live)) {
            return Expected.ofUnsaved(409);
        }
        if (!update) {
            return new Expected(live ? 200 : 201, version, body);
        }
        if (!live) {
            return new Expected(201, version, (ObjectNode) body.get(body.has("upsert") ? "upsert" : "doc"));
        }
        ObjectNode merged = current.source().deepCopy().setAll((ObjectNode) body.get("doc"));
        return merged.equals(current.source()) && !body.has("detect_noop")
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
