package dev.tidemark.home.write;

import static dev.tidemark.home.write.UpdateGenerator.ADDED_FIELD;
import static dev.tidemark.home.write.UpdateGenerator.COPY_TARGET;
import static dev.tidemark.home.write.UpdateGenerator.LEAF_PATHS;
import static dev.tidemark.home.write.UpdateGenerator.OBJECT_PATHS;
import static dev.tidemark.home.write.UpdateGenerator.encodeJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.WrittenPaths;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.home.TestTopology;
import dev.tidemark.home.store.DocumentState;
import dev.tidemark.mapping.DefinitionUpdate;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.GeoPointMapping;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.home.QueryMatch;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares each shortcut of an update with the full path, and its result with what the code of a replica indexes. */
class UpdateShortcutTest {
    private static final int SEED_COUNT = 200;
    private static final int STEP_COUNT = 60;
    private static final String INDEX_NAME = "items";
    private static final long EPOCH_ID = 7;
    private static final Set<String> FIELD_NAMES =
            LEAF_PATHS.stream().flatMap(path -> Stream.of(path, path + ".m")).collect(Collectors.toSet());

    private static final String REPEATED_NULL_RULE = "a repeated null clears every unmapped value below it";

    /** The first example of each violated rule. */
    private final Map<String, String> violations = new TreeMap<>();

    /** The shortcuts that were taken, and the classes and types of the fields that an update gave a value. */
    private final Set<Object> coverage = new HashSet<>();

    @Test
    void agreesWithTheFullPathForEveryFieldType() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            DocumentHistory history = new DocumentHistory(new Random(seed));
            for (int step = 0; step < STEP_COUNT; step++) {
                history.runStep();
            }
        }

        assertThat(violations).isEmpty();
        assertThat(coverage)
                .containsAll(listFieldClasses(FieldMapping.class))
                .containsAll(List.of(NumericType.values()))
                .containsAll(UpdateGenerator.VALUES_BY_TYPE.keySet())
                .contains("attribute update", "without source", "noop", "match", "in place", "rebuild");
    }

    private static List<Class<?>> listFieldClasses(Class<?> parent) {
        return Stream.of(parent.isSealed() ? parent.getPermittedSubclasses() : new Class<?>[0])
                .flatMap(child -> Stream.concat(Stream.of(child), listFieldClasses(child).stream()))
                .toList();
    }

    /** Returns the values of each field that has any, as text. */
    private static Map<String, List<String>> indexSource(Schema schema, byte[] source) {
        return schema.listFieldValues("1", source, FIELD_NAMES, () -> {}).stream()
                .collect(Collectors.groupingBy(
                        IndexableField::name,
                        Collectors.mapping(
                                field -> field.numericValue() + " " + field.stringValue() + " " + field.binaryValue(),
                                Collectors.toList())));
    }

    private static boolean isIndexable(Schema schema, byte[] source) {
        try {
            schema.createDocument(new DocumentRecord.Put(1, 1, "1", 1, ExternalVersion.NONE, source));
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    private static boolean hasScalarBelow(JsonNode node, String nodePath, String path) {
        return node.isContainer()
                ? node.valueStream().anyMatch(child -> node.isArray() && hasScalarBelow(child, nodePath, path))
                        || node.propertyStream()
                                .anyMatch(member ->
                                        hasScalarBelow(member.getValue(), nodePath + member.getKey() + ".", path))
                : !node.isNull() && nodePath.startsWith(path + ".");
    }

    private static boolean hasNullAt(JsonNode node, String nodePath, String path) {
        return node.isNull()
                ? nodePath.equals(path + ".")
                : node.propertyStream()
                        .anyMatch(member -> hasNullAt(member.getValue(), nodePath + member.getKey() + ".", path));
    }

    /** One document, and the catalog of its index. */
    private final class DocumentHistory {
        private final Random random;
        private final UpdateGenerator generator;
        private final List<DocumentState> states = new ArrayList<>(List.of(DocumentState.ABSENT));
        private IndexMetadata index;
        private WriteSchema writeSchema;
        private long seqNo = 1;
        private String lastBody = "";

        DocumentHistory(Random random) {
            this.random = random;
            generator = new UpdateGenerator(random);
            setIndex(new IndexMetadata(1, INDEX_NAME, List.of(generateGeneration(1)), Map.of("us", 1), null)
                    .withWrittenPaths(WrittenPaths.NONE));
            writeDocument(WriteOperation.Type.INDEX, "{}");
        }

        private Generation generateGeneration(int number) {
            JsonNode body = Json.MAPPER.createObjectNode().set("mappings", generator.generateMappings());
            Layout layout = Layouts.parseLayout(body, null, Settings.DEFAULTS);
            return new Generation(number, ++seqNo, layout, Generation.Source.HOME, Map.of());
        }

        private void setIndex(IndexMetadata next) {
            index = next;
            History history = Catalog.createEmpty(TestTopology.TOPOLOGY).extendHistory(EPOCH_ID, 1, null);
            writeSchema = new WriteSchema(
                    Catalog.create(++seqNo, history, TestTopology.TOPOLOGY, List.of(index), Settings.DEFAULTS),
                    Settings.DEFAULTS);
        }

        private List<Schema> listSchemas() {
            return index.generations().stream()
                    .map(Generation::layout)
                    .map(Schema::of)
                    .toList();
        }

        private byte[] getSource() {
            return states.getLast().source();
        }

        void runStep() {
            String path = generator.pickElement(LEAF_PATHS);
            switch (random.nextInt(20)) {
                case 0, 1 -> beginRebuild();
                case 2 -> addFieldInPlace();
                case 3 ->
                    writeDocument(
                            WriteOperation.Type.INDEX, generator.generateObject(path, generator.generateValue(path)));
                case 4, 5 -> clearObject(generator.pickElement(OBJECT_PATHS));
                case 6, 7, 8, 9, 10 -> incrementField();
                default -> updateField(path, generator.generateValue(path));
            }
            DocumentState matched = states.get(Math.max(1, states.size() - 2));
            List.of(COPY_TARGET, path, path + ".m").forEach(fieldName -> checkQueryMatch(matched, fieldName));
        }

        /** The previous generation stays in use, and either of the two is current. */
        private void beginRebuild() {
            Generation previous = index.getTargetGeneration();
            Generation next = generateGeneration(previous.number() + 1);
            if (isIndexable(Schema.of(next.layout()), getSource())) {
                coverage.add("rebuild");
                setIndex(index.withGenerations(
                                List.of(previous, next), Map.of("us", previous.number() + random.nextInt(2)), null)
                        .withWrittenPaths(WrittenPaths.ALL));
            }
        }

        private void addFieldInPlace() {
            ObjectNode additions = Json.MAPPER.createObjectNode();
            additions.putObject("properties").set(ADDED_FIELD, generator.generateField());
            Schema previous = listSchemas().getFirst();
            try {
                setIndex(new DefinitionUpdate(Json.MAPPER.createObjectNode(), additions, Settings.DEFAULTS)
                        .applyTo(index));
            } catch (ApiException _) {
                return;
            }
            coverage.add("in place");
            checkRule(
                    "a change in place keeps the indexed values",
                    indexSource(previous, getSource())
                            .equals(indexSource(listSchemas().getFirst(), getSource())));
        }

        private void clearObject(String path) {
            boolean repeated = hasNullAt(Json.MAPPER.readTree(getSource()), "", path);
            if (writeDocument(WriteOperation.Type.UPDATE, "{'doc':" + generator.generateObject(path, "null") + "}")) {
                boolean mapped = listSchemas().stream().anyMatch(schema -> schema.findField(path + ".a") != null);
                checkRule(
                        repeated && !mapped
                                ? REPEATED_NULL_RULE
                                : "a null clears every " + (mapped ? "mapped" : "unmapped") + " value below it",
                        !hasScalarBelow(Json.MAPPER.readTree(getSource()), "", path));
            }
        }

        private void incrementField() {
            byte[] previous = getSource();
            if (writeDocument(WriteOperation.Type.UPDATE, generator.generateIncrement(previous))) {
                listSchemas()
                        .forEach(schema -> checkRule(
                                "an increment leaves every field a value",
                                indexSource(schema, getSource())
                                        .keySet()
                                        .containsAll(
                                                indexSource(schema, previous).keySet())));
            }
        }

        private void updateField(String path, String value) {
            byte[] previous = getSource();
            String patch = generator.generateObject(path, value);
            if (!writeDocument(WriteOperation.Type.UPDATE, "{'doc':" + patch + "}")) {
                return;
            }
            for (Schema schema : listSchemas()) {
                FieldMapping field = schema.findField(path);
                List<String> values = indexSource(schema, getSource()).get(path);
                if (field != null && values != null) {
                    coverage.addAll(List.of(field.getClass(), field.getTypeName()));
                    coverage.add(field instanceof NumericMapping numeric ? numeric.getType() : field.getClass());
                }
                if (path.equals(COPY_TARGET)) {
                    continue;
                }
                if (field instanceof GeoPointMapping && UpdateGenerator.PARTIAL_POINTS.contains(value)) {
                    checkRule(
                            "a part of a point erases no point",
                            values != null || !indexSource(schema, previous).containsKey(path));
                } else {
                    checkRule(
                            "a field has exactly the values of the update",
                            Objects.equals(
                                    values,
                                    indexSource(schema, encodeJson(patch)).get(path)));
                }
            }
        }

        /** The region has searched the current generation, or else its request gets status 412. */
        private void checkQueryMatch(DocumentState matched, String fieldName) {
            Schema schema = Schema.of(index.getCurrentGeneration().layout());
            WriteCondition condition =
                    WriteCondition.ofMatch(matched.seqNo(), new QueryMatch(EPOCH_ID, List.of(fieldName)));
            if (matched.seqNo() != states.getLast().seqNo()
                    && resolveWrite(WriteOperation.Type.DELETE, "", condition, states.getLast())
                            instanceof Resolution.Changed) {
                coverage.add("match");
                checkRule(
                        "a write by query passes only if its field is unchanged",
                        Objects.equals(
                                indexSource(schema, matched.source()).get(fieldName),
                                indexSource(schema, getSource()).get(fieldName)));
            }
        }

        private Resolution resolveWrite(
                WriteOperation.Type type, String body, @Nullable WriteCondition condition, DocumentState state) {
            try {
                WriteOperation operation = new WriteOperation(type, INDEX_NAME, "1", encodeJson(body), condition);
                return ParsedWrite.parseWrite(operation, writeSchema, SourceChecks.NONE_RECORDED, new UpdateBodyCache())
                        .resolveWrite(state);
            } catch (ApiException e) {
                return Resolution.ofFailure(e);
            }
        }

        /** Executes the write with every shortcut, and returns whether it has succeeded. */
        private boolean writeDocument(WriteOperation.Type type, String body) {
            DocumentState state = states.getLast();
            lastBody = (state.source() == null ? "" : new String(state.source(), UTF_8)) + " + " + body;
            Resolution resolution = resolveWrite(
                    type,
                    body,
                    null,
                    new DocumentState(
                            state.kind(),
                            state.seqNo(),
                            state.version(),
                            state.externalVersion(),
                            null,
                            state.attributes()));
            if (resolution instanceof Resolution.SourceRequired) {
                resolution = resolveWrite(type, body, null, state);
            } else if (type == WriteOperation.Type.UPDATE) {
                coverage.add("without source");
            }
            // A state that has no patch and is older than every generation allows no shortcut.
            Resolution fullResolution = resolveWrite(
                    type,
                    type == WriteOperation.Type.UPDATE ? "{'detect_noop':false," + body.substring(1) : body,
                    null,
                    new DocumentState(state.kind(), 0, state.version(), state.externalVersion(), state.source(), null));
            byte[] expected = fullResolution instanceof Resolution.Changed full ? full.source() : null;
            if (resolution instanceof Resolution.Changed change) {
                DocumentState next = state.applyRecord(change.createRecord(++seqNo));
                checkRule("a shortcut saves the source of the full path", Arrays.equals(next.source(), expected));
                if (!checkRule(
                        "every generation indexes a saved source",
                        listSchemas().stream().allMatch(schema -> isIndexable(schema, next.source())))) {
                    return false;
                }
                if (change.attributes() != null) {
                    checkAttributeUpdate(state, next);
                }
                states.add(next);
                if (!change.cost().newPaths().isEmpty()) {
                    setIndex(index.withWrittenPaths(
                            index.writtenPaths().addPaths(change.cost().newPaths())));
                }
                return true;
            }
            boolean noop = ((Resolution.Unchanged) resolution).result().error() == null;
            checkRule("a shortcut refuses only what the full path refuses", noop == (expected != null));
            if (noop && expected != null) {
                coverage.add("noop");
                listSchemas()
                        .forEach(schema -> checkRule(
                                "a noop omits no change",
                                indexSource(schema, expected).equals(indexSource(schema, getSource()))));
            }
            return noop;
        }

        /** A replica replaces the doc values of the patch's attributes, and indexes nothing. */
        private void checkAttributeUpdate(DocumentState previous, DocumentState next) {
            coverage.add("attribute update");
            for (Schema schema : listSchemas()) {
                Map<String, List<String>> previousValues = indexSource(schema, previous.source());
                Map<String, List<String>> nextValues = indexSource(schema, next.source());
                for (AttributeValue value : next.attributes().patch().values()) {
                    Long encoded = schema.getAttributeFields().encodeValue(value);
                    if (encoded != null) {
                        previousValues.remove(value.fieldName());
                        List<String> indexed = nextValues.remove(value.fieldName());
                        checkRule(
                                "an attribute has the value that indexing yields",
                                indexed != null
                                        && indexed.size() == 1
                                        && indexed.getFirst().startsWith(encoded + " "));
                    }
                }
                checkRule("an attribute update changes no other field", previousValues.equals(nextValues));
            }
        }

        private boolean checkRule(String rule, boolean holds) {
            if (!holds) {
                violations.computeIfAbsent(
                        rule,
                        _ -> lastBody + " under "
                                + index.generations().stream()
                                        .map(generation -> Layouts.renderMappings(generation.layout()))
                                        .toList()
                                + "\n");
            }
            return holds;
        }
    }
}
