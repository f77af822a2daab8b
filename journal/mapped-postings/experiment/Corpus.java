package dev.tidemark.index.postings;

import java.io.*;
import java.nio.file.*;
import java.time.Instant;
import java.util.*;

/**
 * One segment in date order, in which every eighth listing also has a deleted version. It has lists only for the sampled
 * words. A family is one file of lists: one per field, then one of combined lists, then one of brands.
 */
final class Corpus implements Serializable {
    static final long ORIGIN_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    static final int DELETED_CONDITION = 7;
    private static final long serialVersionUID = 1;

    int maxDoc;
    int liveCount;
    int fieldCount;
    List<TextSearch> searches;
    Map<String, Integer> wordNumbers = new HashMap<>();
    int[] listingIds;
    long[] createdMillis;
    long[] rows;
    long[] liveWords;
    float[][] inverseNorms;
    byte[][][] headers;
    int[][] liveFrequencies;

    /** A combined list stores an index of this table as its frequency. An element has an impact of 16 bits per field. */
    long[] impactTuples;

    /** The reference's results, with all fields and with the last field alone. */
    List<String> expectedPages;

    List<String> expectedSingleFieldPages;

    static Corpus loadCorpus(Path directory) throws Exception {
        try (ObjectInputStream input = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(directory.resolve("corpus")), 1 << 20))) {
            return (Corpus) input.readObject();
        }
    }

    static long encodeRow(int price, int brand, int condition, int seller) {
        return price | (long) brand << 18 | (long) condition << 31 | (long) seller << 34;
    }

    static int decodePrice(long row) {
        return (int) row & 0x3FFFF;
    }

    static int decodeBrand(long row) {
        return (int) (row >>> 18) & 0x1FFF;
    }

    static int decodeCondition(long row) {
        return (int) (row >>> 31) & 7;
    }

    static int decodeSeller(long row) {
        return (int) (row >>> 34);
    }

    /** Returns the word's weight in each field, rounded as the product's planner does. */
    float[] computeWeights(TextSearch search, int word, int firstField) {
        int maxFrequency = 0;
        for (int field = firstField; field < fieldCount; field++) {
            maxFrequency = Math.max(maxFrequency, liveFrequencies[field][word]);
        }
        float[] weights = new float[fieldCount];
        for (int field = firstField; field < fieldCount; field++) {
            int frequency = liveFrequencies[field][word];
            float idf = computeIdf(frequency);
            float boost = field == 0 ? 3 : 1;
            weights[field] = search.crossFields ? boost * computeIdf(maxFrequency + (frequency < maxFrequency ? 1 : 0)) / idf * idf : boost * idf;
        }
        return weights;
    }

    private float computeIdf(int frequency) {
        return (float) Math.log(1 + (liveCount - frequency + 0.5) / (frequency + 0.5));
    }

    float computeFactor(int field, int impact) {
        return (impact >>> 8) * inverseNorms[field][impact & 0xFF];
    }

    static float computeScore(float weight, float factor) {
        return weight - weight / (1 + factor);
    }

    double computeDecay(int docId) {
        double distance = (createdMillis[docId] - ORIGIN_MILLIS) / (90 * 86400e3);
        return Math.exp(Math.log(0.5) * distance * distance);
    }

    float applyFunctions(int docId, float score) {
        return (float) (score * (computeDecay(docId) * (decodeCondition(rows[docId]) == 0 ? 1.5 : 1) * Math.log10(1 + decodePrice(rows[docId]))));
    }

    /** A better hit has a higher key. */
    static long encodeHit(float score, int docId) {
        return (long) Float.floatToRawIntBits(score) << 32 | (Integer.MAX_VALUE - docId);
    }

    /** Returns the count, the listing ids, a semicolon, and a hash of the scores. */
    String formatPage(int matchCount, long[] hits) {
        long[] page = Arrays.stream(hits).map(hit -> -hit).sorted().limit(TextSearch.PAGE_SIZE).map(hit -> -hit).toArray();
        return Math.min(TextSearch.COUNT_LIMIT, matchCount) + " "
                + Arrays.stream(page).mapToObj(hit -> listingIds[Integer.MAX_VALUE - (int) hit]).toList() + ";" + Arrays.hashCode(page);
    }
}
