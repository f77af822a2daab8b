package dev.tidemark.index.lucene;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A segment and its current deletions, which the {@code IndexWriter} learns only at the next flush. Not thread-safe.
 */
abstract class MutableSegment {
    private FixedBitSet liveDocs;
    private int liveCount;
    private @Nullable LeafReader reader;

    MutableSegment(FixedBitSet liveDocs) {
        this.liveDocs = liveDocs;
        liveCount = liveDocs.cardinality();
    }

    /**
     * Returns the doc id of the live document with {@code idTerm}, or -1. {@code hash} is its {@link IdFilter#hashId}.
     */
    abstract int findLiveDocId(BytesRef idTerm, int hash) throws IOException;

    /** Returns the documents, with none or some of the deletions. */
    abstract LeafReader openBaseReader();

    final int getLiveCount() {
        return liveCount;
    }

    final boolean isLive(int docId) {
        return docId < liveDocs.length() && liveDocs.get(docId);
    }

    final void markLive(int docId) {
        liveDocs = FixedBitSet.ensureCapacity(liveDocs, docId + 1);
        liveDocs.set(docId);
        liveCount++;
        invalidateReader();
    }

    final void markDeleted(int docId) {
        liveDocs.clear(docId);
        liveCount--;
        invalidateReader();
    }

    final void invalidateReader() {
        reader = null;
    }

    /** Returns the current documents. Later changes do not affect the result. */
    final LeafReader getReader() {
        if (reader == null) {
            LeafReader base = openBaseReader();
            if (base.numDocs() == liveCount) {
                reader = base;
            } else {
                long[] words = Arrays.copyOf(liveDocs.getBits(), FixedBitSet.bits2words(base.maxDoc()));
                reader = new LiveDocsReader(base, new FixedBitSet(words, base.maxDoc()), liveCount);
            }
        }
        return reader;
    }
}
