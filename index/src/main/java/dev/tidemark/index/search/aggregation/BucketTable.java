package dev.tidemark.index.search.aggregation;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/**
 * Assigns consecutive ordinals to the buckets of one aggregation. A bucket is a key within a parent bucket. Small keys of parent 0, such as
 * the numbers of terms, index an array. An array indexed by parent and key holds the others within its bounds, once the lookups have
 * paid for it, and a hash table holds the rest. Not thread-safe.
 */
final class BucketTable {
    /** Allocating this many array elements costs less than one hash lookup. */
    private static final int DENSE_ELEMENTS_PER_LOOKUP = 24;

    /** With {@link #DENSE_ELEMENTS_PER_BUCKET}, bounds the array's length by the number of buckets. */
    private static final int DENSE_BASE_LENGTH = 1 << 14;

    private static final int DENSE_ELEMENTS_PER_BUCKET = 32;

    private static final int SMALL_KEY_COUNT = 1 << 14;

    int[] parents = new int[16];
    long[] keys = new long[16];
    int bucketCount;

    /** Open addressing. Here and in the arrays of ordinals, an element is one more than an ordinal, or 0. */
    private int[] hashSlots = new int[32];

    private int hashedCount;
    private int[] smallKeyOrdinals = new int[16];
    private int[] denseOrdinals = new int[0];
    private long denseMinKey;
    private int denseKeyCount;
    private int denseParentCount;

    /** The lookups outside the bounds of {@link #denseOrdinals} since it was built. */
    private long uncoveredLookupCount;

    private long minKey = Long.MAX_VALUE;
    private long maxKey = Long.MIN_VALUE;
    private int parentCount;

    /** Finds or adds the bucket of each of the first {@code count} keys. Null {@code blockParents} are all 0. */
    void assignOrdinals(int @Nullable [] blockParents, long[] blockKeys, int count, int[] ordinals) {
        if (blockParents == null && tryAssignSmallKeys(blockKeys, count, ordinals)) {
            return;
        }
        int[] dense = denseOrdinals;
        long firstKey = denseMinKey;
        int keyCount = denseKeyCount;
        int coveredParentCount = denseParentCount;
        int uncoveredCount = 0;
        int signs = 0;
        for (int i = 0; i < count; i++) {
            int parent = blockParents == null ? 0 : blockParents[i];
            long offset = blockKeys[i] - firstKey;
            int ordinal = -1;
            if (Long.compareUnsigned(offset, keyCount) < 0 && parent < coveredParentCount) {
                ordinal = dense[parent * keyCount + (int) offset] - 1;
            } else {
                uncoveredCount++;
            }
            ordinals[i] = ordinal;
            signs |= ordinal;
        }
        if (signs < 0) {
            assignRemainingOrdinals(blockParents, blockKeys, count, ordinals);
            uncoveredLookupCount += uncoveredCount;
            maybeBuildDenseArray();
        }
    }

    /** Makes room for {@code count} buckets in all, at once instead of in steps. */
    void reserveBuckets(int count) {
        if (count >= keys.length) {
            parents = Arrays.copyOf(parents, count + count / 4 + 1);
            keys = Arrays.copyOf(keys, parents.length);
        }
    }

    /** Returns false, and has no effect, unless all keys are small. */
    private boolean tryAssignSmallKeys(long[] blockKeys, int count, int[] ordinals) {
        long keyBits = 0;
        for (int i = 0; i < count; i++) {
            keyBits |= blockKeys[i];
        }
        if (!isSmallKey(0, keyBits)) {
            return false;
        }
        int[] table = growSmallKeys((int) keyBits);
        for (int i = 0; i < count; i++) {
            int key = (int) blockKeys[i];
            if (table[key] == 0) {
                table[key] = addBucket(0, key) + 1;
            }
            ordinals[i] = table[key] - 1;
        }
        return true;
    }

    private static boolean isSmallKey(int parent, long key) {
        return parent == 0 && key >= 0 && key < SMALL_KEY_COUNT;
    }

    private int[] growSmallKeys(int key) {
        if (key >= smallKeyOrdinals.length) {
            smallKeyOrdinals = Arrays.copyOf(smallKeyOrdinals, 2 * Integer.highestOneBit(key));
        }
        return smallKeyOrdinals;
    }

    private void assignRemainingOrdinals(int @Nullable [] blockParents, long[] blockKeys, int count, int[] ordinals) {
        for (int i = 0; i < count; i++) {
            if (ordinals[i] < 0) {
                int parent = blockParents == null ? 0 : blockParents[i];
                ordinals[i] = assignOrdinal(parent, blockKeys[i]);
            }
        }
    }

    private int assignOrdinal(int parent, long key) {
        boolean small = isSmallKey(parent, key);
        int denseIndex = small ? -1 : findDenseIndex(parent, key);
        if (denseIndex >= 0) {
            return denseOrdinals[denseIndex] == 0 ? addBucket(parent, key) : denseOrdinals[denseIndex] - 1;
        }
        int[] table = small ? growSmallKeys((int) key) : hashSlots;
        int slot = small ? (int) key : findSlot(parent, key);
        if (table[slot] == 0) {
            table[slot] = addBucket(parent, key) + 1;
            if (!small && ++hashedCount == hashSlots.length / 2) {
                growHashTable();
            }
        }
        return table[slot] - 1;
    }

    private void growHashTable() {
        hashSlots = new int[hashSlots.length * (hashedCount < 1 << 16 ? 4 : 2)];
        for (int i = 0; i < bucketCount; i++) {
            if (!isSmallKey(parents[i], keys[i]) && findDenseIndex(parents[i], keys[i]) < 0) {
                hashSlots[findSlot(parents[i], keys[i])] = i + 1;
            }
        }
    }

    /** Returns -1 if there is no such bucket. */
    int findOrdinal(int parent, long key) {
        if (isSmallKey(parent, key)) {
            return key < smallKeyOrdinals.length ? smallKeyOrdinals[(int) key] - 1 : -1;
        }
        int denseIndex = findDenseIndex(parent, key);
        return (denseIndex < 0 ? hashSlots[findSlot(parent, key)] : denseOrdinals[denseIndex]) - 1;
    }

    boolean hasOnlyParentZero() {
        return parentCount <= 1;
    }

    private int findSlot(int parent, long key) {
        int mask = hashSlots.length - 1;
        int slot = BitMixer.mixPhi(key + parent * 0xC2B2AE3D27D4EB4FL + (key >>> 32)) & mask;
        while (hashSlots[slot] != 0 && (keys[hashSlots[slot] - 1] != key || parents[hashSlots[slot] - 1] != parent)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private int addBucket(int parent, long key) {
        int ordinal = bucketCount++;
        parents[ordinal] = parent;
        keys[ordinal] = key;

        minKey = Math.min(minKey, key);
        maxKey = Math.max(maxKey, key);
        parentCount = Math.max(parentCount, parent + 1);
        setDenseOrdinal(ordinal);
        if (bucketCount == keys.length) {
            int capacity = bucketCount * (bucketCount < 1 << 10 ? 4 : 2);
            parents = Arrays.copyOf(parents, capacity);
            keys = Arrays.copyOf(keys, capacity);
        }
        return ordinal;
    }

    private void setDenseOrdinal(int ordinal) {
        int denseIndex = findDenseIndex(parents[ordinal], keys[ordinal]);
        if (denseIndex >= 0) {
            denseOrdinals[denseIndex] = ordinal + 1;
        }
    }

    /** Returns -1 outside the bounds of {@link #denseOrdinals}. */
    private int findDenseIndex(int parent, long key) {
        long offset = key - denseMinKey;
        return Long.compareUnsigned(offset, denseKeyCount) < 0 && parent >= 0 && parent < denseParentCount
                ? parent * denseKeyCount + (int) offset
                : -1;
    }

    private void maybeBuildDenseArray() {
        long keyCount = maxKey - minKey + 1;
        long maxLength = Math.min(
                uncoveredLookupCount * DENSE_ELEMENTS_PER_LOOKUP,
                Math.min(DENSE_BASE_LENGTH + (long) bucketCount * DENSE_ELEMENTS_PER_BUCKET, 1 << 28));
        if (keyCount > 0 && keyCount <= maxLength / parentCount) {
            denseMinKey = minKey;
            denseKeyCount = (int) keyCount;
            denseParentCount = parentCount;
            denseOrdinals = new int[denseKeyCount * parentCount];
            uncoveredLookupCount = 0;
            hashSlots = new int[32];
            hashedCount = 0;
            for (int ordinal = 0; ordinal < bucketCount; ordinal++) {
                setDenseOrdinal(ordinal);
            }
        }
    }
}
