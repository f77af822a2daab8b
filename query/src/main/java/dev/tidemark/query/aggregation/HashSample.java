package dev.tidemark.query.aggregation;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.LongHashSet;

/** The lowest distinct hashes of a set of values. Not thread-safe. */
public final class HashSample {
    private final int sampleSize;
    private final LongHashSet hashes = new LongHashSet();
    private long maxHash = Long.MAX_VALUE;

    public HashSample(int sampleSize) {
        this.sampleSize = sampleSize;
    }

    /** Returns whether the sample is now larger than ever before. */
    public boolean addHash(long hash) {
        if (hash > maxHash || !hashes.add(hash)) {
            return false;
        }
        if (hashes.size() > sampleSize + sampleSize / 4) {
            long[] lowest = listHashes();
            maxHash = lowest[sampleSize - 1];
            hashes.clear();
            hashes.addAll(lowest);
        }
        return maxHash == Long.MAX_VALUE;
    }

    public long[] listHashes() {
        long[] sorted = hashes.toArray();
        Arrays.sort(sorted);
        return Arrays.copyOf(sorted, Math.min(sorted.length, sampleSize));
    }

    long estimateCount() {
        return hashes.size() < sampleSize
                ? hashes.size()
                : Math.max(
                        sampleSize,
                        Math.round((sampleSize - 1) * 0x1p64 / ((double) listHashes()[sampleSize - 1] + 0x1p63)));
    }
}
