package dev.tidemark.index.vector;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tidemark.index.paths.HugePages;
import dev.tidemark.mapping.VectorMapping;
import dev.tidemark.mapping.VectorSpace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.util.VectorUtil;

/**
 * An inverted file of one vector field in one segment, outside the heap. Each vector is a row in the partition of its nearest centroid,
 * by ascending doc id. The row has the residual from that centroid with one byte per dimension, and the error of that rounding.
 *
 * <p>For a query q and a vector with centroid c and residual r, the {@linkplain VectorReader#computeSimilarity similarity} is
 * similarity(q, c) + bias + (q - origin) · r. For the inner product, the origin and the bias are 0. Otherwise the bias is
 * -r · (r / 2 + c - origin). See journal/vector-search.md. Immutable.
 */
public final class PartitionedVectors {
    // A row starts with the bias.
    private static final int SCALE_OFFSET = Float.BYTES;
    private static final int NORM_OFFSET = 2 * Float.BYTES;
    private static final int ERROR_OFFSET = 3 * Float.BYTES;
    private static final int CODES_OFFSET = 4 * Float.BYTES;

    /** A relative error that covers the rounding of a sum of floats. */
    private static final float ROUNDING_MARGIN = 4e-6f;

    /** In standard deviations, the largest probable cosine between a residual and an independent direction. */
    private static final double DEVIATION_COUNT = 4;

    private final boolean innerProduct;
    private final int dimension;
    private final long rowBytes;
    private final float[] origin;
    private final MemorySegment centroids;
    private final MemorySegment rows;
    private final MemorySegment docIdsByRow;

    /** -1 for a document without a vector. */
    private final MemorySegment rowsByDocId;

    // By partition. The first array ends with the row count.
    private final int[] startRows;
    private final float[] centroidNorms;
    private final float[] minResidualNorms;
    private final float[] maxResidualNorms;

    /** {@code vectorCount} is positive. The build takes about {@code heapBytes} at most. */
    PartitionedVectors(VectorSource source, int vectorCount, long heapBytes, Arena arena) throws IOException {
        innerProduct = source.field().getSpace() == VectorSpace.INNERPRODUCT;
        dimension = source.field().getDimension();
        rowBytes = (long) CODES_OFFSET + dimension;
        Centroids trained = new Centroids(
                source,
                vectorCount,
                Math.clamp(heapBytes / Centroids.HEAP_BYTES_PER_ELEMENT / dimension, 1, countPartitions(vectorCount)));
        origin = innerProduct ? new float[dimension] : trained.computeMedian();
        centroids = HugePages.allocateMemory(arena, (long) trained.getCount() * dimension * Float.BYTES);
        rows = HugePages.allocateMemory(arena, rowBytes * vectorCount);
        docIdsByRow = HugePages.allocateMemory(arena, (long) vectorCount * Integer.BYTES);
        rowsByDocId = HugePages.allocateMemory(arena, (long) source.reader().maxDoc() * Integer.BYTES)
                .fill((byte) -1);
        startRows = new int[trained.getCount() + 1];
        centroidNorms = new float[trained.getCount()];
        minResidualNorms = new float[trained.getCount()];
        maxResidualNorms = new float[trained.getCount()];
        for (int partition = 0; partition < trained.getCount(); partition++) {
            float[] centroid = trained.getCentroid(partition);
            MemorySegment.copy(centroid, 0, centroids, JAVA_FLOAT, getCentroidOffset(partition), dimension);
            centroidNorms[partition] = (float) Math.sqrt(VectorUtil.dotProduct(centroid, centroid));
            minResidualNorms[partition] = Float.MAX_VALUE;
        }
        storeRows(source, trained);
    }

    /** Balances the time to rank the centroids against that to scan a partition. */
    private static int countPartitions(int vectorCount) {
        return (int) (2 * Math.sqrt(vectorCount));
    }

    /** Returns an upper bound of the memory outside the heap. */
    static long computeByteCount(VectorMapping field, int maxDoc) {
        return (CODES_OFFSET + 2L * Integer.BYTES + field.getDimension()) * maxDoc
                + (long) countPartitions(maxDoc) * field.getDimension() * Float.BYTES;
    }

    /** A counting sort, during which {@link #rowsByDocId} holds partitions. */
    private void storeRows(VectorSource source, Centroids trained) throws IOException {
        source.visitVectors((docId, vector) -> {
            int partition = trained.findNearest(vector);
            rowsByDocId.setAtIndex(JAVA_INT, docId, partition);
            startRows[partition + 1]++;
        });
        for (int partition = 0; partition < trained.getCount(); partition++) {
            startRows[partition + 1] += startRows[partition];
        }
        int[] nextRows = Arrays.copyOf(startRows, trained.getCount());
        source.visitVectors((docId, vector) -> {
            int partition = rowsByDocId.getAtIndex(JAVA_INT, docId);
            int row = nextRows[partition]++;
            rowsByDocId.setAtIndex(JAVA_INT, docId, row);
            docIdsByRow.setAtIndex(JAVA_INT, row, docId);
            storeRow(row, partition, vector, trained.getCentroid(partition));
        });
    }

    private void storeRow(int row, int partition, float[] vector, float[] centroid) {
        double bias = 0;
        for (int i = 0; !innerProduct && i < dimension; i++) {
            double element = (double) vector[i] - centroid[i];
            bias -= element * (element / 2 + centroid[i] - origin[i]);
        }
        QuantizedVector residual = QuantizedVector.quantizeDifference(vector, centroid);
        long offset = row * rowBytes;
        rows.set(JAVA_FLOAT_UNALIGNED, offset, (float) bias);
        rows.set(JAVA_FLOAT_UNALIGNED, offset + SCALE_OFFSET, residual.scale());
        rows.set(JAVA_FLOAT_UNALIGNED, offset + NORM_OFFSET, residual.norm());
        rows.set(JAVA_FLOAT_UNALIGNED, offset + ERROR_OFFSET, residual.error());
        MemorySegment.copy(residual.codes(), 0, rows, JAVA_BYTE, offset + CODES_OFFSET, dimension);
        minResidualNorms[partition] = Math.min(minResidualNorms[partition], residual.norm());
        maxResidualNorms[partition] = Math.max(maxResidualNorms[partition], residual.norm());
    }

    private long getCentroidOffset(int partition) {
        return (long) partition * dimension * Float.BYTES;
    }

    public int getPartitionCount() {
        return centroidNorms.length;
    }

    /** {@link #getPartitionCount} as {@code partition} gives the row count. */
    public int getStartRow(int partition) {
        return startRows[partition];
    }

    public int getDocId(int row) {
        return docIdsByRow.getAtIndex(JAVA_INT, row);
    }

    /** Returns -1 if the document has no vector. */
    public int findRow(int docId) {
        return rowsByDocId.getAtIndex(JAVA_INT, docId);
    }

    /** Bounds the similarities of partitions and rows to one query. Not thread-safe. */
    public final class QueryBounds {
        private final QuantizedVector query;
        private final float[] centroidSimilarities = new float[getPartitionCount()];
        private final byte[] codes = new byte[dimension];
        private final double probableCosine = Math.min(1, DEVIATION_COUNT / Math.sqrt(dimension));

        public QueryBounds(float[] queryVector) {
            query = QuantizedVector.quantizeDifference(queryVector, origin);
            float[] centroid = new float[dimension];
            for (int partition = 0; partition < centroidSimilarities.length; partition++) {
                MemorySegment.copy(centroids, JAVA_FLOAT, getCentroidOffset(partition), centroid, 0, dimension);
                centroidSimilarities[partition] = VectorReader.computeSimilarity(innerProduct, queryVector, centroid);
            }
        }

        public float getCentroidSimilarity(int partition) {
            return centroidSimilarities[partition];
        }

        /** Returns a similarity that no vector of {@code partition}, which is not empty, exceeds. */
        public double computeCertainBound(int partition) {
            return computeBound(partition, 1);
        }

        /** The same if the directions of the residuals are independent of the query. Up to 16 dimensions, it is certain. */
        public double computeProbableBound(int partition) {
            return computeBound(partition, probableCosine);
        }

        private double computeBound(int partition, double maxCosine) {
            double similarity = (double) centroidSimilarities[partition] + computeRoundingError(partition);
            if (innerProduct) {
                return similarity + maxCosine * query.norm() * maxResidualNorms[partition];
            }
            double projection = maxCosine * Math.sqrt(-2.0 * centroidSimilarities[partition]);
            double norm = Math.clamp(projection, minResidualNorms[partition], maxResidualNorms[partition]);
            return similarity + norm * (projection - norm / 2);
        }

        private float computeRoundingError(int partition) {
            float norm = maxResidualNorms[partition];
            return ROUNDING_MARGIN
                    * (innerProduct
                            ? query.norm() * (centroidNorms[partition] + norm)
                            : norm * norm - 2 * centroidSimilarities[partition]);
        }

        /**
         * Computes certain bounds of the similarities of the first {@code count} {@code rowIndexes}, which lie in {@code partition}. By the
         * Cauchy-Schwarz inequality, the rounding of each factor changes a product by at most its error times the other factor's norm.
         */
        public void computeRowBounds(
                int partition, int[] rowIndexes, int count, float[] lowerBounds, float[] upperBounds) {
            float roundingError = computeRoundingError(partition);
            float errorPerNorm = query.error() + ROUNDING_MARGIN * query.norm();
            float codesNorm = query.norm() + query.error();
            for (int i = 0; i < count; i++) {
                long offset = rowIndexes[i] * rowBytes;
                MemorySegment.copy(rows, JAVA_BYTE, offset + CODES_OFFSET, codes, 0, dimension);
                double product = (double) query.scale()
                        * rows.get(JAVA_FLOAT_UNALIGNED, offset + SCALE_OFFSET)
                        * VectorUtil.dotProduct(query.codes(), codes);
                float estimate =
                        centroidSimilarities[partition] + rows.get(JAVA_FLOAT_UNALIGNED, offset) + (float) product;
                float error = roundingError
                        + errorPerNorm * rows.get(JAVA_FLOAT_UNALIGNED, offset + NORM_OFFSET)
                        + codesNorm * rows.get(JAVA_FLOAT_UNALIGNED, offset + ERROR_OFFSET);
                lowerBounds[i] = estimate - error;
                upperBounds[i] = estimate + error;
            }
        }
    }
}
