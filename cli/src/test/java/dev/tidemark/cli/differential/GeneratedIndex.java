package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.core.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** The definition and the documents of the index of one seed, and the choice of its fields and values for searches. */
final class GeneratedIndex {
    private static final GeneratedField UNMAPPED_FIELD =
            new GeneratedField("absent", "absent", createObject("type", "keyword"));

    private final RandomJson random;
    private final AnalysisGenerator analysis;
    private final ValueGenerator values;
    private final List<GeneratedField> fields;
    private final ObjectNode definition;
    private final boolean scored;
    private final Map<String, Integer> presencePercents = new HashMap<>();
    private final Map<String, List<Object>> writtenValues = new HashMap<>();

    GeneratedIndex(RandomJson random) {
        this.random = random;
        analysis = new AnalysisGenerator(random);
        values = new ValueGenerator(random, new DateGenerator(random));
        MappingGenerator mapping = new MappingGenerator(random, analysis, values);
        fields = mapping.getFields();
        fields.forEach(field -> presencePercents.put(field.name(), random.pickOne(0, 2, 20, 60, 90, 90, 100, 100)));
        scored = random.nextBoolean(60);
        ObjectNode settings = createObject(
                "number_of_shards",
                scored ? 1 : 1 + random.nextInt(4),
                "number_of_replicas",
                0,
                "analysis",
                analysis.getAnalysis());
        settings.setAll(createObject(
                "codec", random.maybe(25, "best_compression"), "refresh_interval", random.maybe(25, "30s")));
        if (!scored && random.nextBoolean(60)) {
            settings.setAll(createObject(
                    "sort.field",
                            random.pickElement(listFields(field -> field.hasDocValues() && !field.hasType("geo_point")))
                                    .name(),
                    "sort.order", random.pickOne("asc", "desc"),
                    "sort.mode", random.maybe(30, random.pickOne("min", "max")),
                    "sort.missing", random.maybe(30, random.pickOne("_first", "_last"))));
        }
        definition = createObject("settings", settings, "mappings", mapping.getMappings());
    }

    RandomJson getRandom() {
        return random;
    }

    AnalysisGenerator getAnalysis() {
        return analysis;
    }

    ValueGenerator getValues() {
        return values;
    }

    ObjectNode getDefinition() {
        return definition;
    }

    /** Returns whether scores and the order of ties are comparable: there is one shard, no index sort and no delete. */
    boolean isScored() {
        return scored;
    }

    List<GeneratedField> listFields(Predicate<GeneratedField> condition) {
        return fields.stream().filter(condition).toList();
    }

    /** Returns a field that meets {@code condition}, or rarely an unmapped or arbitrary one. */
    GeneratedField pickField(Predicate<GeneratedField> condition) {
        List<GeneratedField> candidates = random.nextInt(200) == 0 ? fields : listFields(condition);
        return candidates.isEmpty() || random.nextBoolean(2) ? UNMAPPED_FIELD : random.pickElement(candidates);
    }

    /** Returns a value for a query on {@code field}, which is often that of a document. */
    Object pickValue(GeneratedField field) {
        List<Object> candidates = writtenValues.getOrDefault(
                field.hasType("text", "keyword") ? field.sourceName() : field.name(), List.of());
        return candidates.isEmpty() || random.nextBoolean(35)
                ? values.createValue(field)
                : random.pickElement(candidates);
    }

    /** Returns up to {@code maxWordCount} consecutive words of a value of {@code field}. */
    String pickWords(GeneratedField field, int maxWordCount) {
        List<String> words = List.of(pickValue(field).toString().split(" ", -1));
        int start = random.nextSkewedInt(words.size());
        return String.join(" ", words.subList(start, Math.min(words.size(), start + 1 + random.nextInt(maxWordCount))));
    }

    /** Creates a document. Without {@code allowsArrays}, it has at most one value in the source of each field. */
    ObjectNode createDocument(int rank, boolean allowsArrays) {
        ObjectNode document = createObject("unmapped", random.maybe(10, List.of(createObject("a", 1.5), "b")));
        boolean dottedNames = random.nextBoolean(15);
        for (GeneratedField field : listFields(field -> !field.isMultiField())) {
            if (random.nextBoolean(presencePercents.getOrDefault(field.name(), 0))) {
                int separator = dottedNames ? -1 : field.name().lastIndexOf('.');
                ObjectNode parent = separator < 0
                        ? document
                        : document.withObject(
                                "/" + field.name().substring(0, separator).replace('.', '/'));
                parent.setAll(createObject(
                        field.name().substring(separator + 1),
                        allowsArrays && random.nextBoolean(20) ? createSourceArray(field) : createSourceValue(field)));
            }
        }
        if (document.has("outer") && random.nextBoolean(10)) {
            document.setAll(createObject("outer", List.of(createObject(), document.get("outer"))));
        }
        return document.put(MappingGenerator.UNIQUE_FIELD, rank)
                .put(MappingGenerator.GROUP_FIELD, Integer.numberOfTrailingZeros(rank));
    }

    /** OpenSearch loses the other points of an array that has a null or a malformed one. Without doc values, it takes an empty array of points for a value. */
    private List<Object> createSourceArray(GeneratedField field) {
        return random.createList(
                field.hasType("geo_point") && !field.hasDocValues() ? 1 : 0,
                4,
                () -> field.hasType("geo_point") ? values.createPoint() : createSourceValue(field));
    }

    private Object createSourceValue(GeneratedField field) {
        if (random.nextBoolean(4)) {
            return Json.MAPPER.nullNode();
        }
        if (random.nextInt(field.definition().has("ignore_malformed") ? 12 : 400) == 0) {
            return values.createMalformedValue();
        }
        Object value = values.createValue(field);
        writtenValues.computeIfAbsent(field.name(), _ -> new ArrayList<>()).add(value);
        return value;
    }
}
