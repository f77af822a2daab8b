package dev.tidemark.query.aggregation;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Assigns consecutive numbers to distinct terms, without an object for each. Not thread-safe. */
public final class TermPool {
    public static final int NO_NUMBER = -1;

    private byte[] bytes = new byte[128];
    private int[] offsets = new int[17];
    private int termCount;

    /** Open addressing; an element is one more than a number, or 0. */
    private int[] hashSlots = new int[32];

    /** Returns the terms that have a number now. Later additions do not change the result. */
    public TermList getTerms() {
        return new TermList(bytes, offsets);
    }

    public int getTermCount() {
        return termCount;
    }

    public long getHeapBytes() {
        return bytes.length + ((long) offsets.length + hashSlots.length) * Integer.BYTES;
    }

    public int findNumber(BytesRef term) {
        return hashSlots[findSlot(term)] - 1;
    }

    public int assignNumber(BytesRef term) {
        int slot = findSlot(term);
        if (hashSlots[slot] != 0) {
            return hashSlots[slot] - 1;
        }
        int offset = offsets[termCount];
        bytes = ArrayUtil.grow(bytes, Math.addExact(offset, term.length));
        System.arraycopy(term.bytes, term.offset, bytes, offset, term.length);
        offsets[++termCount] = offset + term.length;
        hashSlots[slot] = termCount;
        if (termCount == offsets.length - 1) {
            int capacity = termCount * (termCount < 1 << 16 ? 4 : 2);
            offsets = Arrays.copyOf(offsets, capacity + 1);
            hashSlots = new int[2 * capacity];
            TermList terms = getTerms();
            for (int number = 0; number < termCount; number++) {
                hashSlots[findSlot(terms.getTerm(number))] = number + 1;
            }
        }
        return termCount - 1;
    }

    private int findSlot(BytesRef term) {
        int mask = hashSlots.length - 1;
        int slot = term.hashCode() & mask;
        while (hashSlots[slot] != 0
                && !Arrays.equals(
                        bytes,
                        offsets[hashSlots[slot] - 1],
                        offsets[hashSlots[slot]],
                        term.bytes,
                        term.offset,
                        term.offset + term.length)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
