package dev.tidemark.index.memory;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Numbers distinct terms from 0 in the order of their arrival. One thread adds terms while others read views. */
final class TermTable {
    static final int ABSENT = -1;

    /** A term up to this length is stored in its slot, so its lookup is one cache miss. */
    private static final int MAX_INLINE_BYTES = Long.BYTES + 3;

    private static final int LENGTH_SHIFT = 3 * Byte.SIZE;

    /**
     * Slots of this length, 32 MiB, fill to 31/32, and so hold the 2,000,000 terms of the largest document. Doubling them takes 96 MiB
     * in two contiguous ranges, which a small heap may lack.
     */
    private static final int DENSE_SLOTS_LENGTH = 1 << 22;

    private final ArrayAllocator allocator;

    /** The longest sorted list of term ids that any view has computed. */
    private final AtomicReference<int[]> sharedSortedIds = new AtomicReference<>(new int[0]);

    /**
     * Open addressing, normally at most two thirds full, with two longs per slot: a term's {@linkplain #encodeHead head}, and its id plus 1
     * above its {@linkplain #encodeTail tail}.
     */
    private long[] slots = new long[16];

    private int[] offsets = new int[1];
    private byte[] bytes = new byte[1];
    private int termCount;

    TermTable(ArrayAllocator allocator) {
        this.allocator = allocator;
    }

    int getTermCount() {
        return termCount;
    }

    /** Points {@code result} at the term, and returns it. */
    BytesRef getTerm(int termId, BytesRef result) {
        result.bytes = bytes;
        result.offset = offsets[termId];
        result.length = offsets[termId + 1] - result.offset;
        return result;
    }

    int findTermId(BytesRef term) {
        return createView().findTermId(term);
    }

    /** Returns the id of {@code term}, which equals the previous term count if the term is new. */
    int addTerm(BytesRef term) {
        return addTerm(term, encodeHead(term), encodeTail(term));
    }

    /** Sets the term ids of {@code batch}. */
    void addTerms(TokenBatch batch) {
        for (int token = 0; token < batch.count; token++) {
            BytesRef term = batch.getTerm(token);
            batch.heads[token] = encodeHead(term);
            batch.tails[token] = encodeTail(term);
        }
        // This loop has no branch, so the processor overlaps its cache misses.
        for (int token = 0; token < batch.count; token++) {
            batch.termIds[token] = (int) slots[computeHomeSlot(slots, batch.heads[token], batch.tails[token]) + 1];
        }
        for (int token = 0; token < batch.count; token++) {
            batch.termIds[token] = addTerm(batch.getTerm(token), batch.heads[token], batch.tails[token]);
        }
    }

    private int addTerm(BytesRef term, long head, int tail) {
        int slot = findSlot(slots, offsets, bytes, termCount, term, head, tail);
        if (slots[slot + 1] != 0) {
            return decodeTermId(slots[slot + 1]);
        }
        int offset = offsets[termCount];
        offsets = allocator.ensureLength(offsets, termCount + 2);
        bytes = allocator.ensureLength(bytes, offset + term.length);
        System.arraycopy(term.bytes, term.offset, bytes, offset, term.length);
        offsets[++termCount] = offset + term.length;
        slots[slot] = head;
        slots[slot + 1] = ((long) termCount << Integer.SIZE) | tail;
        if (slots.length == DENSE_SLOTS_LENGTH
                ? termCount > DENSE_SLOTS_LENGTH / 64 * 31
                : termCount * 3L > slots.length) {
            growSlots();
        }
        return termCount - 1;
    }

    View createView() {
        return new View(slots, offsets, bytes, termCount, sharedSortedIds);
    }

    private void growSlots() {
        allocator.addBytes((long) slots.length * Long.BYTES);
        long[] grown = new long[slots.length * 2];
        for (int oldSlot = 0; oldSlot < slots.length; oldSlot += 2) {
            if (slots[oldSlot + 1] != 0) {
                int tail = (int) slots[oldSlot + 1];
                int slot = computeHomeSlot(grown, slots[oldSlot], tail);
                while (grown[slot + 1] != 0) {
                    slot = (slot + 2) & (grown.length - 1);
                }
                grown[slot] = slots[oldSlot];
                grown[slot + 1] = slots[oldSlot + 1];
            }
        }
        slots = grown;
    }

    /**
     * Returns the slot of {@code term}, or the first slot that was empty at {@code termCount}. A slot's id changes once,
     * from none to at least the term count of every earlier view, so a racing read has the same result either way.
     */
    private static int findSlot(
            long[] slots, int[] offsets, byte[] bytes, int termCount, BytesRef term, long head, int tail) {
        for (int slot = computeHomeSlot(slots, head, tail); ; slot = (slot + 2) & (slots.length - 1)) {
            long idAndTail = slots[slot + 1];
            int termId = decodeTermId(idAndTail);
            if (Integer.compareUnsigned(termId, termCount) >= 0) {
                return slot;
            }
            if (slots[slot] == head
                    && (int) idAndTail == tail
                    && (term.length <= MAX_INLINE_BYTES
                            || Arrays.equals(
                                    bytes,
                                    offsets[termId],
                                    offsets[termId + 1],
                                    term.bytes,
                                    term.offset,
                                    term.offset + term.length))) {
                return slot;
            }
        }
    }

    private static int decodeTermId(long idAndTail) {
        return (int) (idAndTail >>> Integer.SIZE) - 1;
    }

    /** Returns the first eight bytes of an inline term, or the hash of a longer one. */
    private static long encodeHead(BytesRef term) {
        return term.length > MAX_INLINE_BYTES
                ? StringHelper.murmurhash3_x86_32(term, StringHelper.GOOD_FAST_HASH_SEED)
                : packBytes(term.bytes, term.offset, Math.min(term.length, Long.BYTES));
    }

    /** Returns the length above the remaining bytes of an inline term. That of a longer term exceeds all those. */
    private static int encodeTail(BytesRef term) {
        return term.length > MAX_INLINE_BYTES
                ? Integer.MAX_VALUE
                : (term.length << LENGTH_SHIFT)
                        | (int) packBytes(term.bytes, term.offset + Long.BYTES, Math.max(0, term.length - Long.BYTES));
    }

    /** For a table of two longs per slot. The seed differs between processes, so no input collides by design. */
    static int computeHomeSlot(long[] table, long head, long tail) {
        long hash = (head ^ StringHelper.GOOD_FAST_HASH_SEED) * 0x9E3779B97F4A7C15L;
        hash = (hash ^ hash >>> Integer.SIZE ^ tail) * 0xD6E8FEB86659FD93L;
        return (int) (hash >>> Integer.SIZE) & (table.length - 2);
    }

    /** Returns up to eight bytes, little-endian and padded with zeros. */
    static long packBytes(byte[] text, int offset, int length) {
        if (offset + Long.BYTES > text.length) {
            long packed = 0;
            for (int index = 0; index < length; index++) {
                packed |= Byte.toUnsignedLong(text[offset + index]) << (index * Byte.SIZE);
            }
            return packed;
        }
        // A shift by 64 would do nothing, hence two shifts.
        return (long) BitUtil.VH_LE_LONG.get(text, offset) & ~(-1L << (4 * length) << (4 * length));
    }

    /** The terms at one moment. Thread-safe. */
    static final class View {
        private final long[] slots;
        private final int[] offsets;
        private final byte[] bytes;
        private final int termCount;
        private final AtomicReference<int[]> sharedSortedIds;
        private volatile int @Nullable [] sortedIds;
        private volatile int @Nullable [] ordinals;

        private View(long[] slots, int[] offsets, byte[] bytes, int termCount, AtomicReference<int[]> sharedSortedIds) {
            this.slots = slots;
            this.offsets = offsets;
            this.bytes = bytes;
            this.termCount = termCount;
            this.sharedSortedIds = sharedSortedIds;
        }

        int getTermCount() {
            return termCount;
        }

        int findTermId(BytesRef term) {
            int slot = findSlot(slots, offsets, bytes, termCount, term, encodeHead(term), encodeTail(term));
            int termId = decodeTermId(slots[slot + 1]);
            return termId >= termCount ? ABSENT : termId;
        }

        /** Points {@code result} at the term, and returns it. */
        BytesRef getTerm(int termId, BytesRef result) {
            result.bytes = bytes;
            result.offset = offsets[termId];
            result.length = offsets[termId + 1] - result.offset;
            return result;
        }

        /** Returns the term ids in term order. Only terms that no other view has sorted are compared. */
        int[] getSortedIds() {
            int[] result = sortedIds;
            if (result == null) {
                int[] shared = Objects.requireNonNull(sharedSortedIds.get());
                result = shared.length > termCount
                        ? Arrays.stream(shared).filter(id -> id < termCount).toArray()
                        : mergeNewTerms(shared);
                sharedSortedIds.accumulateAndGet(result, (left, right) -> left.length >= right.length ? left : right);
                sortedIds = result;
            }
            return result;
        }

        /**
         * Returns the terms by their index in {@link #getSortedIds}, from a copy in that order. The cache misses of its two
         * loops overlap; those of a flush that reads one term at a time do not.
         */
        IntFunction<BytesRef> copySortedTerms() {
            return copyTerms(getSortedIds());
        }

        /** Returns the terms by their index in {@code ids}. */
        IntFunction<BytesRef> copyTerms(int[] ids) {
            int[] starts = new int[ids.length];
            int[] sortedOffsets = new int[ids.length + 1];
            for (int ordinal = 0; ordinal < ids.length; ordinal++) {
                starts[ordinal] = offsets[ids[ordinal]];
                sortedOffsets[ordinal + 1] = sortedOffsets[ordinal] + offsets[ids[ordinal] + 1] - starts[ordinal];
            }
            byte[] sortedBytes = new byte[sortedOffsets[ids.length]];
            for (int ordinal = 0; ordinal < ids.length; ordinal++) {
                int offset = sortedOffsets[ordinal];
                System.arraycopy(bytes, starts[ordinal], sortedBytes, offset, sortedOffsets[ordinal + 1] - offset);
            }
            return ordinal -> new BytesRef(
                    sortedBytes, sortedOffsets[ordinal], sortedOffsets[ordinal + 1] - sortedOffsets[ordinal]);
        }

        /** Returns, for each term id, its index in {@link #getSortedIds}. */
        int[] getOrdinals() {
            int[] result = ordinals;
            if (result == null) {
                int[] ids = getSortedIds();
                result = new int[termCount];
                for (int ordinal = 0; ordinal < termCount; ordinal++) {
                    result[ids[ordinal]] = ordinal;
                }
                ordinals = result;
            }
            return result;
        }

        /** Returns the first index from {@code low} in the sorted {@code ids} whose term is at least {@code term}. */
        int findCeilingIndex(int[] ids, int low, BytesRef term) {
            BytesRef candidate = new BytesRef();
            int high = ids.length;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (getTerm(ids[middle], candidate).compareTo(term) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }

        private int[] mergeNewTerms(int[] oldIds) {
            if (oldIds.length == termCount) {
                return oldIds;
            }
            int[] newIds = TermSorter.sortTerms(this, oldIds.length);
            if (oldIds.length == 0) {
                return newIds;
            }
            int[] merged = new int[termCount];
            BytesRef term = new BytesRef();
            int copiedCount = 0;
            int mergedCount = 0;
            for (int termId : newIds) {
                int runLength = findCeilingIndex(oldIds, copiedCount, getTerm(termId, term)) - copiedCount;
                System.arraycopy(oldIds, copiedCount, merged, mergedCount, runLength);
                copiedCount += runLength;
                mergedCount += runLength;
                merged[mergedCount++] = termId;
            }
            System.arraycopy(oldIds, copiedCount, merged, mergedCount, oldIds.length - copiedCount);
            return merged;
        }
    }
}
