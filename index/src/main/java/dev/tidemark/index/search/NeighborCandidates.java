package dev.tidemark.index.search;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.vector.VectorReader;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.dsl.NeighborRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.util.hnsw.NeighborQueue;

/** The best documents of one {@code knn} query in one shard so far, by the similarity of their stored vectors. Not thread-safe. */
final class NeighborCandidates {
    /** Candidates beyond {@code k}. They cover the rounding of similarities, and make the end of a search with a small {@code k} less random. */
    private static final int EXTRA_CANDIDATE_COUNT = 16;

    private record Neighbor(int shardDocId, float score, long contentSeqNo) {}

    private final NeighborRequest request;
    private final int capacity;
    private final NeighborQueue queue;
    private long insertionCount;

    NeighborCandidates(NeighborRequest request) {
        this.request = request;
        capacity = request.neighborCount() + EXTRA_CANDIDATE_COUNT;
        queue = new NeighborQueue(capacity, false);
    }

    long getInsertionCount() {
        return insertionCount;
    }

    /** Returns the similarity below which no document becomes a candidate. */
    float getMinSimilarity() {
        return queue.size() < capacity ? Float.NEGATIVE_INFINITY : queue.topScore();
    }

    /** Returns at most the result of {@link #getMinSimilarity} after the offer of {@code count} documents with {@code lowerBounds}. */
    float predictMinSimilarity(float[] lowerBounds, int count) {
        float minSimilarity = getMinSimilarity();
        if (count <= capacity) {
            return minSimilarity;
        }
        NeighborQueue best = new NeighborQueue(capacity, false);
        for (int i = 0; i < count; i++) {
            if (lowerBounds[i] > minSimilarity) {
                best.insertWithOverflow(i, lowerBounds[i]);
            }
        }
        return best.size() < capacity ? minSimilarity : best.topScore();
    }

    /** Offers the first {@code count} {@code docIds}, which ascend, are live and match the filter. */
    void offerDocuments(CachedSegment segment, int[] docIds, int count) throws IOException {
        VectorReader vectors = new VectorReader(segment.getReader(), request.field());
        for (int i = 0; i < count; i++) {
            float similarity = vectors.computeSimilarity(docIds[i], request.vector());
            if (similarity > Float.NEGATIVE_INFINITY
                    && queue.insertWithOverflow(segment.getLeaf().docBase + docIds[i], similarity)) {
                insertionCount++;
            }
        }
    }

    /** Returns the best {@code k} by exact score. Among equal scores, the earlier write wins. */
    List<ScoreDoc> rankCandidates(List<CachedSegment> segments) throws IOException {
        int[] shardDocIds = queue.nodes();
        Arrays.sort(shardDocIds);
        List<Neighbor> neighbors = new ArrayList<>(shardDocIds.length);
        for (CachedSegment segment : segments) {
            int docBase = segment.getLeaf().docBase;
            VectorReader vectors = new VectorReader(segment.getReader(), request.field());
            StoredDocuments documents = new StoredDocuments(segment.getReader());
            for (int i = neighbors.size();
                    i < shardDocIds.length && shardDocIds[i] - docBase < segment.getMaxDoc();
                    i++) {
                Workspace.getCurrent().maybeCheckDeadline();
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
