package dev.tidemark.index.vector;

import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.tidemark.index.paths.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * One bit per dimension of each row of {@link QuantizedVectors}, by which a scan skips most rows. The estimate of an inner product and its
 * error are those of RaBitQ, without the random rotation, so the bound is probable and not certain. See journal/vector-search.md.
 */
final class SignCodes {
    /** In fewer dimensions, the bound excludes too little. */
    static final int MIN_DIMENSION = 64;

    private static final double DEVIATION_COUNT = 3.5;
    private static final int MAX_QUERY_CODE = 15;
    private static final int QUERY_BIT_COUNT = 4;

    // A row starts with the bias.
    private static final int FACTOR_OFFSET = Float.BYTES;
    private static final int ERROR_OFFSET = 2 * Float.BYTES;
    private static final int SIGNS_OFFSET = 3 * Float.BYTES;

    private final int dimension;
    private final int wordCount;
    private final long rowBytes;
    private final MemorySegment rows;

    SignCodes(int dimension, int maxDoc, Arena arena) {
        this.dimension = dimension;
        wordCount = Math.ceilDiv(dimension, Long.SIZE);
        rowBytes = computeRowBytes(dimension);
        rows = HugePages.allocateMemory(arena, rowBytes * maxDoc);
    }

    static long computeRowBytes(int dimension) {
        return SIGNS_OFFSET + (long) Math.ceilDiv(dimension, Long.SIZE) * Long.BYTES;
    }

    /** Only for the building thread. The vector is {@code scale} times {@code codes}. */
    void storeVector(int docId, float bias, float scale, byte[] codes) {
        long offset = docId * rowBytes;
        double absoluteSum = 0;
        double squareSum = 0;
        for (int word = 0; word < wordCount; word++) {
            long signs = 0;
            for (int i = word * Long.SIZE; i < Math.min(dimension, (word + 1) * Long.SIZE); i++) {
                signs |= (codes[i] > 0 ? 1L : 0L) << i;
                absoluteSum += Math.abs(codes[i]);
                squareSum += (double) codes[i] * codes[i];
            }
            rows.set(JAVA_LONG_UNALIGNED, offset + SIGNS_OFFSET + (long) word * Long.BYTES, signs);
        }
        // With this factor, the difference between the scaled signs and the vector is orthogonal to the vector.
        double factor = squareSum / Math.max(1, absoluteSum);
        double error = Math.sqrt(Math.max(0, factor * factor * dimension - squareSum) / (dimension - 1));
        rows.set(JAVA_FLOAT_UNALIGNED, offset, bias);
        rows.set(JAVA_FLOAT_UNALIGNED, offset + FACTOR_OFFSET, (float) (scale * factor));
        rows.set(JAVA_FLOAT_UNALIGNED, offset + ERROR_OFFSET, (float) (scale * error * DEVIATION_COUNT));
    }

    /** Bounds the similarities to one query, which it holds with four bits per dimension. */
    final class QueryBound {
        private final long[] bitPlanes = new long[QUERY_BIT_COUNT * wordCount];
        private final float bias;
        private final float halfStep;
        private final float norm;
        private final float roundingError;

        QueryBound(float bias, float scale, byte[] codes) {
            this.bias = bias;
            halfStep = scale * Byte.MAX_VALUE / MAX_QUERY_CODE;
            double squareSum = 0;
            double squareErrorSum = 0;
            for (int i = 0; i < dimension; i++) {
                int code = Math.round((codes[i] + Byte.MAX_VALUE) * (MAX_QUERY_CODE / (2f * Byte.MAX_VALUE)));
                for (int bit = 0; bit < QUERY_BIT_COUNT; bit++) {
                    bitPlanes[i / Long.SIZE * QUERY_BIT_COUNT + bit] |= ((code >> bit) & 1L) << i;
                }
                double element = (double) scale * codes[i];
                double error = element - halfStep * (2.0 * code - MAX_QUERY_CODE);
                squareSum += element * element;
                squareErrorSum += error * error;
            }
            norm = (float) Math.sqrt(squareSum);
            roundingError = (float) (DEVIATION_COUNT * Math.sqrt(squareErrorSum));
        }

        /** Keeps those of the first {@code count} {@code docIds} whose bound reaches {@code minSimilarity}, and returns how many. */
        int retainCompetitive(int[] docIds, int count, float minSimilarity) {
            int retainedCount = 0;
            for (int i = 0; i < count; i++) {
                long offset = docIds[i] * rowBytes;
                int distance = 0;
                for (int word = 0; word < wordCount; word++) {
                    long signs = rows.get(JAVA_LONG_UNALIGNED, offset + SIGNS_OFFSET + (long) word * Long.BYTES);
                    for (int bit = 0; bit < QUERY_BIT_COUNT; bit++) {
                        distance += Long.bitCount(signs ^ bitPlanes[word * QUERY_BIT_COUNT + bit]) << bit;
                    }
                }
                float signProduct = halfStep * (MAX_QUERY_CODE * dimension - 2 * distance);
                float bound = bias
                        + rows.get(JAVA_FLOAT_UNALIGNED, offset)
                        + rows.get(JAVA_FLOAT_UNALIGNED, offset + FACTOR_OFFSET) * (signProduct + roundingError)
                        + rows.get(JAVA_FLOAT_UNALIGNED, offset + ERROR_OFFSET) * norm;
                docIds[retainedCount] = docIds[i];
                retainedCount += bound < minSimilarity ? 0 : 1;
            }
            return retainedCount;
        }
    }
}
