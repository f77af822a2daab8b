package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.view.ShardView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SegmentCacheTest {
    private final RandomShards shards = new RandomShards(new Random(1));
    private long nanoTime;

    SegmentCacheTest() throws IOException {}

    @AfterEach
    void closeShards() throws IOException {
        shards.close();
    }

    @Test
    void warmsAnotherGenerationWithTheFrequentlySearchedFieldsOnly() throws IOException {
        shards.applyWrites(3000);
        List<ShardView> views = shards.openViews();
        SegmentCache cache = createCache(1 << 30);
        repeatSearch(views.getFirst(), cache);
        shards.executeSearch("{'sort': ['brand']}", views.subList(0, 1), cache);

        long servingBytes = countUsedBytes(cache);
        cache.warmSegments(2, listLeaves(views.get(1)));
        assertThat(countUsedBytes(cache)).as("after warming another index").isEqualTo(servingBytes);
        cache.warmSegments(1, listLeaves(reopenMergedShard(views)));
        long warmedBytes = countUsedBytes(cache);
        assertThat(warmedBytes).isGreaterThan(servingBytes);

        repeatSearch(views.getLast(), cache);
        assertThat(countUsedBytes(cache)).as("after the same searches").isEqualTo(warmedBytes);
        shards.executeSearch("{'sort': ['brand']}", List.of(views.getLast()), cache);
        assertThat(countUsedBytes(cache)).as("after a rare search").isGreaterThan(warmedBytes);

        nanoTime += Duration.ofMinutes(1).toNanos();
        cache.warmSegments(1, List.of());
        nanoTime += Duration.ofMinutes(1).toNanos();
        cache.warmSegments(1, List.of());
        long idleBytes = countUsedBytes(cache);
        cache.warmSegments(1, listLeaves(reopenMergedShard(views)));
        assertThat(countUsedBytes(cache))
                .as("after two minutes without searches")
                .isEqualTo(idleBytes);
        views.forEach(ShardView::close);
    }

    @Test
    void warmedCopiesYieldTheirMemoryToSearches() throws IOException {
        shards.applyWrites(3000);
        List<ShardView> views = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            reopenMergedShard(views);
        }
        SegmentCache unlimited = createCache(1 << 30);
        repeatSearch(views.getFirst(), unlimited);
        long maxBytes = 5 * unlimited.getUsedHeapBytes();
        SegmentCache cache = createCache(maxBytes);
        repeatSearch(views.getFirst(), cache);
        List<ShardView> unsearched = views.subList(1, 7);
        for (ShardView view : unsearched) {
            cache.warmSegments(1, listLeaves(view));
        }
        assertThat(cache.getUsedHeapBytes()).isBetween(maxBytes / 2, maxBytes);

        for (ShardView view : List.of(views.getLast(), views.getFirst())) {
            assertThat(new CachedShard(cache, 1, view.getSearcher(), _ -> false, _ -> {})
                            .getSegments()
                            .getFirst()
                            .findColumn("price"))
                    .isNotNull();
        }
        views.forEach(ShardView::close);
        shards.closeWriters();
        assertThat(countUsedBytes(cache)).isZero();
    }

    /** Merges the second shard into a new segment, and appends its view to {@code views}. */
    private ShardView reopenMergedShard(List<ShardView> views) throws IOException {
        views.add(shards.openMergedView());
        return views.getLast();
    }

    private void repeatSearch(ShardView view, SegmentCache cache) {
        for (int i = 0; i < 1000; i++) {
            shards.executeSearch(
                    "{'query': {'term': {'title': 'w0'}}, 'sort': ['price'], 'size': 1}", List.of(view), cache);
        }
    }

    private static List<LeafReader> listLeaves(ShardView view) {
        return view.getSearcher().getLeafContexts().stream()
                .map(LeafReaderContext::reader)
                .toList();
    }

    private SegmentCache createCache(long maxBytes) {
        return new SegmentCache(maxBytes, maxBytes, Runnable::run, () -> nanoTime);
    }

    private static long countUsedBytes(SegmentCache cache) {
        return cache.getUsedHeapBytes() + cache.getUsedNativeBytes();
    }
}
