package dev.tidemark.index.lucene;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.memory.DocumentIndexer;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.memory.MemorySegment;
import dev.tidemark.index.memory.SpillFile;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.index.updates.IndexedUpdate;
import dev.tidemark.index.updates.UpdateTables;
import dev.tidemark.mapping.DocumentHeap;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StepLimitException;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The documents that have arrived since a flush began. */
final class BufferSegment extends MutableSegment {
    private Schema schema;
    private final MemorySegment segment;
    private final @Nullable SpillFile spillFile;

    /** With a {@code spillFile}, the documents can be flushed but not searched. */
    BufferSegment(Schema schema, Vocabularies vocabularies, @Nullable SpillFile spillFile) {
        super(new FixedBitSet(Long.SIZE), UpdateTables.EMPTY);
        this.schema = schema;
        this.spillFile = spillFile;
        segment = new MemorySegment(schema.getAnalyzer(), vocabularies, spillFile);
    }

    void setSchema(Schema newSchema) {
        schema = newSchema;
        segment.setAnalyzer(newSchema.getAnalyzer());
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

    /**
     * Adds a document whose id has no live document. One that cannot be indexed is stored unindexed (I2). {@code onUnindexed} also
     * receives the reason for which a single field is omitted. With {@code limitsSteps}, it may throw a {@link StepLimitException}.
     * {@code heapMeter} is that of {@link DocumentHeap}.
     */
    void addDocument(
            DocumentRecord.Put put,
            boolean limitsSteps,
            LongConsumer heapMeter,
            BiConsumer<DocumentRecord.Put, RuntimeException> onUnindexed)
            throws IOException {
        try {
            DocumentIndexer.addDocument(
                            segment, schema, heapMeter, onOmitted -> schema.createDocument(put, limitsSteps, onOmitted))
                    .ifPresent(violation -> onUnindexed.accept(put, violation));
        } catch (StepLimitException e) {
            throw e;
        } catch (RuntimeException e) {
            onUnindexed.accept(put, e);
            segment.addDocument(StoredDocuments.createUnindexedDocument(put));
        }
        markLive(segment.getDocCount() - 1);
        if (put.contentSeqNo() != put.seqNo()) {
            tryApplyUpdate(segment.getDocCount() - 1, IndexedUpdate.encodePosition(put));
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
    @Nullable
    Long findStoredValue(String fieldName, int docId) {
        return segment.findOnlyValue(fieldName, docId);
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(super::close, spillFile);
    }

    @Override
    MemoryReader openBaseReader() {
        return segment.openReader();
    }
}
