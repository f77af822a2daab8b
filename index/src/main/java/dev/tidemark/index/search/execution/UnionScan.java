package dev.tidemark.index.search.execution;

import dev.tidemark.index.combined.PostingArray;
import dev.tidemark.index.rows.ColumnVersion;
import java.io.IOException;
import java.util.List;

/** Lists all documents of a term. With a filter, it tests their rows, which it reads beside the postings where it can. */
final class UnionScan extends PostingScan {
    UnionScan(Workspace workspace, PostingArray union) {
        super(workspace, union);
    }

    @Override
    public int findWindowEnd(int from, int maxCount) {
        return findDocId((long) findIndex(from) + maxCount);
    }

    @Override
    public int readMatches(int from, int to, int[] docIds) {
        int startIndex = findIndex(from);
        int count = findIndex(to) - startIndex;
        list.readDocIds(startIndex, count, docIds);
        RowFilter filter = rowFilter;
        if (filter == null || count == 0) {
            return count;
        }
        long[] words = workspace.longs.acquireElement();
        if (tryReadRows(startIndex, count, words)) {
            count = filter.retainDocuments(docIds, count, words);
        } else {
            count = filter.retainDocuments(docIds, count);
        }
        workspace.longs.releaseElement();
        return count;
    }

    @Override
    public boolean tryVisitWords(int from, int to, ColumnVersion column, UnorderedScan.WordVisitor visitor)
            throws IOException {
        RowFilter filter = rowFilter;
        if (filter == null || !filter.testsOnly(column)) {
            return false;
        }
        int[] docIds = workspace.ints.acquireElement();
        long[] words = workspace.longs.acquireElement();
        for (int index = findIndex(from), endIndex = findIndex(to); index < endIndex; index += words.length) {
            workspace.maybeCheckDeadline();
            int count = Math.min(words.length, endIndex - index);
            if (!tryReadRows(index, count, words)) {
                list.readDocIds(index, count, docIds);
                column.readValues(docIds, count, words);
            }
            visitor.visitWords(words, filter.retainWords(words, count));
        }
        workspace.longs.releaseElement();
        workspace.ints.releaseElement();
        return true;
    }

    /** Returns the matches that are in the list of none of {@code others}. */
    Lead excludeScans(List<UnionScan> others) {
        return others.isEmpty()
                ? this
                : new Lead() {
                    @Override
                    public int findWindowEnd(int from, int maxCount) {
                        return UnionScan.this.findWindowEnd(from, maxCount);
                    }

                    @Override
                    public int readMatches(int from, int to, int[] docIds) throws IOException {
                        int count = UnionScan.this.readMatches(from, to, docIds);
                        for (UnionScan other : others) {
                            count = other.removeDocuments(docIds, count);
                        }
                        return count;
                    }
                };
    }

    private int removeDocuments(int[] docIds, int count) {
        int[] indexes = workspace.ints.acquireElement();
        findSparseIndexes(workspace, list, docIds, count, indexes);
        int retainedCount = IntBatches.retainAtLeast(docIds, count, indexes, list.getSize());
        workspace.ints.releaseElement();
        return retainedCount;
    }
}
