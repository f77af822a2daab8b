package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Each of twelve nodes collects only its share of a page that is sorted by a field. */
class TruncatedHitsTest {
    private static final int SHARD_COUNT = 12;
    private static final String DEFINITION = "{'settings': {'number_of_shards': " + SHARD_COUNT
            + "}, 'mappings': {'properties': {'shard': {'type': 'long'}, 'rank': {'type': 'long'}}}}";

    private final SearchFixture fixture = new SearchFixture(DEFINITION, createPuts(), 1, Map.of());

    TruncatedHitsTest() throws IOException {}

    /** {@code rank} numbers the documents of each shard from 0. */
    private static List<Put> createPuts() {
        List<Put> puts = new ArrayList<>();
        int[] ranks = new int[SHARD_COUNT];
        for (int number = 1; number <= 1200; number++) {
            int shard = HashRange.findShard(HashRange.hashId("id" + number), SHARD_COUNT);
            String source = "{\"shard\":" + shard + ",\"rank\":" + ranks[shard]++ + "}";
            puts.add(new Put(number, 1, "id" + number, 1, source.getBytes(UTF_8)));
        }
        return puts;
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    /** Returns whether the search was repeated. */
    private boolean compareWithOneNode(String body) {
        fixture.nodeCount = 1;
        JsonNode expected = fixture.executeSearch(body).get("hits");
        fixture.nodeCount = SHARD_COUNT;
        fixture.exhaustiveRequestCount.set(0);
        assertThat(fixture.executeSearch(body).get("hits")).as(body).isEqualTo(expected);
        return fixture.exhaustiveRequestCount.get() > 0;
    }

    @Test
    void needsNoRepetitionForEvenlySpreadHits() {
        for (int from = 0; from < 240; from += 24) {
            assertThat(compareWithOneNode("{'size': 24, 'from': " + from + ", 'sort': '_doc'}"))
                    .isFalse();
        }
    }

    /** A node collects 10 hits for 24. After those of the first shard, its last one is only the end of the page if 14 precede it. */
    @Test
    void repeatsTheSearchExactlyIfANodeMayHaveAnotherHitOfThePage() {
        for (int firstCount = 0; firstCount <= 9; firstCount++) {
            for (int secondCount = 4; secondCount <= 5; secondCount++) {
                String query = """
                        {'bool': {'should': [
                          {'bool': {'filter': [{'term': {'shard': 0}}, {'range': {'rank': {'lt': %d}}}]}},
                          {'bool': {'filter': [{'term': {'shard': 1}}, {'range': {'rank': {'lt': %d}}}]}},
                          {'range': {'shard': {'gte': 2}}}]}}""".formatted(firstCount, secondCount);
                assertThat(compareWithOneNode("{'size': 24, 'sort': ['shard', 'rank'], 'query': " + query + "}"))
                        .isEqualTo(firstCount + secondCount < 14);
            }
        }
    }

    @Test
    void repeatsTheSearchIfUncollectedHitsPrecedeThePage() {
        assertThat(compareWithOneNode("{'size': 10, 'from': 150, 'sort': ['shard', 'rank']}"))
                .isTrue();
    }

    @Test
    void collectsAWholePageOfScoredHits() {
        assertThat(compareWithOneNode(
                        "{'size': 24, 'query': {'function_score': {'field_value_factor': {'field': 'shard'}}}}"))
                .isFalse();
    }
}
