package dev.tidemark.protocol.history;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.DocumentRecord;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IOConsumer;

/** The part of a backup that an export compares with a region. */
public interface BackupContents {
    /** Returns the position of the last record that the backup holds. */
    long getSeqNo();

    Catalog readCatalog() throws IOException;

    void scanDocuments(long indexId, IOConsumer<List<DocumentRecord>> consumer) throws IOException;

    /** Returns the documents and tombstones of {@code ids}, and omits those that were never written. */
    List<DocumentRecord> readDocuments(long indexId, Set<String> ids) throws IOException;
}
