package dev.tidemark.rig.workload;

import java.util.SplittableRandom;

/** Draws rank r in [0, size) with probability proportional to 1 / (r + 1)^exponent, by the alias method. Immutable. */
final class ZipfSampler {
    /** Per rank: the 31-bit probability of keeping it in the high half, its alias in the low half. */
    private final long[] table;

    ZipfSampler(int size, double exponent) {
        double[] weights = new double[size];
        double sum = 0;
        for (int rank = 0; rank < size; rank++) {
            weights[rank] = StrictMath.pow(rank + 1, -exponent);
            sum += weights[rank];
        }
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

    int sampleRank(SplittableRandom random) {
        long bits = random.nextLong();
        int rank = (int) (((bits & 0xFFFFFFFFL) * table.length) >>> 32);
        long entry = table[rank];
        return bits >>> 33 < entry >>> 32 ? rank : (int) entry;
    }
}
