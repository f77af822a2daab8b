package dev.tidemark.home.backup;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.home.HomeRole;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.StoreCheckpoint;
import dev.tidemark.protocol.history.BackupContents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.util.IOConsumer;

/** Reads the document store of a stopped log node, without changing its files. */
public record LogNodeContents(Path databaseDirectory, AppliedState state) implements BackupContents {
    /** {@code directory} is that of {@link HomeRole#start}. */
    public static LogNodeContents openDirectory(Path directory) throws IOException {
        Path databaseDirectory = DocumentStore.findDatabaseDirectory(directory.resolve(HomeRole.STORE_DIRECTORY));
        return new LogNodeContents(databaseDirectory, StoreCheckpoint.readState(databaseDirectory));
    }

    @Override
    public long getSeqNo() {
        return state.seqNo();
    }

    @Override
    public Catalog readCatalog() {
        return state.catalog();
    }

    @Override
    public void scanDocuments(long indexId, IOConsumer<List<DocumentRecord>> consumer) throws IOException {
        StoreCheckpoint.scanDocuments(databaseDirectory, indexId, consumer);
    }
}
