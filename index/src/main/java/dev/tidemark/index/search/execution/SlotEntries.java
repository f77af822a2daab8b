package dev.tidemark.index.search.execution;

import java.util.Arrays;
import org.apache.lucene.util.packed.PackedInts;

/** An entry is a long with a doc id above the document's slot in a copy of the rows. */
final class SlotEntries {
    /** Comparing fewer entries costs less than summing the counts of their digits. */
    private static final int MIN_RADIX_SORT_COUNT = 48;

    private static final int MAX_DIGIT_BITS = Integer.numberOfTrailingZeros(Workspace.BATCH_SIZE);

    private SlotEntries() {}

    static long encodeEntry(int docId, int slot) {
        return ((long) docId << Integer.SIZE) | slot;
    }

    static void decodeEntries(long[] entries, int start, int count, int[] docIds, int[] slots) {
        for (int i = 0; i < count; i++) {
            docIds[i] = (int) (entries[start + i] >>> Integer.SIZE);
            slots[i] = (int) entries[start + i];
        }
    }

    /** Sorts the first {@code count} {@code entries}, whose doc ids are distinct, at least {@code from} and below {@code to}. */
    static void sortEntries(Workspace workspace, long[] entries, int count, int from, int to) {
        if (count < MIN_RADIX_SORT_COUNT) {
            Arrays.sort(entries, 0, count);
            return;
        }
        int bitCount = PackedInts.bitsRequired(to - 1L - from);
        int passCount = Math.ceilDiv(bitCount, Math.min(MAX_DIGIT_BITS, PackedInts.bitsRequired(count)));
        int digitBits = Math.ceilDiv(bitCount, passCount);
        long[] pooled = workspace.longs.acquireElement();
        int[] starts = workspace.ints.acquireElement();
        long[] buffer = count <= pooled.length ? pooled : new long[count];
        long base = encodeEntry(from, 0);
        int mask = (1 << digitBits) - 1;
        for (int pass = 0; pass < passCount; pass++) {
            long[] source = pass % 2 == 0 ? entries : buffer;
            long[] target = pass % 2 == 0 ? buffer : entries;
            int shift = Integer.SIZE + pass * digitBits;
            Arrays.fill(starts, 0, mask + 1, 0);
            for (int i = 0; i < count; i++) {
                starts[(int) ((source[i] - base) >>> shift) & mask]++;
            }
            for (int digit = 0, end = 0; digit <= mask; digit++) {
                end += starts[digit];
                starts[digit] = end - starts[digit];
            }
            for (int i = 0; i < count; i++) {
                target[starts[(int) ((source[i] - base) >>> shift) & mask]++] = source[i];
            }
        }
        System.arraycopy(buffer, 0, entries, 0, passCount % 2 == 0 ? 0 : count);
        workspace.ints.releaseElement();
        workspace.longs.releaseElement();
    }
}
