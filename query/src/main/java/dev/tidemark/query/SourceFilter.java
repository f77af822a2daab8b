package dev.tidemark.query;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.mapping.Schema;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * The {@code _source} parameter: which paths of a document are returned. A pattern may contain {@code *}.
 *
 * @param ignoresMapping whether the paths that the mapping's {@code _source} omits are returned too
 * @param pendingMappingFilter that of a generation to which the region has yet to switch; it applies besides the mapping's
 */
public record SourceFilter(
        boolean enabled,
        List<String> includes,
        List<String> excludes,
        boolean ignoresMapping,
        @Nullable SourceFilter pendingMappingFilter) {
    public static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
    private static final int MAX_PATTERN_COUNT = 1024;
    private static final int MAX_PATTERN_LENGTH = 4096;

    public SourceFilter {
        if (includes.size() + excludes.size() > MAX_PATTERN_COUNT) {
            throw ApiException.illegalArgument("[_source] has more than " + MAX_PATTERN_COUNT + " patterns");
        }
    }

    public SourceFilter(boolean enabled, List<String> includes, List<String> excludes) {
        this(enabled, includes, excludes, false, null);
    }

    public static SourceFilter createMappingFilter(Schema schema) {
        return new SourceFilter(true, schema.getSourceIncludes(), schema.getSourceExcludes());
    }

    /** Returns the {@code _source} filter of the generation that is pending in {@code region}, or null if none hides a field. */
    public static @Nullable SourceFilter findPendingMappingFilter(IndexMetadata index, String region) {
        return index.findPendingGeneration(region)
                .map(generation -> Schema.of(generation.layout()))
                .filter(Schema::hidesFields)
                .map(SourceFilter::createMappingFilter)
                .orElse(null);
    }

    public SourceFilter withPendingMappingFilter(@Nullable SourceFilter filter) {
        return new SourceFilter(enabled, includes, excludes, ignoresMapping, filter);
    }

    /** Reads the {@code _source} parameter of {@code parent}. */
    public static SourceFilter parseFilter(JsonObjectReader parent, SourceFilter defaultFilter) {
        JsonNode value = parent.findNode("_source");
        if (value == null) {
            return defaultFilter;
        }
        if (value.isBoolean()) {
            return new SourceFilter(value.asBoolean(), List.of(), List.of());
        }
        if (value.isString() || value.isArray()) {
            return new SourceFilter(true, readPatterns(parent, "_source"), List.of());
        }
        JsonObjectReader reader = new JsonObjectReader(value, "_source", "parsing_exception");
        SourceFilter filter = new SourceFilter(
                true,
                readPatterns(reader, value.has("include") ? "include" : "includes"),
                readPatterns(reader, value.has("exclude") ? "exclude" : "excludes"),
                reader.getBoolean("ignore_mapping", false),
                null);
        reader.rejectUnreadKeys();
        return filter;
    }

    private static List<String> readPatterns(JsonObjectReader reader, String key) {
        List<String> patterns = reader.listStrings(key);
        if (patterns.stream().anyMatch(pattern -> pattern.length() > MAX_PATTERN_LENGTH)) {
            throw ApiException.illegalArgument(
                    "a pattern of [_source] has more than " + MAX_PATTERN_LENGTH + " characters");
        }
        return patterns;
    }

    /** Writes the {@code _source} property, unless it is disabled. {@code deadlineCheck} throws to end the filtering. */
    public void writeSource(BytesRef source, Schema schema, JsonOutput output, Runnable deadlineCheck) {
        if (enabled) {
            output.getGenerator().writeName("_source");
            boolean whole =
                    !hasPatterns() && (ignoresMapping || (!schema.hidesFields() && pendingMappingFilter == null));
            output.writeRawValue(
                    whole
                            ? source
                            : new BytesRef(filterSource(BytesRef.deepCopyOf(source).bytes, schema, deadlineCheck)));
        }
    }

    public boolean hasPatterns() {
        return !includes.isEmpty() || !excludes.isEmpty();
    }

    /** Applies the mapping's {@code _source} patterns, and then this filter's. */
    public byte[] filterSource(byte[] source, Schema schema, Runnable deadlineCheck) {
        return filterSource(applyMappingFilter(source, schema, deadlineCheck), deadlineCheck);
    }

    /** Returns {@code source} itself if the mapping hides nothing from this filter. */
    public byte[] applyMappingFilter(byte[] source, Schema schema, Runnable deadlineCheck) {
        if (ignoresMapping) {
            return source;
        }
        byte[] filtered = createMappingFilter(schema).filterSource(source, deadlineCheck);
        return pendingMappingFilter == null ? filtered : pendingMappingFilter.filterSource(filtered, deadlineCheck);
    }

    /** Applies only this filter's own patterns. */
    public byte[] filterSource(byte[] source, Runnable deadlineCheck) {
        if (!hasPatterns()) {
            return source;
        }
        try (JsonParser parser = Json.MAPPER.createParser(source)) {
            parser.nextToken();
            return Json.MAPPER.writeValueAsBytes(new Traversal(deadlineCheck)
                    .filterObject(
                            readValue(parser),
                            includes.isEmpty() ? PathMatcher.MATCHED : PathMatcher.compilePatterns(includes),
                            PathMatcher.compilePatterns(excludes)));
        }
    }

    /** Reads the value at the current token. Numbers stay text: no numeric type holds every one with its notation. */
    private static JsonNode readValue(JsonParser parser) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = nodes.objectNode();
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    parser.nextToken();
                    object.set(name, readValue(parser));
                }
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = nodes.arrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    array.add(readValue(parser));
                }
                yield array;
            }
            case VALUE_STRING -> nodes.stringNode(parser.getString());
            default -> nodes.rawValueNode(new RawValue(parser.getString()));
        };
    }

    /** The filtering of one document. */
    private static final class Traversal {
        private static final int STEPS_PER_DEADLINE_CHECK = 8;

        /** The keys down to the current value, each followed by a dot. */
        private final StringBuilder path = new StringBuilder();

        private final Runnable deadlineCheck;
        private int stepCount;

        Traversal(Runnable deadlineCheck) {
            this.deadlineCheck = deadlineCheck;
        }

        private void countStep() {
            if (++stepCount % STEPS_PER_DEADLINE_CHECK == 0) {
                deadlineCheck.run();
            }
        }

        ObjectNode filterObject(JsonNode object, PathMatcher includes, PathMatcher excludes) {
            ObjectNode filtered = Json.MAPPER.createObjectNode();
            int keyStart = path.length();
            for (Map.Entry<String, JsonNode> property : object.properties()) {
                path.append(property.getKey()).append('.');
                PathMatcher keyExcludes = excludes.enterKey(path, keyStart, this::countStep);
                JsonNode value = keyExcludes.matched()
                        ? null
                        : filterValue(
                                property.getValue(), includes.enterKey(path, keyStart, this::countStep), keyExcludes);
                if (value != null) {
                    filtered.set(property.getKey(), value);
                }
                path.setLength(keyStart);
            }
            return filtered;
        }

        private @Nullable JsonNode filterValue(JsonNode value, PathMatcher includes, PathMatcher excludes) {
            boolean included = includes.matched();
            if (!(included ? excludes : includes).canMatchBelow()) {
                return included ? value : null;
            }
            if (value.isObject()) {
                ObjectNode filtered = filterObject(value, includes, excludes);
                return included || !filtered.isEmpty() ? filtered : null;
            }
            if (value.isArray()) {
                ArrayNode filtered = Json.MAPPER.createArrayNode();
                for (JsonNode element : value) {
                    JsonNode filteredElement = filterValue(element, includes, excludes);
                    // As in OpenSearch, an empty object or array inside a filtered array is dropped.
                    if (filteredElement != null && !(filteredElement.isContainer() && filteredElement.isEmpty())) {
                        filtered.add(filteredElement);
                    }
                }
                return included || !filtered.isEmpty() ? filtered : null;
            }
            return included ? value : null;
        }
    }
}
