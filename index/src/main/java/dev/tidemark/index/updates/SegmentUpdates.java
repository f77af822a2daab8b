package dev.tidemark.index.updates;

import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** The last attribute update of each updated document of one segment, at one tick. Immutable and thread-safe. */
public interface SegmentUpdates {
    /** Reads one field of documents in any order. Not thread-safe. */
    interface ValueLookup {
        /** Returns the updated doc value of {@code docId}, or {@code storedValue} if no update has set it. */
        long readValue(int docId, long storedValue) throws IOException;
    }

    /** Returns the attributes that have an encoded value in some entry. */
    Set<String> getFieldNames();

    /** Returns the documents that have an entry. Deleted ones may be among them. */
    DocIdSetIterator iterateDocuments() throws IOException;

    /** {@code fieldName} is one of {@link #getFieldNames}. */
    ValueLookup openValues(String fieldName) throws IOException;

    /** Returns the lookup of the entries' {@code seq_no}. */
    ValueLookup openSeqNos() throws IOException;

    /**
     * Keeps the entries readable until the result is closed, for a reader that holds no snapshot of this tick. Returns null
     * if a file is closed already.
     */
    default @Nullable Closeable tryAcquireFiles() throws IOException {
        return () -> {};
    }

    @Nullable
    UpdateEntry findEntry(int docId) throws IOException;
}
