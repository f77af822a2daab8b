package dev.tidemark.home.store;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.UnreadableFileException;
import dev.tidemark.home.consensus.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * The documents and tombstones of every index, with the state of the log that they reflect.
 *
 * <p>The database is the subdirectory with the highest number, so that one rename replaces it atomically. Once a
 * corruption has been found, every operation fails with status 503 until the state is replaced. Any other I/O error has
 * the same effect until {@link #reopenDatabase}. Thread-safe, but calls that change the state must not overlap each
 * other.
 */
public final class DocumentStore implements DocumentReader, AutoCloseable {
    private interface DatabaseOperation<T> {
        T applyTo(Database database) throws RocksDBException;
    }

    /** RocksDB's status does not tell a failed read from another I/O error; only its message does. */
    private static final Pattern READ_ERROR = Pattern.compile("While (pread|reading)");

    private static final Pattern DATABASE_FILE_NAME = Pattern.compile("\\d+\\.sst|MANIFEST-\\d+");

    private final Path directory;
    private final Map<Thread, Long> writeStartNanosByThread = new ConcurrentHashMap<>(1_024);
    private final Map<Thread, Long> readStartNanosByThread = new ConcurrentHashMap<>(1_024);
    private final StoreOptions options;
    private final AppliedState emptyState;
    private final Consumer<String> corruptionListener;
    private final @Nullable GeneratedRows generatedRows;
    private final AtomicBoolean corrupt = new AtomicBoolean();

    /** The write lock excludes every use of the native handles while they are closed. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private @Nullable Database database;
    private long databaseNumber;
    private volatile @Nullable String ioError;
    private volatile @Nullable String unreadableTableFile;
    private volatile AppliedState state;
    private volatile LogPosition durablePosition = LogPosition.NONE;

    /** Opens or creates a store without generated rows. */
    public DocumentStore(
            Path directory,
            Topology topology,
            long memoryBytes,
            Runnable beforeFlush,
            Consumer<String> corruptionListener) {
        this(directory, topology, memoryBytes, beforeFlush, corruptionListener, null);
    }

    /**
     * Opens or creates the store.
     *
     * @param beforeFlush runs before any written update becomes durable
     * @param corruptionListener receives a message that names the corrupt file, once per corrupt state, possibly
     *     during this call. It must not block.
     * @param generatedRows must be the same at each opening, and on each log node
     */
    public DocumentStore(
            Path directory,
            Topology topology,
            long memoryBytes,
            Runnable beforeFlush,
            Consumer<String> corruptionListener,
            @Nullable GeneratedRows generatedRows) {
        this.directory = directory;
        this.generatedRows = generatedRows;
        this.options = new StoreOptions(memoryBytes, beforeFlush);
        this.emptyState = AppliedState.createEmpty(topology);
        this.corruptionListener = corruptionListener;
        this.state = emptyState;
        try {
            Files.createDirectories(directory);
            if (listDatabaseNumbers(directory).isEmpty()) {
                Files.createDirectory(directory.resolve("1"));
            }
            openDatabase();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the document store " + directory + ": " + e, e);
        }
    }

    /** Returns the state after the last written update. */
    public AppliedState getState() {
        return state;
    }

    /** Returns the position that was durable at the last {@link #refreshDurablePosition}, opening or replacement. */
    public LogPosition getDurablePosition() {
        return durablePosition;
    }

    public boolean hasGeneratedRows() {
        return generatedRows != null;
    }

    public boolean isUsable() {
        return !corrupt.get() && ioError == null;
    }

    /** Returns the I/O error, other than a corruption, that has made the store unusable. */
    public Optional<String> findIoError() {
        return Optional.ofNullable(corrupt.get() ? null : ioError);
    }

    @Override
    public long getReadableSeqNo() {
        return state.seqNo();
    }

    @Override
    public DocumentState readDocument(DocumentKey key, boolean withSource) {
        return readDocument(key, _ -> withSource);
    }

    @Override
    public DocumentState readDocument(DocumentKey key, Predicate<DocumentState> needsSource) {
        return runTimedOperation(
                readStartNanosByThread,
                database -> database.readDocument(
                        key, needsSource, GeneratedIndex.findIndex(generatedRows, state.catalog(), key.indexId())));
    }

    /** Returns the retained receipts, or empty if the store has none or is unusable. Counts as a call that changes the state. */
    public Optional<StoredReceipts> readReceipts() {
        try {
            return useDatabase(Database::readReceipts);
        } catch (ApiException _) {
            return Optional.empty();
        }
    }

    /** Returns when the oldest running call of {@link #readDocument}, or of the {@link StoreWriter}, began. Does not block. */
    public Optional<Long> findOldestOperationNanos() {
        return Stream.concat(writeStartNanosByThread.values().stream(), findOldestReadNanos().stream())
                .min(Long::compare);
    }

    /** As {@link #findOldestOperationNanos}, for {@link #readDocument} alone. */
    public Optional<Long> findOldestReadNanos() {
        return readStartNanosByThread.values().stream().min(Long::compare);
    }

    /** Returns a non-empty prefix of the requested range, or empty if the state precedes {@code minimumSeqNo}. */
    public Optional<RangeScan> scanRange(BackfillRequest request, long minimumSeqNo) {
        return useDatabase(database -> database.scanRange(request, minimumSeqNo, generatedRows));
    }

    /** Applies {@code updates}, which are consecutive and not empty, atomically. They are durable after a flush. */
    public void writeUpdates(List<StoreUpdate> updates) {
        writeEncoded(encodeUpdates(updates));
    }

    /** May overlap other calls, but the state must not be reopened or replaced before the result is written. */
    EncodedUpdates encodeUpdates(List<StoreUpdate> updates) {
        return runTimedOperation(writeStartNanosByThread, database -> database.encodeUpdates(updates));
    }

    void writeEncoded(EncodedUpdates updates) {
        runTimedOperation(writeStartNanosByThread, database -> {
            database.writeUpdates(state, updates);
            state = updates.state();
            return state;
        });
    }

    /** Counts as a call that changes the state. */
    void warmRowCache() {
        runTimedOperation(writeStartNanosByThread, database -> {
            database.warmRowCache();
            return true;
        });
    }

    /** Returns the size of the table files, or 0 if the store is unusable. */
    public long getTableBytes() {
        try {
            return useDatabase(Database::getTableBytes);
        } catch (ApiException _) {
            return 0;
        }
    }

    List<String> listTableFiles() {
        return useDatabase(Database::listTableFiles);
    }

    long verifyTableFile(String fileName) {
        return useDatabase(database -> database.verifyTableFile(fileName));
    }

    public void startFlush() {
        runTimedOperation(writeStartNanosByThread, database -> {
            database.startFlush();
            return true;
        });
    }

    public void refreshDurablePosition() {
        runTimedOperation(writeStartNanosByThread, database -> durablePosition = database.readDurablePosition());
    }

    /** Creates {@code checkpointDirectory} with the state at or after the last written update. */
    public void createCheckpoint(Path checkpointDirectory) {
        useDatabase(database -> {
            database.createCheckpoint(checkpointDirectory);
            return true;
        });
    }

    /** Replaces the state durably with the checkpoint, which is moved, or with the empty state if that is null. */
    public void replaceState(@Nullable Path checkpointDirectory) {
        reopenAfter(() -> {
            Path nextDirectory = directory.resolve(Long.toString(readDatabaseNumber(directory) + 1));
            if (checkpointDirectory == null) {
                Files.createDirectory(nextDirectory);
            } else {
                Files.move(checkpointDirectory, nextDirectory, StandardCopyOption.ATOMIC_MOVE);
            }
        });
    }

    /**
     * Returns to the durable state, as a restart would. Throws {@link UncheckedIOException} while the disk fails, and
     * {@link UnreadableFileException} while a file cannot be read.
     */
    public void reopenDatabase() {
        reopenAfter(() -> {});
    }

    private void reopenAfter(IORunnable change) {
        lock.writeLock().lock();
        try {
            ioError = "the document store " + directory + " is closed";
            closeDatabase();
            change.run();
            openDatabase();
            String error = ioError;
            if (error != null && READ_ERROR.matcher(error).find()) {
                throw new UnreadableFileException(directory.toString(), new IOException(error));
            } else if (error != null) {
                throw new IOException(error);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the document store " + directory + ": " + e, e);
        } finally {
            lock.writeLock().unlock();
        }
    }

    private void openDatabase() throws IOException {
        databaseNumber = readDatabaseNumber(directory);
        // RocksDB takes a database for missing if it cannot access CURRENT, and would replace it with an empty one.
        options.database.setCreateIfMissing(
                !listFileNames(getDatabaseDirectory()).contains("CURRENT"));
        FileDisk.syncDirectory(directory);
        FileDisk.syncDirectory(directory.resolve(".."));
        for (long number : listDatabaseNumbers(directory)) {
            if (number != databaseNumber) {
                IOUtils.rm(directory.resolve(Long.toString(number)));
            }
        }
        state = emptyState;
        durablePosition = LogPosition.NONE;
        corrupt.set(false);
        ioError = null;
        try (ReadOptions readOptions = new ReadOptions()) {
            database = new Database(getDatabaseDirectory(), options, false);
            state = database.readState(readOptions).orElse(emptyState);
            durablePosition = state.position();
            // Opening reads little of a table file, so it succeeds despite a bad sector.
            String fileName = unreadableTableFile;
            if (fileName != null) {
                database.verifyTableFile(fileName);
                unreadableTableFile = null;
            }
        } catch (RocksDBException e) {
            reportFailure(e, isCorruption(e) || isFileMissing(e));
        }
    }

    /** Returns the current database of the store in {@code directory}. */
    public static Path findDatabaseDirectory(Path directory) throws IOException {
        return directory.resolve(Long.toString(readDatabaseNumber(directory)));
    }

    private static long readDatabaseNumber(Path directory) throws IOException {
        return listDatabaseNumbers(directory).stream()
                .max(Long::compare)
                .orElseThrow(() -> new IOException(directory + " has no database"));
    }

    private static List<Long> listDatabaseNumbers(Path directory) throws IOException {
        return listFileNames(directory).stream()
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .toList();
    }

    private static List<String> listFileNames(Path parent) throws IOException {
        try (Stream<Path> paths = Files.list(parent)) {
            return paths.map(path -> path.getFileName().toString()).toList();
        }
    }

    private Path getDatabaseDirectory() {
        return directory.resolve(Long.toString(databaseNumber));
    }

    private <T> T runTimedOperation(Map<Thread, Long> startNanosByThread, DatabaseOperation<T> operation) {
        startNanosByThread.put(Thread.currentThread(), System.nanoTime());
        try {
            return useDatabase(operation);
        } finally {
            startNanosByThread.remove(Thread.currentThread());
        }
    }

    private <T> T useDatabase(DatabaseOperation<T> operation) {
        lock.readLock().lock();
        try {
            if (database != null && isUsable()) {
                return operation.applyTo(database);
            }
        } catch (RocksDBException e) {
            reportFailure(e, isCorruption(e));
        } finally {
            lock.readLock().unlock();
        }
        throw ApiException.unavailable("the document store of this log node has failed or is closed");
    }

    /** RocksDB also reports some failed file operations as a corruption. */
    private static boolean isCorruption(RocksDBException failure) {
        Status status = failure.getStatus();
        return status != null
                && status.getCode() == Status.Code.Corruption
                && !String.valueOf(failure.getMessage()).contains("IO error");
    }

    /** Returns whether the opening has failed on a file that a listing of the database's directory lacks too. */
    private boolean isFileMissing(RocksDBException failure) {
        String detail = String.valueOf(failure.getMessage());
        Matcher fileName = DATABASE_FILE_NAME.matcher(detail);
        try {
            return detail.contains("No such file")
                    && !detail.contains("for appending")
                    && fileName.find()
                    && !listFileNames(getDatabaseDirectory()).contains(fileName.group());
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }

    private void reportFailure(RocksDBException failure, boolean isCorruption) {
        String detail = String.valueOf(failure.getMessage());
        if (!isCorruption) {
            Matcher fileName = DATABASE_FILE_NAME.matcher(detail);
            if (READ_ERROR.matcher(detail).find()
                    && fileName.find()
                    && fileName.group().endsWith(".sst")) {
                unreadableTableFile = fileName.group();
            }
            ioError = "I/O error in the document store " + getDatabaseDirectory() + ": " + detail;
        } else if (corrupt.compareAndSet(false, true)) {
            corruptionListener.accept("corrupt document store " + getDatabaseDirectory() + ": " + detail);
        }
    }

    private void closeDatabase() {
        if (database != null) {
            database.close();
            database = null;
        }
    }

    /** Flushes the written updates, and closes the store. */
    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            closeDatabase();
            options.close();
        } finally {
            lock.writeLock().unlock();
        }
    }
}
