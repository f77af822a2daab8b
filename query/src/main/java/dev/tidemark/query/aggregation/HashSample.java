package dev.tidemark.query.aggregation;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.IntroSelector;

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

    /** Returns the sample in no order, except that a full one ends with its highest hash. */
    public long[] listHashes() {
        long[] values = hashes.toArray();
        if (sampleSize > 0 && values.length >= sampleSize) {
            new HashSelector(values).select(0, values.length, sampleSize - 1);
        }
        return Arrays.copyOf(values, Math.min(values.length, sampleSize));
    }

    private static final class HashSelector extends IntroSelector {
        private final long[] values;
        private long pivot;

        HashSelector(long[] values) {
            this.values = values;
        }

        @Override
        protected void setPivot(int index) {
            pivot = values[index];
        }

        @Override
        protected int comparePivot(int index) {
            return Long.compare(pivot, values[index]);
        }

        @Override
        protected void swap(int first, int second) {
            long value = values[first];
            values[first] = values[second];
            values[second] = value;
        }
    }

    long estimateCount() {
        return hashes.size() < sampleSize
                ? hashes.size()
                : Math.max(
                        sampleSize,
                        Math.round((sampleSize - 1) * 0x1p64 / ((double) listHashes()[sampleSize - 1] + 0x1p63)));
    }
}
