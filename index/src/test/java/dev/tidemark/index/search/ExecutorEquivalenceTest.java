package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.paths.PathHandle;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.TickChanges;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import dev.tidemark.testkit.TestSeeds;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random searches with an execution that has no cache and no pruning: Lucene's scorers find every match, and all
 * matches are sorted. The system property {@code seed} selects other documents and searches, and {@code searchCount} more of them.
 */
@ParameterizedClass(name = "seed {0}")
@MethodSource("listSeeds")
class ExecutorEquivalenceTest {
    private static final int SMALL_CACHE_BYTES = 100_000;
    private static final int SEARCH_COUNT = Integer.getInteger("searchCount", 400);

    private final Random random;
    private final RandomShards shards;
    private final RandomSearches searches;
    private final SegmentCache disabledCache = createCache(0);
    private final SegmentCache smallCache = createCache(SMALL_CACHE_BYTES);
    private final SegmentCache largeCache = createCache(1 << 30);
    private long nanoTime;
    private long scoreCount;
    private long roundedScoreCount;

    ExecutorEquivalenceTest(int seed) throws IOException {
        random = new Random(seed);
        shards = new RandomShards(random);
        searches = new RandomSearches(random);
    }

    static IntStream listSeeds() {
        return TestSeeds.listSeeds(1, 1);
    }

    @AfterEach
    void closeShards() throws IOException {
        shards.close();
    }

    @Test
    void answersAsLuceneDoesUnderWritesDeletesAndMerges() throws IOException {
        List<List<ShardView>> ticks = new ArrayList<>();
        for (int tick = 0; tick < 25; tick++) {
            shards.applyWrites(tick % 5 == 0 ? 3000 : random.nextInt(200));
            if (tick % 7 == 6) {
                shards.mergeShard(tick % 2, 2);
            }
            ticks.add(openViews());
            if (ticks.size() > 3) {
                ticks.removeFirst().forEach(ShardView::close);
            }
            for (int i = 0; i < SEARCH_COUNT / 25; i++) {
                checkSearch(searches.pickElement(ticks).subList(0, Math.min(3, 1 + random.nextInt(5))));
                assertThat(smallCache.getPaths().getUsedBytes()).isLessThanOrEqualTo(SMALL_CACHE_BYTES);
            }
            nanoTime += Duration.ofSeconds(20).toNanos();
        }
        assertThat(roundedScoreCount).isLessThan(scoreCount / 1000);
        assertThat(smallCache.getPaths().getUsedBytes())
                .isPositive()
                .isLessThan(largeCache.getPaths().getUsedBytes());
        ticks.forEach(views -> views.forEach(ShardView::close));
        shards.closeWriters();
        for (SegmentCache cache : List.of(smallCache, largeCache)) {
            assertThat(cache.getPaths().getUsedBytes()).isZero();
        }
    }

    @Test
    void answersAsLuceneDoesInSegmentsOfManyBatches() throws IOException {
        shards.applyWrites(50_000);
        shards.mergeShard(0, 1);
        shards.applyWrites(4000);
        List<ShardView> views = openViews();
        for (int i = 0; i < SEARCH_COUNT / 5; i++) {
            checkSearch(views.subList(0, 1 + random.nextInt(3)));
        }
        views.forEach(ShardView::close);
    }

    /** Without a cached column, the date of each document is read and rounded. */
    @Test
    void countsADateHistogramByRunsAsByDocuments() throws IOException {
        shards.applyWrites(6000);
        shards.mergeShard(0, 1);
        shards.applyWrites(1500);
        List<ShardView> views = openViews();
        for (String query : List.of("'match_all': {}", "'range': {'created': {'gte': 10333, 'lt': 11777}}")) {
            for (String parameters : List.of(
                    "'fixed_interval': '70ms'",
                    "'fixed_interval': '1s', 'offset': 13",
                    "'calendar_interval': 'month', 'time_zone': 'Europe/Berlin'")) {
                String body =
                        "{'size': 3, 'query': {%s}, 'aggs': {'dates': {'date_histogram': {'field': 'created', %s}}}}"
                                .formatted(query, parameters);
                ShardSearchResponse expected = shards.executeSearch(body, views, disabledCache);
                ShardSearchResponse actual = shards.executeSearch(body, views, largeCache);
                assertThat(ExhaustiveSearch.listBuckets(actual.aggregates(), 0))
                        .as(body)
                        .isNotEmpty()
                        .isEqualTo(ExhaustiveSearch.listBuckets(expected.aggregates(), 0));
                assertThat(actual.hitCount()).as(body).isEqualTo(expected.hitCount());
                assertThat(actual.hitJsons()).as(body).containsExactlyElementsOf(expected.hitJsons());
            }
        }
        views.forEach(ShardView::close);
    }

    private SegmentCache createCache(long maxBytes) {
        AccessPathManager paths = ForcedPaths.createManager(maxBytes, () -> nanoTime);
        List<String> fieldNames = List.of(
                "brand",
                "tags",
                "seller",
                "price",
                "sizes",
                "created",
                "location",
                StoredDocuments.CONTENT_SEQ_NO_FIELD);
        ForcedPaths.forcePaths(paths, 1, fieldNames, _ -> true);
        ForcedPaths.forceCombinedPaths(paths, 1, RandomSearches.TEXT_FIELD_NAMES, _ -> true);
        return new SegmentCache(paths);
    }

    /** Builds the paths of each segment anew, and frees them with its view. */
    private List<ShardView> openViews() throws IOException {
        List<ShardView> views = shards.openViews();
        for (AccessPathManager manager : List.of(smallCache.getPaths(), largeCache.getPaths())) {
            for (Segment segment : RandomShards.listSegments(views.subList(0, 2), disabledCache)) {
                SegmentState state = segment.data().getState();
                DerivedIndex<PathHandle> paths =
                        manager.buildIndex(segment.view().getShard(), state);
                state.putVersion(manager.getKey(), paths.applyChanges(state, TickChanges.EMPTY));
                segment.view()
                        .getSearcher()
                        .getIndexReader()
                        .getReaderCacheHelper()
                        .addClosedListener(_ -> paths.close());
            }
            manager.runMaintenance();
        }
        return views;
    }

    private void checkSearch(List<ShardView> views) throws IOException {
        String body = searches.createSearch();
        ExhaustiveSearch expected = new ExhaustiveSearch(body, views);
        scoreCount += expected.scoreCount;
        roundedScoreCount += expected.roundedScoreCount;
        expected.checkResponse(shards.executeSearch(body, views, disabledCache), "no paths");
        expected.checkResponse(shards.executeSearch(body, views, largeCache), "all paths");
        expected.checkResponse(shards.executeSearch(body, views, smallCache), "some paths");
    }
}
