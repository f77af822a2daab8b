package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.query.SourceFilter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The URL parameters of a read, or the header line of an {@code _msearch} item. Not thread-safe. */
public final class ReadParameters {
    private static final List<String> BODY_PARAMETERS =
            List.of("from", "size", "timeout", "track_total_hits", "track_scores", "version", "seq_no_primary_term");

    final JsonObjectReader reader;

    ReadParameters(JsonNode parameters) {
        reader = new JsonObjectReader(parameters, "request parameters", "illegal_argument_exception");
    }

    ReadParameters(Map<String, String> parameters) {
        this(convertToJson(parameters));
    }

    private static ObjectNode convertToJson(Map<String, String> parameters) {
        ObjectNode json = Json.MAPPER.createObjectNode();
        parameters.forEach(json::put);
        return json;
    }

    /** Parses a JSON object; empty input is an empty object. */
    static ObjectNode parseBody(byte[] bytes, int offset, int length) {
        try {
            JsonNode body = Json.MAPPER.readTree(bytes, offset, length);
            if (body instanceof ObjectNode || body.isMissingNode()) {
                return body instanceof ObjectNode object ? object : Json.MAPPER.createObjectNode();
            }
        } catch (JacksonException e) {
            throw new ApiException(
                    400, "json_parse_exception", "the request body is not valid JSON: " + e.getOriginalMessage());
        }
        throw new ApiException(400, "parsing_exception", "the request body must be a JSON object");
    }

    /** Parses {@code _source}, {@code _source_includes} and {@code _source_excludes}, and ignores other parameters. */
    public static SourceFilter parseSourceFilter(Map<String, String> parameters) {
        return Objects.requireNonNullElse(new ReadParameters(parameters).findSourceFilter(), SourceFilter.ALL);
    }

    static String requireSingleIndex(@Nullable String indexName) {
        if (indexName == null || indexName.equals("_all") || indexName.contains(",") || indexName.contains("*")) {
            throw ApiException.illegalArgument("a read must name one index, without wildcards; got ["
                    + (indexName == null ? "" : indexName) + "]");
        }
        return indexName;
    }

    /** Reads a boolean for which, as in OpenSearch, an empty value is true. */
    boolean getFlag(String key) {
        return "".equals(reader.findString(key)) || reader.getBoolean(key, false);
    }

    /** Accepts the parameters whose given value describes what every read does, or that cannot change its result. */
    void readNeutralParameters() {
        reader.getChoice("search_type", "query_then_fetch");
        reader.getChoice("ignore_unavailable", "false");
        for (String key : List.of(
                "allow_partial_search_results",
                "allow_no_indices",
                "request_cache",
                "ccs_minimize_roundtrips",
                "ignore_throttled")) {
            getFlag(key);
        }
        for (String key : List.of(
                "max_concurrent_shard_requests",
                "max_concurrent_searches",
                "batched_reduce_size",
                "pre_filter_shard_size")) {
            reader.getInt(key, 1, 1, Integer.MAX_VALUE);
        }
        reader.listStrings("expand_wildcards");
        readPreference();
    }

    /** All replicas give the same answer, so a preference among them has no effect. A restriction would have one. */
    void readPreference() {
        String preference = reader.getString("preference", "");
        if (preference.startsWith("_shards") || preference.startsWith("_only")) {
            throw reader.createError("does not support the [preference] [" + preference + "]");
        }
    }

    /** Moves the parameters that a search body can also carry into {@code body}, where they take precedence. */
    void mergeIntoSearchBody(ObjectNode body) {
        for (String key : BODY_PARAMETERS) {
            String value = reader.findString(key);
            if (value != null) {
                body.put(key, value.isEmpty() ? "true" : value);
            }
        }
        for (String element : listCommaSeparated("sort")) {
            if (body.has("sort") && !body.get("sort").isArray()) {
                body.set("sort", Json.MAPPER.createArrayNode().add(body.get("sort")));
            }
            int separator = element.lastIndexOf(':');
            if (separator < 0) {
                body.withArrayProperty("sort").add(element);
            } else {
                body.withArrayProperty("sort")
                        .addObject()
                        .put(element.substring(0, separator), element.substring(separator + 1));
            }
        }
        SourceFilter filter = findSourceFilter();
        if (filter != null && !filter.enabled()) {
            body.put("_source", false);
        } else if (filter != null) {
            body.set(
                    "_source",
                    Json.MAPPER.valueToTree(Map.of("includes", filter.includes(), "excludes", filter.excludes())));
        }
    }

    @Nullable
    SourceFilter findSourceFilter() {
        String source = reader.findString("_source");
        List<String> includes = listCommaSeparated("_source_includes");
        List<String> excludes = listCommaSeparated("_source_excludes");
        if (source == null && includes.isEmpty() && excludes.isEmpty()) {
            return null;
        }
        if (includes.isEmpty() && !"true".equals(source) && !"false".equals(source)) {
            includes = listCommaSeparated("_source");
        }
        return new SourceFilter(!"false".equals(source), includes, excludes);
    }

    private List<String> listCommaSeparated(String key) {
        String value = reader.getString(key, "");
        return value.isEmpty() ? List.of() : List.of(value.split(",", -1));
    }
}
