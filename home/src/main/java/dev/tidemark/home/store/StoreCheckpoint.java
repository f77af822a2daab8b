package dev.tidemark.home.store;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IOConsumer;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/** Opens a copy of a checkpoint outside a running node. Only {@link #openStore} changes its files. */
public final class StoreCheckpoint {
    /** Enough for a store that is opened only to read or replace its {@link AppliedState}. */
    public static final long MEMORY_BYTES = 32 << 20;

    private static final int SCAN_BYTES = 4 << 20;

    private StoreCheckpoint() {}

    /** Creates a store in {@code directory}, and moves {@code checkpointDirectory} into it. A corruption fails the call that finds it. */
    public static DocumentStore openStore(Path directory, Path checkpointDirectory) {
        DocumentStore store =
                new DocumentStore(directory, new Topology("", List.of()), MEMORY_BYTES, () -> {}, reason -> {
                    throw new IllegalStateException(reason);
                });
        try {
            store.replaceState(checkpointDirectory);
            return store;
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** Passes all documents and tombstones of an index in {@code directory} to {@code consumer}, a few megabytes at a time. */
    public static void scanDocuments(Path directory, long indexId, IOConsumer<List<DocumentRecord>> consumer)
            throws IOException {
        try (StoreOptions options = new StoreOptions(MEMORY_BYTES, () -> {});
                Database database = new Database(directory, options, true)) {
            for (long startHash = 0; startHash < HashRange.HASH_COUNT; ) {
                HashRange range = new HashRange(startHash, HashRange.HASH_COUNT);
                RangeScan scan = database.scanRange(new BackfillRequest(indexId, range, 0, 0, SCAN_BYTES), 0, null)
                        .orElseThrow();
                consumer.accept(scan.records());
                startHash = scan.range().end();
            }
        } catch (RocksDBException e) {
            throw new IOException("corrupt checkpoint " + directory + ": " + e.getMessage(), e);
        }
    }

    /** Returns the documents and tombstones of {@code ids} in {@code directory}. */
    public static List<DocumentRecord> readDocuments(Path directory, long indexId, Set<String> ids) throws IOException {
        List<DocumentRecord> records = new ArrayList<>();
        try (StoreOptions options = new StoreOptions(MEMORY_BYTES, () -> {});
                Database database = new Database(directory, options, true)) {
            for (String id : ids) {
                database
                        .scanRange(new BackfillRequest(indexId, HashRange.ofId(id), 0, 0, SCAN_BYTES), 0, null)
                        .orElseThrow()
                        .records()
                        .stream()
                        .filter(record -> record.id().equals(id))
                        .forEach(records::add);
            }
        } catch (RocksDBException e) {
            throw new IOException("corrupt checkpoint " + directory + ": " + e.getMessage(), e);
        }
        return records;
    }

    public static AppliedState readState(Path directory) throws IOException {
        try (StoreOptions options = new StoreOptions(MEMORY_BYTES, () -> {});
                Database database = new Database(directory, options, true);
                ReadOptions readOptions = new ReadOptions()) {
            return database.readState(readOptions)
                    .orElseThrow(() -> new IOException("the checkpoint " + directory + " holds no state"));
        } catch (RocksDBException e) {
            throw new IOException("corrupt checkpoint " + directory + ": " + e.getMessage(), e);
        }
    }

    /** Verifies the block checksums of every table file in {@code directory}, and returns the state. */
    public static AppliedState verifyCheckpoint(Path directory) throws IOException {
        try (StoreOptions options = new StoreOptions(MEMORY_BYTES, () -> {});
                Database database = new Database(directory, options, true);
                ReadOptions readOptions = new ReadOptions()) {
            for (String fileName : database.listTableFiles()) {
                database.verifyTableFile(fileName);
            }
            return database.readState(readOptions)
                    .orElseThrow(() -> new IOException("the checkpoint " + directory + " holds no state"));
        } catch (RocksDBException e) {
            throw new IOException("corrupt checkpoint " + directory + ": " + e.getMessage(), e);
        }
    }
}
