package dev.tidemark.home.store;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/** Inspects a copy of a checkpoint without changing its files. */
public final class StoreCheckpoint {
    /** Enough for a store that is opened only to read or replace its {@link AppliedState}. */
    public static final long MEMORY_BYTES = 32 << 20;

    private StoreCheckpoint() {}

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
