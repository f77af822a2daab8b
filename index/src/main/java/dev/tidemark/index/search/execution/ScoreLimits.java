package dev.tidemark.index.search.execution;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Divides the score that a sum must reach among its clauses. A document that scores below each clause's limit cannot reach it.
 * The MaxScore algorithm drops whole clauses, weakest first. This also drops the weaker part of a clause, such as the long
 * fields of a word that is searched in several, so that only the short field's lists remain.
 */
final class ScoreLimits {
    /** Ascending. Each is the bits of a score above the index of a clause that gets cheaper once its limit exceeds that score. */
    private final long[] steps;

    private final float[] maxScores;

    ScoreLimits(List<Plan> clauses, DocRange range) throws IOException {
        maxScores = new float[clauses.size()];
        steps = new long[2 * maxScores.length];
        for (int i = 0; i < maxScores.length; i++) {
            maxScores[i] = clauses.get(i).getMaxScore(range);
            steps[2 * i] = encodeStep(maxScores[i], i);
            steps[2 * i + 1] = encodeStep(Math.min(maxScores[i], clauses.get(i).getSecondMaxScore(range)), i);
        }
        Arrays.sort(steps);
    }

    private static long encodeStep(float score, int clauseIndex) {
        return ((long) Float.floatToRawIntBits(score) << Integer.SIZE) | clauseIndex;
    }

    float getMaxScore(int clauseIndex) {
        return maxScores[clauseIndex];
    }

    /** Returns limits whose sum is at most {@code minScore}, which is positive. A limit of 0 excludes nothing. */
    double[] computeLimits(double minScore) {
        double[] limits = new double[maxScores.length];
        int limitedCount = 0;
        double remainder = minScore * (1 - Plan.ROUNDING_MARGIN);
        for (long step : steps) {
            int clauseIndex = (int) step;
            double limit = decodeScore(step) > 0 ? Math.nextUp(decodeScore(step)) : 0;
            limitedCount += limits[clauseIndex] == 0 && limit > 0 ? 1 : 0;
            if (limit - limits[clauseIndex] > remainder) {
                // The score of a single clause is not rounded, so a minimum just above its ties excludes it.
                limits[clauseIndex] = limitedCount == 1 ? minScore : limits[clauseIndex] + remainder;
                break;
            }
            remainder -= limit - limits[clauseIndex];
            limits[clauseIndex] = limit;
        }
        return limits;
    }

    private static float decodeScore(long step) {
        return Float.intBitsToFloat((int) (step >> Integer.SIZE));
    }
}
