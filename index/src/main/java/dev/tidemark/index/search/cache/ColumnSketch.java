package dev.tidemark.index.search.cache;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Four bits per document, which tell in which of 16 quantiles its code lies. A test of a range reads far fewer cache
 * lines of it than of the column, and needs the codes only in the two quantiles at the range's ends. Immutable.
 */
final class ColumnSketch {
    // The results of classifyDocuments, beside 0 for outside.
    static final int INSIDE = 1;
    static final int UNDECIDED = 2;

    private static final int QUANTILE_COUNT = 16;
    private static final int SAMPLES_PER_QUANTILE = 64;

    private final byte[] quantiles;

    /** The lowest code of each quantile. Codes are unsigned, so these have their sign bit inverted. */
    private final long[] minKeys = new long[QUANTILE_COUNT];

    ColumnSketch(int maxDoc, IntToLongFunction codes) {
        long[] samples = new long[QUANTILE_COUNT * SAMPLES_PER_QUANTILE];
        Arrays.setAll(samples, i -> convertToKey(codes.applyAsLong((int) ((long) i * maxDoc / samples.length))));
        Arrays.sort(samples);
        Arrays.setAll(minKeys, i -> i == 0 ? Long.MIN_VALUE : samples[i * SAMPLES_PER_QUANTILE]);
        quantiles = new byte[maxDoc / 2 + 1];
        for (int docId = 0; docId < maxDoc; docId++) {
            quantiles[docId >> 1] |= (byte) (findQuantile(convertToKey(codes.applyAsLong(docId))) << (4 * (docId & 1)));
        }
    }

    long getByteCount() {
        return quantiles.length;
    }

    /** Writes, for each of the first {@code count} {@code docIds}, how its code relates to an inclusive range. */
    void classifyDocuments(int[] docIds, int count, long lowestCode, long highestCode, int[] relations) {
        long lowestKey = convertToKey(lowestCode);
        long highestKey = convertToKey(highestCode);
        // Two bits per quantile.
        int relationBits = 0;
        for (int quantile = findQuantile(lowestKey), last = findQuantile(highestKey); quantile <= last; quantile++) {
            long maxKey = quantile + 1 < QUANTILE_COUNT ? minKeys[quantile + 1] - 1 : Long.MAX_VALUE;
            relationBits |=
                    (minKeys[quantile] >= lowestKey && maxKey <= highestKey ? INSIDE : UNDECIDED) << (2 * quantile);
        }
        for (int i = 0; i < count; i++) {
            relations[i] = quantiles[docIds[i] >> 1];
        }
        for (int i = 0; i < count; i++) {
            relations[i] = (relationBits >> (2 * ((relations[i] >> (4 * (docIds[i] & 1))) & 15))) & 3;
        }
    }

    private int findQuantile(long key) {
        int quantile = 0;
        for (int step = QUANTILE_COUNT / 2; step > 0; step >>= 1) {
            quantile += minKeys[quantile + step] <= key ? step : 0;
        }
        return quantile;
    }

    private static long convertToKey(long code) {
        return code ^ Long.MIN_VALUE;
    }
}
