package dev.tidemark.rig.workload;

import java.util.SplittableRandom;

/**
 * Draws rank r in [0, size) with probability proportional to 1 / (r + 1)^exponent, by the alias method. The ranks from
 * {@link #MAX_TABLE_SIZE} on need no memory: they invert the weight's integral, whose relative error is below 10^-12. Immutable.
 */
final class ZipfSampler {
    static final int MAX_TABLE_SIZE = 1 << 20;

    private final int rankCount;
    private final double exponent;
    private final double tailProbability;

    /** Per rank: the 31-bit probability of keeping it in the high half, its alias in the low half. */
    private final long[] table;

    ZipfSampler(int rankCount, double exponent) {
        if (rankCount > MAX_TABLE_SIZE && exponent >= 1) {
            throw new IllegalArgumentException(
                    "expected an exponent below 1 for rankCount " + rankCount + ", got " + exponent);
        }
        this.rankCount = rankCount;
        this.exponent = exponent;
        int size = Math.min(rankCount, MAX_TABLE_SIZE);
        double[] weights = new double[size];
        double sum = 0;
        for (int rank = 0; rank < size; rank++) {
            weights[rank] = StrictMath.pow(rank + 1, -exponent);
            sum += weights[rank];
        }
        double tailWeight =
                rankCount == size ? 0 : (integrateWeight(rankCount) - integrateWeight(size)) / (1 - exponent);
        tailProbability = tailWeight / (tailWeight + sum);
        for (int rank = 0; rank < size; rank++) {
            weights[rank] *= size / sum;
        }
        // Weights decrease with rank, so the donor is the last rank before "rank" that still has a weight of 1 or more.
        table = new long[size];
        int donor = size - 1;
        while (donor > 0 && weights[donor] < 1) {
            donor--;
        }
        for (int rank = size - 1; rank > 0; rank--) {
            donor = Math.min(donor, rank - 1);
            while (donor > 0 && weights[donor] < 1) {
                donor--;
            }
            double kept = Math.min(1, weights[rank]);
            table[rank] = (long) (kept * Integer.MAX_VALUE) << 32 | donor;
            weights[donor] -= 1 - kept;
        }
    }

    /** Returns the weight of the ranks below {@code rank} times {@code 1 - exponent}, plus a constant. */
    private double integrateWeight(int rank) {
        return StrictMath.pow(rank + 0.5, 1 - exponent);
    }

    int sampleRank(SplittableRandom random) {
        if (tailProbability > 0 && random.nextDouble() < tailProbability) {
            double integral = random.nextDouble(integrateWeight(table.length), integrateWeight(rankCount));
            return Math.clamp((long) (StrictMath.pow(integral, 1 / (1 - exponent)) - 0.5), table.length, rankCount - 1);
        }
        long bits = random.nextLong();
        int rank = (int) (((bits & 0xFFFFFFFFL) * table.length) >>> 32);
        long entry = table[rank];
        return bits >>> 33 < entry >>> 32 ? rank : (int) entry;
    }
}
