package dev.tidemark.index.lucene;

import dev.tidemark.core.mapping.Schema;
import dev.tidemark.core.mapping.StoredDocuments;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.memory.MemorySegment;
import dev.tidemark.index.memory.SpillFile;
import dev.tidemark.index.memory.Vocabularies;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The documents that have arrived since a flush began. */
final class BufferSegment extends MutableSegment {
    private final Schema schema;
    private final MemorySegment segment;
    private final @Nullable SpillFile spillFile;

    /** With a {@code spillFile}, the documents can be flushed but not searched. */
    BufferSegment(Schema schema, Vocabularies vocabularies, @Nullable SpillFile spillFile) {
        super(new FixedBitSet(Long.SIZE));
        this.schema = schema;
        this.spillFile = spillFile;
        segment = new MemorySegment(schema.getAnalyzer(), vocabularies, spillFile);
    }

    boolean isSearchable() {
        return spillFile == null;
    }

    boolean isEmpty() {
        return segment.getDocCount() == 0;
    }

    void deleteSpillFile() throws IOException {
        IOUtils.close(spillFile);
    }

    /** Adds a document whose id has no live document. One that cannot be indexed is stored unindexed (I2). */
    void addDocument(DocumentRecord.Put put, BiConsumer<DocumentRecord.Put, RuntimeException> onUnindexed)
            throws IOException {
        try {
            addFields(schema.createDocument(put));
        } catch (RuntimeException e) {
            onUnindexed.accept(put, e);
            addFields(StoredDocuments.createUnindexedDocument(put));
        }
    }

    long getAllocatedBytes() {
        return segment.getAllocatedBytes();
    }

    @Override
    int findLiveDocId(BytesRef idTerm, int hash) {
        int docId = segment.findLastDocId(StoredDocuments.ID_FIELD, idTerm);
        return docId >= 0 && isLive(docId) ? docId : -1;
    }

    @Override
    MemoryReader openBaseReader() {
        return segment.openReader();
    }

    private void addFields(List<IndexableField> document) throws IOException {
        segment.addDocument(document);
        markLive(segment.getDocCount() - 1);
    }
}
