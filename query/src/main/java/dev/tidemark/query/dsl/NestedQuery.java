package dev.tidemark.query.dsl;

import dev.tidemark.mapping.NestedMapping;
import dev.tidemark.mapping.NestedObjects;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRefHash;
import org.jspecify.annotations.Nullable;

/**
 * Matches the documents in which one object of a {@code nested} field matches a query. Its scorer tests the objects of every document that it
 * is asked about, so the caller should apply {@link #getCandidates} first.
 */
public final class NestedQuery extends Query {
    private final NestedMapping nested;
    private final Query query;
    private final ScoreAggregate aggregate;
    private final NestedCandidates candidates;

    /** All shards of a search share these. */
    private final Map<TermInSetQuery, BytesRefHash> termSets = new ConcurrentHashMap<>();

    /** The values of {@code score_mode}. */
    enum ScoreAggregate {
        AVG,
        SUM,
        MAX,
        MIN,
        NONE
    }

    /** Throws an {@link IllegalArgumentException} if an object cannot be tested against {@code query}. */
    NestedQuery(NestedMapping nested, Query query, ScoreAggregate aggregate) {
        this.nested = nested;
        this.query = query;
        this.aggregate = aggregate;
        candidates = NestedCandidates.deriveCandidates(nested, query);
    }

    Query getQuery() {
        return query;
    }

    public NestedCandidates getCandidates() {
        return candidates;
    }

    /** Returns the score of every match, or NaN if they differ. */
    public float computeConstantScore(ShardSearcher searcher, float boost) throws IOException {
        return switch (aggregate) {
            case NONE -> 0;
            case SUM -> Float.NaN;
            case AVG, MAX, MIN ->
                new ObjectScorers(nested, searcher, termSets)
                        .compileQuery(query, boost, true)
                        .constantScore();
        };
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        ShardSearcher shard = (ShardSearcher) searcher;
        ScoreAggregate usedAggregate = scoreMode.needsScores() ? aggregate : ScoreAggregate.NONE;
        ObjectScorers compiler = new ObjectScorers(nested, shard, termSets);
        ObjectScorers.ObjectScorer objectScorer = compiler.compileQuery(
                        query, boost, usedAggregate != ScoreAggregate.NONE)
                .scorer();
        return new Weight(this) {
            @Override
            public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
                return new DefaultScorerSupplier(createScorer(leaf));
            }

            private DocumentScorer createScorer(LeafReaderContext leaf) {
                return new DocumentScorer(
                        DocIdSetIterator.all(leaf.reader().maxDoc()),
                        shard.getObjectReaders()
                                .getReader(leaf.reader(), shard.getSegmentKey(leaf.reader()), nested.getPath()),
                        objectScorer,
                        compiler,
                        usedAggregate);
            }

            @Override
            public Explanation explain(LeafReaderContext leaf, int docId) throws IOException {
                DocumentScorer scorer = createScorer(leaf);
                return scorer.scoreObjects(docId)
                        ? Explanation.match(scorer.score(), NestedQuery.this.toString())
                        : Explanation.noMatch("no object matches " + NestedQuery.this);
            }

            @Override
            public boolean isCacheable(LeafReaderContext leaf) {
                return false;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        query.visit(visitor.getSubVisitor(Occur.MUST, this));
    }

    @Override
    public String toString(String defaultField) {
        return "nested(" + nested.getPath() + ", " + aggregate.name().toLowerCase(Locale.ROOT) + ", " + query + ")";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NestedQuery otherQuery
                && nested.getPath().equals(otherQuery.nested.getPath())
                && query.equals(otherQuery.query)
                && aggregate == otherQuery.aggregate;
    }

    @Override
    public int hashCode() {
        return Objects.hash(nested.getPath(), query, aggregate.name());
    }

    private static final class DocumentScorer extends Scorer {
        private final SharedObjectReaders.ObjectReader reader;
        private final ObjectScorers.ObjectScorer objectScorer;
        private final ObjectScorers compiler;
        private final ScoreAggregate aggregate;
        private final TwoPhaseIterator matches;
        private float score;

        DocumentScorer(
                DocIdSetIterator docIds,
                SharedObjectReaders.ObjectReader reader,
                ObjectScorers.ObjectScorer objectScorer,
                ObjectScorers compiler,
                ScoreAggregate aggregate) {
            this.reader = reader;
            this.objectScorer = objectScorer;
            this.compiler = compiler;
            this.aggregate = aggregate;
            matches = new TwoPhaseIterator(docIds) {
                @Override
                public boolean matches() throws IOException {
                    return scoreObjects(approximation.docID());
                }

                @Override
                public float matchCost() {
                    return 100f * compiler.getClauseCount();
                }
            };
        }

        /** Returns whether {@code docId} matches. */
        private boolean scoreObjects(int docId) throws IOException {
            NestedObjects objects = reader.readObjects(docId);
            if (objects == null) {
                return false;
            }
            int matchCount = 0;
            double total = 0;
            while (objects.advanceObject()) {
                compiler.addWork(compiler.getClauseCount());
                float objectScore = objectScorer.scoreObject(objects);
                if (objectScore == ObjectScorers.NO_MATCH) {
                    continue;
                }
                if (aggregate == ScoreAggregate.NONE) {
                    return true;
                }
                total = matchCount++ == 0 ? objectScore : combineScores(total, objectScore);
            }
            score = (float) (aggregate == ScoreAggregate.AVG ? total / matchCount : total);
            return matchCount > 0;
        }

        private double combineScores(double total, float objectScore) {
            return switch (aggregate) {
                case MAX -> Math.max(total, objectScore);
                case MIN -> Math.min(total, objectScore);
                case AVG, SUM, NONE -> total + objectScore;
            };
        }

        @Override
        public float score() {
            return score;
        }

        @Override
        public int docID() {
            return matches.approximation().docID();
        }

        @Override
        public DocIdSetIterator iterator() {
            return TwoPhaseIterator.asDocIdSetIterator(matches);
        }

        @Override
        public TwoPhaseIterator twoPhaseIterator() {
            return matches;
        }

        @Override
        public float getMaxScore(int upTo) {
            return Float.POSITIVE_INFINITY;
        }
    }
}
