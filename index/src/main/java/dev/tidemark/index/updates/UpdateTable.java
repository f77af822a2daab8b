package dev.tidemark.index.updates;

import dev.tidemark.core.resources.CurrentTask;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;

/**
 * At most one entry per document of a segment, on the heap or in a mapped file. Immutable and thread-safe. A table in a
 * file is reference-counted, and starts with one reference.
 */
public final class UpdateTable {
    /** Thread-safe. */
    interface ByteSource {
        void readBytes(long offset, byte[] target, int length) throws IOException;
    }

    /** Writes one table with a {@link TableWriter}. */
    interface Content {
        TableIndex writeTable(IndexOutput output) throws IOException;
    }

    /** Receives entries in ascending order of {@code docId}. */
    public interface Visitor {
        void visitUpdate(int docId, IndexedUpdate update) throws IOException;
    }

    private final TableIndex index;
    private final EntryCodec codec;
    private final ByteSource bytes;
    private final @Nullable String fileName;
    private final Closeable file;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    UpdateTable(TableIndex index, ByteSource bytes, @Nullable String fileName, Closeable file) {
        this.index = index;
        this.bytes = bytes;
        this.fileName = fileName;
        this.file = file;
        codec = new EntryCodec(index.fieldNames());
    }

    /** Returns a table on the heap. {@code updates} is keyed by doc id. */
    static UpdateTable encodeUpdates(IntObjectHashMap<IndexedUpdate> updates) throws IOException {
        return writeToHeap(output -> TableWriter.writeUpdates(output, updates));
    }

    static UpdateTable writeToHeap(Content content) throws IOException {
        ByteBuffersDataOutput buffer = new ByteBuffersDataOutput();
        TableIndex index = content.writeTable(new ByteBuffersIndexOutput(buffer, "update table", "heap"));
        byte[] array = buffer.toArrayCopy();
        ByteSource bytes = (offset, target, length) -> System.arraycopy(array, (int) offset, target, 0, length);
        return new UpdateTable(index, bytes, null, () -> {});
    }

    /** Returns null for a table on the heap. */
    @Nullable
    String getFileName() {
        return fileName;
    }

    boolean isOnHeap() {
        return fileName == null;
    }

    long getByteCount() {
        return index.blockOffsets()[index.blockOffsets().length - 1];
    }

    /** Includes the index, which a table in a file has on the heap too. */
    public long getHeapBytes() {
        return index.docIds().getHeapBytes()
                + (long) index.blockOffsets().length * Long.BYTES
                + (isOnHeap() ? getByteCount() : 0);
    }

    static SortedSet<String> collectFieldNames(List<UpdateTable> tables) {
        SortedSet<String> fieldNames = new TreeSet<>();
        tables.forEach(table -> fieldNames.addAll(table.index.fieldNames()));
        return fieldNames;
    }

    TableIndex getIndex() {
        return index;
    }

    TableCursor openCursor() {
        return new TableCursor(index, codec, bytes);
    }

    public void visitUpdates(Visitor visitor) throws IOException {
        TableCursor cursor = openCursor();
        while (cursor.advanceEntry()) {
            CurrentTask.yieldCpu();
            visitor.visitUpdate(cursor.getDocId(), cursor.readUpdate());
        }
    }

    /** Adds a reference, or returns false if the file is closed. */
    boolean tryAcquire() {
        return isOnHeap() || referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void releaseReference() throws IOException {
        if (!isOnHeap() && referenceCount.decrementAndGet() == 0) {
            file.close();
        }
    }
}
