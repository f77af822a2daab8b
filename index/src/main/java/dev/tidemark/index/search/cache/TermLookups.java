package dev.tidemark.index.search.cache;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Looks terms up in many {@link CachedPostings} at once. Each lookup is a chain of cache misses, so short loops first
 * load each link of all chains, whose misses then overlap. Immutable.
 */
public final class TermLookups {
    /** Only for lookups. Through its own segment, each would first miss the cache on three more objects. */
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

    /**
     * Looks {@code keys[i]} up in each {@code fields[i]} that is not null. A <i>location</i> is the offset of a term's
     * first posting above its document frequency, or 0 for an absent term.
     */
    public long[] findLocations(TermKey[] keys) {
        long[] locations = new long[fields.length];
        int[] keyOffsets = new int[fields.length];
        for (int i = 0; i < keyOffsets.length; i++) {
            if (slotCounts[i] > 0) {
                keyOffsets[i] = (int) readSlot(i, CachedPostings.selectFirstSlot(keys[i].hash, slotCounts[i]));
            }
        }
        for (int i = 0; i < keyOffsets.length; i++) {
            keyOffsets[i] = keyOffsets[i] == 0 ? 0 : findOffsetByHash(i, keys[i].hash);
        }
        for (int i = 0; i < keyOffsets.length; i++) {
            for (int word = 0; keyOffsets[i] != 0 && word < PADDING_WORDS; word += CACHE_LINE_BYTES / Integer.BYTES) {
                locations[i] += readWord(i, keyOffsets[i] + word);
            }
        }
        for (int i = 0; i < keyOffsets.length; i++) {
            locations[i] = keyOffsets[i] == 0 ? 0 : readLocation(i, keyOffsets[i], keys[i]);
        }
        return locations;
    }

    /** {@code location} is a result of {@link #findLocations} other than 0. */
    public PostingList openList(int index, long location) {
        return new PostingList(Objects.requireNonNull(fields[index]), (int) (location >> Integer.SIZE), (int) location);
    }

    /** The entry at {@code candidateOffset} has the hash of {@code key}, but may be that of another term. */
    private long readLocation(int index, int candidateOffset, TermKey key) {
        int keyOffset = candidateOffset;
        for (int i = 0; i < key.words.length; i++) {
            if (readWord(index, candidateOffset + i) != key.words[i]) {
                keyOffset = Objects.requireNonNull(fields[index]).findKeyOffset(key);
                break;
            }
        }
        int start = keyOffset + key.words.length + CachedPostings.HEADER_WORDS;
        return keyOffset == 0 ? 0 : ((long) start << Integer.SIZE) | readWord(index, start - 1);
    }

    /** Returns the offset of the first entry with {@code hash}, or 0. */
    private int findOffsetByHash(int index, int hash) {
        int slotCount = slotCounts[index];
        for (int slot = CachedPostings.selectFirstSlot(hash, slotCount);
                ;
                slot = CachedPostings.selectNextSlot(slot, slotCount)) {
            long content = readSlot(index, slot);
            if (content == 0 || (int) (content >> Integer.SIZE) == hash) {
                return (int) content;
            }
        }
    }

    private int readWord(int index, int offset) {
        return ALL_MEMORY.get(ValueLayout.JAVA_INT_UNALIGNED, addresses[index] + (long) offset * Integer.BYTES);
    }

    private long readSlot(int index, int slot) {
        return ALL_MEMORY.get(ValueLayout.JAVA_LONG_UNALIGNED, addresses[index] + (long) slot * Long.BYTES);
    }
}
