package dev.tidemark.rig.simulation;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.index.copy.CopyProtocol.FileChunk;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.PartitionTask;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.rig.simulation.MemoryNodeStorage.StoredCommit;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.lucene.index.CorruptIndexException;
import org.jspecify.annotations.Nullable;

/** The storage of one replica in memory. A commit has one file, which a peer copies in one request. */
final class MemoryShardStorage implements ShardStorage {
    private static final String FILE_NAME = "documents";
    private static final byte CORRUPT_FORMAT = -1;

    private final MemoryNodeStorage node;
    private final ReplicaId replica;
    private final NavigableMap<Long, StoredCommit> commits;
    private final Checkers checkers;
    private final Map<Long, byte[]> importedFiles = new HashMap<>();
    private long lastId;

    MemoryShardStorage(
            MemoryNodeStorage node, ReplicaId replica, NavigableMap<Long, StoredCommit> commits, Checkers checkers) {
        this.node = node;
        this.replica = replica;
        this.commits = commits;
        this.checkers = checkers;
    }

    @Override
    public List<Commit> loadCommits() {
        lastId = commits.isEmpty() ? 0 : commits.lastKey();
        commits.values().removeIf(StoredCommit::corrupt);
        return commits.entrySet().stream()
                .map(entry -> new Commit(entry.getKey(), entry.getValue().state()))
                .toList();
    }

    @Override
    public ShardWriter openWriter(@Nullable Commit base) throws IOException {
        return new MemoryWriter(base == null ? List.of() : readDocuments(base.id()));
    }

    @Override
    public Snapshot openSnapshot(Commit commit) throws IOException {
        return new MemorySnapshot(readDocuments(commit.id()), false);
    }

    @Override
    public Commit writeCommit(Snapshot snapshot, ShardState state, @Nullable Commit replaceable) throws IOException {
        node.requireSpace();
        MemorySnapshot source = (MemorySnapshot) snapshot;
        if (!source.isOpenedFromWriter()) {
            throw new IllegalStateException("the snapshot was opened from a commit, not from a writer");
        }
        StoredCommit previous = replaceable == null ? null : commits.get(replaceable.id());
        if (replaceable != null && previous != null && previous.documents().equals(source.listDocuments())) {
            commits.put(replaceable.id(), new StoredCommit(state, previous.documents(), previous.corrupt()));
            return new Commit(replaceable.id(), state);
        }
        return addCommit(state, source.listDocuments());
    }

    @Override
    public long verifyCommit(long commitId) throws IOException {
        return readDocuments(commitId).size();
    }

    @Override
    public void deleteCommit(long commitId) {
        StoredCommit deleted = commits.remove(commitId);
        if (deleted != null) {
            List<ShardState> remaining =
                    commits.values().stream().map(StoredCommit::state).toList();
            checkers.durability().checkCommitDeletion(replica, deleted.state(), remaining);
        }
    }

    @Override
    public List<CommitFile> listFiles(long commitId) throws IOException {
        byte[] bytes = encodeFile(commitId);
        return List.of(
                new CommitFile(FILE_NAME, bytes.length, FileChunk.ofBytes(bytes).checksum()));
    }

    @Override
    public byte[] readFile(long commitId, String name, long offset, int length) throws IOException {
        return Arrays.copyOfRange(encodeFile(commitId), (int) offset, (int) offset + length);
    }

    @Override
    public long beginImport() {
        return ++lastId;
    }

    @Override
    public List<CommitFile> reuseFiles(long commitId, long baseCommitId) throws IOException {
        verifyCommit(baseCommitId);
        importedFiles.put(commitId, encodeFile(baseCommitId));
        return listFiles(baseCommitId);
    }

    @Override
    public void importFile(long commitId, String name, long offset, byte[] bytes) throws IOException {
        node.requireSpace();
        importedFiles.put(commitId, bytes);
    }

    @Override
    public void deleteImportedFile(long commitId, String name) {
        importedFiles.remove(commitId);
    }

    @Override
    public Commit finishImport(long commitId, ShardState state) throws IOException {
        node.requireSpace();
        byte[] bytes = importedFiles.remove(commitId);
        if (bytes == null || bytes[0] == CORRUPT_FORMAT) {
            throw new CorruptIndexException("checksum mismatch", replica + "/import-" + commitId);
        }
        List<DocumentRecord.Put> documents = RecordCodec.decodeRecords(bytes).stream()
                .map(DocumentRecord.Put.class::cast)
                .toList();
        commits.put(commitId, new StoredCommit(state, documents, false));
        return new Commit(commitId, state);
    }

    @Override
    public Commit buildPartition(PartitionTask task) throws IOException {
        List<DocumentRecord.Put> documents =
                task.source().scanRange(task.range(), Integer.MAX_VALUE).documents();
        task.progressListener().accept(1);
        return addCommit(task.createState(documents.size(), null), documents);
    }

    @Override
    public Commit assemblePartitions(ShardStorage partitions, List<Long> commitIds, ShardState state)
            throws IOException {
        List<DocumentRecord.Put> documents = new ArrayList<>();
        for (long commitId : commitIds) {
            documents.addAll(((MemoryShardStorage) partitions).readDocuments(commitId));
        }
        return addCommit(state, documents);
    }

    @Override
    public void close() {}

    private Commit addCommit(ShardState state, List<DocumentRecord.Put> documents) throws IOException {
        node.requireSpace();
        commits.put(++lastId, new StoredCommit(state, documents, false));
        return new Commit(lastId, state);
    }

    private StoredCommit getCommit(long commitId) throws IOException {
        StoredCommit commit = commits.get(commitId);
        if (commit == null) {
            throw new NoSuchFileException(replica + "/commit-" + commitId);
        }
        return commit;
    }

    private List<DocumentRecord.Put> readDocuments(long commitId) throws IOException {
        if (getCommit(commitId).corrupt()) {
            throw node.injectError(new CorruptIndexException("checksum mismatch", replica + "/commit-" + commitId));
        }
        return getCommit(commitId).documents();
    }

    private byte[] encodeFile(long commitId) throws IOException {
        byte[] bytes = RecordCodec.encodeRecords(getCommit(commitId).documents(), false);
        bytes[0] = getCommit(commitId).corrupt() ? CORRUPT_FORMAT : bytes[0];
        return bytes;
    }

    /** Keeps the tombstones that it has applied, for the order checker. */
    private final class MemoryWriter implements ShardWriter {
        private final NavigableMap<Long, DocumentRecord> recordsByHash = new TreeMap<>();

        MemoryWriter(List<DocumentRecord.Put> documents) {
            documents.forEach(document -> recordsByHash.put(HashRange.hashId(document.id()), document));
        }

        @Override
        public void applyRecord(DocumentRecord record, Mode mode) {
            node.countAppliedRecord();
            long hash = HashRange.hashId(record.id());
            DocumentRecord replaced = recordsByHash.get(hash);
            if (record instanceof DocumentRecord.Update update
                    && !(replaced instanceof DocumentRecord.Put put && put.contentSeqNo() == update.contentSeqNo())) {
                checkers.order().checkMissingContent(replica, update, mode == Mode.BACKFILL_PENDING);
                return;
            }
            recordsByHash.merge(hash, record, DocumentRecord::mergeRecord);
            checkers.order().checkOverwrite(replica, replaced, record, mode == Mode.BACKFILL_ABSENT);
        }

        @Override
        public @Nullable String getUnindexedDocumentError() {
            return null;
        }

        @Override
        public Snapshot openSnapshot() throws IOException {
            node.requireSpace();
            List<DocumentRecord.Put> documents = new ArrayList<>(recordsByHash.size());
            for (DocumentRecord record : recordsByHash.values()) {
                if (record instanceof DocumentRecord.Put put) {
                    documents.add(put);
                }
            }
            return new MemorySnapshot(documents, true);
        }

        @Override
        public void close() {}
    }
}
