package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.apache.lucene.index.BinaryDocValues;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HitRendererTest {
    @ParameterizedTest
    @CsvSource({"1000, true", "100000, false"})
    void segmentRetainsTheBuffersOfOnlySmallSources(int sourceLength, boolean isRetained) throws IOException {
        try (RandomShards shards = new RandomShards(new Random(1));
                ThreadEventLoop loop = new ThreadEventLoop("hit-renderer");
                FetchBudget budget = new FetchBudget(RandomShards.LIMITS)) {
            shards.addDocument(Json.MAPPER.createObjectNode().put("title", "a ".repeat(sourceLength / 2)), false);
            shards.addDocument(Json.MAPPER.createObjectNode(), true);
            List<ShardView> views = shards.openViews();
            List<Segment> segments =
                    RandomShards.listSegments(views, new SegmentCache(ForcedPaths.createDisabledManager()));
            CachedSegment segment = segments.getFirst().data();
            BinaryDocValues sources = segment.acquireSources();
            segment.releaseSources(sources);
            var request = new ShardSearchRequest(0, 0, "items", List.of(), "{}".getBytes(UTF_8), 0, true);

            var response = new NodeSearch(
                            request,
                            ParsedSearch.parseRequest(request, RandomShards.LAYOUT, RandomShards.LIMITS),
                            views,
                            segments,
                            RandomShards.LIMITS,
                            new SearchDeadline(loop, RandomShards.LIMITS.timeout()),
                            budget,
                            new AggregationCache(0))
                    .executeSearch();

            assertThat(response.hitKeys()).hasSize(2);
            assertThat(segment.acquireSources().equals(sources)).isEqualTo(isRetained);
            views.forEach(ShardView::close);
        }
    }
}
