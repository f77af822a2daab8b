package dev.tidemark.home.backup;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.home.HomeRole;
import dev.tidemark.home.consensus.LogPosition;
import dev.tidemark.home.consensus.ratis.StoredEntryReader;
import dev.tidemark.home.sequencer.LogEntry;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.home.store.DocumentStore;
import dev.tidemark.home.store.StoreCheckpoint;
import dev.tidemark.home.store.StoreUpdate;
import dev.tidemark.protocol.history.BackupContents;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;

/**
 * Reads the documents of a stopped log node, without changing its store or its log. After a crash the store lacks every write since its
 * last flush, so the rest of the log is applied to a copy.
 *
 * @param workDirectory holds that copy, until {@link #close}
 */
public record LogNodeContents(Path workDirectory, AppliedState state) implements BackupContents, Closeable {
    private static final String CHECKPOINT_DIRECTORY = "checkpoint";

    /**
     * {@code directory} is that of {@link HomeRole#start}.
     *
     * @param defectHandler receives the defect at which the log ends, if any, and throws unless the entries before it suffice
     */
    public static LogNodeContents openDirectory(Path directory, IOConsumer<String> defectHandler) throws IOException {
        Path workDirectory = directory.resolve("export");
        Path checkpoint = workDirectory.resolve(CHECKPOINT_DIRECTORY);
        IOUtils.rm(workDirectory);
        copyDatabase(DocumentStore.findDatabaseDirectory(directory.resolve(HomeRole.STORE_DIRECTORY)), checkpoint);
        try (DocumentStore store =
                StoreCheckpoint.openStore(workDirectory.resolve(HomeRole.STORE_DIRECTORY), checkpoint)) {
            Optional<String> defect = StoredEntryReader.readEntries(
                    directory.resolve(HomeRole.RAFT_DIRECTORY),
                    store.getState().position(),
                    (position, payload) -> applyEntry(store, position, payload));
            if (defect.isPresent()) {
                defectHandler.accept(defect.get());
            }
            store.createCheckpoint(checkpoint);
            return new LogNodeContents(workDirectory, store.getState());
        } catch (IOException | RuntimeException e) {
            IOUtils.rm(workDirectory);
            throw e;
        }
    }

    /** Table files are immutable, so links replace their copies. */
    private static void copyDatabase(Path source, Path target) throws IOException {
        Files.createDirectories(target);
        try (Stream<Path> files = Files.list(source)) {
            for (Path file : files.toList()) {
                Path copy = target.resolve(file.getFileName());
                if (file.toString().endsWith(".sst")) {
                    Files.createLink(copy, file);
                } else {
                    Files.copy(file, copy);
                }
            }
        }
    }

    /** Skips an entry of another history, as a running node does. */
    private static void applyEntry(DocumentStore store, LogPosition position, byte[] payload) {
        if (payload.length == 0) {
            return;
        }
        AppliedState previous = store.getState();
        LogEntry entry = LogEntry.decodeEntry(payload);
        Batch batch = entry.batch();
        entry.findCatalogAfter(previous).ifPresent(catalog -> {
            AppliedState next = new AppliedState(
                    position, batch.lastSeqNo(), Objects.requireNonNullElse(batch.tick(), previous.tick()), catalog);
            store.writeUpdates(List.of(new StoreUpdate(next, batch, entry.deltasBySeqNo(), null, null)));
        });
    }

    /** Returns the Raft term of the last record. Of two logs, the one with the higher term is the more recent, however long the other is. */
    public long getTerm() {
        return state.position().term();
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
        StoreCheckpoint.scanDocuments(workDirectory.resolve(CHECKPOINT_DIRECTORY), indexId, consumer);
    }

    @Override
    public List<DocumentRecord> readDocuments(long indexId, Set<String> ids) throws IOException {
        return StoreCheckpoint.readDocuments(workDirectory.resolve(CHECKPOINT_DIRECTORY), indexId, ids);
    }

    @Override
    public void close() throws IOException {
        IOUtils.rm(workDirectory);
    }
}
