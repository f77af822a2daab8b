package dev.tidemark.index.store;

import dev.tidemark.core.record.DocumentRecord;
import java.io.IOException;

/** Receives the records to apply to a shard. */
public interface RecordSink {
    void applyRecord(DocumentRecord record) throws IOException;
}
