package dev.tidemark.index.updates;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;

/**
 * The format of a table: the count of attributes, and their names; the entries, each after its doc id's
 * distance from the previous one and its length; and a distance of 0.
 */
final class TableWriter {
    private final IndexOutput output;
    private final EntryCodec codec;
    private final TableIndex.Builder index = new TableIndex.Builder();
    private final ByteBuffersDataOutput entryBuffer = ByteBuffersDataOutput.newResettableInstance();
    private int lastDocId = -1;

    TableWriter(IndexOutput output, SortedSet<String> fieldNames) throws IOException {
        this.output = output;
        codec = new EntryCodec(List.copyOf(fieldNames));
        output.writeVInt(fieldNames.size());
        for (String fieldName : fieldNames) {
            output.writeString(fieldName);
        }
    }

    /** {@code updates} is keyed by doc id. */
    static TableIndex writeUpdates(IndexOutput output, IntObjectHashMap<IndexedUpdate> updates) throws IOException {
        int[] docIds = updates.keys().toArray();
        Arrays.sort(docIds);
        SortedSet<String> fieldNames = new TreeSet<>();
        for (int docId : docIds) {
            fieldNames.addAll(updates.get(docId).docValues().keySet());
        }
        TableWriter writer = new TableWriter(output, fieldNames);
        for (int docId : docIds) {
            writer.writeUpdate(docId, updates.get(docId));
        }
        return writer.finishTable();
    }

    /** Reads a whole table from the current position of {@code input}. */
    static TableIndex scanTable(IndexInput input) throws IOException {
        List<String> fieldNames = new ArrayList<>();
        for (int remainingCount = input.readVInt(); remainingCount > 0; remainingCount--) {
            fieldNames.add(input.readString());
        }
        TableIndex.Builder index = new TableIndex.Builder();
        int docId = -1;
        long offset = input.getFilePointer();
        for (int distance = input.readVInt(); distance > 0; distance = input.readVInt()) {
            docId += distance;
            index.addEntry(docId, offset);
            input.skipBytes(input.readVInt());
            offset = input.getFilePointer();
        }
        return index.buildIndex(List.copyOf(fieldNames), offset);
    }

    /** Returns whether the entries of {@code source} have this table's field numbers. */
    boolean canCopyEntries(EntryCodec source) {
        return Collections.indexOfSubList(codec.fieldNames(), source.fieldNames()) == 0;
    }

    void writeUpdate(int docId, IndexedUpdate update) throws IOException {
        entryBuffer.reset();
        codec.writeUpdate(entryBuffer, update);
        startEntry(docId, (int) entryBuffer.size());
        entryBuffer.copyTo(output);
    }

    void copyEntry(int docId, BytesRef entry) throws IOException {
        startEntry(docId, entry.length);
        output.writeBytes(entry.bytes, entry.offset, entry.length);
    }

    private void startEntry(int docId, int length) throws IOException {
        if (docId <= lastDocId) {
            throw new IllegalArgumentException("docId " + docId + " does not follow " + lastDocId);
        }
        index.addEntry(docId, output.getFilePointer());
        output.writeVInt(docId - lastDocId);
        output.writeVInt(length);
        lastDocId = docId;
    }

    TableIndex finishTable() throws IOException {
        long endOffset = output.getFilePointer();
        output.writeVInt(0);
        return index.buildIndex(codec.fieldNames(), endOffset);
    }
}
