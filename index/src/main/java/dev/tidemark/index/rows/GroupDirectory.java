package dev.tidemark.index.rows;

import java.lang.foreign.SegmentAllocator;
import java.util.BitSet;

/** The distinct keys of a {@link GroupedCopy}, each with its first slot. Immutable. */
final class GroupDirectory {
    /** Ascending, and encoded like the keys of {@link SortedKeys}, with the slot as the doc id. */
    private final NativeArray entries;

    private final int groupCount;
    private final int slotCount;

    /** The number of keys below the highest that no row has. */
    private final int gapCount;

    GroupDirectory(SortedKeys keys, SegmentAllocator allocator) {
        slotCount = keys.getCount();
        BitSet startSlots = new BitSet(slotCount);
        long lastKey = -1;
        for (int slot = 0; slot < slotCount; slot++) {
            long key = SortedKeys.decodeCode(keys.getKey(slot));
            if (key != lastKey) {
                startSlots.set(slot);
                lastKey = key;
            }
        }
        groupCount = startSlots.cardinality();
        gapCount = (int) (lastKey + 1 - groupCount);
        entries = new NativeArray(groupCount, Long.BYTES, allocator);
        for (int position = 0, slot = 0; position < groupCount; position++, slot = startSlots.nextSetBit(slot + 1)) {
            entries.setValue(position, SortedKeys.encodeKey(SortedKeys.decodeCode(keys.getKey(slot)), slot));
        }
    }

    /**
     * Replaces each of {@code keys} with the first slot whose key is at least that. The binary searches advance together, so
     * that their cache misses overlap. Ordinals have few gaps, which leaves them few steps.
     */
    void findStartSlots(int[] keys) {
        int[] positions = new int[keys.length];
        int rangeLength = Math.min(gapCount, groupCount);
        for (int i = 0; i < keys.length; i++) {
            positions[i] = Math.clamp((long) keys[i] - gapCount, 0, groupCount - rangeLength);
        }
        for (int length = rangeLength + 1; length > 1; length -= length >> 1) {
            int half = length >> 1;
            for (int i = 0; i < keys.length; i++) {
                long difference = SortedKeys.decodeCode(entries.getValue(positions[i] + half - 1)) - keys[i];
                positions[i] += half & (int) (difference >> (Long.SIZE - 1));
            }
        }
        for (int i = 0; i < keys.length; i++) {
            keys[i] = positions[i] == groupCount ? slotCount : SortedKeys.decodeDocId(entries.getValue(positions[i]));
        }
    }
}
