package dev.tidemark.index.search.execution;

import dev.tidemark.index.rows.ColumnVersion;
import dev.tidemark.index.rows.InterpolationSearch;
import dev.tidemark.index.rows.RowTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Leads through slices of a grouped copy, in each of which the doc ids ascend. */
final class GroupScan implements Lead {
    private final Workspace workspace;
    private final RowTable.Version rows;
    private final RowSource.Copy copy;
    private final RowFilter filter;
    private final ColumnVersion slotDocIds;
    private final List<Group> groups = new ArrayList<>(4);

    /** The slots of a slice that have not been read. */
    private final class Group implements Lead {
        private final int end;
        private final double rowShare;
        private int start;

        /** No slot from {@code start} on has a lower doc id. */
        private int minDocId;

        // The last result of findWindowEnd, and the first slot with at least that doc id.
        private int windowEnd;
        private int windowEndSlot;

        Group(int start, int end) {
            this.start = start;
            this.end = end;
            rowShare = (double) (end - start) / copy.rowCount();
        }

        @Override
        public int readMatches(int from, int to, int[] docIds) {
            int[] slots = workspace.ints.acquireElement();
            int startSlot = advanceTo(from);
            int count = filter.scanDocuments(startSlot, advanceTo(to) - startSlot, slots, docIds);
            workspace.rowBatch.addDocuments(rows, copy, docIds, slots, count);
            workspace.ints.releaseElement();
            return count;
        }

        @Override
        public int findWindowEnd(int from, int maxCount) {
            advanceTo(from);
            windowEndSlot = Math.min(end, start + maxCount);
            windowEnd = windowEndSlot == end ? Integer.MAX_VALUE : (int) slotDocIds.readValue(windowEndSlot);
            return windowEnd;
        }

        @Override
        public boolean tryVisitWords(int from, int to, ColumnVersion column, UnorderedScan.WordVisitor visitor)
                throws IOException {
            if (!filter.testsOnly(column)) {
                return false;
            }
            long[] words = workspace.longs.acquireElement();
            for (int slot = advanceTo(from), endSlot = advanceTo(to); slot < endSlot; slot += words.length) {
                workspace.maybeCheckDeadline();
                visitor.visitWords(words, filter.scanWords(slot, Math.min(words.length, endSlot - slot), words));
            }
            workspace.longs.releaseElement();
            return true;
        }

        /** Skips the slots with a doc id below {@code docId}, and returns the next slot. */
        int advanceTo(int docId) {
            if (docId > minDocId) {
                start = docId >= rows.rowCount() ? end : docId == windowEnd ? windowEndSlot : searchSlot(docId);
                minDocId = docId;
            }
            return start;
        }

        private int searchSlot(int docId) {
            boolean inWindow = docId < windowEnd;
            return InterpolationSearch.findCeilingIndex(
                    slotDocIds::readValue,
                    start,
                    inWindow ? windowEndSlot : end,
                    minDocId,
                    inWindow ? Math.min(windowEnd, rows.rowCount()) : rows.rowCount(),
                    docId);
        }
    }

    GroupScan(Workspace workspace, RowTable.Version rows, RowSource.Copy copy, RowFilter filter) {
        this.workspace = workspace;
        this.rows = rows;
        this.copy = copy;
        this.filter = filter;
        slotDocIds = copy.slots().docIds();
        int[] slices = copy.slices().get();
        for (int i = 0; i < slices.length; i += 2) {
            if (slices[i] < slices[i + 1]) {
                groups.add(new Group(slices[i], slices[i + 1]));
            }
        }
    }

    /** Divides {@code maxCount} among the groups: an eighth evenly, and the rest by their sizes. */
    @Override
    public int findWindowEnd(int from, int maxCount) {
        int evenCount = maxCount / 8 / Math.max(1, groups.size());
        int remainingCount = maxCount - evenCount * groups.size();
        int windowEnd = Integer.MAX_VALUE;
        for (Group group : groups) {
            windowEnd =
                    Math.min(windowEnd, group.findWindowEnd(from, evenCount + (int) (remainingCount * group.rowShare)));
        }
        return Math.max(windowEnd, from + maxCount);
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) {
        if (groups.size() == 1) {
            return groups.getFirst().readMatches(from, to, docIds);
        }
        int[] slots = workspace.ints.acquireElement();
        long[] entries = workspace.longs.acquireElement();
        int count = 0;
        for (Group group : groups) {
            int start = group.advanceTo(from);
            int matchCount = filter.scanSlots(start, group.advanceTo(to) - start, slots);
            filter.readDocIds(slots, matchCount, docIds);
            for (int i = 0; i < matchCount; i++) {
                entries[count + i] = SlotEntries.encodeEntry(docIds[i], slots[i]);
            }
            count += matchCount;
        }
        SlotEntries.sortEntries(workspace, entries, count, from, to);
        SlotEntries.decodeEntries(entries, 0, count, docIds, slots);
        workspace.rowBatch.addDocuments(rows, copy, docIds, slots, count);
        workspace.longs.releaseElement();
        workspace.ints.releaseElement();
        return count;
    }

    @Override
    public List<Lead> listPartitions() {
        return List.copyOf(groups);
    }

    @Override
    public int countLiveMatches(DocRange range, long limit) {
        int count = 0;
        for (int i = 0; i < groups.size() && count < limit; i++) {
            Group group = groups.get(i);
            count += filter.countSlots(group.advanceTo(range.start()), group.advanceTo(range.end()), limit - count);
        }
        return count;
    }
}
