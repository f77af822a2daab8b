package dev.tidemark.index.memory;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Numbers distinct terms from 0 in the order of their arrival. One thread adds terms while others read views. */
final class TermTable {
    static final int ABSENT = -1;

    private final ArrayAllocator allocator;

    /** The longest sorted list of term ids that any view has computed. */
    private final AtomicReference<int[]> sharedSortedIds = new AtomicReference<>(new int[0]);

    /** An open-addressing table of term ids plus 1, at most half full. */
    private int[] slots = new int[16];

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
        return slots[findSlot(slots, offsets, bytes, termCount, term, hashTerm(term))] - 1;
    }

    /** Returns the id of {@code term}, which equals the previous term count if the term is new. */
    int addTerm(BytesRef term) {
        return addTerm(term, hashTerm(term));
    }

    /**
     * Sets the term ids of {@code batch}. A lookup is three dependent cache misses, so each is first taken for all
     * tokens in a loop of its own, in which the processor overlaps them.
     */
    void addTerms(TokenBatch batch) {
        int[] values = batch.termIds;
        for (int token = 0; token < batch.count; token++) {
            batch.hashes[token] = hashTerm(batch.getTerm(token));
        }
        for (int token = 0; token < batch.count; token++) {
            values[token] = slots[batch.hashes[token] & (slots.length - 1)];
        }
        for (int token = 0; token < batch.count; token++) {
            values[token] = offsets[values[token]];
        }
        for (int token = 0; token < batch.count; token++) {
            batch.prefetchSum += bytes[Math.max(0, values[token] - 1)];
        }
        for (int token = 0; token < batch.count; token++) {
            values[token] = addTerm(batch.getTerm(token), batch.hashes[token]);
        }
    }

    private int addTerm(BytesRef term, int hash) {
        int slot = findSlot(slots, offsets, bytes, termCount, term, hash);
        if (slots[slot] != 0) {
            return slots[slot] - 1;
        }
        int offset = offsets[termCount];
        offsets = allocator.ensureLength(offsets, termCount + 2);
        bytes = allocator.ensureLength(bytes, offset + term.length);
        System.arraycopy(term.bytes, term.offset, bytes, offset, term.length);
        offsets[++termCount] = offset + term.length;
        slots[slot] = termCount;
        if (termCount * 2 > slots.length) {
            growSlots();
        }
        return termCount - 1;
    }

    View createView() {
        return new View(slots, offsets, bytes, termCount, sharedSortedIds);
    }

    private void growSlots() {
        int[] grown = new int[slots.length * 4];
        allocator.addBytes((long) (grown.length - slots.length) * Integer.BYTES);
        View view = createView();
        BytesRef term = new BytesRef();
        for (int termId = 0; termId < termCount; termId++) {
            int slot = hashTerm(view.getTerm(termId, term)) & (grown.length - 1);
            while (grown[slot] != 0) {
                slot = (slot + 1) & (grown.length - 1);
            }
            grown[slot] = termId + 1;
        }
        slots = grown;
    }

    /**
     * Returns the slot of {@code term}, or the first slot that was empty at {@code termCount}. A slot changes once,
     * from 0 to a value above the term count of every earlier view, so a racing read has the same result either way.
     */
    private static int findSlot(int[] slots, int[] offsets, byte[] bytes, int termCount, BytesRef term, int hash) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            int value = slots[slot];
            if (value == 0
                    || value > termCount
                    || Arrays.equals(
                            bytes,
                            offsets[value - 1],
                            offsets[value],
                            term.bytes,
                            term.offset,
                            term.offset + term.length)) {
                return slot;
            }
        }
    }

    private static int hashTerm(BytesRef term) {
        return StringHelper.murmurhash3_x86_32(term, StringHelper.GOOD_FAST_HASH_SEED);
    }

    /** The terms at one moment. Thread-safe. */
    static final class View {
        private final int[] slots;
        private final int[] offsets;
        private final byte[] bytes;
        private final int termCount;
        private final AtomicReference<int[]> sharedSortedIds;
        private volatile int @Nullable [] sortedIds;
        private volatile int @Nullable [] ordinals;

        private View(int[] slots, int[] offsets, byte[] bytes, int termCount, AtomicReference<int[]> sharedSortedIds) {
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
            int value = slots[findSlot(slots, offsets, bytes, termCount, term, hashTerm(term))];
            return value > termCount ? ABSENT : value - 1;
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
