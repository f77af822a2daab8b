package dev.tidemark.index.lucene;

import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.runtime.CpuScheduler;
import dev.tidemark.index.segment.SegmentState;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;

/**
 * Passes changes to the {@code IndexWriter}, on a thread of its own.
 *
 * @param diskStates the states whose deletions the writer receives
 * @param bufferState the documents of {@code buffer}, which gains no more
 */
record Flush(List<SegmentState> diskStates, BufferSegment buffer, SegmentState bufferState) {
    /** Returns a reader with the changes, each of whose new segments has a successor in {@code diskSegments}. */
    DirectoryReader writeChanges(IndexWriter writer, DiskSegments diskSegments, WriterServices services)
            throws IOException {
        for (SegmentState state : diskStates) {
            writeDeletions(writer, state);
        }
        if (bufferState.getLiveCount() == 0) {
            return diskSegments.openReader();
        }
        MemoryReader documents = (MemoryReader) FilterLeafReader.unwrap(bufferState.getReader());
        MemoryReader.SortedDocuments sorted = documents.sortForFlush(
                bufferState.getLiveDocs(), writer.getConfig().getIndexSort());
        writer.addIndexes(sorted.reader());
        buffer.deleteSpillFile();
        DirectoryReader reader = diskSegments.openReader();
        try {
            SegmentReader segment = diskSegments.findFlushedSegment(reader);
            diskSegments.addSuccessor(
                    segment,
                    SegmentSuccessor.createForFlush(segment, buffer, documents.maxDoc(), sorted.docMap(), services),
                    () -> true);
            return reader;
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(reader);
            throw e;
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
            CpuScheduler.yieldCpu();
        }
    }
}
