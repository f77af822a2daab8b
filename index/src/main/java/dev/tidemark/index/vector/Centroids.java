package dev.tidemark.index.vector;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.lucene.util.VectorUtil;

/** The k-means centroids of a segment's vectors, on the heap, for the duration of a build. Not thread-safe. */
final class Centroids {
    /** A centroid's element, and its sum during an iteration. */
    static final int HEAP_BYTES_PER_ELEMENT = Float.BYTES + Double.BYTES;

    private static final int ITERATION_COUNT = 4;
    private static final int SAMPLES_PER_CENTROID = 32;

    private final float[][] centroids;

    /** Trains about {@code centroidCount} centroids on samples of the {@code vectorCount} vectors of {@code source}. */
    Centroids(VectorSource source, int vectorCount, int centroidCount) throws IOException {
        SplittableRandom random = new SplittableRandom(0);
        List<float[]> seeds = new ArrayList<>();
        int seedStride = Math.ceilDiv(vectorCount, centroidCount);
        source.visitSample(seedStride, random, (_, vector) -> seeds.add(vector.clone()));
        centroids = seeds.toArray(float[][]::new);
        for (int i = 0; i < ITERATION_COUNT; i++) {
            moveToMeans(source, Math.ceilDiv(seedStride, SAMPLES_PER_CENTROID), random);
        }
    }

    private void moveToMeans(VectorSource source, int stride, SplittableRandom random) throws IOException {
        double[][] sums = new double[centroids.length][centroids[0].length];
        int[] counts = new int[centroids.length];
        source.visitSample(stride, random, (_, vector) -> {
            int nearest = findNearest(vector);
            double[] sum = sums[nearest];
            for (int i = 0; i < vector.length; i++) {
                sum[i] += vector[i];
            }
            counts[nearest]++;
        });
        for (int index = 0; index < centroids.length; index++) {
            for (int i = 0; counts[index] > 0 && i < sums[index].length; i++) {
                centroids[index][i] = (float) (sums[index][i] / counts[index]);
            }
        }
    }

    int getCount() {
        return centroids.length;
    }

    float[] getCentroid(int index) {
        return centroids[index];
    }

    /** Returns the index of the centroid with the least Euclidean distance. */
    int findNearest(float[] vector) {
        int nearest = 0;
        float minDistance = Float.POSITIVE_INFINITY;
        for (int index = 0; index < centroids.length; index++) {
            float distance = VectorUtil.squareDistance(vector, centroids[index]);
            if (distance < minDistance) {
                minDistance = distance;
                nearest = index;
            }
        }
        return nearest;
    }

    /** Returns the median of each dimension, which outliers do not move. */
    float[] computeMedian() {
        float[] median = new float[centroids[0].length];
        float[] elements = new float[centroids.length];
        for (int i = 0; i < median.length; i++) {
            for (int index = 0; index < centroids.length; index++) {
                elements[index] = centroids[index][i];
            }
            Arrays.sort(elements);
            median[i] = elements[elements.length / 2];
        }
        return median;
    }
}
