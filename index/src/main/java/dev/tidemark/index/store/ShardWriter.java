package dev.tidemark.index.store;

import dev.tidemark.core.record.DocumentRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The mutable, non-durable documents of a shard. Calls block. Thread-safe. */
public interface ShardWriter extends AutoCloseable {
    /** How a record is applied. */
    enum Mode {
        /** Leaves the next snapshot cheap. */
        LIVE,
        /** Costs less, but the next snapshot first writes the documents in memory to the disk. */
        BACKFILL,
        /** As {@link #BACKFILL}, for an id of which the caller knows that the shard has no document. */
        BACKFILL_ABSENT,
        /** As {@link #BACKFILL}, for an id whose chunk is outstanding. An update is ignored if the shard lacks its content. */
        BACKFILL_PENDING
    }

    /**
     * Replaces, updates or deletes the document. A document that cannot be indexed is stored unindexed (I2).
     *
     * @throws MissingContentException for an update of a document that is absent, or has another {@code contentSeqNo}
     */
    void applyRecord(DocumentRecord record, Mode mode) throws IOException;

    /** While set, {@link #applyRecord} throws a {@code StepLimitException} for an analysis that may never end. It does not block. */
    default void setLimitsSteps(boolean limitsSteps) {}

    /** Names the first document that this writer, or the commit that it started from, stored unindexed. */
    @Nullable
    String getUnindexedDocumentError();

    /**
     * Returns a new reference to a snapshot of every record applied before the call: the previous snapshot, if nothing
     * has changed. One call at a time.
     */
    Snapshot openSnapshot() throws IOException;

    /**
     * Returns, without blocking, whether the last snapshot still uses segments that a merge has replaced. Their files stay
     * on disk until further calls of {@link #openSnapshot} have adopted the result.
     */
    default boolean hasReplacedSegments() {
        return false;
    }

    /**
     * Follows the last chunk of a backfill. If the generation does not serve, it starts the merges that searches would need at once.
     * Returns whether the caller must wait for {@link #pollFinalMerges}.
     */
    default boolean startFinalMerges() throws IOException {
        return false;
    }

    /** Returns true once the next snapshot has the results of {@link #startFinalMerges}, or the generation serves. It waits for no merge. */
    default boolean pollFinalMerges() throws IOException {
        return true;
    }

    /** Ends the writes. Open snapshots stay valid, and can still be committed. */
    @Override
    void close();
}
