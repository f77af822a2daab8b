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

    /** Returns the first slot whose key is at least {@code key}. Ordinals have few gaps, which leaves a short binary search. */
    int findStartSlot(int key) {
        int low = Math.clamp((long) key - gapCount, 0, groupCount);
        for (int high = Math.min(key, groupCount); low < high; ) {
            int middle = (low + high) >>> 1;
            if (SortedKeys.decodeCode(entries.getValue(middle)) < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == groupCount ? slotCount : SortedKeys.decodeDocId(entries.getValue(low));
    }
}
