package dev.tidemark.query.fetch;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.mapping.TextMapping;
import dev.tidemark.query.dsl.FieldPatterns;
import dev.tidemark.query.dsl.HighlightQueries;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The properties {@code fields} and {@code highlight} of hits, which are derived from the source. Not thread-safe. */
public final class HitDetails {
    private static final int MAX_HIGHLIGHT_PATTERN_COUNT = 100;

    /** Without {@code require_field_match}, each field's builder has the size of the whole query, so only so many are kept. */
    private static final int MAX_WHOLE_QUERY_BUILDER_COUNT = 32;

    private final Schema schema;
    private final FieldPatterns patterns = new FieldPatterns();
    private final DocValueFields docValueFields;
    private final Map<FieldMapping, HighlightOptions> highlightedFields = new LinkedHashMap<>();
    private final Set<String> fieldNames = new HashSet<>();
    private final Supplier<Query> queryCompiler;
    private final Map<String, FragmentBuilder> fragmentBuilders = new LinkedHashMap<>();
    private FragmentBuilder.@Nullable SharedQuery sharedQuery;

    private HitDetails(JsonObjectReader search, Schema schema, Supplier<Query> queryCompiler) {
        this.schema = schema;
        this.queryCompiler = queryCompiler;
        docValueFields = new DocValueFields(search.listNodes("docvalue_fields"), schema, patterns);
        JsonNode highlight = search.findNode("highlight");
        if (highlight != null) {
            parseHighlight(new JsonObjectReader(highlight, "highlight", HighlightOptions.ERROR_TYPE));
        }
        docValueFields.getFields().forEach(field -> fieldNames.add(field.getName()));
        highlightedFields.keySet().forEach(field -> fieldNames.add(field.getName()));
    }

    /** Returns null if {@code search} requests neither property. */
    public static @Nullable HitDetails parseDetails(
            JsonObjectReader search, Schema schema, Function<@Nullable JsonNode, Query> queryParser) {
        JsonNode highlight = search.findNode("highlight");
        if (highlight == null && search.findNode("docvalue_fields") == null) {
            return null;
        }
        JsonNode query = highlight != null && highlight.hasNonNull("highlight_query")
                ? highlight.get("highlight_query")
                : search.findNode("query");
        return new HitDetails(search, schema, () -> queryParser.apply(query));
    }

    /** Returns the field patterns under which OpenSearch would return values of the fields that it maps dynamically. */
    public Set<String> getFieldPatterns() {
        return patterns.getExpandedPatterns();
    }

    private void parseHighlight(JsonObjectReader highlight) {
        HighlightOptions defaults = HighlightOptions.DEFAULTS.readOverrides(highlight);
        boolean hasOwnQuery = highlight.findNode("highlight_query") != null;
        int patternCount = 0;
        for (JsonNode fields : highlight.listNodes("fields")) {
            patternCount += fields.size();
            if (!fields.isObject() || patternCount > MAX_HIGHLIGHT_PATTERN_COUNT) {
                throw highlight.createError("needs an object of at most " + MAX_HIGHLIGHT_PATTERN_COUNT + " [fields]");
            }
            fields.forEachEntry((pattern, json) -> {
                JsonObjectReader reader = new JsonObjectReader(json, "highlight.fields", HighlightOptions.ERROR_TYPE);
                HighlightOptions options = defaults.readOverrides(reader);
                reader.rejectUnreadKeys();
                // The search's own query is refused if it could match an unmapped field, so that field needs no
                // highlight.
                FieldPatterns resolver = options.requireFieldMatch() && !hasOwnQuery ? new FieldPatterns() : patterns;
                resolver.listSourceFields(schema, pattern).stream()
                        .filter(field -> field instanceof TextMapping || field instanceof KeywordMapping)
                        .forEach(field -> highlightedFields.put(field, options));
            });
        }
        highlight.rejectUnreadKeys();
    }

    /** Only the part of the source that {@code mappingFilter} returns is highlighted. {@code deadlineCheck} runs between the steps of that, and may throw. */
    public void writeDetails(
            StoredDocuments.Content content,
            UnaryOperator<byte[]> mappingFilter,
            JsonGenerator generator,
            Runnable deadlineCheck) {
        byte[] source = BytesRef.deepCopyOf(content.source()).bytes;
        docValueFields.writeFields(
                content.id(),
                docValueFields.needsSource()
                        ? groupValues(schema.listFieldValues(content.id(), source, fieldNames, deadlineCheck))
                        : Map.of(),
                generator);
        if (highlightedFields.isEmpty()) {
            return;
        }
        Map<String, List<IndexableField>> valuesByField = groupValues(
                schema.listFilteredValues(content.id(), mappingFilter.apply(source), fieldNames, deadlineCheck));
        if (sharedQuery == null) {
            sharedQuery = new FragmentBuilder.SharedQuery(HighlightQueries.extractTextQueries(queryCompiler.get()));
        }
        FragmentBuilder.SharedQuery query = sharedQuery;
        ObjectNode highlight = Json.MAPPER.createObjectNode();
        FragmentBuilder.Budget budget = new FragmentBuilder.Budget();
        highlightedFields.forEach((field, options) -> {
            List<IndexableField> values = valuesByField.get(field.getName());
            if (values == null) {
                return;
            }
            FragmentBuilder builder = fragmentBuilders.get(field.getName());
            if (builder == null) {
                builder = new FragmentBuilder(schema, field, query, options, deadlineCheck);
                if (options.requireFieldMatch() || fragmentBuilders.size() < MAX_WHOLE_QUERY_BUILDER_COUNT) {
                    fragmentBuilders.put(field.getName(), builder);
                }
            }
            FragmentBuilder fieldBuilder = builder;
            schema.getLimits()
                    .callUnlimited(() -> fieldBuilder.buildFragments(values, budget))
                    .forEach(fragment ->
                            highlight.withArrayProperty(field.getName()).add(fragment));
        });
        if (!highlight.isEmpty()) {
            generator.writeName("highlight").writeTree(highlight);
        }
    }

    private static Map<String, List<IndexableField>> groupValues(List<IndexableField> values) {
        return values.stream().collect(Collectors.groupingBy(IndexableField::name));
    }
}
