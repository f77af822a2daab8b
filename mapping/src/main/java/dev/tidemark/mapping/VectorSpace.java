package dev.tidemark.mapping;

/** The {@code space_type} of a vector field. */
public enum VectorSpace {
    L2,
    COSINESIMIL,
    INNERPRODUCT;

    /** Returns OpenSearch's score. The sums have a fixed order, unlike those of Lucene's SIMD functions, so every node gets the same float. */
    public float computeScore(float[] query, float[] vector) {
        double dotProduct = 0;
        double squareDistance = 0;
        double querySquareNorm = 0;
        double squareNorm = 0;
        for (int i = 0; i < query.length; i++) {
            double left = query[i];
            double right = vector[i];
            dotProduct += left * right;
            squareDistance += (left - right) * (left - right);
            querySquareNorm += left * left;
            squareNorm += right * right;
        }
        return (float)
                switch (this) {
                    case L2 -> 1 / (1 + squareDistance);
                    case COSINESIMIL -> Math.max(0, (1 + dotProduct / Math.sqrt(querySquareNorm * squareNorm)) / 2);
                    case INNERPRODUCT -> dotProduct >= 0 ? 1 + dotProduct : 1 / (1 - dotProduct);
                };
    }

    /** Scales {@code vector} to length 1 if this space ignores lengths. */
    void normalizeVector(float[] vector, double norm) {
        for (int i = 0; this == COSINESIMIL && i < vector.length; i++) {
            vector[i] = (float) (vector[i] / norm);
        }
    }
}
