package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.mapping.Layouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Draws index definitions for the sources of {@link RandomSources}. A definition has one variant of each part, or omits it. */
final class RandomDefinitions {
    private static final String INDEXING_VERSION = "/version";
    private static final String FIELD = "/mappings/properties/";

    private static final List<String> TEXT_VARIANTS = List.of(
            "{'type': 'text'}",
            "{'type': 'text', 'analyzer': 'english'}",
            "{'type': 'text', 'analyzer': 'custom'}",
            "{'type': 'text', 'search_analyzer': 'english'}",
            "{'type': 'text', 'index_options': 'freqs'}",
            "{'type': 'text', 'index_options': 'docs'}",
            "{'type': 'text', 'norms': false}",
            "{'type': 'text', 'position_increment_gap': 1000}",
            "{'type': 'text', 'copy_to': 'all'}",
            "{'type': 'text', 'copy_to': ['all', 'all']}",
            "{'type': 'text', 'index': false, 'copy_to': 'all'}",
            "{'type': 'text', 'fields': {'raw': {'type': 'keyword'}}}",
            "{'type': 'text', 'fields': {'raw': {'type': 'text', 'analyzer': 'custom'}}}",
            "{'type': 'keyword', 'ignore_above': 20}",
            "");

    /** By JSON pointer. An empty variant omits the part. */
    private static final Map<String, List<String>> VARIANTS = new TreeMap<>(Map.ofEntries(
            Map.entry(INDEXING_VERSION, List.of("5", "5", "5", "5", "5", "4", "3", "2", "1")),
            Map.entry("/settings/number_of_shards", List.of("1", "1", "2", "3")),
            Map.entry("/settings/codec", List.of("", "'best_compression'")),
            Map.entry(
                    "/settings/sort",
                    List.of(
                            "",
                            "{'field': 'created', 'order': 'desc'}",
                            "{'field': 'created', 'order': 'desc', 'missing': '_first'}",
                            "{'field': 'price'}",
                            "{'field': 'sizes', 'mode': 'max'}",
                            "{'field': ['tags', 'sold'], 'order': ['desc', 'asc']}")),
            Map.entry(
                    "/settings/analysis/analyzer/custom",
                    List.of(
                            "{'tokenizer': 'whitespace', 'filter': ['custom']}",
                            "{'tokenizer': 'standard', 'filter': ['lowercase', 'custom']}")),
            Map.entry("/settings/analysis/analyzer/default", List.of("", "", "{'type': 'whitespace'}")),
            Map.entry(
                    "/settings/analysis/filter/custom",
                    List.of(
                            "{'type': 'stop', 'stopwords': ['red']}",
                            "{'type': 'synonym', 'synonyms': ['red, crimson']}",
                            "{'type': 'edge_ngram', 'min_gram': 2, 'max_gram': 4}")),
            Map.entry(
                    "/settings/analysis/normalizer/custom",
                    List.of(
                            "{'type': 'custom', 'filter': ['lowercase']}",
                            "{'type': 'custom', 'filter': ['uppercase']}")),
            Map.entry("/mappings/dynamic", List.of("", "", "'false'", "'true'", "'strict'")),
            Map.entry("/mappings/_source", List.of("", "{'excludes': ['body', 'seller.*']}")),
            Map.entry(
                    "/mappings/dynamic_templates",
                    List.of(
                            "",
                            "[{'texts': {'match_mapping_type': 'string', 'mapping': {'copy_to': 'all'}}}]",
                            "[{'sellers': {'path_match': 'seller.*', 'mapping': {'copy_to': 'all'}}}]")),
            Map.entry(FIELD + "title", TEXT_VARIANTS),
            Map.entry(FIELD + "body", TEXT_VARIANTS),
            Map.entry(
                    FIELD + "all",
                    List.of(
                            "{'type': 'text'}",
                            "{'type': 'text', 'index_options': 'freqs'}",
                            "{'type': 'text', 'analyzer': 'custom', 'fields': {'raw': {'type': 'keyword'}}}")),
            Map.entry(
                    FIELD + "tags",
                    createVariants(
                            "keyword",
                            "'normalizer': 'custom'",
                            "'ignore_above': 3",
                            "'null_value': 'none'",
                            "'doc_values': false",
                            "'index': false",
                            "'norms': true",
                            "'index_options': 'freqs'",
                            "'copy_to': 'all'")),
            Map.entry(
                    FIELD + "price",
                    createVariants(
                            "double",
                            "'type': 'float'",
                            "'type': 'long'",
                            "'type': 'keyword'",
                            "'type': 'scaled_float', 'scaling_factor': 2",
                            "'doc_values': false",
                            "'index': false",
                            "'copy_to': 'sizes'",
                            "'fields': {'raw': {'type': 'keyword'}}")),
            Map.entry(
                    FIELD + "views",
                    createVariants("integer", "'type': 'short'", "'copy_to': 'all'", "'doc_values': false")),
            Map.entry(
                    FIELD + "sizes",
                    createVariants(
                            "long",
                            "'ignore_malformed': true",
                            "'type': 'byte', 'ignore_malformed': true",
                            "'type': 'byte'",
                            "'null_value': 7",
                            "'doc_values': false")),
            Map.entry(FIELD + "created", createVariants("date", "'format': 'epoch_second'", "'index': false")),
            Map.entry(FIELD + "sold", createVariants("boolean", "'doc_values': false", "'type': 'keyword'")),
            Map.entry(FIELD + "location", createVariants("geo_point", "'doc_values': false", "'index': false")),
            Map.entry(
                    FIELD + "rank",
                    createVariants("rank_feature", "'positive_score_impact': false", "'type': 'float'")),
            Map.entry(
                    FIELD + "vector",
                    List.of(
                            "{'type': 'knn_vector', 'dimension': 3}",
                            "{'type': 'knn_vector', 'dimension': 3, 'space_type': 'cosinesimil'}",
                            "{'type': 'float'}",
                            "")),
            Map.entry(
                    FIELD + "seller",
                    List.of(
                            "{'properties': {'name': {'type': 'text', 'copy_to': 'all'}, 'rating': {'type': 'long'}}}",
                            "{'enabled': false, 'properties': {'name': {'type': 'text', 'copy_to': 'all'}}}",
                            "{'properties': {'name': {'type': 'text', 'copy_to': 'all'}}}",
                            "{'dynamic': 'false', 'properties': {'name': {'type': 'keyword'}}}",
                            "{'dynamic': 'strict', 'properties': {'name': {'type': 'keyword'}}}",
                            "")),
            Map.entry(
                    FIELD + "offers",
                    List.of(
                            "{'type': 'nested', 'properties': {'note': {'type': 'text'}, 'cost': {'type': 'long'}}}",
                            "{'type': 'nested', 'properties': {'note': {'type': 'text', 'analyzer': 'custom'}}}",
                            "{'type': 'nested', 'properties': {'note': {'type': 'keyword'}, 'cost': {'type': 'long'}}}",
                            "{'type': 'nested', 'properties': {'cost': {'type': 'long'}}}",
                            "{'properties': {'note': {'type': 'text'}, 'cost': {'type': 'long'}}}",
                            "")),
            Map.entry(FIELD + "reviews", List.of("{'type': 'nested', 'properties': {'note': {'type': 'text'}}}", ""))));

    private final Random random;

    /** {@code variants} is keyed by part. */
    record Definition(Map<String, String> variants, Layout layout) {}

    RandomDefinitions(Random random) {
        this.random = random;
    }

    /** Returns the type alone, the type with each of {@code parameters}, which may replace it, and the omission. */
    private static List<String> createVariants(String type, String... parameters) {
        List<String> variants = new ArrayList<>(List.of("{'type': '" + type + "'}", ""));
        Stream.of(parameters)
                .map(text -> text.startsWith("'type'") ? text : "'type': '" + type + "', " + text)
                .forEach(text -> variants.add("{" + text + "}"));
        return variants;
    }

    static List<String> listParts() {
        return List.copyOf(VARIANTS.keySet());
    }

    Definition createDefinition() {
        return changeParts(Map.of(), listParts());
    }

    /** Returns a valid definition in which {@code parts} are drawn again, and differ unless no other variant is valid. */
    Definition changeParts(Map<String, String> previous, List<String> parts) {
        for (int attempt = 0; ; attempt++) {
            Map<String, String> variants = new TreeMap<>(previous);
            parts.forEach(part -> variants.put(
                    part,
                    VARIANTS.get(part).get(random.nextInt(VARIANTS.get(part).size()))));
            try {
                if (attempt > 100 || !variants.equals(previous)) {
                    return new Definition(variants, parseLayout(variants));
                }
            } catch (ApiException _) {
                // For example, the sort names a field without doc values.
            }
        }
    }

    static Layout parseLayout(Map<String, String> variants) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        variants.forEach((part, variant) -> {
            int nameStart = part.lastIndexOf('/');
            if (!variant.isEmpty() && !part.equals(INDEXING_VERSION)) {
                body.withObject(part.substring(0, nameStart))
                        .set(part.substring(nameStart + 1), Json.MAPPER.readTree(variant.replace('\'', '"')));
            }
        });
        return Layouts.parseLayout(
                body, null, Settings.DEFAULTS, Integer.parseInt(variants.getOrDefault(INDEXING_VERSION, "5")));
    }
}
