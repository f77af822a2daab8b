package dev.tidemark.index.lucene;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.memory.SpillFile;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.index.runtime.BackgroundTasks;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.store.MissingContentException;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.updates.IndexedUpdate;
import dev.tidemark.index.updates.UpdateStore;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Applies records in front of an {@link IndexWriter}, so that a tick costs no flush. New documents go to a buffer in
 * memory, deletions to bit sets, and attribute updates to each segment's {@link UpdateStore}. Every few seconds a
 * {@link Flush} passes documents and deletions to the writer, which nothing else modifies. An id has at most one live
 * document in all segments. Not thread-safe.
 */
final class BufferedIndex {
    /** The updates on the heap are spilled from this share of the buffer's limit on. Each commit writes them. */
    private static final double UPDATE_SPILL_SHARE = 1.0 / 16;

    /** Bounds the changes that wait for the next state where ticks open no snapshot, as in a backfill. */
    private static final int MAX_UNPUBLISHED_RECORD_COUNT = 8192;

    /** Without flushes, this is the interval in which the merge policy sees a new cluster version or freed disk space. */
    private static final long IDLE_MERGE_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    private record Location(MutableSegment segment, int docId) {}

    private final IndexWriter writer;
    private Schema schema;
    private final DiskSegments diskSegments;
    private final FlushSchedule schedule;
    private final WriterServices services;

    /** The segments of {@code base}, and the buffer that is being flushed, in the order of lookups. */
    private final List<MutableSegment> segments = new ArrayList<>();

    private DirectoryReader base;
    private Vocabularies vocabularies = new Vocabularies();
    private BufferSegment buffer;
    private @Nullable BufferSegment flushedBuffer;
    private @Nullable CompletableFuture<DirectoryReader> flush;
    private int unpublishedRecordCount;
    private long mergeRequestNanos = System.nanoTime();

    /** Takes over {@code base}, whose segments {@code diskSegments} has adopted. */
    BufferedIndex(
            IndexWriter writer,
            DirectoryReader base,
            Schema schema,
            DiskSegments diskSegments,
            FlushSchedule schedule,
            WriterServices services) {
        this.writer = writer;
        this.base = base;
        this.schema = schema;
        this.diskSegments = diskSegments;
        this.schedule = schedule;
        this.services = services;
        buffer = createBuffer(true);
        resetSegments();
    }

    /** Waits for the previous flush if the buffer exceeds {@code maxBufferBytes} before that has ended, and for its own if it is {@linkplain OversizedBuffers oversized}. */
    void applyRecord(DocumentRecord record, ShardWriter.Mode mode, boolean limitsSteps, long maxBufferBytes)
            throws IOException {
        CurrentTask.yieldCpu();
        Location location = mode == ShardWriter.Mode.BACKFILL_ABSENT ? null : findDocument(record.id());
        if (!(record instanceof DocumentRecord.Update update)) {
            replaceDocument(location, record, limitsSteps, maxBufferBytes);
        } else if (location != null && readContentSeqNo(location) == update.contentSeqNo()) {
            applyUpdate(location, update, limitsSteps, maxBufferBytes);
        } else if (mode != ShardWriter.Mode.BACKFILL_PENDING) {
            throw new MissingContentException(
                    update, location == null ? null : Long.valueOf(readContentSeqNo(location)), services.getShard());
        }
        if (buffer.getAllocatedBytes() > maxBufferBytes) {
            startFlush(buffer.isSearchable());
        }
        if (++unpublishedRecordCount >= MAX_UNPUBLISHED_RECORD_COUNT) {
            publishStates(maxBufferBytes);
        }
    }

    private void replaceDocument(
            @Nullable Location location, DocumentRecord record, boolean limitsSteps, long maxBufferBytes)
            throws IOException {
        if (location != null) {
            location.segment().markDeleted(location.docId());
        }
        if (record instanceof DocumentRecord.Put put) {
            addDocument(put, limitsSteps, maxBufferBytes);
        }
    }

    private void addDocument(DocumentRecord.Put put, boolean limitsSteps, long maxBufferBytes) throws IOException {
        try (OversizedBuffers.Meter meter = services.openMeter(buffer, maxBufferBytes)) {
            buffer.addDocument(put, limitsSteps, meter, services::reportUnindexed);
            // This precedes any flush, whose next buffer would keep the vocabularies.
            if (vocabularies.getAllocatedBytes() > maxBufferBytes / (buffer.isSearchable() ? 2 : 1)) {
                discardVocabularies();
            }
            if (meter.isBufferOversized()) {
                startFlush(buffer.isSearchable());
                awaitFlush();
            }
        }
    }

    /** Indexes the patched source if the update changes anything but attributes' values, so home's rule cannot make a replica wrong. */
    private void applyUpdate(Location location, DocumentRecord.Update update, boolean limitsSteps, long maxBufferBytes)
            throws IOException {
        IndexedUpdate indexed = IndexedUpdate.encodeUpdate(update, schema.getAttributeFields());
        if (indexed != null && location.segment().tryApplyUpdate(location.docId(), indexed)) {
            return;
        }
        Location readable = location;
        if (location.segment() instanceof BufferSegment source && !source.isSearchable()) {
            // Only its flush can read the sources of such a buffer.
            startFlush(buffer.isSearchable());
            awaitFlush();
            readable = Objects.requireNonNull(findDocument(update.id()), update.id());
        }
        byte[] source = new StoredDocuments(readable.segment().openBaseReader())
                .readPut(readable.docId(), update.indexId())
                .source();
        replaceDocument(readable, update.applyTo(source), limitsSteps, maxBufferBytes);
    }

    private @Nullable Location findDocument(String id) throws IOException {
        BytesRef idTerm = StoredDocuments.createIdTerm(id).bytes();
        int hash = IdFilter.hashId(idTerm);
        MutableSegment segment = buffer;
        int docId = segment.findLiveDocId(idTerm, hash);
        for (int i = 0; docId < 0 && i < segments.size(); i++) {
            segment = segments.get(i);
            docId = segment.findLiveDocId(idTerm, hash);
        }
        return docId < 0 ? null : new Location(segment, docId);
    }

    private static long readContentSeqNo(Location location) throws IOException {
        return Objects.requireNonNull(
                location.segment().findStoredValue(StoredDocuments.CONTENT_SEQ_NO_FIELD, location.docId()));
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

    /** Precedes a snapshot. After {@link #makeFlushOnly}, it passes every change to the writer. */
    void makeSearchable() throws IOException {
        if (!buffer.isSearchable()) {
            startFlush(true);
            awaitFlush();
        }
    }

    /** {@code newSchema} must index the earlier documents as the current one does. */
    void setSchema(Schema newSchema) {
        schema = newSchema;
        buffer.setSchema(newSchema);
    }

    /** Takes effect with the next buffer. */
    void discardVocabularies() {
        vocabularies = new Vocabularies();
    }

    /**
     * Adopts the result of a flush that has ended, and starts one that is due. It never waits for one. If {@code merged}
     * is true, a flush without changes opens the result of that merge.
     */
    void maybeFlush(long maxBufferBytes, BooleanSupplier merged) throws IOException {
        if (flush != null && flush.isDone()) {
            awaitFlush();
        }
        if (buffer.isEmpty()
                && diskSegments.listAdoptedSegments().stream().noneMatch(DiskSegment::hasUnflushedDeletions)) {
            schedule.resetAge();
        } else if (flush == null) {
            Runnable onEnd = schedule.tryRegisterFlush(buffer.getAllocatedBytes(), maxBufferBytes);
            if (onEnd != null) {
                startFlush(true, onEnd);
            }
        }
        if (flush == null && merged.getAsBoolean()) {
            startOpening();
        }
        if (System.nanoTime() - mergeRequestNanos > IDLE_MERGE_INTERVAL_NANOS) {
            requestMerges();
        }
    }

    /** Takes one step towards adopting the segments that other threads have written. It never waits for a flush. */
    void pollNewSegments() throws IOException {
        if (flush == null) {
            startOpening();
        } else if (flush.isDone()) {
            awaitFlush();
        }
    }

    /** Adopts every segment that other threads have written. */
    void adoptNewSegments() throws IOException {
        awaitFlush();
        startOpening();
        awaitFlush();
    }

    Schema getSchema() {
        return schema;
    }

    boolean isFlushing() {
        return flush != null;
    }

    /** Returns the reader that keeps the segments of {@link #publishStates} open, without adding a reference. */
    DirectoryReader getBase() {
        return base;
    }

    /**
     * Returns the current documents. A leaf is the same object as before if nothing in it has changed. It starts to spill
     * updates if that is due, and waits for the spills while the updates on the heap exceed {@code maxBufferBytes}.
     */
    List<LeafReader> publishStates(long maxBufferBytes) throws IOException {
        unpublishedRecordCount = 0;
        List<MutableSegment> allSegments = new ArrayList<>(segments);
        allSegments.add(buffer);
        List<LeafReader> leaves = new ArrayList<>();
        long heapBytes = 0;
        long spillableBytes = 0;
        for (MutableSegment segment : allSegments) {
            SegmentState state = segment.publishState();
            if (state.getLiveCount() > 0) {
                leaves.add(state.getReader());
            }
            UpdateStore updates = segment.getUpdateStore();
            updates.maybeCompactFiles(services.getUpdateFiles(), services);
            heapBytes += updates.getHeapBytes();
            spillableBytes += updates.getSpillableBytes();
        }
        while (spillableBytes > maxBufferBytes * UPDATE_SPILL_SHARE) {
            MutableSegment largest = Collections.max(
                    allSegments,
                    Comparator.comparingLong(segment -> segment.getUpdateStore().getSpillableBytes()));
            spillableBytes -= largest.getUpdateStore().getSpillableBytes();
            largest.getUpdateStore().startSpill(services.getUpdateFiles(), services);
        }
        if (heapBytes > maxBufferBytes) {
            IOUtils.applyToAll(allSegments, segment -> segment.getUpdateStore().awaitSpills());
        }
        return leaves;
    }

    /** Releases the readers, once a running flush has ended. Unflushed changes remain only in snapshots. */
    void close() throws IOException {
        DirectoryReader flushed =
                flush == null ? null : flush.exceptionally(_ -> null).join();
        IOUtils.close(diskSegments, buffer, flushedBuffer, flushed, base::decRef);
    }

    private BufferSegment createBuffer(boolean searchable) {
        return new BufferSegment(schema, vocabularies, searchable ? null : new SpillFile(writer.getDirectory()));
    }

    /** Starts a flush without changes. None is running. */
    private void startOpening() {
        flush = services.submitFlush(diskSegments::openReader);
    }

    private void startFlush(boolean nextSearchable) throws IOException {
        awaitFlush();
        startFlush(nextSearchable, schedule.registerFlush(buffer.getAllocatedBytes()));
    }

    /** No flush is running. {@code onEnd} also runs after a failure. */
    private void startFlush(boolean nextSearchable, Runnable onEnd) throws IOException {
        try {
            Flush changes = new Flush(publishSegments(), buffer, buffer.publishState());
            flushedBuffer = buffer;
            segments.addFirst(buffer);
            buffer = createBuffer(nextSearchable);
            flush = services.submitFlush(() -> changes.writeChanges(writer, diskSegments, services));
        } finally {
            Objects.requireNonNullElse(flush, CompletableFuture.completedFuture(base))
                    .whenComplete((_, _) -> onEnd.run());
        }
    }

    private List<SegmentState> publishSegments() throws IOException {
        List<SegmentState> states = new ArrayList<>();
        for (MutableSegment segment : segments) {
            states.add(segment.publishState());
        }
        return states;
    }

    private void awaitFlush() throws IOException {
        if (flush == null) {
            return;
        }
        DirectoryReader previous = base;
        base = BackgroundTasks.awaitResult(flush);
        flush = null;
        try {
            publishSegments();
            diskSegments.adoptSegments(base);
            resetSegments();
            IOUtils.close(flushedBuffer);
            flushedBuffer = null;
        } catch (IOException | RuntimeException | InternalError e) {
            // The segments may not be those of base. Another thread must not open a snapshot before it learns of the
            // failure.
            flush = CompletableFuture.failedFuture(e);
            throw e;
        } finally {
            previous.decRef();
        }
        requestMerges();
    }

    private void resetSegments() {
        segments.clear();
        segments.addAll(diskSegments.listAdoptedSegments());
        segments.sort(Comparator.comparingInt(MutableSegment::getLiveCount).reversed());
    }

    private void requestMerges() {
        mergeRequestNanos = System.nanoTime();
        services.requestMerges();
    }
}
