package dev.tidemark.query.dsl;

import dev.tidemark.query.dsl.FunctionScoreQuery.ScoreFunction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Matches;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link FunctionScoreQuery} one document at a time, without pruning. */
final class FunctionScoreWeight extends Weight {
    private static final float SCORE_COST = 100;

    private final FunctionScoreQuery query;
    private final ScoreFormula formula;
    private final Weight queryWeight;
    private final List<Weight> filterWeights = new ArrayList<>();

    private record SegmentFunction(
            DocIdSetIterator candidates,
            @Nullable TwoPhaseIterator confirmation,
            float weight,
            ValueFunction.SegmentValues values) {
        boolean appliesTo(int docId) throws IOException {
            return (candidates.docID() < docId ? candidates.advance(docId) : candidates.docID()) == docId
                    && (confirmation == null || confirmation.matches());
        }
    }

    FunctionScoreWeight(FunctionScoreQuery query, IndexSearcher searcher, float boost) throws IOException {
        super(query);
        this.query = query;
        formula = query.getFormula();
        queryWeight = searcher.createWeight(
                query.getQuery(), query.needsQueryScore() ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES, boost);
        for (ScoreFunction function : query.getFunctions()) {
            filterWeights.add(searcher.createWeight(
                    Objects.requireNonNullElse(function.filter(), MatchAllDocsQuery.INSTANCE),
                    ScoreMode.COMPLETE_NO_SCORES,
                    1));
        }
    }

    @Override
    public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        ScorerSupplier matches = queryWeight.scorerSupplier(leaf);
        return matches == null
                ? null
                : new ScorerSupplier() {
                    @Override
                    public Scorer get(long leadCost) throws IOException {
                        return new FunctionScorer(
                                matches.get(leadCost), openFunctions(leaf, Math.min(leadCost, matches.cost())));
                    }

                    @Override
                    public long cost() {
                        return matches.cost();
                    }
                };
    }

    private List<SegmentFunction> openFunctions(LeafReaderContext leaf, long leadCost) throws IOException {
        List<SegmentFunction> functions = new ArrayList<>();
        for (int i = 0; i < filterWeights.size(); i++) {
            ScoreFunction function = query.getFunctions().get(i);
            ScorerSupplier supplier = filterWeights.get(i).scorerSupplier(leaf);
            if (supplier != null) {
                Scorer filter = supplier.get(leadCost);
                TwoPhaseIterator confirmation = filter.twoPhaseIterator();
                functions.add(new SegmentFunction(
                        confirmation == null ? filter.iterator() : confirmation.approximation(),
                        confirmation,
                        function.weight(),
                        function.values() == null
                                ? (_, _) -> 1
                                : function.values().openSegment(leaf.reader())));
            }
        }
        return functions;
    }

    private double computeFactor(List<SegmentFunction> functions, int docId, float queryScore) throws IOException {
        double accumulated = 0;
        double weightSum = 0;
        int count = 0;
        for (SegmentFunction function : functions) {
            if (function.appliesTo(docId)) {
                double value = function.values().computeValue(docId, queryScore) * function.weight();
                accumulated = count++ == 0 ? value : formula.accumulateValue(accumulated, value);
                weightSum += function.weight();
                if (formula.functionMode() == ScoreFormula.FunctionMode.FIRST) {
                    break;
                }
            }
        }
        return formula.computeFactor(accumulated, count, weightSum);
    }

    private float computeScore(float queryScore, double factor) {
        return query.getFunctions().isEmpty() ? queryScore : formula.computeScore(queryScore, factor);
    }

    @Override
    public Explanation explain(LeafReaderContext leaf, int docId) throws IOException {
        Explanation inner = queryWeight.explain(leaf, docId);
        if (!inner.isMatch()) {
            return inner;
        }
        float queryScore = query.needsQueryScore() ? inner.getValue().floatValue() : 0;
        double factor = computeFactor(openFunctions(leaf, 1), docId, queryScore);
        float score = computeScore(queryScore, factor);
        Explanation result = Explanation.match(
                score,
                "function score, boost mode [" + formula.boostMode() + "] of:",
                inner,
                Explanation.match((float) factor, "functions, score mode [" + formula.functionMode() + "]"));
        return score >= formula.minScore()
                ? result
                : Explanation.noMatch("the score is below [min_score] of " + formula.minScore(), result);
    }

    @Override
    public @Nullable Matches matches(LeafReaderContext leaf, int docId) throws IOException {
        return queryWeight.matches(leaf, docId);
    }

    @Override
    public boolean isCacheable(LeafReaderContext leaf) {
        return false;
    }

    private final class FunctionScorer extends Scorer {
        private final Scorer inner;
        private final List<SegmentFunction> functions;
        private final @Nullable TwoPhaseIterator minScoreCheck;
        private int scoredDocId = -1;
        private float score;

        FunctionScorer(Scorer inner, List<SegmentFunction> functions) {
            this.inner = inner;
            this.functions = functions;
            minScoreCheck = formula.hasMinScore() ? createMinScoreCheck(inner.twoPhaseIterator()) : null;
        }

        private TwoPhaseIterator createMinScoreCheck(@Nullable TwoPhaseIterator confirmation) {
            return new TwoPhaseIterator(confirmation == null ? inner.iterator() : confirmation.approximation()) {
                @Override
                public boolean matches() throws IOException {
                    return (confirmation == null || confirmation.matches()) && score() >= formula.minScore();
                }

                @Override
                public float matchCost() {
                    return SCORE_COST + (confirmation == null ? 0 : confirmation.matchCost());
                }
            };
        }

        /** Doc values can be read only once for each document, so the score is kept. */
        @Override
        public float score() throws IOException {
            if (scoredDocId != docID()) {
                scoredDocId = docID();
                float queryScore = query.needsQueryScore() ? inner.score() : 0;
                score = computeScore(queryScore, computeFactor(functions, scoredDocId, queryScore));
            }
            return score;
        }

        @Override
        public int docID() {
            return inner.docID();
        }

        @Override
        public DocIdSetIterator iterator() {
            return minScoreCheck == null ? inner.iterator() : TwoPhaseIterator.asDocIdSetIterator(minScoreCheck);
        }

        @Override
        public @Nullable TwoPhaseIterator twoPhaseIterator() {
            return minScoreCheck == null ? inner.twoPhaseIterator() : minScoreCheck;
        }

        @Override
        public float getMaxScore(int upTo) {
            return Float.POSITIVE_INFINITY;
        }
    }
}
