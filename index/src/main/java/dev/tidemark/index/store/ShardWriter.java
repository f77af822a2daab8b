package dev.tidemark.index.store;

import dev.tidemark.core.record.DocumentRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The mutable, non-durable documents of a shard. Calls block. Thread-safe. */
public interface ShardWriter extends AutoCloseable {
    /**
     * Replaces or deletes the document. A document that cannot be indexed is stored unindexed (I2).
     *
     * @param absent whether the caller knows that the shard has no document with this id
     */
    void applyRecord(DocumentRecord record, boolean absent) throws IOException;

    /**
     * Has the effect of {@link #applyRecord}, but leaves the next snapshot cheap. After that method, the next snapshot
     * first writes the documents in memory to the disk.
     */
    default void applyLiveRecord(DocumentRecord record) throws IOException {
        applyRecord(record, false);
    }

    /** Names the first document that this writer, or the commit that it started from, stored unindexed. */
    @Nullable
    String getUnindexedDocumentError();

    /**
     * Returns a new reference to a snapshot of every record applied before the call: the previous snapshot, if nothing
     * has changed. One call at a time.
     */
    Snapshot openSnapshot() throws IOException;

    /** Ends the writes. Open snapshots stay valid, and can still be committed. */
    @Override
    void close();
}
