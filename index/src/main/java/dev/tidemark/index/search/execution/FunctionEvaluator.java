package dev.tidemark.index.search.execution;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.dsl.FunctionScoreQuery.ScoreFunction;
import dev.tidemark.query.dsl.ScoreFormula;
import dev.tidemark.query.dsl.ValueFunction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the functions of a {@link FunctionPlan} in one segment, each for a whole batch. Not thread-safe. */
final class FunctionEvaluator {

    private final Workspace workspace;
    private final ScoreFormula formula;
    private final List<SegmentFunction> functions = new ArrayList<>();

    /** A function has a {@code column} or {@code uncachedValues}, unless it is only a weight. */
    private record SegmentFunction(
            int index,
            ScoreFunction definition,
            @Nullable Matcher filter,
            @Nullable Column column,
            ValueFunction.@Nullable SegmentValues uncachedValues) {}

    /** A document may get the score 0 if it cannot reach either minimum. {@code maxValues} bound the weighted functions, unless {@code minScore} is 0. */
    record Bounds(double minQueryScore, double minScore, double[] maxValues) {}

    FunctionEvaluator(
            Workspace workspace,
            CachedSegment segment,
            List<ScoreFunction> definitions,
            List<@Nullable Plan> filters,
            ScoreFormula formula)
            throws IOException {
        this.workspace = workspace;
        this.formula = formula;
        for (int i = 0; i < definitions.size(); i++) {
            Plan filter = filters.get(i);
            Matcher matcher = filter == null ? null : filter.openMatcher(DocRange.ofSegment(segment), 0, 0);
            ValueFunction values = definitions.get(i).values();
            Column column = values == null ? null : FunctionPlan.findColumn(values, segment);
            if (filter == null || matcher != null) {
                functions.add(new SegmentFunction(
                        i,
                        definitions.get(i),
                        matcher,
                        column,
                        values == null || column != null ? null : ScriptColumns.openFunction(values, segment)));
            }
        }
    }

    /** Replaces the inner query's {@code scores} with the final ones, or with 0 where they are below the minimum. */
    void applyFunctions(int[] docIds, int count, Bounds bounds, float[] scores) throws IOException {
        Candidates candidates = new Candidates(docIds, count, scores, bounds.minQueryScore());
        Arrays.fill(scores, 0, count, 0);
        for (int i = 0; i < functions.size() && candidates.count > 0; i++) {
            workspace.maybeCheckDeadline();
            candidates.applyFunction(functions.get(i));
            double maxRemainder =
                    bounds.minScore() > 0 ? computeMaxRemainder(functions.get(i), bounds.maxValues()) : Double.NaN;
            if (maxRemainder >= 0) {
                candidates.retainCompetitive(
                        maxRemainder, bounds.minScore() * (1 - Plan.ROUNDING_MARGIN) - Float.MIN_VALUE);
            }
        }
        candidates.finishScores(scores);
    }

    /** The documents of one batch that can still reach the minimum score, with the results of the functions so far. */
    private final class Candidates {
        private final int[] docIds = workspace.ints.acquireElement();
        private final int[] batchIndexes = workspace.ints.acquireElement();
        private final int[] functionCounts = workspace.ints.acquireElement();
        private final float[] queryScores = workspace.floats.acquireElement();
        private final double[] factors = workspace.doubles.acquireElement();
        private final double[] weightSums = workspace.doubles.acquireElement();
        private int count;

        Candidates(int[] batch, int batchSize, float[] scores, double minQueryScore) {
            count = IntBatches.selectByScore(batch, batchSize, scores, minQueryScore, docIds, batchIndexes);
            for (int i = 0; i < count; i++) {
                queryScores[i] = scores[batchIndexes[i]];
            }
            Arrays.fill(functionCounts, 0, count, 0);
            Arrays.fill(weightSums, 0, count, 0);
        }

        void applyFunction(SegmentFunction function) throws IOException {
            int[] matchCounts = workspace.ints.acquireElement();
            long[] arguments = workspace.longs.acquireElement();
            Arrays.fill(matchCounts, 0, count, function.filter() == null ? 1 : 0);
            if (function.filter() != null) {
                function.filter().countMatches(docIds, count, matchCounts);
            }
            if (function.column() != null) {
                function.column().readValues(docIds, count, 0, arguments);
            }
            boolean firstOnly = formula.functionMode() == ScoreFormula.FunctionMode.FIRST;
            float weight = function.definition().weight();
            for (int i = 0; i < count; i++) {
                if (matchCounts[i] > 0 && !(firstOnly && functionCounts[i] > 0)) {
                    double value = computeValue(function, docIds[i], arguments[i], queryScores[i]) * weight;
                    factors[i] = functionCounts[i]++ == 0 ? value : formula.accumulateValue(factors[i], value);
                    weightSums[i] += weight;
                }
            }
            workspace.longs.releaseElement();
            workspace.ints.releaseElement();
        }

        /** Drops the documents that stay below {@code minScore} if the later functions together yield {@code maxRemainder}. */
        void retainCompetitive(double maxRemainder, double minScore) {
            int retainedCount = 0;
            for (int i = 0; i < count; i++) {
                // While the weights of a sum are 0, its factor can still become 1.
                boolean pruned = weightSums[i] > 0
                        && formula.computeScore(queryScores[i], formula.accumulateValue(factors[i], maxRemainder))
                                < minScore;
                docIds[retainedCount] = docIds[i];
                batchIndexes[retainedCount] = batchIndexes[i];
                functionCounts[retainedCount] = functionCounts[i];
                queryScores[retainedCount] = queryScores[i];
                factors[retainedCount] = factors[i];
                weightSums[retainedCount] = weightSums[i];
                retainedCount += pruned ? 0 : 1;
            }
            count = retainedCount;
        }

        /** Writes the final scores by their indexes in the batch, and releases the arrays. */
        void finishScores(float[] scores) {
            for (int i = 0; i < count; i++) {
                scores[batchIndexes[i]] = formula.computeScore(
                        queryScores[i], formula.computeFactor(factors[i], functionCounts[i], weightSums[i]));
            }
            workspace.doubles.releaseElement();
            workspace.doubles.releaseElement();
            workspace.floats.releaseElement();
            workspace.ints.releaseElement();
            workspace.ints.releaseElement();
            workspace.ints.releaseElement();
        }
    }

    /** Returns a bound of the sum or product of the functions after {@code function}; NaN in other modes, or for the last one. */
    private double computeMaxRemainder(SegmentFunction function, double[] maxValues) {
        boolean multiplies = formula.functionMode() == ScoreFormula.FunctionMode.MULTIPLY;
        if (function.index() == functions.getLast().index()
                || !(multiplies || formula.functionMode() == ScoreFormula.FunctionMode.SUM)) {
            return Double.NaN;
        }
        double identity = multiplies ? 1 : 0;
        double remainder = identity;
        for (SegmentFunction later : functions) {
            if (later.index() > function.index()) {
                remainder = formula.accumulateValue(
                        remainder, Math.max(maxValues[later.index()], later.filter() == null ? 0 : identity));
            }
        }
        return remainder;
    }

    private static double computeValue(SegmentFunction function, int docId, long argument, float queryScore)
            throws IOException {
        ValueFunction values = function.definition().values();
        if (values == null || function.column() == null) {
            return function.uncachedValues() == null
                    ? 1
                    : function.uncachedValues().computeValue(docId, queryScore);
        }
        return function.column().hasValue(docId) ? values.computeValue(argument) : values.computeMissingValue();
    }
}
