package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.HashRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The best hits are all in one shard, so its node's first response omits most of them. */
class HitFetchTest {
    private static final String DEFINITION =
            "{'settings': {'number_of_shards': 3}, 'mappings': {'properties': {'shard': {'type': 'long'}, 'tag': {'type': 'keyword'}}}}";
    private static final String SEARCH = "{'size': 24, 'sort': ['shard', {'tag': 'desc'}]}";

    private final SearchFixture fixture = createFixture(false);

    HitFetchTest() throws IOException {}

    /** {@code reversed} changes the segments, but not the documents. */
    private static SearchFixture createFixture(boolean reversed) throws IOException {
        List<Put> puts = new ArrayList<>();
        for (int number = 1; number <= 300; number++) {
            String id = "é" + number;
            String source = "{\"shard\":" + HashRange.findShard(HashRange.hashId(id), 3)
                    + (number % 8 == 0 ? ",\"tag\":\"ü" + number + "\"}" : "}");
            puts.add(new Put(number, 1, id, 1, source.getBytes(UTF_8)));
        }
        SearchFixture created = new SearchFixture(DEFINITION, reversed ? puts.reversed() : puts, 1, Map.of());
        created.nodeCount = 3;
        return created;
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    private JsonNode searchOneNode(String body) {
        fixture.nodeCount = 1;
        JsonNode hits = fixture.executeSearch(body).get("hits");
        fixture.nodeCount = 3;
        assertThat(hits.get("hits")).hasSize(24);
        return hits;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SEARCH,
                "{'size': 24, 'from': 30, 'version': true, 'track_scores': true, 'sort': ['shard', 'tag', {'_id': 'desc'}]}",
                "{'size': 24, 'sort': [{'shard': 'desc'}, '_score', {'tag': {'order': 'desc', 'missing': '_first'}}, '_id']}",
                "{'size': 24, 'sort': ['shard', {'tag': {'missing': '_first'}}, '_doc']}"
            })
    void fetchesOmittedHitsWithoutSearchingAgain(String body) {
        JsonNode expected = searchOneNode(body);
        assertThat(fixture.executeSearch(body).get("hits")).isEqualTo(expected);
        assertThat(fixture.fetchCount).hasValue(1);
        assertThat(fixture.exhaustiveRequestCount).hasValue(0);
    }

    @Test
    void searchesAgainIfTheSegmentsChangeBeforeTheFetch() throws IOException {
        JsonNode expected = searchOneNode(SEARCH);
        try (SearchFixture other = createFixture(true)) {
            fixture.fetchHook = () -> fixture.adoptSegments(other);
            assertThat(fixture.executeSearch(SEARCH).get("hits")).isEqualTo(expected);
        }
        assertThat(fixture.exhaustiveRequestCount).hasValue(1);
        assertThat(fixture.failedShards).isEmpty();
    }

    @Test
    void sendsAllHitsOfASlowSearchAtOnce() {
        JsonNode expected = searchOneNode(SEARCH);
        CompletableFuture<Void> delay = new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.SECONDS);
        fixture.searcherHook = delay::join;
        assertThat(fixture.executeSearch(SEARCH).get("hits")).isEqualTo(expected);
        assertThat(fixture.fetchCount).hasValue(0);
    }

    @Test
    void needsOneRoundInTheAttemptAfterAFailedFetch() {
        JsonNode expected = searchOneNode(SEARCH);
        fixture.retriesOnce = true;
        fixture.fetchHook = () -> {
            throw new IllegalStateException("the tick is released");
        };
        assertThat(fixture.executeSearch(SEARCH).get("hits")).isEqualTo(expected);
        assertThat(fixture.fetchCount).hasValue(1);
    }
}
