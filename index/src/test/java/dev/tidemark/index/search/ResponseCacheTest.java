package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Settings;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import dev.tidemark.query.SourceFilter;
import java.lang.ref.WeakReference;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class ResponseCacheTest {
    private static final String BODY = "{'query': {'term': {'brand': 'Aa'}}}";

    private final ResponseCache cache = new ResponseCache(4 << 20);
    private Layout layout = RandomShards.LAYOUT;
    private int hitByteCount = 100;
    private boolean dependsOnTime;

    private static ShardSearchRequest createRequest(String indexName, String body, boolean exhaustive) {
        return new ShardSearchRequest(
                0, 0, indexName, List.of(), body.replace('\'', '"').getBytes(UTF_8), 0, exhaustive);
    }

    private ShardSearchResponse getResponse(ShardSearchRequest request, long... readerIds) {
        ShardSearchResponse response = new ShardSearchResponse(
                1, true, 1, false, List.of(new byte[8]), List.of(new byte[hitByteCount]), new byte[0], List.of());
        return cache.getResponse(request, layout, readerIds, () -> new ResponseCache.Result(response, dependsOnTime));
    }

    /** A response is stored at its search's second execution. */
    private ShardSearchResponse repeatSearch(String body) {
        getResponse(createRequest("items", body, false), 1, 2);
        getResponse(createRequest("items", body, false), 1, 2);
        return getResponse(createRequest("items", body, false), 1, 2);
    }

    @Test
    void reusesAResponseOnlyForAnEqualRequestOnTheSameReaders() {
        ShardSearchRequest request = createRequest("items", BODY, false);
        assertThat(repeatSearch(BODY)).isSameAs(getResponse(request, 1, 2));
        assertThat(repeatSearch(BODY)).isNotSameAs(getResponse(request, 1, 3));
        assertThat(repeatSearch(BODY)).isNotSameAs(getResponse(request, 1));
        assertThat(repeatSearch(BODY)).isNotSameAs(getResponse(createRequest("other", BODY, false), 1, 2));
        assertThat(repeatSearch(BODY)).isNotSameAs(getResponse(createRequest("items", BODY, true), 1, 2));
        SourceFilter pendingFilter = new SourceFilter(true, List.of(), List.of("brand"));
        assertThat(repeatSearch(BODY))
                .isNotSameAs(getResponse(
                        new ShardSearchRequest(
                                0, 0, "items", List.of(), request.body(), 0, false, pendingFilter, true, true, null),
                        1,
                        2));
        assertThat(repeatSearch(BODY))
                .isNotSameAs(getResponse(
                        new ShardSearchRequest(
                                0, 0, "items", List.of(), request.body(), 0, false, null, false, true, null),
                        1,
                        2));
        assertThat(repeatSearch(BODY))
                .isSameAs(getResponse(
                        new ShardSearchRequest(
                                1, 2, "items", List.of(), request.body().clone(), 3, false),
                        1,
                        2));
        // The two bodies have the same hash.
        assertThat(repeatSearch(BODY))
                .isNotSameAs(getResponse(createRequest("items", BODY.replace("Aa", "BB"), false), 1, 2));
        assertThat(repeatSearch(BODY))
                .isNotSameAs(
                        getResponse(request.withFetch(new ShardSearchRequest.Fetch(List.of(), new byte[0])), 1, 2));
        ShardSearchResponse response = repeatSearch(BODY);
        layout = Layouts.parseLayout(Json.MAPPER.createObjectNode(), null, Settings.DEFAULTS);
        assertThat(getResponse(request, 1, 2)).isNotSameAs(response);
    }

    @Test
    void storesNoResponseThatDependsOnTheTime() {
        dependsOnTime = true;
        repeatSearch(BODY);
        assertThat(cache.getHitCount()).isZero();
    }

    @Test
    void storesNoResponseAboveItsShareOfTheLimit() {
        hitByteCount = 4 << 10;
        repeatSearch(BODY);
        assertThat(cache.getHitCount()).isZero();
    }

    @Test
    void keepsNoLayoutReachable() {
        layout = new Layout(1, 0, false, "{}", "{}");
        WeakReference<Layout> reference = new WeakReference<>(layout);
        repeatSearch(BODY);
        layout = RandomShards.LAYOUT;

        Awaitility.await().until(() -> {
            System.gc();
            return reference.get() == null;
        });
        assertThat(cache.getHitCount()).isOne();
    }
}
