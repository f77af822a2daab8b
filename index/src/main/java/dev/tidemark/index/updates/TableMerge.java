package dev.tidemark.index.updates;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges tables into one that has each document's newest entry. */
public final class TableMerge {
    /** One table, at its next entry that the doc map retains. */
    private static final class Input {
        final TableCursor cursor;
        final IntUnaryOperator docMap;
        final int tableIndex;
        final boolean copiesEntries;
        int newDocId;

        Input(TableCursor cursor, IntUnaryOperator docMap, int tableIndex, TableWriter writer) {
            this.cursor = cursor;
            this.docMap = docMap;
            this.tableIndex = tableIndex;
            copiesEntries = writer.canCopyEntries(cursor.getCodec());
        }

        boolean advanceEntry() throws IOException {
            while (cursor.advanceEntry()) {
                newDocId = docMap.applyAsInt(cursor.getDocId());
                if (newDocId >= 0) {
                    return true;
                }
            }
            return false;
        }
    }

    private final List<UpdateTable> tables = new ArrayList<>();
    private final List<IntUnaryOperator> docMaps = new ArrayList<>();

    /** Returns the merge of one segment's {@code tables}, oldest first, without the documents that {@code liveDocs} lacks. */
    static TableMerge createCompaction(List<UpdateTable> tables, @Nullable Bits liveDocs) {
        TableMerge merge = new TableMerge();
        merge.addTables(tables, docId -> liveDocs == null || liveDocs.get(docId) ? docId : -1);
        return merge;
    }

    /** Adds one segment's tables, oldest first. {@code docMap} keeps the order of doc ids, and returns -1 to omit one. */
    public void addTables(List<UpdateTable> segmentTables, IntUnaryOperator docMap) {
        tables.addAll(segmentTables);
        docMaps.addAll(Collections.nCopies(segmentTables.size(), docMap));
    }

    long getInputBytes() {
        return tables.stream().mapToLong(UpdateTable::getByteCount).sum();
    }

    TableIndex writeTable(IndexOutput output) throws IOException {
        TableWriter writer = new TableWriter(output, UpdateTable.collectFieldNames(tables));
        PriorityQueue<Input> queue = new PriorityQueue<>(tables.size()) {
            @Override
            protected boolean lessThan(Input left, Input right) {
                return left.newDocId != right.newDocId
                        ? left.newDocId < right.newDocId
                        : left.tableIndex > right.tableIndex;
            }
        };
        for (int i = 0; i < tables.size(); i++) {
            Input input = new Input(tables.get(i).openCursor(), docMaps.get(i), i, writer);
            if (input.advanceEntry()) {
                queue.add(input);
            }
        }
        int lastDocId = -1;
        while (queue.size() > 0) {
            Input input = queue.top();
            if (input.newDocId != lastDocId) {
                lastDocId = input.newDocId;
                if (input.copiesEntries) {
                    writer.copyEntry(lastDocId, input.cursor.getEntryBytes());
                } else {
                    writer.writeUpdate(lastDocId, input.cursor.readUpdate());
                }
            }
            if (input.advanceEntry()) {
                queue.updateTop();
            } else {
                queue.pop();
            }
        }
        return writer.finishTable();
    }
}
