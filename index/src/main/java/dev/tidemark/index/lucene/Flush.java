package dev.tidemark.index.lucene;

import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.segment.SegmentState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;

/**
 * Passes changes to the {@code IndexWriter}, on a thread of its own.
 *
 * @param diskStates the states whose deletions the writer receives
 * @param bufferState the documents of {@code buffer}, which gains no more
 */
record Flush(List<SegmentState> diskStates, BufferSegment buffer, SegmentState bufferState) {
    private static final ScopedValue<ReentrantLock> ADDITION_LOCK = ScopedValue.newInstance();

    /** The caller closes {@code reader}, which has the new segment. */
    record Result(DirectoryReader reader, String segmentName) {}

    /** Returns a reader with the changes, each of whose new segments has a successor in {@code diskSegments}. */
    DirectoryReader writeChanges(IndexWriter writer, DiskSegments diskSegments, WriterServices services)
            throws IOException {
        for (SegmentState state : diskStates) {
            writeDeletions(writer, state);
        }
        if (bufferState.getLiveCount() == 0) {
            return diskSegments.openReader();
        }
        return addSegment(writer, diskSegments, services, diskSegments::openReader)
                .reader();
    }

    /**
     * Adds the documents to {@code writer}, and their successor to {@code diskSegments}. Several flushes may write their
     * files at once. {@code readerSupplier} opens a current reader of {@code writer}.
     */
    Result addSegment(
            IndexWriter writer,
            DiskSegments diskSegments,
            WriterServices services,
            IOSupplier<DirectoryReader> readerSupplier)
            throws IOException {
        MemoryReader documents = (MemoryReader) FilterLeafReader.unwrap(bufferState.getReader());
        MemoryReader.SortedDocuments sorted = documents.sortForFlush(
                bufferState.getLiveDocs(), writer.getConfig().getIndexSort());
        ReentrantLock lock = diskSegments.getAdditionLock();
        DirectoryReader reader = null;
        try {
            ScopedValue.where(ADDITION_LOCK, lock).call(() -> writer.addIndexes(sorted.reader()));
            buffer.deleteSpillFile();
            reader = readerSupplier.get();
            SegmentReader segment = diskSegments.findFlushedSegment(reader);
            diskSegments.addSuccessor(
                    segment,
                    SegmentSuccessor.createForFlush(segment, buffer, documents.maxDoc(), sorted.docMap(), services),
                    () -> true);
            return new Result(reader, segment.getSegmentName());
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(reader);
            throw e;
        } finally {
            if (lock.isHeldByCurrentThread()) {
                lock.unlock();
            }
        }
    }

    /** The merge scheduler calls this once the files of an {@code addIndexes} are written, before the writer lists them. */
    static void lockAddition() {
        if (ADDITION_LOCK.isBound()) {
            ADDITION_LOCK.get().lock();
        }
    }

    /** The writer needs deletions only to omit documents from merges. */
    private static void writeDeletions(IndexWriter writer, SegmentState state) throws IOException {
        LeafReader segment = FilterLeafReader.unwrap(state.getReader());
        if (segment.numDocs() == state.getLiveCount()) {
            return;
        }
        FixedBitSet deletions = DiskSegment.copyLiveDocs(segment);
        deletions.andNot(state.getLiveDocs());
        DocIdSetIterator docIds = new BitSetIterator(deletions, 0);
        // The writer refuses a segment that has been merged. A later flush passes the same deletions for its successor.
        while (docIds.nextDoc() != DocIdSetIterator.NO_MORE_DOCS
                && writer.tryDeleteDocument(segment, docIds.docID()) >= 0) {
            CurrentTask.yieldCpu();
        }
    }
}
