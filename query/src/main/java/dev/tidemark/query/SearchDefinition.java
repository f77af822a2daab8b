package dev.tidemark.query;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.core.Wildcards;
import dev.tidemark.core.config.Units;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.Schema;
import dev.tidemark.query.aggregation.Aggregation;
import dev.tidemark.query.aggregation.AggregationParser;
import dev.tidemark.query.aggregation.KeyPattern;
import dev.tidemark.query.dsl.QueryParser;
import dev.tidemark.query.dsl.SearchTime;
import dev.tidemark.query.fetch.HitDetails;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The body of a search. Gateways and index nodes both parse it; only index nodes compile the sort and {@code keyPatterns}.
 *
 * @param hitCountLimit hits are counted exactly up to this number; {@link #NO_HIT_COUNT} if they are not counted
 * @param aggregationsReadTime whether the aggregations, apart from their filters, depend on the {@link SearchTime}
 */
public record SearchDefinition(
        @Nullable JsonNode query,
        @Nullable JsonNode postFilter,
        List<Rescore> rescores,
        int from,
        int size,
        List<JsonNode> sort,
        @Nullable JsonNode searchAfter,
        long hitCountLimit,
        boolean trackScores,
        HitFields hitFields,
        List<Aggregation> aggregations,
        boolean aggregationsReadTime,
        List<KeyPattern> keyPatterns,
        Duration timeout) {
    public static final long NO_HIT_COUNT = -1;
    public static final long EXACT_HIT_COUNT = Long.MAX_VALUE;
    private static final int DEFAULT_HIT_COUNT_LIMIT = 10_000;
    private static final int MAX_STORED_PATTERN_COUNT = 1024;
    private static final int MAX_UNCHECKED_BODY_BYTES = 8 << 10;

    /** The optional properties of each hit. */
    public record HitFields(
            Schema schema,
            SourceFilter source,
            boolean id,
            boolean version,
            boolean externalVersion,
            boolean seqNo,
            @Nullable HitDetails details) {}

    public static SearchDefinition parseSearch(JsonNode body, Schema schema, SearchLimits limits, SearchTime now) {
        JsonObjectReader reader = new JsonObjectReader(body, "search", "parsing_exception");

        SearchTime aggregationTime = now.createChild();
        AggregationParser aggregationParser = new AggregationParser(schema, limits.maxNestingDepth(), aggregationTime);
        SearchDefinition search;
        try {
            search = new SearchDefinition(
                    readQuery(reader),
                    reader.findNode("post_filter"),
                    Rescore.parseRescores(reader),
                    reader.getInt("from", 0, 0, Integer.MAX_VALUE),
                    reader.getInt("size", 10, 0, Integer.MAX_VALUE),
                    reader.listNodes("sort"),
                    reader.findNode("search_after"),
                    parseHitCountLimit(reader),
                    reader.getBoolean("track_scores", false),
                    parseHitFields(
                            reader,
                            schema,
                            HitDetails.parseDetails(
                                    reader,
                                    schema,
                                    query -> new QueryParser(schema, limits.maxNestingDepth(), now).parseQuery(query))),
                    aggregationParser.parseAggregations(reader, 0),
                    aggregationTime.wasRead(),
                    aggregationParser.getKeyPatterns(),
                    readTimeout(reader, limits));
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument(String.valueOf(e.getMessage()));
        }
        reader.rejectUnreadKeys();
        if ((long) search.from + search.size > limits.maxResultWindow()) {
            throw ApiException.illegalArgument("from + size is " + ((long) search.from + search.size)
                    + ", over [limits.max_result_window] of " + limits.maxResultWindow() + "; page with search_after");
        }
        if (search.searchAfter != null && search.from > 0) {
            throw new ApiException(400, "search_exception", "[from] must be 0 when [search_after] is used");
        }
        return search;
    }

    /**
     * Lets a gateway refuse queries that exceed a limit before any index node receives them. A small body costs the index
     * nodes little to refuse, so it is not compiled twice.
     */
    public void checkQueries(int bodyLength, Schema schema, SearchLimits limits, SearchTime now) {
        if (bodyLength > MAX_UNCHECKED_BODY_BYTES) {
            QueryParser parser = new QueryParser(schema, limits.maxNestingDepth(), now);
            parser.parseQuery(query);
            parser.parseQuery(postFilter);
            rescores.forEach(rescore -> parser.parseQuery(rescore.query()));
        }
    }

    public static Duration readTimeout(JsonObjectReader reader, SearchLimits limits) {
        String timeout = reader.getString("timeout", "-1");
        try {
            return timeout.equals("-1") ? limits.timeout() : Units.parseDuration(timeout);
        } catch (IllegalArgumentException e) {
            throw ApiException.illegalArgument("invalid [timeout]: " + e.getMessage());
        }
    }

    /** A {@code min_score} applies to the hits and to the aggregations, so it becomes part of the query. */
    public static @Nullable JsonNode readQuery(JsonObjectReader reader) {
        JsonNode query = reader.findNode("query");
        JsonNode minScore = reader.findNode("min_score");
        return minScore == null
                ? query
                : Json.MAPPER
                        .createObjectNode()
                        .set(
                                "function_score",
                                Json.MAPPER
                                        .createObjectNode()
                                        .set("query", query)
                                        .set("min_score", minScore));
    }

    /** No mapped field is stored, so {@code stored_fields} only removes the source or the id, or adds the external version. */
    private static HitFields parseHitFields(JsonObjectReader reader, Schema schema, @Nullable HitDetails details) {
        List<String> storedFields = reader.listStrings("stored_fields");
        if (storedFields.size() > MAX_STORED_PATTERN_COUNT) {
            throw new IllegalArgumentException(
                    "[stored_fields] has more than " + MAX_STORED_PATTERN_COUNT + " patterns");
        }
        for (String pattern : storedFields) {
            Schema.checkNameLength(pattern);
            Wildcards.CompiledPattern compiled = Wildcards.compilePattern(pattern);
            for (FieldMapping field : schema.getFields()) {
                if (field.isDeclaredStored() && compiled.matchesText(field.getName())) {
                    throw new IllegalArgumentException("[stored_fields] cannot return [" + field.getName()
                            + "]; use [_source] or [docvalue_fields]");
                }
            }
        }
        boolean storesSource = reader.findNode("stored_fields") == null || storedFields.contains("_source");
        SourceFilter source = SourceFilter.parseFilter(
                reader, storesSource ? SourceFilter.ALL : new SourceFilter(false, List.of(), List.of()));
        if (!source.enabled() && storedFields.contains("_source")) {
            source = SourceFilter.ALL;
        }
        boolean none = storedFields.contains("_none_");
        if (none && (source.enabled() || storedFields.size() > 1)) {
            throw new IllegalArgumentException("[stored_fields] of [_none_] excludes other fields and [_source]");
        }
        return new HitFields(
                schema,
                source,
                !none,
                reader.getBoolean("version", false),
                storedFields.contains(ExternalVersion.FIELD_NAME),
                reader.getBoolean("seq_no_primary_term", false),
                details);
    }

    private static long parseHitCountLimit(JsonObjectReader reader) {
        return switch (reader.getString("track_total_hits", "")) {
            case "true" -> EXACT_HIT_COUNT;
            case "false" -> NO_HIT_COUNT;
            default -> reader.getInt("track_total_hits", DEFAULT_HIT_COUNT_LIMIT, -1, Integer.MAX_VALUE);
        };
    }
}
