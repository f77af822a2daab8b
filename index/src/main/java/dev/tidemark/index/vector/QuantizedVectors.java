package dev.tidemark.index.vector;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;

import dev.tidemark.index.paths.HugePages;
import dev.tidemark.index.runtime.CpuScheduler;
import dev.tidemark.mapping.VectorMapping;
import dev.tidemark.mapping.VectorSpace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of one field in one segment, with one byte per dimension, outside the heap. A document's row has a bias, a scale and the codes of
 * its vector's difference from the segment's mean. The {@linkplain VectorReader#computeSimilarity similarity} of two rows is about the sum
 * of their biases plus the scaled product of their codes. Immutable.
 */
public final class QuantizedVectors {
    private static final int SCALE_OFFSET = Float.BYTES;
    private static final int CODES_OFFSET = 2 * Float.BYTES;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int PREFETCHED_ROW_COUNT = 16;

    private final VectorMapping field;
    private final float[] mean;
    private final long rowBytes;
    private final MemorySegment rows;
    private final @Nullable SignCodes signCodes;
    private final int vectorCount;

    QuantizedVectors(LeafReader reader, VectorMapping field, Arena arena) throws IOException {
        this.field = field;
        mean = new float[field.getDimension()];
        vectorCount = computeMean(reader);
        rowBytes = (long) CODES_OFFSET + mean.length;
        signCodes = mean.length < SignCodes.MIN_DIMENSION ? null : new SignCodes(mean.length, reader.maxDoc(), arena);
        rows = HugePages.allocateMemory(arena, rowBytes * reader.maxDoc());
        VectorReader vectors = new VectorReader(reader, field);
        Scorer encoder = new Scorer();
        for (int docId = 0; docId < reader.maxDoc(); docId++) {
            CpuScheduler.yieldCpu();
            float[] vector = vectors.readVector(docId);
            if (vector == null) {
                rows.set(JAVA_FLOAT_UNALIGNED, docId * rowBytes, Float.NEGATIVE_INFINITY);
            } else {
                encoder.encodeTarget(vector);
                encoder.storeTarget(docId);
            }
        }
    }

    static long computeBytesPerDocument(VectorMapping field) {
        return SignCodes.computeRowBytes(field.getDimension()) + CODES_OFFSET + field.getDimension();
    }

    /** Returns whether {@link Scorer#retainCompetitive} can drop documents. */
    public boolean prunesScans() {
        return signCodes != null;
    }

    /** Fills {@link #mean}, and returns the number of vectors. */
    private int computeMean(LeafReader reader) throws IOException {
        VectorReader vectors = new VectorReader(reader, field);
        int count = 0;
        for (int docId = 0; docId < reader.maxDoc(); docId++) {
            CpuScheduler.yieldCpu();
            float[] vector = vectors.readVector(docId);
            if (vector != null) {
                VectorUtil.add(mean, vector);
                count++;
            }
        }
        for (int i = 0; i < mean.length; i++) {
            mean[i] /= Math.max(1, count);
        }
        return count;
    }

    public int getVectorCount() {
        return vectorCount;
    }

    boolean hasVector(int docId) {
        return rows.get(JAVA_FLOAT_UNALIGNED, docId * rowBytes) > Float.NEGATIVE_INFINITY;
    }

    public Scorer createScorer(float[] query) {
        Scorer scorer = new Scorer();
        scorer.encodeTarget(query);
        return scorer;
    }

    /** Estimates the similarities of documents to one target. Not thread-safe. */
    public final class Scorer {
        private final byte[] targetCodes = new byte[mean.length];
        private final byte[] codes = new byte[mean.length];
        private float targetBias;
        private float targetScale;
        private SignCodes.@Nullable QueryBound bound;

        /** Keeps the compiler from removing the loads that prefetch rows. */
        @SuppressWarnings("UnusedVariable")
        private int prefetchSum;

        Scorer() {}

        private void encodeTarget(float[] vector) {
            float maxResidual = Float.MIN_NORMAL;
            double bias = 0;
            for (int i = 0; i < mean.length; i++) {
                float residual = vector[i] - mean[i];
                maxResidual = Math.max(maxResidual, Math.abs(residual));
                bias += field.getSpace() == VectorSpace.INNERPRODUCT
                        ? mean[i] * (residual + mean[i] / 2.0)
                        : residual * (residual / -2.0);
            }
            targetBias = (float) bias;
            targetScale = maxResidual / Byte.MAX_VALUE;
            for (int i = 0; i < mean.length; i++) {
                targetCodes[i] = (byte) Math.round((vector[i] - mean[i]) / targetScale);
            }
        }

        private void storeTarget(int docId) {
            long offset = docId * rowBytes;
            rows.set(JAVA_FLOAT_UNALIGNED, offset, targetBias);
            rows.set(JAVA_FLOAT_UNALIGNED, offset + SCALE_OFFSET, targetScale);
            MemorySegment.copy(targetCodes, 0, rows, JAVA_BYTE, offset + CODES_OFFSET, mean.length);
            if (signCodes != null) {
                signCodes.storeVector(docId, targetBias, targetScale, targetCodes);
            }
        }

        /** Drops those of the first {@code count} {@code docIds} that very probably stay below {@code minSimilarity}, and returns how many remain. */
        public int retainCompetitive(int[] docIds, int count, float minSimilarity) {
            if (signCodes == null) {
                return count;
            }
            bound = bound == null ? signCodes.new QueryBound(targetBias, targetScale, targetCodes) : bound;
            return bound.retainCompetitive(docIds, count, minSimilarity);
        }

        void loadTarget(int docId) {
            long offset = docId * rowBytes;
            targetBias = rows.get(JAVA_FLOAT_UNALIGNED, offset);
            targetScale = rows.get(JAVA_FLOAT_UNALIGNED, offset + SCALE_OFFSET);
            MemorySegment.copy(rows, JAVA_BYTE, offset + CODES_OFFSET, targetCodes, 0, mean.length);
        }

        float estimateSimilarity(int docId) {
            long offset = docId * rowBytes;
            MemorySegment.copy(rows, JAVA_BYTE, offset + CODES_OFFSET, codes, 0, codes.length);
            return targetBias
                    + rows.get(JAVA_FLOAT_UNALIGNED, offset)
                    + targetScale
                            * rows.get(JAVA_FLOAT_UNALIGNED, offset + SCALE_OFFSET)
                            * VectorUtil.dotProduct(targetCodes, codes);
        }

        /** Loads several rows before it scores them, so that their cache misses overlap. */
        public void estimateSimilarities(int[] docIds, int count, float[] similarities) {
            for (int start = 0; start < count; start += PREFETCHED_ROW_COUNT) {
                int end = Math.min(count, start + PREFETCHED_ROW_COUNT);
                int sum = 0;
                for (int i = start; i < end; i++) {
                    for (int offset = 0; offset < rowBytes; offset += CACHE_LINE_BYTES) {
                        sum += rows.get(JAVA_BYTE, docIds[i] * rowBytes + offset);
                    }
                }
                prefetchSum = sum;
                for (int i = start; i < end; i++) {
                    similarities[i] = estimateSimilarity(docIds[i]);
                }
            }
        }
    }
}
