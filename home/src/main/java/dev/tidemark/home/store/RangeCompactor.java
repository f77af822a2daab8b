package dev.tidemark.home.store;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.runtime.Threads;
import java.util.List;
import java.util.concurrent.ExecutorService;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees the space of purged indexes in the background. RocksDB alone would keep their files until later writes cause compactions. */
final class RangeCompactor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RangeCompactor.class);

    private final RocksDB db;
    private final List<ColumnFamilyHandle> families;
    private final CompactRangeOptions options =
            new CompactRangeOptions().setExclusiveManualCompaction(false).setCanceled(false);
    private final ExecutorService executor = Threads.createPool("home-store-compactor", 1);

    RangeCompactor(RocksDB db, List<ColumnFamilyHandle> families) {
        this.db = db;
        this.families = families;
    }

    /** Must follow the write that deletes the rows of {@code indexId}. */
    void scheduleCompaction(long indexId) {
        byte[] start = DocumentKey.encodeBound(indexId, 0);
        byte[] end = DocumentKey.encodeBound(indexId, HashRange.HASH_COUNT);
        executor.execute(() -> {
            try {
                for (ColumnFamilyHandle family : families) {
                    db.compactRange(family, start, end, options);
                }
            } catch (RocksDBException e) {
                LOG.info("later compactions free the space of the purged index with id {}: {}", indexId, e.toString());
            }
        });
    }

    /** Cancels the compactions, and waits until none uses the database. */
    @Override
    public void close() {
        options.setCanceled(true);
        executor.close();
        options.close();
    }
}
