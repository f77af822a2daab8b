package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Matches given documents of one shard's reader, with given scores. */
public final class ScoredDocsQuery extends Query {
    private final int[] docIds;
    private final float[] scores;

    /** The doc ids of {@code hits} are distinct, and include the {@code docBase} of their segments. */
    public ScoredDocsQuery(List<ScoreDoc> hits) {
        List<ScoreDoc> sorted =
                hits.stream().sorted(Comparator.comparingInt(hit -> hit.doc)).toList();
        docIds = new int[sorted.size()];
        scores = new float[sorted.size()];
        for (int i = 0; i < docIds.length; i++) {
            docIds[i] = sorted.get(i).doc;
            scores[i] = sorted.get(i).score;
        }
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
        return new Weight(this) {
            @Override
            public Explanation explain(LeafReaderContext leaf, int docId) {
                int index = Arrays.binarySearch(docIds, leaf.docBase + docId);
                return index < 0
                        ? Explanation.noMatch("not among the " + getQuery())
                        : Explanation.match(scores[index] * boost, "among the " + getQuery());
            }

            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) {
                int start = findCeilingIndex(leaf.docBase);
                int end = findCeilingIndex(leaf.docBase + leaf.reader().maxDoc());
                return start == end
                        ? null
                        : new DefaultScorerSupplier(new SegmentScorer(leaf.docBase, start, end, boost));
            }

            @Override
            public boolean isCacheable(LeafReaderContext leaf) {
                return false;
            }
        };
    }

    private int findCeilingIndex(int docId) {
        int index = Arrays.binarySearch(docIds, docId);
        return index < 0 ? -index - 1 : index;
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return docIds.length + " nearest documents";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }

    private final class SegmentScorer extends Scorer {
        private final int docBase;
        private final int start;
        private final int end;
        private final float boost;
        private int index;

        SegmentScorer(int docBase, int start, int end, float boost) {
            this.docBase = docBase;
            this.start = start;
            this.end = end;
            this.boost = boost;
            index = start - 1;
        }

        @Override
        public int docID() {
            return index < start ? -1 : index < end ? docIds[index] - docBase : DocIdSetIterator.NO_MORE_DOCS;
        }

        @Override
        public float score() {
            return scores[index] * boost;
        }

        @Override
        public float getMaxScore(int upTo) {
            return Float.POSITIVE_INFINITY;
        }

        @Override
        public DocIdSetIterator iterator() {
            return new DocIdSetIterator() {
                @Override
                public int docID() {
                    return SegmentScorer.this.docID();
                }

                @Override
                public int nextDoc() {
                    index++;
                    return docID();
                }

                @Override
                public int advance(int target) throws IOException {
                    return slowAdvance(target);
                }

                @Override
                public long cost() {
                    return (long) end - start;
                }
            };
        }
    }
}
