package dev.tidemark.index.store;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import java.io.IOException;
import java.util.List;

/** The immutable documents of a shard at one moment. Reference-counted and thread-safe. */
public interface Snapshot extends AutoCloseable {
    /** All documents of {@code range}. */
    record Scan(HashRange range, List<DocumentRecord.Put> documents) {}

    /** Adds a reference, or returns false if the last one has been released. */
    boolean tryAcquire();

    int getDocumentCount();

    /** Reads a non-empty prefix of {@code range} that ends at the first hash boundary after {@code maxBytes}. */
    Scan scanRange(HashRange range, int maxBytes) throws IOException;

    /** Releases one reference. Releasing the last one blocks. */
    @Override
    void close();
}
