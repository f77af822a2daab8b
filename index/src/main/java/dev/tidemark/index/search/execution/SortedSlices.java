package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.RowTable;
import java.util.Arrays;

/** Leads through the matches in slices of a copy whose doc ids are in no order. It first gathers and sorts them all. */
final class SortedSlices implements Lead {
    private final Workspace workspace;
    private final RowTable.Version rows;
    private final RowSource.Copy copy;

    /** Results of {@link SlotEntries#encodeEntry}, ascending. */
    private long[] entries = new long[0];

    private int entryCount;

    SortedSlices(Workspace workspace, RowTable.Version rows, RowSource.Copy copy, RowFilter filter, DocRange range) {
        this.workspace = workspace;
        this.rows = rows;
        this.copy = copy;
        int[] slots = workspace.ints.acquireElement();
        int[] docIds = workspace.ints.acquireElement();
        int[] slices = copy.slices().get();
        for (int i = 0; i < slices.length; i += 2) {
            for (int start = slices[i]; start < slices[i + 1]; start += Workspace.BATCH_SIZE) {
                workspace.maybeCheckDeadline();
                int count = filter.scanSlots(start, Math.min(slices[i + 1] - start, Workspace.BATCH_SIZE), slots);
                filter.readDocIds(slots, count, docIds);
                addEntries(docIds, slots, count, range);
            }
        }
        workspace.ints.releaseElement();
        workspace.ints.releaseElement();
        SlotEntries.sortEntries(workspace, entries, entryCount, range.start(), range.end());
    }

    private void addEntries(int[] docIds, int[] slots, int count, DocRange range) {
        if (entryCount + count > entries.length) {
            int length = Math.max(entryCount + count, 2 * entries.length);
            // Sorting takes a second array.
            workspace.reserveTransientBytes(2L * length * Long.BYTES);
            entries = Arrays.copyOf(entries, length);
        }
        for (int i = 0; i < count; i++) {
            entries[entryCount] = SlotEntries.encodeEntry(docIds[i], slots[i]);
            entryCount += ~((docIds[i] - range.start()) | (range.end() - 1 - docIds[i])) >>> (Integer.SIZE - 1);
        }
    }

    @Override
    public int findWindowEnd(int from, int maxCount) {
        int index = countEntriesBefore(from) + maxCount;
        return index < entryCount ? (int) (entries[index] >>> Integer.SIZE) : Integer.MAX_VALUE;
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) {
        int start = countEntriesBefore(from);
        int count = countEntriesBefore(to) - start;
        int[] slots = workspace.ints.acquireElement();
        SlotEntries.decodeEntries(entries, start, count, docIds, slots);
        workspace.rowBatch.addDocuments(rows, copy, docIds, slots, count);
        workspace.ints.releaseElement();
        return count;
    }

    private int countEntriesBefore(int docId) {
        int index = Arrays.binarySearch(entries, 0, entryCount, SlotEntries.encodeEntry(docId, 0));
        return index < 0 ? ~index : index;
    }
}
