package dev.tidemark.index.lucene;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.store.ShardWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.internal.hppc.IntHashSet;

/**
 * Applies a backfill's records from one snapshot to the next. The puts of absent ids go to a {@link SegmentLoader}, and
 * all other records to the {@link BufferedIndex}. A record whose id the loader may hold is deferred until that segment is
 * adopted, so the records of each id take effect in their order. See journal/rebuild-under-load.md. Only {@link
 * #awaitCapacity} is thread-safe.
 */
final class ParallelLoad {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int RECORD_OVERHEAD_BYTES = 128;

    /** A thread's flush and its vocabularies each need as much heap as its buffer. */
    private static final int BUFFERS_PER_THREAD = 3;

    /** The index has four such structures, for which it gets buffers of half the size. */
    private static final int BUFFERS_PER_INDEX = 2;

    private record DeferredRecord(DocumentRecord record, ShardWriter.Mode mode) {}

    private final BufferedIndex index;
    private final DiskSegments diskSegments;
    private final SegmentLoader loader;
    private final int threadCount;

    /** The {@link String#hashCode} of each id that is not adopted yet. It includes those of all deferred records. */
    private final IntHashSet pendingHashes = new IntHashSet();

    private List<DeferredRecord> deferredRecords = new ArrayList<>();
    private long deferredBytes;
    private List<DocumentRecord.Put> batch = new ArrayList<>();
    private long batchBytes;
    private boolean limitsSteps;
    private long bufferBytes;

    ParallelLoad(BufferedIndex index, DiskSegments diskSegments, SegmentLoader loader, int threadCount) {
        this.index = index;
        this.diskSegments = diskSegments;
        this.loader = loader;
        this.threadCount = threadCount;
    }

    /** Precedes each put of an absent id, outside the writer's lock, which the live records need meanwhile. */
    void awaitCapacity() throws InterruptedIOException {
        loader.awaitCapacity();
    }

    /** {@code heapBytes} is the budget of the whole backfill. It may throw the failure of an earlier record. */
    void applyRecord(DocumentRecord record, ShardWriter.Mode mode, boolean limitsSteps, long heapBytes)
            throws IOException {
        loader.checkFailure();
        this.limitsSteps = limitsSteps;
        bufferBytes = LuceneNodeStorage.clampBufferBytes(
                heapBytes / (BUFFERS_PER_INDEX + (long) BUFFERS_PER_THREAD * threadCount));
        if (mode == ShardWriter.Mode.BACKFILL_ABSENT
                && record instanceof DocumentRecord.Put put
                && pendingHashes.add(put.id().hashCode())) {
            batch.add(put);
            batchBytes += estimateBytes(put);
            if (batchBytes >= BATCH_BYTES) {
                submitBatch();
            }
        } else {
            applyOrDefer(record, mode);
        }
        if (!loader.getWrittenSegments().isEmpty()) {
            index.pollNewSegments();
            releaseAdoptedIds();
        }
    }

    /** Returns whether the deferred records take so much heap that {@link #finishLoad} is due. */
    boolean isFull() {
        return deferredBytes > bufferBytes / 4;
    }

    /** Waits until the index has every record. No record may follow. */
    void finishLoad() throws IOException {
        submitBatch();
        loader.finishSegments();
        index.adoptNewSegments();
        releaseAdoptedIds();
    }

    /** Discards the records that the index does not have. */
    void cancelLoad() {
        loader.cancelThreads();
    }

    private void submitBatch() {
        if (!batch.isEmpty()) {
            loader.submitBatch(new SegmentLoader.Batch(batch, index.getSchema(), limitsSteps, bufferBytes));
            batch = new ArrayList<>();
            batchBytes = 0;
        }
    }

    private void applyOrDefer(DocumentRecord record, ShardWriter.Mode mode) throws IOException {
        if (pendingHashes.contains(record.id().hashCode())) {
            deferredRecords.add(new DeferredRecord(record, mode));
            deferredBytes += estimateBytes(record);
        } else {
            index.applyRecord(record, mode, limitsSteps, bufferBytes / 2);
        }
    }

    private void releaseAdoptedIds() throws IOException {
        int pendingCount = pendingHashes.size();
        for (SegmentLoader.WrittenSegment segment = loader.getWrittenSegments().peek();
                segment != null && !diskSegments.hasSuccessor(segment.name());
                segment = loader.getWrittenSegments().peek()) {
            for (int hash : loader.getWrittenSegments().remove().idHashes()) {
                pendingHashes.remove(hash);
            }
        }
        if (pendingHashes.size() < pendingCount) {
            List<DeferredRecord> records = deferredRecords;
            deferredRecords = new ArrayList<>();
            deferredBytes = 0;
            try {
                for (DeferredRecord deferred : records) {
                    applyOrDefer(deferred.record(), deferred.mode());
                }
            } catch (IOException | RuntimeException | InternalError e) {
                // The callers of these records have returned, so no snapshot may omit them.
                loader.recordFailure(e);
                throw e;
            }
        }
    }

    private static int estimateBytes(DocumentRecord record) {
        return RECORD_OVERHEAD_BYTES + record.computeBodyBytes();
    }
}
