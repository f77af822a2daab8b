package dev.tidemark.index.lucene;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.mapping.Schema;
import dev.tidemark.core.mapping.StoredDocuments;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link IndexWriter} in a scratch directory. It never commits: {@link CommitFiles} makes any of its snapshots
 * durable elsewhere. The directory is deleted once the writer and all of its snapshots are closed.
 */
final class LuceneWriter implements ShardWriter {
    private static final Logger LOG = LoggerFactory.getLogger(LuceneWriter.class);

    private final LuceneNodeStorage node;
    private final ShardId shard;
    private final Schema schema;
    private final Path path;
    private final Directory directory;
    private final IndexWriterConfig config;
    private final IndexWriter writer;
    private final IndexMetrics metrics;

    /** One for the owner, and one for each open reader. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private final AtomicBoolean destroyed = new AtomicBoolean();
    private final AtomicLong unindexedCount = new AtomicLong();
    private final Object syncLock = new Object();
    private Set<String> syncedFiles = Set.of();
    private volatile @Nullable String unindexedDocumentError;
    private volatile @Nullable LuceneSnapshot latestSnapshot;

    LuceneWriter(
            LuceneNodeStorage node,
            ShardId shard,
            Schema schema,
            Path path,
            @Nullable String unindexedDocumentError,
            Consumer<Throwable> onFailure)
            throws IOException {
        this.node = node;
        this.shard = shard;
        this.schema = schema;
        this.path = path;
        this.unindexedDocumentError = unindexedDocumentError;
        metrics = node.getMetrics();
        directory = new ScratchDirectory(node.openDirectory(path));
        config = WriterConfigs.createConfig(schema, failure -> {
            if (!destroyed.get()) {
                onFailure.accept(failure);
            }
        });
        writer = new IndexWriter(directory, config);
    }

    @Override
    public void applyRecord(DocumentRecord record, boolean absent) throws IOException {
        if (!(record instanceof DocumentRecord.Put put)) {
            writer.deleteDocuments(StoredDocuments.createIdTerm(record.id()));
            return;
        }
        try {
            writeDocument(put, schema.createDocument(put), absent);
        } catch (RuntimeException e) {
            // A closed writer has met a failure of the disk or the JVM. An open one has only rejected this document.
            if (!writer.isOpen() || writer.getTragicException() != null) {
                throw e;
            }
            reportUnindexed(put, e);
            writeDocument(put, StoredDocuments.createUnindexedDocument(put), false);
        }
    }

    @Override
    public @Nullable String getUnindexedDocumentError() {
        return unindexedDocumentError;
    }

    @Override
    public Snapshot openSnapshot() throws IOException {
        long startNanos = System.nanoTime();
        LuceneSnapshot previous = latestSnapshot;
        DirectoryReader reader = previous == null
                ? DirectoryReader.open(writer)
                : DirectoryReader.openIfChanged(previous.getReader(), writer);
        if (reader == null && previous != null) {
            previous.getReader().incRef();
            return previous;
        }
        referenceCount.incrementAndGet();
        reader.getReaderCacheHelper().addClosedListener(_ -> releaseReference());
        LuceneSnapshot snapshot = new LuceneSnapshot(shard.indexId(), reader, this);
        reader.incRef();
        latestSnapshot = snapshot;
        if (previous != null) {
            previous.close();
        }
        metrics.refreshDuration().record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        return snapshot;
    }

    @Override
    public void close() {
        releaseLatestSnapshot();
        releaseReference();
    }

    Path getPath() {
        return path;
    }

    boolean isDestroyed() {
        return destroyed.get();
    }

    void setBufferBytes(long bufferBytes) {
        config.setRAMBufferSizeMB((double) bufferBytes / (1 << 20));
    }

    /** Makes the contents of {@code files} durable. Segment files are immutable, so each is synced once. */
    void syncFiles(Collection<String> files) throws IOException {
        synchronized (syncLock) {
            Set<String> unsynced = new HashSet<>(files);
            unsynced.removeAll(syncedFiles);
            directory.sync(unsynced);
            syncedFiles = new HashSet<>(files);
        }
    }

    /** Stops the merges and deletes the directory. Open snapshots stay readable, because their files are mapped. */
    void destroy() {
        if (destroyed.getAndSet(true)) {
            return;
        }
        node.unregisterWriter(this);
        try {
            releaseLatestSnapshot();
            IOUtils.close(writer, directory, () -> IOUtils.rm(path));
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot discard the scratch directory {}: {}", path, e.toString());
        }
    }

    private void writeDocument(DocumentRecord.Put put, List<IndexableField> document, boolean absent)
            throws IOException {
        if (absent) {
            writer.addDocument(document);
        } else {
            writer.updateDocument(StoredDocuments.createIdTerm(put.id()), document);
        }
    }

    private void reportUnindexed(DocumentRecord.Put put, RuntimeException cause) {
        String reason = cause instanceof ApiException rejection ? rejection.getReason() : cause.toString();
        String error = "document [" + put.id() + "] cannot be indexed: " + reason;
        metrics.unindexedDocuments().increment();
        long count = unindexedCount.incrementAndGet();
        if (Long.bitCount(count) == 1) {
            LOG.error("Shard {} has stored {} documents unindexed; {}", shard, count, error);
        }
        if (unindexedDocumentError == null) {
            unindexedDocumentError = error;
        }
    }

    private void releaseLatestSnapshot() {
        LuceneSnapshot snapshot = latestSnapshot;
        latestSnapshot = null;
        if (snapshot != null) {
            snapshot.close();
        }
    }

    private void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            destroy();
        }
    }
}
