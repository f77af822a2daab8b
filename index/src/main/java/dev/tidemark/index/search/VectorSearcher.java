package dev.tidemark.index.search;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.CachedShard;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.vector.VectorIndexes;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.query.dsl.NeighborRequest;
import dev.tidemark.query.dsl.ScoredDocsQuery;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.search.Query;

/** A {@link LiveSearcher} that also executes {@code knn} queries. Not thread-safe. */
final class VectorSearcher extends LiveSearcher {
    private final ShardId shardId;
    private final int shardCount;
    private final VectorIndexes indexes;

    /** Hits and aggregations have separate plans, and must see the same neighbors even if a build finishes meanwhile. */
    private final Map<NeighborRequest, Query> results = new HashMap<>();

    VectorSearcher(ShardView view, CachedShard shard, Runnable deadlineCheck) {
        super(view.getSearcher(), shard, deadlineCheck);
        shardId = view.getShard();
        shardCount = view.getLayout().shardCount();
        indexes = shard.getVectorIndexes();
    }

    @Override
    public HashRange getHashRange() {
        return HashRange.ofShard(shardId.shardNumber(), shardCount);
    }

    @Override
    public Query findNeighbors(NeighborRequest request) throws IOException {
        Query result = results.get(request);
        if (result == null) {
            NeighborSearch search =
                    new NeighborSearch(request, new QueryPlans(_ -> new QueryPlanner(this), request.filter(), false));
            for (CachedSegment segment : getSegments()) {
                search.addSegment(segment, indexes.findPartitions(shardId, segment.getState(), request.field()));
            }
            result = new ScoredDocsQuery(search.findNeighbors());
            indexes.addScannedRows(search.countScannedMatches());
            results.put(request, result);
        }
        return result;
    }
}
