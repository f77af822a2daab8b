package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;

/**
 * How a {@code function_score} combines the functions that apply to a document, and their result with the query's
 * score. Both steps are monotonic in each argument.
 *
 * @param minScore a document with a lower score does not match; negative infinity if there is no minimum
 */
public record ScoreFormula(FunctionMode functionMode, BoostMode boostMode, float maxBoost, float minScore) {
    /** The {@code score_mode} parameter. */
    public enum FunctionMode {
        MULTIPLY,
        SUM,
        AVG,
        FIRST,
        MAX,
        MIN
    }

    public enum BoostMode {
        MULTIPLY,
        REPLACE,
        SUM,
        AVG,
        MAX,
        MIN
    }

    static final ScoreFormula PRODUCT =
            new ScoreFormula(FunctionMode.MULTIPLY, BoostMode.MULTIPLY, Float.MAX_VALUE, Float.NEGATIVE_INFINITY);

    public boolean hasMinScore() {
        return minScore > Float.NEGATIVE_INFINITY;
    }

    /** Adds a further weighted result to {@code accumulated}, which starts as the first one. */
    public double accumulateValue(double accumulated, double value) {
        return switch (functionMode) {
            case MULTIPLY -> accumulated * value;
            case SUM, AVG -> accumulated + value;
            case FIRST -> accumulated;
            case MAX -> Math.max(accumulated, value);
            case MIN -> Math.min(accumulated, value);
        };
    }

    /** Returns the result of the {@code functionCount} functions that apply, whose weights add up to {@code weightSum}. */
    public double computeFactor(double accumulated, int functionCount, double weightSum) {
        return switch (functionMode) {
            case SUM -> weightSum == 0 ? 1 : accumulated;
            case AVG -> weightSum == 0 ? 1 : accumulated / weightSum;
            default -> functionCount == 0 ? 1 : accumulated;
        };
    }

    public float computeScore(float queryScore, double factor) {
        double boost = Math.min(factor, maxBoost);
        float score = (float)
                switch (boostMode) {
                    case MULTIPLY -> queryScore * boost;
                    case REPLACE -> boost;
                    case SUM -> queryScore + boost;
                    case AVG -> (queryScore + boost) / 2;
                    case MAX -> Math.max(queryScore, boost);
                    case MIN -> Math.min(queryScore, boost);
                };
        if (!(score >= 0)) {
            throw ApiException.illegalArgument("[function_score] yields the invalid score [" + score + "]");
        }
        // The addition turns -0 into 0, which would otherwise sort apart.
        return score + 0f;
    }
}
