package dev.tidemark.index.postings;

import dev.tidemark.core.Json;
import dev.tidemark.rig.workload.*;
import java.io.Serializable;
import java.time.Instant;
import java.util.*;
import tools.jackson.databind.JsonNode;

/** A search of the marketplace mix that has text, no facets and no distance, and is sorted by score or by date. */
public final class TextSearch implements Serializable {
    static final ListingGenerator LISTINGS = new ListingGenerator(7, 100_000_000);
    public static final List<String> KINDS = List.of("text_and", "text_or", "function_score", "text_sorted");
    static final List<String> CONDITIONS = List.of("new", "like_new", "very_good", "good", "fair");
    static final int SAMPLE_SIZE = 4000;
    static final int PAGE_SIZE = 24;
    static final int COUNT_LIMIT = 10_000;

    public String json;
    public int kind;
    String[] words;
    boolean crossFields;
    boolean hasFunctions;
    boolean sortsByDate;
    int requiredCount;
    int[] brands;
    int[] excludedSellers;
    int conditionMask = 31;
    int minPrice;
    int maxPrice = 200_000;
    long minCreatedMillis = Long.MIN_VALUE;

    public static List<TextSearch> sampleSearches() {
        SearchGenerator generator = new SearchGenerator(LISTINGS);
        SplittableRandom random = new SplittableRandom(Long.getLong("seed", 5));
        List<TextSearch> searches = new ArrayList<>();
        while (searches.size() < SAMPLE_SIZE) {
            SearchQuery query = generator.createQuery(SearchMix.parseName("marketplace/mix"), random);
            JsonNode body = Json.MAPPER.readTree(query.toJson());
            if (KINDS.contains(query.kind().getLabel()) && !body.path("sort").toString().contains("price")) {
                searches.add(new TextSearch(query, body));
            }
        }
        return searches;
    }

    private TextSearch(SearchQuery query, JsonNode body) {
        json = query.toJson();
        kind = KINDS.indexOf(query.kind().getLabel());
        sortsByDate = body.has("sort");
        hasFunctions = body.get("query").has("function_score");
        JsonNode bool = body.findValue("bool");
        JsonNode text = bool.findValue("multi_match");
        words = text.get("query").asString().split(" ");
        crossFields = text.get("type").asString().equals("cross_fields");
        requiredCount = text.has("operator") ? words.length : text.has("minimum_should_match") ? Math.max(1, words.length * 3 / 4) : 1;
        for (JsonNode filter : bool.path("filter")) {
            if (filter.path("terms").has("brand")) {
                brands = parseNumbers(filter.findValue("brand"));
            } else if (filter.has("terms")) {
                conditionMask = filter.findValue("condition").valueStream().mapToInt(value -> 1 << CONDITIONS.indexOf(value.asString())).sum();
            } else if (filter.get("range").has("price")) {
                minPrice = filter.findValue("gte").asInt();
                maxPrice = Math.min(maxPrice, filter.findValue("lte").asInt());
            } else {
                minCreatedMillis = Instant.parse(filter.findValue("gte").asString()).toEpochMilli();
            }
        }
        excludedSellers = bool.has("must_not") ? parseNumbers(bool.findValue("seller")) : null;
    }

    private static int[] parseNumbers(JsonNode keywords) {
        return keywords.valueStream().mapToInt(value -> parseNumber(value.asString())).sorted().toArray();
    }

    static int parseNumber(String keyword) {
        return Integer.parseInt(keyword.substring(keyword.indexOf('-') + 1));
    }

    /** Returns the CPU microseconds per search in the last two of {@code passCount} passes: the mean, then each kind. */
    public static String measureSearches(List<TextSearch> searches, int passCount, java.util.function.Consumer<TextSearch> executor) {
        var threads = java.lang.management.ManagementFactory.getThreadMXBean();
        long[] nanos = new long[KINDS.size()];
        long[] counts = new long[KINDS.size()];
        for (int pass = 0; pass < passCount; pass++) {
            for (TextSearch search : searches) {
                long startNanos = threads.getCurrentThreadCpuTime();
                executor.accept(search);
                if (pass >= passCount - 2) {
                    nanos[search.kind] += threads.getCurrentThreadCpuTime() - startNanos;
                    counts[search.kind]++;
                }
            }
        }
        StringJoiner kinds = new StringJoiner(" ", " (", ")");
        for (int kind = 0; kind < nanos.length; kind++) {
            kinds.add("" + Math.round(nanos[kind] / 1e3 / counts[kind]));
        }
        return Math.round(Arrays.stream(nanos).sum() / 2e3 / searches.size()) + kinds.toString();
    }
}
