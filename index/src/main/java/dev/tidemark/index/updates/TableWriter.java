package dev.tidemark.index.updates;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;

/**
 * The format of a table: the count of attributes, each with its name and bounds; the entries, each after its doc id's
 * distance from the previous one and its length; and a distance of 0.
 */
final class TableWriter {
    private final IndexOutput output;
    private final List<UpdatedField> fields;
    private final EntryCodec codec;
    private final TableIndex.Builder index = new TableIndex.Builder();
    private final ByteBuffersDataOutput entryBuffer = ByteBuffersDataOutput.newResettableInstance();
    private int lastDocId = -1;

    TableWriter(IndexOutput output, Collection<UpdatedField> fields) throws IOException {
        this.output = output;
        this.fields = List.copyOf(fields);
        codec = createCodec(this.fields);
        output.writeVInt(fields.size());
        for (UpdatedField field : fields) {
            output.writeString(field.name());
            output.writeLong(field.minimum());
            output.writeLong(field.maximum());
        }
    }

    static EntryCodec createCodec(List<UpdatedField> fields) {
        return new EntryCodec(fields.stream().map(UpdatedField::name).toList());
    }

    /** {@code updates} is keyed by doc id. */
    static TableIndex writeUpdates(IndexOutput output, IntObjectHashMap<IndexedUpdate> updates) throws IOException {
        int[] docIds = updates.keys().toArray();
        Arrays.sort(docIds);
        Map<String, UpdatedField> fields = new TreeMap<>();
        BiConsumer<String, Long> addValue =
                (name, value) -> fields.merge(name, new UpdatedField(name, value, value), UpdatedField::widenBounds);
        for (int docId : docIds) {
            updates.get(docId).docValues().forEach(addValue);
        }
        TableWriter writer = new TableWriter(output, fields.values());
        for (int docId : docIds) {
            writer.writeUpdate(docId, updates.get(docId));
        }
        return writer.finishTable();
    }

    /** Reads a whole table from the current position of {@code input}. */
    static TableIndex scanTable(IndexInput input) throws IOException {
        List<UpdatedField> fields = new ArrayList<>();
        for (int remainingCount = input.readVInt(); remainingCount > 0; remainingCount--) {
            fields.add(new UpdatedField(input.readString(), input.readLong(), input.readLong()));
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
        return index.buildIndex(List.copyOf(fields), offset);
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
        return index.buildIndex(fields, endOffset);
    }
}
