package dev.tidemark.index.search.cache;

import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.util.SmallFloat;

/**
 * BM25 for one average field length, in two steps, of which the first does not depend on the query. The operations round
 * as those of Lucene's {@code BM25Similarity} do. Immutable.
 */
public final class LengthNormalization {
    private static final BM25Similarity PARAMETERS = new BM25Similarity();

    private final float averageLength;
    private final float[] inversesByNorm = new float[256];

    LengthNormalization(long tokenCount, long docCount) {
        averageLength = (float) (tokenCount / (double) docCount);
        float lengthWeight = PARAMETERS.getB();
        for (int norm = 0; norm < inversesByNorm.length; norm++) {
            float length = (float) SmallFloat.byte4ToInt((byte) norm);
            inversesByNorm[norm] =
                    1 / (PARAMETERS.getK1() * (1 - lengthWeight + lengthWeight * length / averageLength));
        }
    }

    /** The score never falls as {@code factor} rises, and is 0 for a factor of 0. */
    public static float computeScore(float weight, float factor) {
        return weight - weight / (1 + factor);
    }

    /** Returns the term frequency, normalized by the length that the low byte of {@code norm} encodes. */
    public float computeFactor(int frequency, int norm) {
        return (float) frequency * inversesByNorm[norm & 0xFF];
    }

    float getAverageLength() {
        return averageLength;
    }
}
