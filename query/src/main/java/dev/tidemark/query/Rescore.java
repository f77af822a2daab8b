package dev.tidemark.query;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** One element of a search's {@code rescore}: {@code query} changes the scores of each shard's best {@code windowSize} hits. */
public record Rescore(int windowSize, JsonNode query, float queryWeight, float rescoreWeight, Mode mode) {
    private static final int MAX_RESCORE_COUNT = 8;
    private static final int MAX_WINDOW_SIZE = 10_000;
    private static final int DEFAULT_WINDOW_SIZE = 10;

    /** The {@code score_mode} parameter. */
    public enum Mode {
        TOTAL,
        MULTIPLY,
        AVG,
        MAX,
        MIN
    }

    static List<Rescore> parseRescores(JsonObjectReader search) {
        List<JsonNode> elements = search.listNodes("rescore");
        if (elements.isEmpty()) {
            return List.of();
        }
        if (elements.size() > MAX_RESCORE_COUNT) {
            throw new IllegalArgumentException(
                    "[rescore] has " + elements.size() + " elements; the maximum is " + MAX_RESCORE_COUNT);
        }
        if (!SortElement.isRelevanceOrder(SortElement.parseElements(search.listNodes("sort")))
                || search.findNode("search_after") != null) {
            throw new IllegalArgumentException("[rescore] cannot be combined with [sort], [search_after] or [scroll]");
        }
        return elements.stream().map(Rescore::parseRescore).toList();
    }

    private static Rescore parseRescore(JsonNode element) {
        JsonObjectReader reader = new JsonObjectReader(element, "rescore", "parsing_exception");
        int windowSize = reader.getInt("window_size", DEFAULT_WINDOW_SIZE, 0, MAX_WINDOW_SIZE);
        reader.findNode("query");
        reader.rejectUnreadKeys();
        JsonObjectReader parameters =
                new JsonObjectReader(reader.getNode("query"), "rescore.query", "x_content_parse_exception");
        Rescore rescore = new Rescore(
                windowSize,
                parameters.getNode("rescore_query"),
                readWeight(parameters, "query_weight"),
                readWeight(parameters, "rescore_query_weight"),
                Mode.valueOf(parameters
                        .getChoice("score_mode", "total", "multiply", "avg", "max", "min")
                        .toUpperCase(Locale.ROOT)));
        parameters.rejectUnreadKeys();
        return rescore;
    }

    private static float readWeight(JsonObjectReader parameters, String key) {
        float weight = (float) parameters.getDouble(key, 1);
        if (!Float.isFinite(weight)) {
            throw parameters.createError("[" + key + "] must be finite, got [" + weight + "]");
        }
        return weight;
    }

    /** Returns the new score of a hit that is outside the window, or does not match {@code query}. */
    public float scaleScore(float score) {
        return checkScore(score * queryWeight);
    }

    public float combineScores(float score, float rescoreScore) {
        float first = score * queryWeight;
        float second = rescoreScore * rescoreWeight;
        return checkScore(
                switch (mode) {
                    case TOTAL -> first + second;
                    case MULTIPLY -> first * second;
                    case AVG -> (first + second) / 2;
                    case MAX -> Math.max(first, second);
                    case MIN -> Math.min(first, second);
                });
    }

    private static float checkScore(float score) {
        if (!Float.isFinite(score)) {
            throw ApiException.illegalArgument("[rescore] yields the invalid score [" + score + "]");
        }
        // The addition turns -0 into 0, which would otherwise sort apart.
        return score + 0f;
    }
}
