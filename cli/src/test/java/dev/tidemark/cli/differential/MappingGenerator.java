package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Generates the {@code mappings} of an index. */
final class MappingGenerator {
    /** Every document has a distinct value in this field, which makes a sort total. */
    static final String UNIQUE_FIELD = "rank";

    /** Every document has one value in this field, which it shares with others. */
    static final String GROUP_FIELD = "group";

    /** The key in a field's {@code meta} that makes its values include the limits of its type. */
    static final String EXTREME_VALUES = "extreme_values";

    private final RandomJson random;
    private final AnalysisGenerator analysis;
    private final ValueGenerator values;
    private final ObjectNode mappings = createObject("dynamic", false);
    private final List<GeneratedField> fields = new ArrayList<>();

    MappingGenerator(RandomJson random, AnalysisGenerator analysis, ValueGenerator values) {
        this.random = random;
        this.analysis = analysis;
        this.values = values;
        addField(UNIQUE_FIELD, createObject("type", "long"));
        addField(GROUP_FIELD, createObject("type", "integer"));
        List<String> types = new ArrayList<>(
                List.of("text", "text", "text", "keyword", "keyword", "float", "long", "date", "boolean", "geo_point"));
        types.addAll(random.createList(
                2,
                8,
                () -> random.pickOne(
                        "text", "keyword", "date", "double", random.pickElement(GeneratedField.INTEGER_TYPES))));
        for (String type : types) {
            String name = random.pickOne("", "", "", "", "outer.", "outer.inner.") + type + fields.size();
            ObjectNode definition = createDefinition(type);
            if (!type.equals("geo_point")) {
                GeneratedField source = new GeneratedField(name, name, definition);
                addCopyTargets(source);
                addMultiFields(source);
            }
            addField(name, definition);
        }
    }

    ObjectNode getMappings() {
        return mappings;
    }

    List<GeneratedField> getFields() {
        return fields;
    }

    private void addField(String name, ObjectNode definition) {
        ObjectNode parent = mappings;
        String[] path = name.split("\\.", -1);
        for (int i = 0; i < path.length - 1; i++) {
            parent = parent.withObjectProperty("properties").withObjectProperty(path[i]);
        }
        parent.withObjectProperty("properties").set(path[path.length - 1], definition);
        fields.add(new GeneratedField(name, name, definition));
    }

    /** OpenSearch converts a JSON number wrongly for the second numeric or date field that it reaches. */
    private boolean acceptsCopies(GeneratedField source, GeneratedField target) {
        boolean hasOnlyStringFields = fields.stream()
                .filter(field -> field.sourceName().equals(target.name()))
                .allMatch(field -> field.hasType("text", "keyword"));
        return hasOnlyStringFields
                || (source.hasType("text", "keyword")
                        && (target.hasType("text", "keyword")
                                || (target.isNumber() && target.definition().has("ignore_malformed"))));
    }

    private void addCopyTargets(GeneratedField source) {
        List<String> targets = fields.stream()
                .filter(field -> !field.isMultiField())
                .filter(field -> acceptsCopies(source, field))
                .map(GeneratedField::name)
                .toList();
        if (!targets.isEmpty() && random.nextBoolean(25)) {
            source.definition()
                    .setAll(createObject(
                            "copy_to",
                            random.pickOne(
                                    random.pickElement(targets),
                                    random.createList(1, 2, () -> random.pickElement(targets)))));
        }
    }

    private void addMultiFields(GeneratedField source) {
        for (int i = random.nextSkewedInt(4); i > 0; i--) {
            boolean numeric = i == 1 && !source.isNumber() && random.nextBoolean(25);
            String type = numeric
                    ? random.pickOne("integer", "double", "date")
                    : random.pickOne("text", "text", "text", "keyword", "keyword");
            GeneratedField field =
                    new GeneratedField(source.name() + "." + type + i, source.name(), createDefinition(type));
            if (numeric) {
                field.definition().put("ignore_malformed", true);
            }
            // If both lack doc values and norms, OpenSearch's exists query takes a multi-field's value for its
            // parent's.
            if (source.definition().has("doc_values") || source.definition().has("norms")) {
                field.definition().remove(List.of("doc_values", "norms"));
            }
            source.definition().withObjectProperty("fields").set(type + i, field.definition());
            fields.add(field);
        }
    }

    private ObjectNode createDefinition(String type) {
        ObjectNode definition = createObject("type", type, "index", random.maybe(type.equals("text") ? 5 : 20, false));
        definition.setAll(
                switch (type) {
                    case "text" -> createTextParameters(!definition.has("index"));
                    case "keyword" ->
                        createObject(
                                "normalizer",
                                random.maybe(30, analysis.pickNormalizer()),
                                "ignore_above",
                                random.maybe(20, random.nextInt(12)),
                                "norms",
                                random.maybe(15, true),
                                "eager_global_ordinals",
                                random.maybe(10, false),
                                "index_options",
                                random.maybe(15, random.pickOne("docs", "freqs")));
                    case "date" ->
                        createObject(
                                "format",
                                random.maybe(75, values.dates().createFormat()),
                                "ignore_malformed",
                                random.maybe(35, true));
                    case "geo_point" -> createObject("ignore_malformed", random.maybe(35, true));
                    case "boolean" -> createObject();
                    default ->
                        createObject(
                                "coerce", random.maybe(15, false),
                                "ignore_malformed", random.maybe(35, true),
                                "meta", random.maybe(25, createObject(EXTREME_VALUES, "true")));
                });
        if (!type.equals("text")) {
            GeneratedField field = new GeneratedField("", "", definition);
            definition.setAll(createObject(
                    // OpenSearch finds a geo_point by exists even if it has neither an index nor doc values.
                    "doc_values",
                    random.maybe(field.hasType("geo_point") && !field.isIndexed() ? 0 : 12, false),
                    "null_value",
                    random.maybe(20, field.isNumber() ? values.createNumber(field) : values.createValue(field))));
        }
        return definition;
    }

    private ObjectNode createTextParameters(boolean indexed) {
        ObjectNode parameters = createObject(
                "analyzer", random.maybe(65, analysis.pickIndexAnalyzer()),
                "norms", random.maybe(15, false),
                "index_options",
                        random.maybe(indexed ? 15 : 0, random.pickOne("docs", "freqs", "positions", "offsets")));
        return parameters.setAll(createObject(
                "search_analyzer", random.maybe(parameters.has("analyzer") ? 45 : 0, analysis.pickSearchAnalyzer()),
                "position_increment_gap",
                        random.maybe(indexed && !parameters.has("index_options") ? 20 : 0, random.nextInt(3))));
    }
}
