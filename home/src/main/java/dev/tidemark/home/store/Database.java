package dev.tidemark.home.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.consensus.LogPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileReader;
import org.rocksdb.WriteBatch;

/**
 * One open RocksDB directory. The default column family holds the {@link AppliedState}, {@code metadata} holds every
 * id's version, position and tombstone flag, and {@code sources} holds the live documents. One write batch changes
 * all three, so each snapshot and each flush is the exact state after some Raft entry. Thread-safe for one writer.
 */
final class Database implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final byte[] PROGRESS_KEY = "progress".getBytes(UTF_8);
    private static final byte[] CATALOG_KEY = "catalog".getBytes(UTF_8);

    private record Progress(int formatVersion, LogPosition position, long seqNo, Tick tick) {}

    private final Path directory;
    private final StoreOptions options;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final RocksDB db;
    private final ColumnFamilyHandle metadata;
    private final ColumnFamilyHandle sources;

    Database(Path directory, StoreOptions options, boolean readOnly) throws RocksDBException {
        this.directory = directory;
        this.options = options;
        List<ColumnFamilyDescriptor> descriptors = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options.metadata),
                new ColumnFamilyDescriptor("metadata".getBytes(UTF_8), options.metadata),
                new ColumnFamilyDescriptor("sources".getBytes(UTF_8), options.sources));
        db = readOnly
                ? RocksDB.openReadOnly(options.database, directory.toString(), descriptors, families)
                : RocksDB.open(options.database, directory.toString(), descriptors, families);
        metadata = families.get(1);
        sources = families.get(2);
    }

    /** Returns the state, or empty if no entry has been applied. */
    Optional<AppliedState> readState(ReadOptions readOptions) throws RocksDBException {
        byte[] progressBytes = db.get(readOptions, PROGRESS_KEY);
        if (progressBytes == null) {
            return Optional.empty();
        }
        Progress progress = decodeProgress(progressBytes);
        Catalog catalog = Json.BINARY_MAPPER.readValue(db.get(readOptions, CATALOG_KEY), Catalog.class);
        return Optional.of(new AppliedState(progress.position(), progress.seqNo(), progress.tick(), catalog));
    }

    LogPosition readDurablePosition() throws RocksDBException {
        byte[] progressBytes = db.get(options.durableRead, PROGRESS_KEY);
        return progressBytes == null
                ? LogPosition.NONE
                : decodeProgress(progressBytes).position();
    }

    private Progress decodeProgress(byte[] bytes) {
        Progress progress = Json.BINARY_MAPPER.readValue(bytes, Progress.class);
        if (progress.formatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("document store " + directory + " has format version "
                    + progress.formatVersion() + ", expected " + FORMAT_VERSION);
        }
        return progress;
    }

    DocumentState readDocument(DocumentKey key, boolean withSource) throws RocksDBException {
        byte[] keyBytes = key.encodeKey();
        while (true) {
            byte[] value = withSource ? db.get(sources, keyBytes) : null;
            value = value != null ? value : db.get(metadata, keyBytes);
            DocumentState state = value == null ? DocumentState.ABSENT : DocumentState.decodeValue(value);
            // A live document lacks its source only if it was created between the two lookups.
            if (!withSource || state.kind() != DocumentState.Kind.LIVE || state.source() != null) {
                return state;
            }
        }
    }

    /** Applies {@code updates}, which follow {@code previous}, in one atomic write. */
    void writeUpdates(AppliedState previous, List<StoreUpdate> updates) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            AppliedState state = previous;
            for (StoreUpdate update : updates) {
                for (LogRecord record : update.batch() == null
                        ? List.<LogRecord>of()
                        : update.batch().decodeRecords()) {
                    if (record instanceof DocumentRecord document) {
                        addDocument(batch, document);
                    }
                }
                Catalog catalog = update.state().catalog();
                if (catalog.seqNo() != state.catalog().seqNo()
                        || state.position().equals(LogPosition.NONE)) {
                    addCatalog(batch, state.catalog(), catalog);
                }
                state = update.state();
            }
            Progress progress = new Progress(FORMAT_VERSION, state.position(), state.seqNo(), state.tick());
            batch.put(PROGRESS_KEY, Json.BINARY_MAPPER.writeValueAsBytes(progress));
            db.write(options.write, batch);
        }
    }

    private void addDocument(WriteBatch batch, DocumentRecord document) throws RocksDBException {
        byte[] key = new DocumentKey(document.indexId(), document.id()).encodeKey();
        DocumentState state = DocumentState.ofRecord(document);
        batch.put(metadata, key, state.encodeValue(false));
        if (state.kind() == DocumentState.Kind.LIVE) {
            batch.put(sources, key, state.encodeValue(true));
        } else {
            batch.delete(sources, key);
        }
    }

    private void addCatalog(WriteBatch batch, Catalog previous, Catalog catalog) throws RocksDBException {
        batch.put(CATALOG_KEY, Json.BINARY_MAPPER.writeValueAsBytes(catalog));
        for (IndexMetadata index : previous.indexes()) {
            if (catalog.findIndex(index.id()).isEmpty()) {
                byte[] start = DocumentKey.encodeBound(index.id(), 0);
                byte[] end = DocumentKey.encodeBound(index.id(), HashRange.HASH_COUNT);
                batch.deleteRange(metadata, start, end);
                batch.deleteRange(sources, start, end);
            }
        }
    }

    /** Scans one snapshot, which lives only for this call. Returns empty if it precedes {@code minimumSeqNo}. */
    Optional<RangeScan> scanRange(BackfillRequest request, long minimumSeqNo) throws RocksDBException {
        Snapshot snapshot = Objects.requireNonNull(db.getSnapshot());
        try (Slice end = new Slice(DocumentKey.encodeBound(
                        request.indexId(), request.range().end()));
                ReadOptions readOptions = new ReadOptions()) {
            readOptions.setSnapshot(snapshot).setFillCache(false).setIterateUpperBound(end);
            Optional<AppliedState> state = readState(readOptions);
            if (state.isEmpty() || state.get().seqNo() < minimumSeqNo) {
                return Optional.empty();
            }
            try (RangeScanner scanner =
                    new RangeScanner(db.newIterator(metadata, readOptions), db.newIterator(sources, readOptions))) {
                return Optional.of(scanner.scanRange(request, state.get()));
            }
        } finally {
            db.releaseSnapshot(snapshot);
        }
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
        db.cancelAllBackgroundWork(true);
        families.forEach(ColumnFamilyHandle::close);
        db.close();
    }
}
