package dev.tidemark.index.search.execution;

import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.search.cache.LengthNormalization;

/**
 * BM25 for one term in one shard. An impact is a frequency above a norm byte, and the impact 0 scores 0.
 *
 * @param value the boost times the inverse document frequency
 */
record TermWeight(float value, LengthNormalization normalization) {
    float computeScore(int impact) {
        return LengthNormalization.computeScore(value, computeFactor(impact));
    }

    void computeScores(int[] impacts, int count, float[] scores) {
        for (int i = 0; i < count; i++) {
            scores[i] = computeFactor(impacts[i]);
        }
        // A loop of its own, which the compiler vectorizes.
        for (int i = 0; i < count; i++) {
            scores[i] = LengthNormalization.computeScore(value, scores[i]);
        }
    }

    private float computeFactor(int impact) {
        return normalization.computeFactor(MappedPostings.decodeFrequency(impact), impact);
    }
}
