package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.AggregationContext;
import dev.tidemark.index.search.aggregation.BucketBudget;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.query.QueryParser;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The queries, limits and deadline of one search's aggregations on an index node. Not thread-safe. */
final class NodeAggregationContext implements AggregationContext {
    private final QueryParser parser;
    private final List<Segment> segments;
    private final BucketBudget bucketBudget;
    private final FetchBudget fetchBudget;
    private final SearchDeadline deadline;

    /** The weights of the filters for {@link #currentSearcher}. Segments are collected shard by shard. */
    private final IdentityHashMap<Query, Weight> weights = new IdentityHashMap<>(4);

    private @Nullable IndexSearcher currentSearcher;

    NodeAggregationContext(
            QueryParser parser,
            List<Segment> segments,
            SearchLimits limits,
            FetchBudget fetchBudget,
            SearchDeadline deadline) {
        this.parser = parser;
        this.segments = segments;
        this.fetchBudget = fetchBudget;
        this.deadline = deadline;
        bucketBudget = new BucketBudget(SearchSettings.MAX_COLLECTED_BUCKETS.key(), limits.maxCollectedBuckets());
    }

    @Override
    public Query parseQuery(JsonNode query) {
        return parser.parseQuery(query);
    }

    @Override
    public CachedSegment.BatchFilter openFilter(Query query, CachedSegment segment) throws IOException {
        ScorerSupplier supplier = getWeight(query, segment).scorerSupplier(segment.getLeaf());
        if (supplier == null) {
            return (_, _) -> 0;
        }
        // The lowest lead cost selects doc values over points, as suits a test of given documents.
        Scorer scorer = supplier.get(0);
        TwoPhaseIterator twoPhase = scorer.twoPhaseIterator();
        DocIdSetIterator candidates = twoPhase == null ? scorer.iterator() : twoPhase.approximation();
        return (docIds, count) -> {
            int retainedCount = 0;
            for (int i = 0; i < count; i++) {
                int docId = docIds[i];
                int candidate = candidates.docID() < docId ? candidates.advance(docId) : candidates.docID();
                docIds[retainedCount] = docId;
                retainedCount += candidate == docId && (twoPhase == null || twoPhase.matches()) ? 1 : 0;
            }
            return retainedCount;
        };
    }

    private Weight getWeight(Query query, CachedSegment data) throws IOException {
        IndexSearcher searcher = segments.stream()
                .filter(segment -> segment.data().equals(data))
                .findFirst()
                .orElseThrow()
                .view()
                .getSearcher();
        if (!searcher.equals(currentSearcher)) {
            currentSearcher = searcher;
            weights.clear();
        }
        Weight weight = weights.get(query);
        if (weight == null) {
            weight = searcher.createWeight(
                    searcher.rewrite(new ConstantScoreQuery(query)), ScoreMode.COMPLETE_NO_SCORES, 1);
            weights.put(query, weight);
        }
        return weight;
    }

    @Override
    public void addBuckets(long bucketCount) {
        bucketBudget.addBuckets(bucketCount);
        fetchBudget.addBuckets(bucketCount);
    }

    @Override
    public void addBytes(long byteCount) {
        fetchBudget.addBytes(byteCount);
    }

    @Override
    public void checkDeadline() {
        deadline.throwIfExpired();
    }
}
