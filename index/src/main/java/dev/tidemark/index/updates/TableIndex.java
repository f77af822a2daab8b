package dev.tidemark.index.updates;

import dev.tidemark.core.resources.CurrentTask;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongArrayList;

/**
 * The part of a table that is always on the heap. It is derived while the table is written or opened.
 *
 * @param blockOffsets the offset of every {@link #BLOCK_SIZE}-th entry, and then the end of the last entry
 */
record TableIndex(List<String> fieldNames, int entryCount, DocIdIndex docIds, long[] blockOffsets) {
    static final int BLOCK_SIZE = 8;

    /** Receives the entries in ascending order of their doc ids. */
    static final class Builder {
        private final IntArrayList docIds = new IntArrayList();
        private final LongArrayList blockOffsets = new LongArrayList();

        void addEntry(int docId, long offset) {
            if (docIds.size() % BLOCK_SIZE == 0) {
                blockOffsets.add(offset);
                CurrentTask.yieldCpu();
            }
            docIds.add(docId);
        }

        TableIndex buildIndex(List<String> fieldNames, long endOffset) {
            blockOffsets.add(endOffset);
            return new TableIndex(
                    fieldNames, docIds.size(), DocIdIndex.createIndex(docIds.toArray()), blockOffsets.toArray());
        }
    }
}
