package dev.tidemark.index.search;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.vector.QuantizedVectors;
import dev.tidemark.index.vector.VectorGraph;
import dev.tidemark.index.vector.VectorIndexes;
import dev.tidemark.index.vector.VectorReader;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.dsl.NeighborRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.util.hnsw.NeighborQueue;

/**
 * One {@code knn} query in one shard. Each segment contributes live matches of the filter by estimated similarity, from its graphs or by a
 * scan. The best of all segments then get exact scores. So only the recall is approximate. See journal/vector-search.md. Not thread-safe.
 */
final class NeighborSearch {
    /** Candidates beyond 1.5 times {@code k}. Both margins cover the error of the estimates. */
    private static final int EXTRA_CANDIDATE_COUNT = 16;

    private static final int SAMPLE_SIZE = 256;

    /** A scan of this many documents costs as much as one unit of a graph search's beam width. */
    private static final int SCANNED_DOCUMENTS_PER_BEAM_UNIT = 40;

    /** The same for a scan that prunes. */
    private static final int PRUNED_DOCUMENTS_PER_BEAM_UNIT = 300;

    /** Bounds the heap of a graph search. */
    private static final int MAX_BEAM_WIDTH = 1 << 15;

    private record Neighbor(int shardDocId, float score, long contentSeqNo) {}

    private final NeighborRequest request;
    private final List<CachedSegment> segments;
    private final QueryPlans filter;
    private final long shardDocCount;
    private final int candidateCount;
    private final NeighborQueue candidates;
    private final Workspace workspace = Workspace.getCurrent();

    NeighborSearch(NeighborRequest request, List<CachedSegment> segments, QueryPlans filter) {
        this.request = request;
        this.segments = segments;
        this.filter = filter;
        shardDocCount = segments.stream().mapToLong(CachedSegment::getMaxDoc).sum();
        candidateCount = request.neighborCount() * 3 / 2 + EXTRA_CANDIDATE_COUNT;
        candidates = new NeighborQueue(candidateCount, false);
    }

    void scanQuantizedVectors(CachedSegment segment, QuantizedVectors vectors) throws IOException {
        QuantizedVectors.Scorer scorer = vectors.createScorer(request.vector());
        float[] similarities = workspace.floats.acquireElement();
        filter.visitMatches(segment, (docIds, matchCount) -> {
            int count = candidates.size() < candidateCount
                    ? matchCount
                    : scorer.retainCompetitive(docIds, matchCount, candidates.topScore());
            scorer.estimateSimilarities(docIds, count, similarities);
            for (int i = 0; i < count; i++) {
                offerCandidate(segment, docIds[i], similarities[i]);
            }
        });
        workspace.floats.releaseElement();
    }

    void scanStoredVectors(CachedSegment segment) throws IOException {
        VectorReader vectors = new VectorReader(segment.getReader(), request.field());
        filter.visitMatches(segment, (docIds, count) -> {
            for (int i = 0; i < count; i++) {
                offerCandidate(segment, docIds[i], vectors.computeSimilarity(docIds[i], request.vector()));
            }
        });
    }

    /**
     * Searches without the filter, in a beam that is wider by its selectivity, and filters the results. Returns false and offers nothing if
     * a scan is cheaper, or if too few results match, as when the filter excludes the query's neighborhood.
     */
    boolean trySearchGraphs(CachedSegment segment, VectorIndexes.VectorIndex index) throws IOException {
        QuantizedVectors.Scorer scorer = index.vectors().createScorer(request.vector());
        double selectivity = estimateSelectivity(segment);
        int beamUnitCost =
                index.vectors().prunesScans() ? PRUNED_DOCUMENTS_PER_BEAM_UNIT : SCANNED_DOCUMENTS_PER_BEAM_UNIT;
        List<ScoreDoc> matches = new ArrayList<>();
        for (VectorGraph graph : index.graphs()) {
            double share = (double) graph.getNodeCount() / shardDocCount;
            double expectedCount = Math.max(
                    2 * request.neighborCount() + EXTRA_CANDIDATE_COUNT, request.beamWidth() * Math.sqrt(share));
            double beamWidth = Math.ceil(expectedCount / selectivity);
            if (beamWidth > Math.min(MAX_BEAM_WIDTH, selectivity * graph.getNodeCount() / beamUnitCost)) {
                return false;
            }
            List<ScoreDoc> graphMatches =
                    retainMatches(segment, graph.searchGraph(scorer, (int) beamWidth, workspace::maybeCheckDeadline));
            if (graphMatches.size() < expectedCount / 2) {
                return false;
            }
            matches.addAll(graphMatches);
        }
        matches.forEach(match -> offerCandidate(segment, match.doc, match.score));
        return true;
    }

    /** Tests one document of each of {@link #SAMPLE_SIZE} strata. A fixed stride could coincide with a period of the data. */
    private double estimateSelectivity(CachedSegment segment) throws IOException {
        if (request.filter() instanceof MatchAllDocsQuery) {
            return (double) segment.getState().getLiveCount() / segment.getMaxDoc();
        }
        ScoreDoc[] sample = new ScoreDoc[Math.min(SAMPLE_SIZE, segment.getMaxDoc())];
        int stride = segment.getMaxDoc() / sample.length;
        SplittableRandom random = new SplittableRandom(0);
        Arrays.setAll(sample, i -> new ScoreDoc(i * stride + random.nextInt(stride), 0));
        return (double) retainMatches(segment, sample).size() / sample.length;
    }

    /** Returns those of {@code hits}, whose doc ids ascend, that are live and match the filter. */
    private List<ScoreDoc> retainMatches(CachedSegment segment, ScoreDoc[] hits) throws IOException {
        List<ScoreDoc> matches = new ArrayList<>();
        CachedSegment.BatchFilter batchFilter = filter.openFilter(segment);
        int[] docIds = workspace.ints.acquireElement();
        for (int start = 0; start < hits.length; start += Workspace.BATCH_SIZE) {
            int count = Math.min(Workspace.BATCH_SIZE, hits.length - start);
            for (int i = 0; i < count; i++) {
                docIds[i] = hits[start + i].doc;
            }
            int matchCount = batchFilter.retainDocuments(docIds, segment.retainLiveDocuments(docIds, count));
            for (int i = start, matchIndex = 0; matchIndex < matchCount; i++) {
                if (hits[i].doc == docIds[matchIndex]) {
                    matches.add(hits[i]);
                    matchIndex++;
                }
            }
        }
        workspace.ints.releaseElement();
        return matches;
    }

    private void offerCandidate(CachedSegment segment, int docId, float similarity) {
        if (similarity > Float.NEGATIVE_INFINITY) {
            candidates.insertWithOverflow(segment.getLeaf().docBase + docId, similarity);
        }
    }

    /** Returns the best candidates by exact score. Among equal scores, the earlier write wins. */
    List<ScoreDoc> rankCandidates() throws IOException {
        int[] shardDocIds = candidates.nodes();
        Arrays.sort(shardDocIds);
        List<Neighbor> neighbors = new ArrayList<>(shardDocIds.length);
        for (CachedSegment segment : segments) {
            int docBase = segment.getLeaf().docBase;
            VectorReader vectors = new VectorReader(segment.getReader(), request.field());
            StoredDocuments documents = new StoredDocuments(segment.getReader());
            for (int i = neighbors.size();
                    i < shardDocIds.length && shardDocIds[i] - docBase < segment.getMaxDoc();
                    i++) {
                workspace.maybeCheckDeadline();
                int docId = shardDocIds[i] - docBase;
                float score = request.field()
                        .getSpace()
                        .computeScore(request.vector(), Objects.requireNonNull(vectors.readVector(docId)));
                neighbors.add(new Neighbor(shardDocIds[i], score, documents.readContentSeqNo(docId)));
            }
        }
        return neighbors.stream()
                .sorted(Comparator.comparingDouble(Neighbor::score)
                        .reversed()
                        .thenComparingLong(Neighbor::contentSeqNo))
                .limit(request.neighborCount())
                .map(neighbor -> new ScoreDoc(neighbor.shardDocId(), neighbor.score()))
                .toList();
    }
}
