package dev.tidemark.cli;

import static dev.tidemark.cli.TestIndex.createIndex;
import static dev.tidemark.cli.TestIndex.listIds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The cases of {@link ApiRegressionIT} that search a segment on disk. They share one wait for the flush. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FlushedSegmentCases {
    /** A replica flushes its in-memory segment 10 s after that segment's first write. */
    private static final Duration FLUSH_DELAY = Duration.ofSeconds(11);

    private static final int SPARSE_DOCUMENT_COUNT = 1_000;
    private static final String PHRASE_QUERY = "{'match_phrase': {'title': 'red shoes'}}";
    private static final String LIKED_SOURCE = "{'title': 'coat', 'likes': 5}";

    private final RestTarget target;
    private TestIndex sparse;
    private TestIndex categories;
    private TestIndex phrases;
    private TestIndex deletedLikes;
    private TestIndex replacedLikes;
    private String bestPhrasesQuery;

    FlushedSegmentCases(RestTarget target) {
        this.target = target;
    }

    @BeforeAll
    void writeAndFlushDocuments() throws IOException, InterruptedException {
        sparse = createIndex(
                target, "sparse", "{'properties': {'sold_at': {'type': 'date'}, 'view_count': {'type': 'long'}}}");
        sparse.writeDocuments(
                "",
                SPARSE_DOCUMENT_COUNT,
                number -> number % 10 == 0
                        ? "{'sold_at': %d, 'view_count': %d}".formatted(1_700_000_000_000L + number, number)
                        : "{}");
        categories = createIndex(
                target,
                "categories",
                "{'properties': {'title': {'type': 'text'}, 'brand': {'type': 'text'}, 'category': {'type': 'keyword'}}}");
        categories.writeDocuments("", 3_000, _ -> "{'title': 'wool coat', 'brand': 'acme', 'category': 'coats'}");
        categories.writeDocument("sold", "{'title': 'red hat', 'brand': 'wool company', 'category': 'hats'}");
        deletedLikes = createLikesIndex("deleted-likes", "{'title': 'coat'}");
        replacedLikes = createLikesIndex("replaced-likes", "{'title': 'coat', 'likes': -1}");
        createPhraseIndex();

        Thread.sleep(FLUSH_DELAY);
        // A flush starts at a tick, and a later tick publishes its segment.
        for (int round = 0; round < 4; round++) {
            for (TestIndex index : List.of(sparse, categories, deletedLikes, replacedLikes, phrases)) {
                index.send("PUT", "/_doc/tick-" + round, "{}").requireJson();
                index.deleteDocument("tick-" + round);
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private TestIndex createLikesIndex(String name, String firstSource) throws IOException {
        TestIndex index =
                createIndex(target, name, "{'properties': {'title': {'type': 'text'}, 'likes': {'type': 'integer'}}}");
        index.writeDocuments("", 100, number -> number == 0 ? firstSource : LIKED_SOURCE);
        return index;
    }

    /** The analyzer emits a word that equals its stem twice at one position. */
    private void createPhraseIndex() throws IOException {
        phrases = createIndex(
                target,
                "phrases",
                "{'properties': {'title': {'type': 'text', 'analyzer': 'stems', 'search_analyzer': 'standard'}}}",
                "'analysis': {'analyzer': {'stems': {'tokenizer': 'standard', 'filter': ['lowercase', 'keyword_repeat', 'porter_stem']}}}");
        phrases.writeDocuments("", 14_000, _ -> "{'title': 'red shoes with white laces in a box'}");
        phrases.writeDocuments("best-", 10, _ -> "{'title': 'red shoes'}");
        double maxScore = phrases.search("{'query': " + PHRASE_QUERY + "}")
                .requiredAt("/hits/max_score")
                .asDouble();
        bestPhrasesQuery = "{'function_score': {'query': " + PHRASE_QUERY + ", 'min_score': " + maxScore * 0.99 + "}}";
        assertThat(phrases.countMatches(bestPhrasesQuery)).isEqualTo(10);
    }

    /** Bug 9. */
    @ParameterizedTest
    @ValueSource(strings = {"{'sold_at': 'desc'}", "{'view_count': 'asc'}"})
    void pagesThroughTheDocumentsWithoutASortValue(String sortColumn) throws IOException {
        List<String> scrolledIds = new ArrayList<>();
        JsonNode page = sparse.read("POST", "/_search?scroll=1m", "{'size': 50, 'sort': [" + sortColumn + "]}")
                .requireJson();
        while (!listIds(page).isEmpty() && scrolledIds.size() <= SPARSE_DOCUMENT_COUNT) {
            scrolledIds.addAll(listIds(page));
            page = target.execute(RestRequest.create(
                            "POST",
                            "/_search/scroll",
                            Map.of("scroll", "1m", "scroll_id", page.required("_scroll_id"))))
                    .requireJson();
        }

        List<String> expectedIds = IntStream.range(0, SPARSE_DOCUMENT_COUNT)
                .mapToObj(Integer::toString)
                .toList();
        assertThat(scrolledIds).containsExactlyInAnyOrderElementsOf(expectedIds);
        assertThat(sparse.listIdsBySearchAfter("'size': 50, 'sort': [" + sortColumn + ", '_doc']"))
                .containsExactlyInAnyOrderElementsOf(expectedIds);
    }

    /** Bug 10. The deleted document is the last one with the word in {@code brand}. */
    @Test
    void omitsADeletedDocumentFromACachedAggregation() throws IOException {
        String search = """
                {'query': {'bool': {'filter': {'exists': {'field': 'category'}},
                   'must': {'multi_match': {'query': 'wool', 'type': 'cross_fields', 'fields': ['title', 'brand']}}}},
                 'aggs': {'categories': {'terms': {'field': 'category', 'size': 10}}}}""";
        for (int attempt = 0; attempt < 30; attempt++) {
            assertThat(categories.search(search).requiredAt("/hits/total/value").asInt())
                    .isEqualTo(3_001);
        }

        categories.deleteDocument("sold");

        for (int attempt = 0; attempt < 20; attempt++) {
            JsonNode response = categories.search(search);
            assertThat(response.requiredAt("/hits/total/value").asInt()).isEqualTo(3_000);
            assertThat(response.requiredAt("/aggregations/categories/buckets"))
                    .hasToString("[{\"key\":\"coats\",\"doc_count\":3000}]");
        }
    }

    /** Bug 11. */
    @Test
    void scoresNoDeletedOrReplacedDocumentUnderMinScore() throws IOException {
        String query =
                "'query': {'function_score': {'query': {'match': {'title': 'coat'}}, 'field_value_factor': {'field': 'likes'}}}";
        deletedLikes.deleteDocument("0");
        replacedLikes.writeDocument("0", LIKED_SOURCE);

        for (String search : List.of("{" + query + "}", "{" + query + ", 'min_score': 0.0001}")) {
            assertThat(deletedLikes
                            .search(search)
                            .requiredAt("/hits/total/value")
                            .asInt())
                    .isEqualTo(99);
            assertThat(replacedLikes
                            .search(search)
                            .requiredAt("/hits/total/value")
                            .asInt())
                    .isEqualTo(100);
        }
    }

    /** Bug 113. */
    @Test
    void returnsTheBestPhraseHitsOnceTheirFieldIsCached() throws IOException, InterruptedException {
        List<String> expectedIds =
                IntStream.range(0, 10).mapToObj(number -> "best-" + number).toList();
        for (int attempt = 0; attempt < 30; attempt++) {
            // A distinct timeout bypasses the response cache, and the sleep lets the field's cache fill.
            assertThat(listIds(phrases.search(
                            "{'query': %s, 'timeout': '%dms'}".formatted(PHRASE_QUERY, 20_000 + attempt))))
                    .isEqualTo(expectedIds);
            Thread.sleep(100);
        }
        assertThat(phrases.countMatches(bestPhrasesQuery)).isEqualTo(10);
    }
}
