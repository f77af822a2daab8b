package dev.tidemark.index.search;

import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.vector.VectorReader;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.dsl.NeighborRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.util.hnsw.NeighborQueue;

/** The best documents of one {@code knn} query in one shard so far, by the similarity of their stored vectors. Not thread-safe. */
final class NeighborCandidates {
    /** Candidates beyond {@code k}. They cover the rounding of similarities, and make the end of a search with a small {@code k} less random. */
    private static final int EXTRA_CANDIDATE_COUNT = 16;

    /** The relative error of a similarity that vector instructions have summed, in an order that differs between replicas. */
    private static final float SIMILARITY_TOLERANCE = 1e-4f;

    /** Doc ids differ between replicas, so among equal scores the earlier write wins. */
    private static final Comparator<Neighbor> BEST_FIRST =
            Comparator.comparingDouble(Neighbor::score).reversed().thenComparingLong(Neighbor::contentSeqNo);

    /** The {@code score} of a candidate is its similarity. */
    private record Neighbor(int shardDocId, float score, long contentSeqNo) {}

    private final NeighborRequest request;
    private final int capacity;
    private final Queue<Neighbor> queue = new PriorityQueue<>(BEST_FIRST.reversed());
    private long insertionCount;

    NeighborCandidates(NeighborRequest request) {
        this.request = request;
        capacity = request.neighborCount() + EXTRA_CANDIDATE_COUNT;
    }

    long getInsertionCount() {
        return insertionCount;
    }

    /** Returns the similarity below which no document becomes a candidate. */
    float getMinSimilarity() {
        return queue.size() < capacity
                ? Float.NEGATIVE_INFINITY
                : queue.element().score();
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
        StoredDocuments documents = new StoredDocuments(segment.getReader());
        for (int i = 0; i < count; i++) {
            float similarity = vectors.computeSimilarity(docIds[i], request.vector());
            if (similarity > Float.NEGATIVE_INFINITY
                    && similarity + SIMILARITY_TOLERANCE * Math.abs(similarity) >= getMinSimilarity()) {
                offerNeighbor(new Neighbor(
                        segment.getLeaf().docBase + docIds[i],
                        vectors.computeExactSimilarity(request.vector()),
                        documents.readContentSeqNo(docIds[i])));
            }
        }
    }

    private void offerNeighbor(Neighbor neighbor) {
        if (queue.size() == capacity) {
            if (BEST_FIRST.compare(neighbor, queue.element()) > 0) {
                return;
            }
            queue.remove();
        }
        queue.add(neighbor);
        insertionCount++;
    }

    /** Returns the best {@code k} by exact score. Among equal scores, the earlier write wins. */
    List<ScoreDoc> rankCandidates(List<CachedSegment> segments) throws IOException {
        List<Neighbor> candidates = queue.stream()
                .sorted(Comparator.comparingInt(Neighbor::shardDocId))
                .toList();
        List<Neighbor> neighbors = new ArrayList<>(candidates.size());
        for (CachedSegment segment : segments) {
            int docBase = segment.getLeaf().docBase;
            VectorReader vectors = new VectorReader(segment.getReader(), request.field());
            for (int i = neighbors.size();
                    i < candidates.size() && candidates.get(i).shardDocId() - docBase < segment.getMaxDoc();
                    i++) {
                Workspace.getCurrent().maybeCheckDeadline();
                Neighbor candidate = candidates.get(i);
                float[] vector = Objects.requireNonNull(vectors.readVector(candidate.shardDocId() - docBase));
                float score = request.field().getSpace().computeScore(request.vector(), vector);
                neighbors.add(new Neighbor(candidate.shardDocId(), score, candidate.contentSeqNo()));
            }
        }
        return neighbors.stream()
                .sorted(BEST_FIRST)
                .limit(request.neighborCount())
                .map(neighbor -> new ScoreDoc(neighbor.shardDocId(), neighbor.score()))
                .toList();
    }
}
