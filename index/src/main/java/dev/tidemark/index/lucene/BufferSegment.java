package dev.tidemark.index.lucene;

import dev.tidemark.core.mapping.Schema;
import dev.tidemark.core.mapping.StoredDocuments;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.memory.MemorySegment;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** The documents that have arrived since a flush began. */
final class BufferSegment extends MutableSegment {
    private final Schema schema;
    private final MemorySegment segment;

    BufferSegment(Schema schema) {
        super(new FixedBitSet(Long.SIZE));
        this.schema = schema;
        segment = new MemorySegment(schema.getAnalyzer());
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
