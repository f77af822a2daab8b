package dev.tidemark.index.lucene;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.core.runtime.Threads;
import dev.tidemark.index.memory.SpillFile;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Indexes documents that a shard does not have on several threads, each of which fills and flushes a buffer of its own.
 * Like the result of a merge, such a segment waits in {@link DiskSegments} for its adoption. Thread-safe.
 */
final class SegmentLoader {
    private static final int QUEUED_BATCHES_PER_THREAD = 2;

    /** A thread flushes once its buffer exceeds {@code maxBufferBytes}. */
    record Batch(List<DocumentRecord.Put> puts, Schema schema, boolean limitsSteps, long maxBufferBytes) {}

    /** {@code idHashes} has the {@link String#hashCode} of each document's id. */
    record WrittenSegment(String name, int[] idHashes) {}

    private final IndexWriter writer;
    private final DiskSegments diskSegments;
    private final WriterServices services;
    private final int maxThreadCount;
    private final Queue<Vocabularies> idleVocabularies;
    private final Queue<WrittenSegment> writtenSegments = new ConcurrentLinkedQueue<>();

    // The fields below are written under this.
    private final Queue<Batch> batches = new ArrayDeque<>();
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private int idleThreadCount;
    private boolean finishing;
    private volatile boolean cancelled;
    private volatile @Nullable Throwable failure;

    /** Each thread takes one of the thread-safe {@code idleVocabularies}, and returns it for the next loader. */
    SegmentLoader(
            IndexWriter writer,
            DiskSegments diskSegments,
            WriterServices services,
            int maxThreadCount,
            Queue<Vocabularies> idleVocabularies) {
        this.writer = writer;
        this.diskSegments = diskSegments;
        this.services = services;
        this.maxThreadCount = maxThreadCount;
        this.idleVocabularies = idleVocabularies;
    }

    /** Never waits. A further thread starts only if the others fall behind, because each leaves a partial buffer. */
    synchronized void submitBatch(Batch batch) {
        batches.add(batch);
        if (threads.isEmpty() || (idleThreadCount == 0 && batches.size() > 1 && threads.size() < maxThreadCount)) {
            threads.add(CompletableFuture.runAsync(
                    new Worker()::runBatches, task -> Threads.startThread("index-load", task)));
        }
        notifyAll();
    }

    /** Waits until the queue has room for a batch, or the threads have been cancelled. */
    synchronized void awaitCapacity() throws InterruptedIOException {
        while (batches.size() >= QUEUED_BATCHES_PER_THREAD * maxThreadCount && !cancelled) {
            awaitChange();
        }
    }

    /** Returns the segments whose successors have been added, oldest first. The caller removes them. */
    Queue<WrittenSegment> getWrittenSegments() {
        return writtenSegments;
    }

    /** Throws the first failure of any thread. */
    void checkFailure() throws IOException {
        Throwable cause = failure;
        if (cause != null) {
            throw IOUtils.rethrowAlways(cause);
        }
    }

    /** Waits until every submitted document is in a written segment. No batch may follow. */
    void finishSegments() throws IOException {
        joinThreads();
        checkFailure();
    }

    /** Discards the documents in memory, and waits for the flushes that are running. */
    void cancelThreads() {
        cancelled = true;
        joinThreads();
    }

    private void joinThreads() {
        List<CompletableFuture<Void>> started;
        synchronized (this) {
            finishing = true;
            notifyAll();
            started = List.copyOf(threads);
        }
        started.forEach(CompletableFuture::join);
    }

    /** Returns null once no further batch will be indexed. */
    private synchronized @Nullable Batch takeBatch() throws InterruptedIOException {
        idleThreadCount++;
        while (batches.isEmpty() && !finishing && !cancelled) {
            awaitChange();
        }
        idleThreadCount--;
        notifyAll();
        return cancelled ? null : batches.poll();
    }

    /** Cancels the threads, and makes {@link #checkFailure} throw. */
    synchronized void recordFailure(Throwable cause) {
        failure = failure == null ? cause : failure;
        cancelled = true;
        notifyAll();
    }

    @SuppressWarnings("WaitNotInLoop") // Each caller has the loop.
    private void awaitChange() throws InterruptedIOException {
        try {
            wait();
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while loading shard " + services.getShard());
        }
    }

    /** Confined to its thread. */
    private final class Worker {
        private final IntArrayList idHashes = new IntArrayList();
        private Vocabularies vocabularies = Objects.requireNonNullElseGet(idleVocabularies.poll(), Vocabularies::new);
        private @Nullable BufferSegment buffer;

        void runBatches() {
            try {
                for (Batch next = takeBatch(); next != null; next = takeBatch()) {
                    Batch batch = next;
                    services.runFlush(() -> indexBatch(batch));
                }
                if (!cancelled) {
                    services.runFlush(this::flushBuffer);
                    idleVocabularies.add(vocabularies);
                }
            } catch (IOException | RuntimeException | Error e) {
                recordFailure(e);
            } finally {
                IOUtils.closeWhileHandlingException(buffer);
            }
        }

        private void indexBatch(Batch batch) throws IOException {
            for (DocumentRecord.Put put : batch.puts()) {
                CurrentTask.yieldCpu();
                addDocument(put, batch);
            }
            if (buffer != null) {
                // This packs the pending attribute updates.
                buffer.publishState();
            }
        }

        private void addDocument(DocumentRecord.Put put, Batch batch) throws IOException {
            BufferSegment target = buffer == null
                    ? new BufferSegment(batch.schema(), vocabularies, new SpillFile(writer.getDirectory()))
                    : buffer;
            buffer = target;
            target.setSchema(batch.schema());
            try (OversizedBuffers.Meter meter = services.openMeter(target, batch.maxBufferBytes())) {
                target.addDocument(put, batch.limitsSteps(), meter, services::reportUnindexed);
                idHashes.add(put.id().hashCode());
                if (vocabularies.getAllocatedBytes() > batch.maxBufferBytes()) {
                    flushBuffer();
                    vocabularies = new Vocabularies();
                } else if (target.getAllocatedBytes() > batch.maxBufferBytes()) {
                    flushBuffer();
                }
            }
        }

        private void flushBuffer() throws IOException {
            BufferSegment full = buffer;
            if (full == null) {
                return;
            }
            buffer = null;
            Flush flush = new Flush(List.of(), full, full.publishState());
            try (full) {
                Flush.Result result = flush.addSegment(writer, diskSegments, services, services::openReader);
                try (DirectoryReader _ = result.reader()) {
                    writtenSegments.add(new WrittenSegment(result.segmentName(), idHashes.toArray()));
                }
            }
            idHashes.clear();
        }
    }
}
