package dev.tidemark.index.lucene;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.memory.SpillFile;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.index.runtime.CpuScheduler;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Applies records in front of an {@link IndexWriter}, so that a tick costs no flush. New documents go to a buffer in
 * memory, and deletions to bit sets. Every few seconds a background thread passes both to the writer, which nothing
 * else modifies meanwhile. An id has at most one live document in all segments. Not thread-safe.
 */
final class BufferedIndex {
    /** Bounds the documents that each commit stores as records, and the time until a merged segment is searched. */
    private static final long MAX_BUFFER_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /**
     * Limits the concurrent flushes of buffers below {@link #SMALL_BUFFER_BYTES}. A flush unmaps a file, which needs a
     * handshake with every thread, and garbage collections wait behind those; see journal/resource-budgets.md.
     */
    private static final Semaphore SMALL_FLUSH_PERMITS = new Semaphore(4);

    private static final long SMALL_BUFFER_BYTES = 1 << 20;
    private static final int DELETION_BYTES = 128;

    private static final Executor FLUSH_EXECUTOR =
            task -> Thread.ofPlatform().name("index-flush").daemon().start(task);

    /** A deletion outside the buffer, which the writer has yet to receive. */
    private record Deletion(Term id, MutableSegment segment, int docId) {}

    private final IndexWriter writer;
    private final Schema schema;
    private final IOSupplier<DirectoryReader> readerOpener;
    private final IOConsumer<TaskScope.Action> flushRunner;
    private final Consumer<List<LeafReader>> segmentWarmer;
    private final BiConsumer<DocumentRecord.Put, RuntimeException> onUnindexed;

    /** The segments of {@code base}, and the buffer that is being flushed, in the order of lookups. */
    private final List<MutableSegment> segments = new ArrayList<>();

    private Map<IndexReader.CacheKey, DiskSegment> diskSegments = Map.of();
    private DirectoryReader base;
    private Vocabularies vocabularies = new Vocabularies();
    private BufferSegment buffer;
    private List<Deletion> deletions = new ArrayList<>();
    private @Nullable CompletableFuture<DirectoryReader> flush;
    private long bufferStartNanos = System.nanoTime();

    /** {@code readerOpener} returns a new, current reader of {@code writer}, on any thread. */
    BufferedIndex(
            IndexWriter writer,
            Schema schema,
            IOSupplier<DirectoryReader> readerOpener,
            IOConsumer<TaskScope.Action> flushRunner,
            Consumer<List<LeafReader>> segmentWarmer,
            BiConsumer<DocumentRecord.Put, RuntimeException> onUnindexed)
            throws IOException {
        this.writer = writer;
        this.schema = schema;
        this.readerOpener = readerOpener;
        this.flushRunner = flushRunner;
        this.segmentWarmer = segmentWarmer;
        this.onUnindexed = onUnindexed;
        buffer = createBuffer(true);
        base = readerOpener.get();
        adoptSegments();
    }

    /** Waits for the previous flush if the buffer exceeds {@code maxBufferBytes} before that has ended. */
    void applyRecord(DocumentRecord record, boolean absent, boolean limitsSteps, long maxBufferBytes)
            throws IOException {
        CpuScheduler.yieldCpu();
        Term id = StoredDocuments.createIdTerm(record.id());
        int docId = buffer.findLiveDocId(id.bytes(), IdFilter.hashId(id.bytes()));
        if (docId >= 0) {
            buffer.markDeleted(docId);
        } else if (!absent) {
            deleteDocument(id, segments);
        }
        if (record instanceof DocumentRecord.Put put) {
            buffer.addDocument(put, limitsSteps, onUnindexed);
        }
        if (getBufferedBytes() > maxBufferBytes) {
            startFlush(buffer.isSearchable());
        }
        if (vocabularies.getAllocatedBytes() > maxBufferBytes / (buffer.isSearchable() ? 2 : 1)) {
            discardVocabularies();
        }
    }

    /** Changes to buffers that hold more documents and are cheaper to fill, until the next {@link #makeSearchable}. */
    void makeFlushOnly() throws IOException {
        if (!buffer.isSearchable()) {
            return;
        }
        if (buffer.isEmpty()) {
            buffer = createBuffer(false);
        } else {
            startFlush(false);
        }
    }

    /** Precedes {@link #listLeaves}. After {@link #makeFlushOnly}, it passes every change to the writer. */
    void makeSearchable() throws IOException {
        if (!buffer.isSearchable()) {
            startFlush(true);
            awaitFlush();
        }
    }

    /** Takes effect with the next buffer. */
    void discardVocabularies() {
        vocabularies = new Vocabularies();
    }

    /** Adopts the result of a flush that has ended, and starts one that is due. It never waits for one. Only a flush
     * opens the result of a merge, so one without changes is due if {@code merged} is true. */
    void maybeFlush(BooleanSupplier merged) throws IOException {
        if (flush != null && flush.isDone()) {
            awaitFlush();
        }
        if (!hasUnflushedChanges()) {
            bufferStartNanos = System.nanoTime();
            if (flush == null && merged.getAsBoolean()) {
                startFlush(true);
            }
        } else if (flush == null && System.nanoTime() - bufferStartNanos > MAX_BUFFER_AGE_NANOS) {
            tryStartFlush();
        }
    }

    /** Leaves a small buffer to a later call if the process is flushing many others. */
    void tryStartFlush() throws IOException {
        if (getBufferedBytes() >= SMALL_BUFFER_BYTES) {
            startFlush(true);
        } else if (SMALL_FLUSH_PERMITS.tryAcquire()) {
            try {
                startFlush(true);
            } finally {
                Objects.requireNonNullElse(flush, CompletableFuture.completedFuture(base))
                        .whenComplete((_, _) -> SMALL_FLUSH_PERMITS.release());
            }
        }
    }

    private long getBufferedBytes() {
        return buffer.getAllocatedBytes() + (long) deletions.size() * DELETION_BYTES;
    }

    boolean isFlushing() {
        return flush != null;
    }

    /** Returns the reader that keeps the files of {@link #listLeaves} open, without adding a reference. */
    DirectoryReader getBase() {
        return base;
    }

    /** Returns the current documents. A leaf is the same object as before if its documents are. */
    List<LeafReader> listLeaves() {
        return Stream.concat(segments.stream(), Stream.of(buffer))
                .filter(segment -> segment.getLiveCount() > 0)
                .map(MutableSegment::getReader)
                .toList();
    }

    /** Releases the readers, once a running flush has ended. Unflushed changes remain only in snapshots. */
    void close() throws IOException {
        DirectoryReader flushed =
                flush == null ? null : flush.exceptionally(_ -> null).join();
        IOUtils.close(flushed, base::decRef, buffer::deleteSpillFile);
    }

    private boolean hasUnflushedChanges() {
        return !buffer.isEmpty() || !deletions.isEmpty();
    }

    private boolean deleteDocument(Term id, List<MutableSegment> candidates) throws IOException {
        int hash = IdFilter.hashId(id.bytes());
        for (MutableSegment segment : candidates) {
            int docId = segment.findLiveDocId(id.bytes(), hash);
            if (docId >= 0) {
                segment.markDeleted(docId);
                deletions.add(new Deletion(id, segment, docId));
                return true;
            }
        }
        return false;
    }

    private BufferSegment createBuffer(boolean searchable) {
        return new BufferSegment(schema, vocabularies, searchable ? null : new SpillFile(writer.getDirectory()));
    }

    private void startFlush(boolean nextSearchable) throws IOException {
        awaitFlush();
        BufferSegment flushed = buffer;

        LeafReader documents = buffer.getReader();
        List<Deletion> flushedDeletions = deletions;
        segments.addFirst(buffer);
        buffer = createBuffer(nextSearchable);
        deletions = new ArrayList<>();
        bufferStartNanos = System.nanoTime();
        flush = CompletableFuture.supplyAsync(
                () -> {
                    try (Closeable _ = flushed::deleteSpillFile) {
                        AtomicReference<DirectoryReader> reader = new AtomicReference<>();
                        flushRunner.accept(() -> reader.set(writeChanges(flushedDeletions, documents)));
                        return reader.get();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                FLUSH_EXECUTOR);
    }

    /** Runs on the flush thread. The disk segments and their base readers change only in {@link #awaitFlush}. */
    private DirectoryReader writeChanges(List<Deletion> flushedDeletions, LeafReader documents) throws IOException {
        for (DiskSegment segment : diskSegments.values()) {
            segment.ensureIdFilter();
        }
        for (Deletion deletion : flushedDeletions) {
            CpuScheduler.yieldCpu();
            // The doc id is void if the segment has been merged. A deletion by term cannot reach the id's new document,
            // because addIndexes applies such deletions first.
            if (writer.tryDeleteDocument(deletion.segment().openBaseReader(), deletion.docId()) < 0) {
                writer.deleteDocuments(deletion.id());
            }
        }
        if (documents.numDocs() > 0) {
            MemoryReader reader = (MemoryReader) FilterLeafReader.unwrap(documents);
            writer.addIndexes(reader.sortForFlush(documents.getLiveDocs(), schema.getIndexSort()));
        }
        DirectoryReader reader = readerOpener.get();
        // Warming a segment that is larger than the flushed one could stall the live records.
        segmentWarmer.accept(LuceneSnapshot.listLeaves(reader).stream()
                .filter(segment -> segment.maxDoc() <= documents.numDocs())
                .toList());
        return reader;
    }

    private void awaitFlush() throws IOException {
        if (flush == null) {
            return;
        }
        DirectoryReader previous = base;
        try {
            base = flush.join();
        } catch (CompletionException e) {
            throw IOUtils.rethrowAlways(e.getCause() instanceof UncheckedIOException cause ? cause.getCause() : e);
        }
        flush = null;
        try {
            repeatDeletions(adoptSegments());
        } catch (IOException | RuntimeException | InternalError e) {
            // Deleted documents may be live again. Another thread must not open a snapshot before it learns of the
            // failure.
            flush = CompletableFuture.failedFuture(e);
            throw e;
        } finally {
            previous.decRef();
        }
    }

    /** Replaces the segments with those of {@code base}, and returns the new ones. The others keep their deletions. */
    private List<MutableSegment> adoptSegments() throws IOException {
        Map<IndexReader.CacheKey, DiskSegment> adopted = new HashMap<>();
        List<MutableSegment> newSegments = new ArrayList<>();
        segments.clear();
        for (LeafReaderContext leaf : base.leaves()) {
            IndexReader.CacheKey key = leaf.reader().getCoreCacheHelper().getKey();
            DiskSegment segment = diskSegments.get(key);
            if (segment == null) {
                segment = new DiskSegment(leaf.reader());
                newSegments.add(segment);
            } else {
                segment.replaceReader(leaf.reader());
            }
            adopted.put(key, segment);
            segments.add(segment);
        }
        diskSegments = adopted;
        segments.sort(Comparator.comparingInt(MutableSegment::getLiveCount).reversed());
        return newSegments;
    }

    /** A document that was deleted during the flush is live again if it has moved, by that flush or by a merge. */
    private void repeatDeletions(List<MutableSegment> newSegments) throws IOException {
        List<Deletion> recentDeletions = deletions;
        deletions = new ArrayList<>();
        for (Deletion deletion : recentDeletions) {
            if (segments.contains(deletion.segment())) {
                deletions.add(deletion);
            } else if (!deleteDocument(deletion.id(), newSegments)) {
                throw new IllegalStateException("document ["
                        + StoredDocuments.decodeId(deletion.id().bytes()) + "] is in no new segment after a flush");
            }
        }
    }
}
