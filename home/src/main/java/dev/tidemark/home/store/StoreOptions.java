package dev.tidemark.home.store;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteOptions;

/** Owns the native option objects of the document store, which outlive each database that is opened with them. */
final class StoreOptions implements AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final int MEMTABLE_COUNT = 3;

    static {
        RocksDB.loadLibrary();
    }

    private final List<AbstractNativeReference> resources = new ArrayList<>();

    final DBOptions database;
    final ColumnFamilyOptions metadata;
    final ColumnFamilyOptions sources;

    /** The Raft log is the write-ahead log. */
    final WriteOptions write = register(new WriteOptions()).setDisableWAL(true);

    final ReadOptions durableRead = register(new ReadOptions()).setReadTier(ReadTier.PERSISTED_TIER);
    final FlushOptions backgroundFlush =
            register(new FlushOptions()).setWaitForFlush(false).setAllowWriteStall(true);

    /**
     * Splits {@code memoryBytes} between the block cache, which also holds the indexes and filters, and the memtables.
     *
     * @param beforeFlush runs before any write becomes durable, after that write has returned
     */
    StoreOptions(long memoryBytes, Runnable beforeFlush) {
        AbstractEventListener flushListener =
                register(new AbstractEventListener(AbstractEventListener.EnabledEventCallback.ON_FLUSH_BEGIN) {
                    @Override
                    public void onFlushBegin(RocksDB db, FlushJobInfo flushJobInfo) {
                        beforeFlush.run();
                    }
                });
        // An atomic flush keeps the column families at one common write batch after a crash.
        database = register(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setListeners(List.of(flushListener))
                .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 6))
                .setBytesPerSync(MIB)
                .setAllowFAllocate(false)
                .setKeepLogFileNum(3)
                .setMaxLogFileSize(16 * MIB);
        long memtableBytes = Math.min(memoryBytes / 10, 128 * MIB);
        Cache blockCache = register(new LRUCache(memoryBytes - MEMTABLE_COUNT * (memtableBytes * 3 / 2)));
        metadata = createFamilyOptions(blockCache, memtableBytes / 2);
        sources = createFamilyOptions(blockCache, memtableBytes);
    }

    private ColumnFamilyOptions createFamilyOptions(Cache blockCache, long memtableBytes) {
        return register(new ColumnFamilyOptions())
                .setWriteBufferSize(memtableBytes)
                .setMaxWriteBufferNumber(MEMTABLE_COUNT)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(blockCache)
                        .setFilterPolicy(register(new BloomFilter(10)))
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true)
                        .setCacheIndexAndFilterBlocks(true)
                        .setPinL0FilterAndIndexBlocksInCache(true));
    }

    private <T extends AbstractNativeReference> T register(T resource) {
        resources.add(resource);
        return resource;
    }

    @Override
    public void close() {
        resources.reversed().forEach(AbstractNativeReference::close);
    }
}
