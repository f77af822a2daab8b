package dev.tidemark.rig.audit;

import dev.tidemark.core.Json;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * The documents and layouts of the audited index. Ids are numbers, in groups of consecutive ids that span the shards.
 *
 * <p>Every document has one marker word for each layout, and a layout's analyzer keeps only its own. A search gives each
 * marker a different score, so every hit shows the layout under which it was indexed.
 */
final class AuditIndex {
    static final int GROUP_SIZE = 16;
    static final int LAYOUT_COUNT = 8;

    private static final int PADDING_BYTES = 300;
    static final int WORD_COUNT = 12;
    private static final int COLOR_COUNT = 6;
    private static final List<Integer> SHARD_COUNTS = List.of(3, 2, 5, 1, 4, 3, 6, 2);
    private static final List<String> MARKERS =
            IntStream.range(0, LAYOUT_COUNT).mapToObj(layout -> "m" + layout).toList();

    private AuditIndex() {}

    static String createLayout(int layout, boolean allowRecreate, String extraMembers) {
        List<String> stopWords = MARKERS.stream()
                .filter(marker -> !marker.equals(MARKERS.get(layout)))
                .toList();
        return """
                {"settings": {"number_of_shards": %s, "allow_recreate": %s, "analysis": {
                   "filter": {"others": {"type": "stop", "stopwords": %s}},
                   "analyzer": {"marker": {"type": "custom", "tokenizer": "whitespace", "filter": ["others"]}}}},
                 "mappings": {"properties": {"group": {"type": "keyword"}, "token": {"type": "long"}, "views": {"type": "integer"},
                   "color": {"type": "keyword"}, "words": {"type": "text"},
                   "markers": {"type": "text", "analyzer": "marker"}}}%s}""".formatted(
                SHARD_COUNTS.get(layout), allowRecreate, Json.MAPPER.writeValueAsString(stopWords), extraMembers);
    }

    static JsonNode createSource(int document, long token, long baseToken, int viewCount) {
        byte[] padding = new byte[PADDING_BYTES];
        SplittableRandom random = new SplittableRandom(baseToken);
        random.nextBytes(padding);
        String words = random.ints(random.nextInt(1, WORD_COUNT), 0, WORD_COUNT)
                .mapToObj(word -> "w" + word)
                .collect(Collectors.joining(" "));
        return Json.MAPPER
                .createObjectNode()
                .put("group", Integer.toString(document / GROUP_SIZE))
                .put("token", Math.toIntExact(token))
                .put("base", Math.toIntExact(baseToken))
                .put("views", viewCount)
                .put("color", "c" + random.nextInt(COLOR_COUNT))
                .put("words", words)
                .put("markers", String.join(" ", MARKERS))
                .put("padding", Base64.getEncoder().encodeToString(padding));
    }

    static Map<String, Object> createFilter(int group) {
        return group == Read.NONE
                ? Map.of("match_all", Map.of())
                : Map.of("term", Map.of("group", Integer.toString(group)));
    }

    /** Matches the group. A hit's score is a bit mask of the markers that are indexed for it. */
    static Map<String, Object> createLayoutQuery(int group) {
        List<?> clauses = IntStream.range(0, LAYOUT_COUNT)
                .mapToObj(layout -> Map.of(
                        "constant_score",
                        Map.of("filter", Map.of("term", Map.of("markers", MARKERS.get(layout))), "boost", 1 << layout)))
                .toList();
        return Map.of("bool", Map.of("filter", createFilter(group), "should", clauses));
    }
}
