package dev.tidemark.index.search.execution;

import dev.tidemark.core.ApiException;
import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.query.dsl.FunctionScoreQuery;
import dev.tidemark.query.dsl.FunctionScoreQuery.ScoreFunction;
import dev.tidemark.query.dsl.ScoreFormula;
import dev.tidemark.query.dsl.ValueFunction;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link FunctionScoreQuery}. The extremes of the cached columns bound the functions, so the inner query is pruned as
 * well, and the functions are evaluated only where its score is high enough.
 */
final class FunctionPlan extends Plan {
    private final Plan query;
    private final List<ScoreFunction> functions;
    private final List<@Nullable Plan> filters;
    private final ScoreFormula formula;

    // The last result of getMaxFactor, the bound of each weighted function, and the argument.
    private final double[] maxValues;
    private @Nullable DocRange boundedRange;
    private double maxFactor;

    /** {@code filters} has one element for each function. */
    FunctionPlan(FunctionScoreQuery definition, Plan query, List<@Nullable Plan> filters, boolean scored) {
        super(scored ? Float.NaN : 0);
        this.query = query;
        this.filters = filters;
        functions = definition.getFunctions();
        formula = definition.getFormula();
        maxValues = new double[functions.size()];
    }

    @Override
    OpeningOrder getOpeningOrder() {
        return query.getOpeningOrder();
    }

    @Override
    public int getMinMatchCount() throws IOException {
        return formula.hasMinScore() ? 0 : query.getMinMatchCount();
    }

    @Override
    public int countLiveMatches(CachedSegment segment) throws IOException {
        return formula.hasMinScore() ? -1 : query.countLiveMatches(segment);
    }

    @Override
    @Nullable
    Matcher createMatcher(DocRange range, long leadCost, double minScore) throws IOException {
        Matcher matcher =
                query.openMatcher(range, leadCost, computeMinQueryScore(range, Math.max(minScore, formula.minScore())));
        if (matcher == null || !formula.hasMinScore()) {
            return matcher;
        }
        BatchScorer scorer = createScorer(range.segment());
        return ConjunctionMatcher.intersectMatchers(matcher, new Matcher(workspace, Matcher.SCORE_TEST_COST) {
            @Override
            public int retainMatches(int[] docIds, int candidateCount) throws IOException {
                // A function can fail on the values of a deleted document.
                int count = range.segment().retainLiveDocuments(docIds, candidateCount);
                if (count == 0) {
                    return 0;
                }
                float[] scores = workspace.floats.acquireElement();
                scorer.computeScores(docIds, count, Math.max(0, formula.minScore()), scores);
                int retainedCount = 0;
                for (int i = 0; i < count; i++) {
                    docIds[retainedCount] = docIds[i];
                    retainedCount += scores[i] >= formula.minScore() ? 1 : 0;
                }
                workspace.floats.releaseElement();
                return retainedCount;
            }
        });
    }

    @Override
    float computeMaxScore(DocRange range) throws IOException {
        if (functions.isEmpty()) {
            return query.getMaxScore(range);
        }
        double factor = getMaxFactor(range);
        return factor == Double.POSITIVE_INFINITY
                ? Float.MAX_VALUE
                : formula.computeScore(query.getMaxScore(range), factor);
    }

    private double computeMinQueryScore(DocRange range, double minScore) throws IOException {
        if (minScore == 0 || functions.isEmpty()) {
            return minScore;
        }
        if (getMaxFactor(range) == Double.POSITIVE_INFINITY) {
            return 0;
        }
        double boost = Math.min(getMaxFactor(range), formula.maxBoost());
        double target = minScore * (1 - ROUNDING_MARGIN) - Float.MIN_VALUE;
        double result = switch (formula.boostMode()) {
            case MULTIPLY -> target / Math.max(boost, Float.MIN_VALUE);
            case REPLACE -> 0;
            case SUM -> target - boost;
            case AVG -> 2 * target - boost;
            case MAX -> boost >= target ? 0 : target;
            case MIN -> target;
        };
        return Math.max(0, result);
    }

    /** Returns infinity if a function has no known bound or may fail, so that pruning hides no error. */
    private double getMaxFactor(DocRange range) throws IOException {
        if (range.equals(boundedRange)) {
            return maxFactor;
        }
        boolean averaged = formula.functionMode() == ScoreFormula.FunctionMode.AVG;
        double product = 1;
        double sum = 0;
        double maximum = 0;
        // The factor of a document to which no function applies.
        double defaultFactor = 1;
        for (int i = 0; i < maxValues.length; i++) {
            ScoreFunction function = functions.get(i);
            double value = computeMaxValue(function.values(), range) * (averaged ? 1 : function.weight());
            product *= function.filter() == null ? value : Math.max(1, value);
            maxValues[i] = value;
            sum += value;
            maximum = function.weight() < 0 ? Double.NaN : Math.max(maximum, value);
            defaultFactor = function.filter() == null && function.weight() > 0 ? 0 : defaultFactor;
        }
        double factor = switch (formula.functionMode()) {
            case MULTIPLY -> product;
            case SUM -> Math.max(defaultFactor, sum);
            case AVG -> Math.max(defaultFactor, maximum * (1 + ROUNDING_MARGIN));
            case FIRST, MAX, MIN -> Math.max(defaultFactor, maximum);
        };
        boundedRange = range;
        maxFactor = factor >= 0 && maximum >= 0 && formula.maxBoost() >= 0 ? factor : Double.POSITIVE_INFINITY;
        return maxFactor;
    }

    private static double computeMaxValue(@Nullable ValueFunction function, DocRange range) throws IOException {
        if (function == null) {
            return 1;
        }
        Column column = findColumn(function, range.segment());
        if (column == null) {
            return Double.POSITIVE_INFINITY;
        }
        long[] bounds = column.getBounds(range.start(), range.end());
        try {
            return Math.max(
                    function.computeMaxValue(bounds[0], bounds[1]),
                    column.isDense() ? 0 : function.computeMissingValue());
        } catch (ApiException _) {
            return Double.POSITIVE_INFINITY;
        }
    }

    static @Nullable Column findColumn(ValueFunction function, CachedSegment segment) throws IOException {
        String fieldName = function.findFieldName();
        return fieldName == null ? null : Workspace.getCurrent().findColumn(segment, fieldName);
    }

    @Override
    BatchScorer createScorer(CachedSegment segment) throws IOException {
        BatchScorer queryScorer = query.openScorer(segment);
        if (functions.isEmpty()) {
            return queryScorer;
        }
        FunctionEvaluator evaluator = new FunctionEvaluator(workspace, segment, functions, filters, formula);
        return (docIds, count, minScore, scores) -> {
            DocRange batchRange = new DocRange(segment, docIds[0], docIds[count - 1] + 1);
            double minQueryScore = computeMinQueryScore(batchRange, minScore);
            if (minQueryScore > 0 && query.getMaxScore(batchRange) < minQueryScore) {
                Arrays.fill(scores, 0, count, 0);
            } else {
                queryScorer.computeScores(docIds, count, minQueryScore, scores);
                boolean bounded = minScore > 0 && getMaxFactor(batchRange) < Double.POSITIVE_INFINITY;
                evaluator.applyFunctions(
                        docIds,
                        count,
                        new FunctionEvaluator.Bounds(minQueryScore, bounded ? minScore : 0, maxValues),
                        scores);
            }
        };
    }
}
