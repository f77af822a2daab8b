package dev.tidemark.index.search.cache;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Looks terms up in many {@link CachedPostings} at once. Each lookup is a chain of cache misses, so short loops first
 * load each link of all chains, whose misses then overlap. Immutable.
 */
public final class TermLookups {
    /** Only for those loads. Through its own segment, each would first miss the cache on three more objects. */
    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final int CACHE_LINE_BYTES = 64;

    /** The processor prefetches a longer list by itself. */
    private static final int LOADED_LINES_PER_TERM = 4;

    /** A copy must extend this far past the start of its last entry. */
    static final int PADDING_WORDS = LOADED_LINES_PER_TERM * CACHE_LINE_BYTES / Integer.BYTES;

    private final @Nullable CachedPostings[] fields;
    private final long[] addresses;

    /** 0 for a field that is null. */
    private final int[] slotCounts;

    /** The result may be used only under a {@link CopyLeases.Lease} that was opened before any of {@code fields} was dropped. */
    public TermLookups(@Nullable CachedPostings[] fields) {
        this.fields = fields;
        addresses = new long[fields.length];
        slotCounts = new int[fields.length];
        for (int i = 0; i < fields.length; i++) {
            CachedPostings field = fields[i];
            if (field != null) {
                addresses[i] = field.memory.address();
                slotCounts[i] = CachedPostings.countSlots(field.termCount);
            }
        }
    }

    boolean hasField(int index) {
        return slotCounts[index] > 0;
    }

    /** Looks {@code keys[i]} up in each {@code fields[i]} that is not null. */
    public @Nullable PostingList[] findTerms(TermKey[] keys) {
        int[] loaded = new int[fields.length];
        for (int i = 0; i < loaded.length; i++) {
            if (slotCounts[i] > 0) {
                int slot = CachedPostings.selectFirstSlot(keys[i].hash, slotCounts[i]);
                loaded[i] = (int) readLong(addresses[i] + (long) slot * Long.BYTES);
            }
        }
        for (int i = 0; i < loaded.length; i++) {
            loaded[i] = loaded[i] == 0 ? 0 : findOffsetByHash(i, keys[i].hash);
        }
        int[] sums = new int[fields.length];
        for (int line = 0; line < LOADED_LINES_PER_TERM; line++) {
            for (int i = 0; i < loaded.length; i++) {
                if (loaded[i] != 0) {
                    sums[i] += (int)
                            readLong(addresses[i] + (long) loaded[i] * Integer.BYTES + (long) line * CACHE_LINE_BYTES);
                }
            }
        }
        @Nullable PostingList[] lists = new PostingList[fields.length];
        for (int i = 0; i < fields.length; i++) {
            CachedPostings field = fields[i];
            if (field != null && loaded[i] != 0) {
                lists[i] = field.findTerm(keys[i]);
            }
        }
        return lists;
    }

    /** Returns the offset of the first entry with {@code hash}, or 0. */
    private int findOffsetByHash(int index, int hash) {
        int slotCount = slotCounts[index];
        for (int slot = CachedPostings.selectFirstSlot(hash, slotCount);
                ;
                slot = CachedPostings.selectNextSlot(slot, slotCount)) {
            long content = readLong(addresses[index] + (long) slot * Long.BYTES);
            if (content == 0 || (int) (content >> Integer.SIZE) == hash) {
                return (int) content;
            }
        }
    }

    private static long readLong(long address) {
        return ALL_MEMORY.get(ValueLayout.JAVA_LONG_UNALIGNED, address);
    }
}
