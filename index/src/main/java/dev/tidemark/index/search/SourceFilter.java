package dev.tidemark.index.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import dev.tidemark.core.mapping.Schema;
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
 */
public record SourceFilter(boolean enabled, List<String> includes, List<String> excludes, boolean ignoresMapping) {
    public static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
    private static final int MAX_PATTERN_COUNT = 1024;

    public SourceFilter {
        if (includes.size() + excludes.size() > MAX_PATTERN_COUNT) {
            throw ApiException.illegalArgument("[_source] has more than " + MAX_PATTERN_COUNT + " patterns");
        }
    }

    public SourceFilter(boolean enabled, List<String> includes, List<String> excludes) {
        this(enabled, includes, excludes, false);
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
            return new SourceFilter(true, parent.listStrings("_source"), List.of());
        }
        JsonObjectReader reader = new JsonObjectReader(value, "_source", "parsing_exception");
        SourceFilter filter = new SourceFilter(
                true,
                reader.listStrings(value.has("include") ? "include" : "includes"),
                reader.listStrings(value.has("exclude") ? "exclude" : "excludes"),
                reader.getBoolean("ignore_mapping", false));
        reader.rejectUnreadKeys();
        return filter;
    }

    /** Writes the {@code _source} property, unless it is disabled. */
    public void writeSource(BytesRef source, Schema schema, JsonOutput output) {
        if (enabled) {
            output.getGenerator().writeName("_source");
            boolean whole = !hasPatterns() && !getMappingFilter(schema).hasPatterns();
            output.writeRawValue(
                    whole ? source : new BytesRef(filterSource(BytesRef.deepCopyOf(source).bytes, schema)));
        }
    }

    private boolean hasPatterns() {
        return !includes.isEmpty() || !excludes.isEmpty();
    }

    /** Applies the mapping's {@code _source} patterns, and then this filter's. */
    public byte[] filterSource(byte[] source, Schema schema) {
        return filterSource(applyMappingFilter(source, schema));
    }

    /** Returns {@code source} itself if the mapping hides nothing from this filter. */
    byte[] applyMappingFilter(byte[] source, Schema schema) {
        return getMappingFilter(schema).filterSource(source);
    }

    private SourceFilter getMappingFilter(Schema schema) {
        return ignoresMapping ? ALL : new SourceFilter(true, schema.getSourceIncludes(), schema.getSourceExcludes());
    }

    byte[] filterSource(byte[] source) {
        if (!hasPatterns()) {
            return source;
        }
        try (JsonParser parser = Json.MAPPER.createParser(source)) {
            parser.nextToken();
            return Json.MAPPER.writeValueAsBytes(filterObject(readValue(parser), "", includes.isEmpty()));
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

    private ObjectNode filterObject(JsonNode object, String prefix, boolean parentIncluded) {
        ObjectNode filtered = Json.MAPPER.createObjectNode();
        for (Map.Entry<String, JsonNode> property : object.properties()) {
            String path = prefix + property.getKey();
            if (!matchesPathOrAncestor(excludes, path)) {
                JsonNode value =
                        filterValue(property.getValue(), path, parentIncluded || matchesPathOrAncestor(includes, path));
                if (value != null) {
                    filtered.set(property.getKey(), value);
                }
            }
        }
        return filtered;
    }

    private @Nullable JsonNode filterValue(JsonNode value, String path, boolean included) {
        if (included && excludes.stream().noneMatch(pattern -> canMatchBelow(pattern, path + "."))) {
            return value;
        }
        if (value.isObject()) {
            ObjectNode filtered = filterObject(value, path + ".", included);
            return included || !filtered.isEmpty() ? filtered : null;
        }
        if (value.isArray()) {
            ArrayNode filtered = Json.MAPPER.createArrayNode();
            for (JsonNode element : value) {
                JsonNode filteredElement = filterValue(element, path, included);
                // As in OpenSearch, an empty object or array inside a filtered array is dropped.
                if (filteredElement != null && !(filteredElement.isContainer() && filteredElement.isEmpty())) {
                    filtered.add(filteredElement);
                }
            }
            return included || !filtered.isEmpty() ? filtered : null;
        }
        return included ? value : null;
    }

    private static boolean canMatchBelow(String pattern, String prefix) {
        int wildcardIndex = pattern.indexOf('*');
        return pattern.startsWith(prefix)
                || (wildcardIndex >= 0 && prefix.startsWith(pattern.substring(0, wildcardIndex)));
    }

    /** A key with dots stands for nested objects, so a pattern also applies to it through each of its ancestors. */
    private static boolean matchesPathOrAncestor(List<String> patterns, String path) {
        for (String pattern : patterns) {
            for (int end = path.length(); end > 0; end = path.lastIndexOf('.', end - 1)) {
                if (Wildcards.matchesWildcard(pattern, path.substring(0, end))) {
                    return true;
                }
            }
        }
        return false;
    }
}
