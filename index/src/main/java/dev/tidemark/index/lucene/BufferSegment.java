package dev.tidemark.index.lucene;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.DocumentRecord;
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
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The documents that have arrived since a flush began. */
final class BufferSegment extends MutableSegment {
    private static final long RETRY_STACK_BYTES = 512 << 20;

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
            indexDocumentWithRetry(put, limitsSteps, heapMeter)
                    .ifPresent(violation -> onUnindexed.accept(put, violation));
        } catch (StepLimitException e) {
            throw e;
        } catch (RuntimeException e) {
            onUnindexed.accept(put, e);
            addFields(StoredDocuments.createUnindexedDocument(put));
        }
        if (put.contentSeqNo() != put.seqNo()) {
            tryApplyUpdate(segment.getDocCount() - 1, IndexedUpdate.encodePosition(put));
        }
    }

    /**
     * Whether an analysis overflows the stack depends on the JIT compiler, so it must not decide what a replica indexes. An overflow
     * can also leave this thread's token stream open, which Lucene reports as an {@link IllegalStateException} at its next use.
     */
    private Optional<ApiException> indexDocumentWithRetry(
            DocumentRecord.Put put, boolean limitsSteps, LongConsumer heapMeter) throws IOException {
        try {
            return indexDocument(put, limitsSteps, heapMeter);
        } catch (StackOverflowError | IllegalStateException _) {
            FutureTask<Optional<ApiException>> retry =
                    new FutureTask<>(() -> indexDocument(put, limitsSteps, heapMeter));
            // An interrupt must not end the wait while the other thread changes the segment.
            CompletableFuture.runAsync(
                            retry, Thread.ofPlatform().name("index-large-stack").stackSize(RETRY_STACK_BYTES)::start)
                    .join();
            if (retry.state() == Future.State.SUCCESS) {
                return retry.resultNow();
            }
            if (retry.exceptionNow() instanceof StackOverflowError) {
                throw ApiException.illegalArgument("its analysis overflows the stack");
            }
            throw IOUtils.rethrowAlways(retry.exceptionNow());
        }
    }

    /** Returns the first reason for which a field is omitted. */
    private Optional<ApiException> indexDocument(DocumentRecord.Put put, boolean limitsSteps, LongConsumer heapMeter)
            throws IOException {
        AtomicReference<ApiException> firstViolation = new AtomicReference<>();
        return DocumentHeap.callMetered(
                heapMeter,
                () -> schema.getLimits().callUnlimited(() -> {
                    addFields(schema.createDocument(
                            put, limitsSteps, violation -> firstViolation.compareAndSet(null, violation)));
                    return Optional.ofNullable(firstViolation.get());
                }));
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

    /** Empties {@code document} as it proceeds, because millions of fields take as much heap as their terms in the segment. */
    private void addFields(List<IndexableField> document) throws IOException {
        Collections.reverse(document);
        segment.addDocument(() -> new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !document.isEmpty();
            }

            @Override
            public IndexableField next() {
                return document.removeLast();
            }
        });
        markLive(segment.getDocCount() - 1);
    }
}
