package dev.tidemark.home.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteOptions;

/** Owns the native option objects of the document store, which outlive each database that is opened with them. */
final class StoreOptions implements AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final int MEMTABLE_COUNT = 3;
    private static final int BLOCK_BYTES = 4096;
    private static final int LEVEL0_FILE_COUNT = 6;
    private static final int LEVEL_SIZE_RATIO = 5;
    private static final long DELETED_BYTES_PER_SECOND = 128 * MIB;
    private static final long DELETION_STEP_BYTES = 4 * MIB;

    /** When the files that await deletion exceed this share of the store, further ones are deleted at once. */
    private static final double MAX_TRASH_RATIO = 0.5;

    static {
        RocksLibrary.loadLibrary();
    }

    private final List<AbstractNativeReference> resources = new ArrayList<>();

    final DBOptions database;
    final ColumnFamilyOptions metadata;
    final ColumnFamilyOptions sources;
    final long rowCacheBytes;
    final long sourceCacheBytes;

    /** The Raft log is the write-ahead log. */
    final WriteOptions write = registerResource(new WriteOptions()).setDisableWAL(true);

    final ReadOptions read = registerResource(new ReadOptions());
    final ReadOptions durableRead = registerResource(new ReadOptions()).setReadTier(ReadTier.PERSISTED_TIER);
    final FlushOptions backgroundFlush =
            registerResource(new FlushOptions()).setWaitForFlush(false).setAllowWriteStall(true);

    /**
     * Splits {@code memoryBytes} between the memtables, the row and block caches of the metadata, and the source cache.
     * Indexes and filters stay with their open files, outside that budget.
     *
     * @param beforeFlush runs before any write becomes durable, after that write has returned
     */
    StoreOptions(long memoryBytes, Runnable beforeFlush) {
        AbstractEventListener flushListener =
                registerResource(new AbstractEventListener(AbstractEventListener.EnabledEventCallback.ON_FLUSH_BEGIN) {
                    @Override
                    public void onFlushBegin(RocksDB db, FlushJobInfo flushJobInfo) {
                        beforeFlush.run();
                    }
                });
        // An atomic flush keeps the column families at one common write batch after a crash.
        database = registerResource(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setListeners(List.of(flushListener))
                .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 6))
                .setBytesPerSync(MIB)
                // Otherwise a table file fills the disk's queue, and the Raft log's syncs wait behind it.
                .setStrictBytesPerSync(true)
                .setAllowFAllocate(false)
                .setKeepLogFileNum(3)
                .setMaxLogFileSize(16 * MIB);
        // With equal sizes all log nodes would flush and compact at the same time, so that no majority had an idle
        // disk.
        long memtableBytes = (long) (Math.min(memoryBytes / 10, 144 * MIB)
                * ThreadLocalRandom.current().nextDouble(0.8, 1));
        long cacheBytes = memoryBytes - MEMTABLE_COUNT * (memtableBytes * 3 / 2);
        rowCacheBytes = cacheBytes * 3 / 5;
        sourceCacheBytes = cacheBytes * 3 / 10;
        Cache blockCache = registerResource(new HyperClockCache(cacheBytes / 10, BLOCK_BYTES, -1, false));
        metadata = createFamilyOptions(memtableBytes / 2, new BlockBasedTableConfig().setBlockCache(blockCache));
        // Only a live document's source is looked up, so the last level needs no filters.
        sources = createFamilyOptions(memtableBytes, new BlockBasedTableConfig().setNoBlockCache(true))
                .setOptimizeFiltersForHits(true);
    }

    /**
     * Opens a database that frees its obsolete table files in small steps. A file system that discards freed blocks would
     * otherwise delay the Raft log's syncs after each compaction (journal/write-stalls.md). The deletions stop when the
     * database closes, and continue at its next opening.
     */
    RocksDB openDatabase(Path directory, List<ColumnFamilyDescriptor> descriptors, List<ColumnFamilyHandle> families)
            throws RocksDBException {
        // The database keeps its own references to both native objects.
        try (SstFileManager fileManager = new SstFileManager(
                        Env.getDefault(), null, DELETED_BYTES_PER_SECOND, MAX_TRASH_RATIO, DELETION_STEP_BYTES);
                DBOptions options = new DBOptions(database)) {
            return RocksDB.open(options.setSstFileManager(fileManager), directory.toString(), descriptors, families);
        }
    }

    private ColumnFamilyOptions createFamilyOptions(long memtableBytes, BlockBasedTableConfig tableConfig) {
        return registerResource(new ColumnFamilyOptions())
                .setWriteBufferSize(memtableBytes)
                .setMaxWriteBufferNumber(MEMTABLE_COUNT)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setLevel0FileNumCompactionTrigger(LEVEL0_FILE_COUNT)
                .setLevel0SlowdownWritesTrigger(5 * LEVEL0_FILE_COUNT)
                .setLevel0StopWritesTrigger(8 * LEVEL0_FILE_COUNT)
                .setMaxBytesForLevelBase(16 * memtableBytes)
                .setMaxBytesForLevelMultiplier(LEVEL_SIZE_RATIO)
                .setTableFormatConfig(
                        tableConfig.setBlockSize(BLOCK_BYTES).setFilterPolicy(registerResource(new BloomFilter(10))));
    }

    private <T extends AbstractNativeReference> T registerResource(T resource) {
        resources.add(resource);
        return resource;
    }

    @Override
    public void close() {
        resources.reversed().forEach(AbstractNativeReference::close);
    }
}
