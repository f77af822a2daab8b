package dev.tidemark.index.updates;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.search.AbstractDocIdSetIterator;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The tables of one segment at one tick. A document's entry is the one in its newest table. Immutable. */
public final class UpdateTables implements SegmentUpdates {
    public static final UpdateTables EMPTY = new UpdateTables(List.of());

    private final List<UpdateTable> tables;
    private final Set<String> fieldNames;

    /** Reads the entries of documents in any order. Not thread-safe. */
    public final class Lookup {
        private final TableCursor[] cursors = new TableCursor[tables.size()];

        Lookup() {
            Arrays.setAll(cursors, tableIndex -> tables.get(tableIndex).openCursor());
        }

        /** Returns the index of the cursor that is at the entry of {@code docId}, or -1. */
        private int seekDocument(int docId) throws IOException {
            int tableIndex = cursors.length - 1;
            while (tableIndex >= 0 && !cursors[tableIndex].seekDocument(docId)) {
                tableIndex--;
            }
            return tableIndex;
        }

        public @Nullable IndexedUpdate findUpdate(int docId) throws IOException {
            int tableIndex = seekDocument(docId);
            return tableIndex < 0 ? null : cursors[tableIndex].readUpdate();
        }
    }

    /** {@code tables} are oldest first. */
    UpdateTables(List<UpdateTable> tables) {
        this.tables = List.copyOf(tables);
        fieldNames = Set.copyOf(UpdateTable.collectFieldNames(tables));
    }

    /** {@code updates} are those of a state that a writer has published, or that was opened from a commit. */
    public static UpdateTables resolveTables(@Nullable SegmentUpdates updates) {
        return updates == null ? EMPTY : (UpdateTables) updates;
    }

    /** Returns null if there is no table, as a {@code SegmentState} expects. */
    public @Nullable SegmentUpdates findUpdates() {
        return tables.isEmpty() ? null : this;
    }

    public Lookup openLookup() {
        return new Lookup();
    }

    /** Returns the tables, oldest first. */
    public List<UpdateTable> getTables() {
        return tables;
    }

    public List<String> listFileNames() {
        return tables.stream()
                .map(UpdateTable::getFileName)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns whether the entries on the heap are worth a file. */
    public boolean isSpillable() {
        return tables.stream()
                        .filter(UpdateTable::isOnHeap)
                        .mapToLong(UpdateTable::getByteCount)
                        .sum()
                >= UpdateFiles.MIN_FILE_BYTES;
    }

    /** Returns a copy on the heap. {@code docMap} may reorder the doc ids, and returns -1 to omit one. */
    public UpdateTables reorderDocuments(IntUnaryOperator docMap) throws IOException {
        IntObjectHashMap<IndexedUpdate> updates = new IntObjectHashMap<>();
        for (UpdateTable table : tables) {
            table.visitUpdates((docId, update) -> updates.put(docMap.applyAsInt(docId), update));
        }
        updates.remove(-1);
        return updates.isEmpty() ? EMPTY : new UpdateTables(List.of(UpdateTable.encodeUpdates(updates)));
    }

    @Override
    public @Nullable Closeable tryAcquireFiles() throws IOException {
        for (int i = 0; i < tables.size(); i++) {
            if (!tables.get(i).tryAcquire()) {
                IOUtils.applyToAll(tables.subList(0, i), UpdateTable::releaseReference);
                return null;
            }
        }
        return this::releaseFiles;
    }

    /** Adds a reference to each file. The caller knows that another one exists. */
    public Closeable acquireFiles() throws IOException {
        return Objects.requireNonNull(tryAcquireFiles(), "an update file is closed");
    }

    /** Releases one reference to each file. */
    public void releaseFiles() throws IOException {
        IOUtils.applyToAll(tables, UpdateTable::releaseReference);
    }

    @Override
    public Set<String> getFieldNames() {
        return fieldNames;
    }

    @Override
    public DocIdSetIterator iterateDocuments() {
        int[] nextDocIds = new int[tables.size()];
        Arrays.fill(nextDocIds, -1);
        return new AbstractDocIdSetIterator() {
            @Override
            public int nextDoc() {
                return advance(doc + 1);
            }

            @Override
            public int advance(int target) {
                doc = NO_MORE_DOCS;
                for (int i = 0; i < nextDocIds.length; i++) {
                    if (nextDocIds[i] < target) {
                        nextDocIds[i] = tables.get(i).getIndex().docIds().findNextDocId(target);
                    }
                    doc = Math.min(doc, nextDocIds[i]);
                }
                return doc;
            }

            @Override
            public long cost() {
                return tables.stream()
                        .mapToLong(table -> table.getIndex().entryCount())
                        .sum();
            }
        };
    }

    @Override
    public ValueLookup openValues(String fieldName) {
        Lookup lookup = new Lookup();
        int[] fieldNumbers = new int[tables.size()];
        Arrays.setAll(fieldNumbers, i -> lookup.cursors[i].getCodec().findFieldNumber(fieldName));
        return (docId, storedValue) -> {
            int tableIndex = lookup.seekDocument(docId);
            return tableIndex < 0
                    ? storedValue
                    : EntryCodec.readDocValue(
                            lookup.cursors[tableIndex].rewindEntry(), fieldNumbers[tableIndex], storedValue);
        };
    }

    @Override
    public ValueLookup openSeqNos() {
        Lookup lookup = new Lookup();
        return (docId, storedValue) -> {
            int tableIndex = lookup.seekDocument(docId);
            return tableIndex < 0 ? storedValue : EntryCodec.readSeqNo(lookup.cursors[tableIndex].rewindEntry());
        };
    }

    @Override
    public @Nullable UpdateEntry findEntry(int docId) throws IOException {
        for (UpdateTable table : tables.reversed()) {
            TableCursor cursor = table.openCursor();
            if (cursor.seekDocument(docId)) {
                return cursor.readUpdate().entry();
            }
        }
        return null;
    }
}
