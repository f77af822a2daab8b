package dev.tidemark.home.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.consensus.LogPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;

/**
 * One open RocksDB directory. The default column family holds the {@link AppliedState}, the {@link ReceiptRows} and the
 * {@link SourceDictionaries}, {@code metadata} holds every id's {@link MetadataRow}, and {@code sources} holds each live
 * document's last whole source. One write batch changes all three, so each snapshot and each flush is the exact state
 * after some Raft entry. Thread-safe for one writer.
 */
final class Database implements AutoCloseable {
    private static final int WARMED_BYTES_PER_STEP = 768 << 10;
    private static final byte[] PROGRESS_KEY = "progress".getBytes(UTF_8);
    private static final byte[] CATALOG_KEY = "catalog".getBytes(UTF_8);

    /** A build that stores no receipts drops {@code receiptsAfterSeqNo}, so the rows that it leaves never count as complete. */
    private record Progress(
            int formatVersion,
            LogPosition position,
            long seqNo,
            Tick tick,
            @Nullable Long receiptsAfterSeqNo,
            long epochTerm) {}

    private final Path directory;
    private final StoreOptions options;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final RocksDB db;
    private final ColumnFamilyHandle metadata;
    private final ColumnFamilyHandle sources;
    private final SourceDictionaries dictionaries;
    private final ReceiptRows receiptRows;
    private final RangeCompactor compactor;

    /**
     * Only the writer fills it, after each write batch and before that batch counts as readable. So a cached row is at
     * most one unfinished write behind RocksDB. Rows of a purged index stay until they are evicted; no write reads
     * them, because index ids never repeat.
     */
    private final RowCache rowCache;

    private final SourceCache sourceCache;

    /** Null once {@link #warmRowCache} has ended. */
    private byte @Nullable [] nextWarmedKey = {};

    private long warmedBytes;

    Database(Path directory, StoreOptions options, boolean readOnly) throws RocksDBException {
        this.directory = directory;
        this.options = options;
        List<ColumnFamilyDescriptor> descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.metadata),
                new ColumnFamilyDescriptor("metadata".getBytes(UTF_8), options.metadata),
                new ColumnFamilyDescriptor("sources".getBytes(UTF_8), options.sources));
        db = readOnly
                ? RocksDB.openReadOnly(options.database, directory.toString(), descriptors, families)
                : options.openDatabase(directory, descriptors, families);
        metadata = families.get(1);
        sources = families.get(2);
        dictionaries = new SourceDictionaries(db, sources, options.write);
        receiptRows = new ReceiptRows(db);
        compactor = new RangeCompactor(db, List.of(metadata, sources));
        rowCache = new RowCache(options.rowCacheBytes);
        sourceCache = new SourceCache(options.sourceCacheBytes);
    }

    /** Returns the state, or empty if no entry has been applied. */
    Optional<AppliedState> readState(ReadOptions readOptions) throws RocksDBException {
        byte[] progressBytes = db.get(readOptions, PROGRESS_KEY);
        if (progressBytes == null) {
            return Optional.empty();
        }
        Progress progress = decodeProgress(progressBytes);
        Catalog catalog = Json.BINARY_MAPPER.readValue(db.get(readOptions, CATALOG_KEY), Catalog.class);
        return Optional.of(new AppliedState(
                progress.position(), progress.seqNo(), progress.tick(), catalog, progress.epochTerm()));
    }

    Optional<StoredReceipts> readReceipts() throws RocksDBException {
        byte[] progressBytes = db.get(options.read, PROGRESS_KEY);
        Progress progress = progressBytes == null ? null : decodeProgress(progressBytes);
        if (progress == null || progress.receiptsAfterSeqNo() == null) {
            return Optional.empty();
        }
        long afterSeqNo = progress.receiptsAfterSeqNo();
        return Optional.of(new StoredReceipts(afterSeqNo, receiptRows.readRows(afterSeqNo, progress.seqNo())));
    }

    LogPosition readDurablePosition() throws RocksDBException {
        byte[] progressBytes = db.get(options.durableRead, PROGRESS_KEY);
        return progressBytes == null
                ? LogPosition.NONE
                : decodeProgress(progressBytes).position();
    }

    private Progress decodeProgress(byte[] bytes) {
        Progress progress = Json.BINARY_MAPPER.readValue(bytes, Progress.class);
        Catalog.FORMAT_VERSION.checkReadable(progress.formatVersion(), "document store " + directory);
        return progress;
    }

    DocumentState readDocument(
            DocumentKey key, Predicate<DocumentState> needsSource, @Nullable GeneratedIndex generated)
            throws RocksDBException {
        byte[] keyBytes = key.encodeKey();
        byte[] cached = rowCache.findValue(keyBytes);
        DocumentState state = cached == null
                ? null
                : completeState(key, keyBytes, MetadataRow.decodeValue(cached), needsSource, generated);
        long incompleteSeqNo = 0;
        while (state == null) {
            byte[] value = db.get(metadata, options.read, keyBytes);
            MetadataRow row = value != null
                    ? MetadataRow.decodeValue(value)
                    : generated == null ? null : generated.findRow(key.id());
            if (row == null) {
                return DocumentState.ABSENT;
            }
            state = completeState(key, keyBytes, row, needsSource, generated);
            // A write between the lookups has replaced the metadata too.
            if (state == null && row.seqNo() == incompleteSeqNo) {
                throw row.createMissingSourceFailure(key.id());
            }
            incompleteSeqNo = row.seqNo();
        }
        return state;
    }

    /** Returns null if the source is needed and is not the one that {@code row} rests on. */
    private @Nullable DocumentState completeState(
            DocumentKey key,
            byte[] keyBytes,
            MetadataRow row,
            Predicate<DocumentState> needsSource,
            @Nullable GeneratedIndex generated)
            throws RocksDBException {
        DocumentState state = row.toState(null);
        if (!row.isLive() || !needsSource.test(state)) {
            return state;
        }
        byte[] base = generated != null && generated.hasSource(row)
                ? generated.createSourceValue(row)
                : sourceCache.findValue(row.getSourceSeqNo());
        if (base == null) {
            base = db.get(sources, options.read, keyBytes);
            if (base != null) {
                sourceCache.addValue(base);
            }
        }
        byte[] source = row.restoreSource(base, dictionaries.findCodec(key.indexId(), options.read));
        return source == null ? null : row.toState(source);
    }

    /** Copies the next rows into the row cache, until it has been filled once. Only the writer may call it. */
    void warmRowCache() throws RocksDBException {
        if (nextWarmedKey == null) {
            return;
        }
        try (ReadOptions readOptions = new ReadOptions();
                RocksIterator rows = db.newIterator(metadata, readOptions.setFillCache(false))) {
            long endBytes = warmedBytes + WARMED_BYTES_PER_STEP;
            for (rows.seek(nextWarmedKey); rows.isValid() && warmedBytes < endBytes; rows.next()) {
                byte[] key = rows.key();
                byte[] value = rows.value();
                rowCache.putValue(key, value);
                warmedBytes += key.length + value.length;
            }
            rows.status();
            nextWarmedKey = rows.isValid() && warmedBytes < rowCache.getByteCount() ? rows.key() : null;
        }
    }

    /** Does the part of a write that is independent of earlier writes. */
    EncodedUpdates encodeUpdates(List<StoreUpdate> updates) throws RocksDBException {
        EncodedUpdates encoded = EncodedUpdates.encodeUpdates(
                updates, indexId -> dictionaries.findCodec(indexId, options.read), this::encodeBatch);
        for (EncodedUpdates.Change change : encoded.changes()) {
            rowCache.touchBucket(change.key());
            if (change.source() != null) {
                sourceCache.addValue(change.source());
            }
        }
        return encoded;
    }

    private byte[] encodeBatch(List<EncodedUpdates.Change> changes) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (EncodedUpdates.Change change : changes) {
                batch.put(metadata, change.key(), change.metadata());
            }
            for (EncodedUpdates.Change change : changes) {
                if (change.source() != null) {
                    batch.put(sources, change.key(), change.source());
                } else if (change.replacesSource()) {
                    batch.delete(sources, change.key());
                }
            }
            return batch.data();
        }
    }

    /** Applies {@code updates}, which follow {@code previous}, in one atomic write. */
    void writeUpdates(AppliedState previous, EncodedUpdates updates) throws RocksDBException {
        AppliedState state = updates.state();
        Set<Long> purgedIndexIds = new HashSet<>();
        try (WriteBatch batch = new WriteBatch(updates.writeBatch())) {
            for (EncodedUpdates.Change change : updates.changes()) {
                if (change.expandsDelta()) {
                    expandDelta(batch, change.key());
                }
            }
            // No record of an index follows its purge, so the purges may follow all documents.
            Catalog catalog = previous.catalog();
            for (Catalog next : updates.catalogs()) {
                if (next.seqNo() != catalog.seqNo() || previous.position().equals(LogPosition.NONE)) {
                    purgedIndexIds.addAll(addCatalog(batch, catalog, next));
                }
                catalog = next;
            }
            StoredReceipts receipts = updates.receipts();
            if (receipts != null) {
                receiptRows.addChanges(batch, receipts);
            }
            Progress progress = new Progress(
                    // Until the raise, a log node of the previous release must read a checkpoint of this store.
                    state.catalog().clusterVersion().getFormatVersion(),
                    state.position(),
                    state.seqNo(),
                    state.tick(),
                    receipts == null ? null : receipts.completeAfterSeqNo(),
                    state.epochTerm());
            batch.put(PROGRESS_KEY, Json.BINARY_MAPPER.writeValueAsBytes(progress));
            db.write(options.write, batch);
        }
        purgedIndexIds.forEach(compactor::scheduleCompaction);
        for (EncodedUpdates.Change change : updates.changes()) {
            rowCache.putValue(change.key(), change.metadata());
        }
        for (Map.Entry<Long, Long> plainBytes : updates.plainBytesByIndex().entrySet()) {
            dictionaries.addPlainBytes(plainBytes.getKey(), plainBytes.getValue());
        }
    }

    /** Adds the whole source of the document at {@code keyBytes} to {@code batch}, if it is still stored as a delta. */
    private void expandDelta(WriteBatch batch, byte[] keyBytes) throws RocksDBException {
        byte[] value = db.get(metadata, options.read, keyBytes);
        MetadataRow row = value == null ? null : MetadataRow.decodeValue(value);
        if (row == null || !(row.body() instanceof MetadataRow.Delta)) {
            return;
        }
        SourceCodec codec = dictionaries.findCodec(DocumentKey.decodeIndexId(keyBytes), options.read);
        byte[] source = row.restoreSource(db.get(sources, options.read, keyBytes), codec);
        if (source == null) {
            throw row.createMissingSourceFailure(DocumentKey.decodeId(keyBytes));
        }
        batch.put(sources, keyBytes, codec.encodeValue(row.seqNo(), source));
    }

    /** Returns the ids of the indexes whose rows {@code catalog} drops. */
    private Set<Long> addCatalog(WriteBatch batch, Catalog previous, Catalog catalog) throws RocksDBException {
        batch.put(CATALOG_KEY, Json.BINARY_MAPPER.writeValueAsBytes(catalog));
        Set<Long> purgedIndexIds = new HashSet<>(previous.collectStoredIndexIds());
        purgedIndexIds.removeAll(catalog.collectStoredIndexIds());
        for (long indexId : purgedIndexIds) {
            byte[] start = DocumentKey.encodeBound(indexId, 0);
            byte[] end = DocumentKey.encodeBound(indexId, HashRange.HASH_COUNT);
            batch.deleteRange(metadata, start, end);
            batch.deleteRange(sources, start, end);
            dictionaries.deleteDictionary(batch, indexId);
        }
        return purgedIndexIds;
    }

    /** Scans one snapshot, which lives only for this call. Returns empty if it precedes {@code minimumSeqNo}. */
    Optional<RangeScan> scanRange(BackfillRequest request, long minimumSeqNo, @Nullable GeneratedRows generatedRows)
            throws RocksDBException {
        Snapshot snapshot = Objects.requireNonNull(db.getSnapshot());
        try (Slice end = new Slice(DocumentKey.encodeBound(
                        request.indexId(), request.range().end()));
                ReadOptions readOptions = new ReadOptions()) {
            readOptions.setSnapshot(snapshot).setFillCache(false).setIterateUpperBound(end);
            Optional<AppliedState> state = readState(readOptions);
            if (state.isEmpty() || state.get().seqNo() < minimumSeqNo) {
                return Optional.empty();
            }
            SourceCodec codec = dictionaries.findCodec(request.indexId(), readOptions);
            try (RangeScanner scanner = new RangeScanner(
                    db.newIterator(metadata, readOptions),
                    db.newIterator(sources, readOptions),
                    codec,
                    GeneratedIndex.findIndex(generatedRows, state.get().catalog(), request.indexId()))) {
                return Optional.of(scanner.scanRange(request, state.get()));
            }
        } finally {
            db.releaseSnapshot(snapshot);
        }
    }

    long getTableBytes() {
        return db.getLiveFilesMetaData().stream()
                .mapToLong(LiveFileMetaData::size)
                .sum();
    }

    List<String> listTableFiles() {
        return db.getLiveFilesMetaData().stream()
                .map(file -> Path.of(file.fileName()).getFileName().toString())
                .toList();
    }

    /** Verifies the file's checksums and returns its size, or returns 0 if a compaction has removed it. */
    long verifyTableFile(String fileName) throws RocksDBException {
        Path path = directory.resolve(fileName);
        try (Options readerOptions = new Options();
                SstFileReader reader = new SstFileReader(readerOptions)) {
            reader.open(path.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            if (listTableFiles().contains(fileName)) {
                throw new RocksDBException(fileName + ": " + e.getMessage(), e.getStatus());
            }
        }
        return path.toFile().length();
    }

    void startFlush() throws RocksDBException {
        db.flush(options.backgroundFlush, families);
    }

    /** Flushes, and hard-links the files into {@code checkpointDirectory}. */
    void createCheckpoint(Path checkpointDirectory) throws RocksDBException {
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(checkpointDirectory.toString());
        }
    }

    @Override
    public void close() {
        compactor.close();
        db.cancelAllBackgroundWork(true);
        families.forEach(ColumnFamilyHandle::close);
        db.close();
        rowCache.close();
        sourceCache.close();
    }
}
