package dev.tidemark.index.lucene;

import dev.tidemark.core.FormatVersion;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.runtime.UnreadableFileException;
import dev.tidemark.index.build.BuildEstimate;
import dev.tidemark.index.build.BuildListener;
import dev.tidemark.index.build.BuildMethod;
import dev.tidemark.index.build.BuildRequest;
import dev.tidemark.index.build.BuildResult;
import dev.tidemark.index.memory.Vocabularies;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.DiskSpaceException;
import dev.tidemark.index.store.PartitionTask;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.index.updates.UpdateFiles;
import dev.tidemark.index.updates.UpdateTables;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexFormatTooNewException;
import org.apache.lucene.index.IndexFormatTooOldException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.StandardDirectoryReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one replica. Each {@code commit-N} directory is a Lucene index, the documents that were not flushed to
 * it, and a state file, which is written last and deleted first. Each {@code scratch-N} directory belongs to a writer
 * and is not durable. The directories share their segment files through hard links.
 */
final class LuceneShardStorage implements ShardStorage {
    private static final Logger LOG = LoggerFactory.getLogger(LuceneShardStorage.class);
    private static final String STATE_FILE_NAME = "commit.state";

    /** Version 3 has the same fields. It marks a commit whose other files release 0.3.0 may misread. */
    private static final FormatVersion STATE_FORMAT_VERSION = new FormatVersion(2, 3);

    private static final long MAX_SCRUB_STEP_BYTES = 512 << 20;
    private static final Pattern COMMIT_DIRECTORY_NAME = Pattern.compile("commit-(\\d{1,18})");
    private static final Pattern LUCENE_FILE_NAME = Pattern.compile("\\w[\\w.-]*");

    private final LuceneNodeStorage node;
    private final ShardId shard;
    private volatile Layout layout;
    private volatile long definitionSeqNo;
    private final Path path;
    private final Consumer<Throwable> onFailure;
    private final CommitScrubber scrubber = new CommitScrubber(MAX_SCRUB_STEP_BYTES);
    private final AtomicLong lastId = new AtomicLong();
    private final List<LuceneWriter> writers = new CopyOnWriteArrayList<>();

    /** For each commit that this process wrote, the key of the snapshot that it was written from. */
    private final Map<Long, Object> committedSnapshots = new ConcurrentHashMap<>();

    /** For each import, the files that it shares with an earlier commit, which has verified and synced them. */
    private final Map<Long, Set<String>> reusedFileNames = new ConcurrentHashMap<>();

    LuceneShardStorage(LuceneNodeStorage node, ShardId shard, Layout layout, Path path, Consumer<Throwable> onFailure) {
        this.node = node;
        this.shard = shard;
        this.layout = layout;
        this.path = path;
        this.onFailure = onFailure;
    }

    @Override
    public List<Commit> loadCommits() throws IOException {
        Files.createDirectories(path);
        FileDisk.syncDirectory(path.resolve(".."));
        List<Path> children;
        try (Stream<Path> listing = Files.list(path)) {
            children = listing.sorted().toList();
        }
        List<Commit> commits = new ArrayList<>();
        for (Path child : children) {
            Matcher name = COMMIT_DIRECTORY_NAME.matcher(child.getFileName().toString());
            if (name.matches()) {
                long id = Long.parseLong(name.group(1));
                lastId.accumulateAndGet(id, Math::max);
                try {
                    Optional<Commit> commit = loadCommit(id);
                    node.getUnreadableCommits().removeCommit(child);
                    commit.ifPresent(commits::add);
                    if (commit.isEmpty()) {
                        deleteCommit(id);
                    }
                } catch (InternalError | UnreadableFileException e) {
                    handleReadError(id, e);
                }
            } else {
                IOUtils.rm(child);
            }
        }
        for (int i = 0; i < commits.size(); i++) {
            commits.set(i, reindexOutdatedDocuments(commits.get(i)));
        }
        return commits;
    }

    /** Fails the opening until the error has lasted. The commit then keeps its files until another replaces it, if the disk has space. */
    private void handleReadError(long commitId, Throwable error) throws IOException {
        Path commitPath = getCommitPath(commitId);
        if (!node.getUnreadableCommits().recordFailure(commitPath)) {
            throw new IOException("cannot read the commit " + commitPath + ": " + error, error);
        }
        LOG.error("Shard {} omits the unreadable commit {}: {}", shard, commitPath, error.toString());
        if (!node.hasSpaceToReplace(commitPath)) {
            deleteUnreadableCommit(commitPath);
        }
    }

    private void deleteUnreadableCommit(Path commitPath) throws IOException {
        IOUtils.rm(commitPath);
        node.getUnreadableCommits().removeCommit(commitPath);
    }

    @Override
    public void updateLayout(Layout newLayout, long newDefinitionSeqNo) {
        layout = newLayout;
        definitionSeqNo = newDefinitionSeqNo;
    }

    /** A peer's commit, or one from before a restart, can be ahead of this node's catalog. Its buffered documents would then lose fields. */
    private void checkLayout(@Nullable Commit commit) throws IOException {
        if (commit != null && commit.state().definitionSeqNo() > definitionSeqNo) {
            throw new IOException("commit " + getCommitPath(commit.id()) + " needs the catalog at seqNo "
                    + commit.state().definitionSeqNo() + ", which this node has not received yet");
        }
    }

    @Override
    public ShardWriter openWriter(@Nullable Commit base) throws IOException {
        checkLayout(base);
        Path scratchPath = Files.createDirectory(path.resolve("scratch-" + lastId.incrementAndGet()));
        SegmentInfos segments = new SegmentInfos(Version.LATEST.major);
        if (base != null) {
            try (Directory directory = openCommitDirectory(base.id())) {
                segments = SegmentInfos.readLatestCommit(directory);
                CommitFiles.linkFiles(CommitFiles.listSegmentFiles(segments), getCommitPath(base.id()), scratchPath);
            }
        }
        String error = base == null ? null : base.state().unindexedDocumentError();
        LuceneWriter writer = new LuceneWriter(node, shard, () -> layout, scratchPath, error, onFailure);
        writers.removeIf(LuceneWriter::isDestroyed);
        writers.add(writer);
        node.registerWriter(writer);
        writer.openSegments(segments);
        if (base != null) {
            try (Directory directory = openCommitDirectory(base.id())) {
                BufferedRecordFile.readRecords(
                        directory, shard.indexId(), record -> writer.applyRecord(record, ShardWriter.Mode.LIVE));
            }
        }
        return writer;
    }

    @Override
    public Snapshot openSnapshot(Commit commit) throws IOException {
        checkLayout(commit);
        BufferSegment buffer = new BufferSegment(Schema.of(layout), new Vocabularies(), null);
        try (OversizedBuffers.Meter meter = node.getOversizedBuffers()
                .openMeter(shard, node.isBackground(shard), buffer, node.computeBufferBytes())) {
            LuceneSnapshot snapshot = readCommit(commit, buffer, meter);
            if (!meter.isBufferOversized()) {
                return snapshot;
            }
            // Release 0.4.0, or a peer with a larger heap, has committed these documents from memory.
            try (snapshot) {
                return node.copySnapshotToDisk(shard, layout, snapshot);
            }
        }
    }

    /** Indexes the documents that {@code commit} has not flushed in the empty {@code buffer}. */
    private LuceneSnapshot readCommit(Commit commit, BufferSegment buffer, OversizedBuffers.Meter meter)
            throws IOException {
        // The reader maps its files now, and needs the directory no longer.
        try (Directory directory = openCommitDirectory(commit.id())) {
            BufferedRecordFile.readRecords(directory, shard.indexId(), put -> {
                meter.beginDocument();
                // The commit's state already names any document that cannot be indexed.
                buffer.addDocument(put, false, meter, (_, _) -> {});
            });
            DirectoryReader reader = node.getMappingBudget().reserveMappings(DirectoryReader.open(directory));
            UpdateFiles updateFiles =
                    new UpdateFiles(directory, _ -> node.getMappingBudget().reserveMapping());
            List<Closeable> references = new ArrayList<>(List.of(reader::decRef));
            try (Closeable _ = () -> IOUtils.close(references)) {
                List<LeafReader> leaves = new ArrayList<>();
                SegmentInfos segments = ((StandardDirectoryReader) reader).getSegmentInfos();
                for (SegmentReader segment : DiskSegments.listReaders(reader)) {
                    UpdateTables updates =
                            updateFiles.openFiles(CommitFiles.listUpdateFiles(segments, segment.getSegmentName()));
                    references.add(updates::releaseFiles);
                    leaves.add(LuceneSnapshot.createFinalLeaf(segment, updates));
                }
                node.warmSegments(shard, leaves);
                if (buffer.getLiveCount() > 0) {
                    leaves.add(buffer.publishState().getReader());
                }
                reader.incRef();
                return new LuceneSnapshot(shard.indexId(), reader, leaves, null);
            }
        }
    }

    @Override
    public void finishBackfill(Snapshot snapshot) throws IOException {
        ((LuceneSnapshot) snapshot).getWriter().finishBackfill();
        node.warmSegments(shard, ((LuceneSnapshot) snapshot).getLeaves());
    }

    @Override
    public Commit writeCommit(Snapshot snapshot, ShardState state, @Nullable Commit replaceable) throws IOException {
        long startNanos = System.nanoTime();
        LuceneSnapshot source = (LuceneSnapshot) snapshot;
        long id;
        if (replaceable != null && source.getKey().equals(committedSnapshots.get(replaceable.id()))) {
            id = replaceable.id();
        } else {
            id = beginImport();
            try (Directory directory = openCommitDirectory(id)) {
                CommitFiles.writeSnapshot(source, directory, getCommitPath(id));
            }
            committedSnapshots.put(id, source.getKey());
        }
        writeState(id, state);
        node.getMetrics().commitDuration().record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        return new Commit(id, state);
    }

    @Override
    public long verifyCommit(long commitId) throws IOException {
        try (Directory directory = openCommitDirectory(commitId)) {
            return CommitFiles.verifyFiles(directory, CommitFiles.listFiles(directory));
        }
    }

    @Override
    public long scrubCommit(long commitId) throws IOException {
        try (Directory directory = openCommitDirectory(commitId)) {
            return scrubber.verifyNextFiles(directory);
        }
    }

    @Override
    public void deleteCommit(long commitId) throws IOException {
        committedSnapshots.remove(commitId);
        reusedFileNames.remove(commitId);
        // A power loss may undo part of this, but loadCommits discards a commit that lacks a file.
        Files.deleteIfExists(getCommitPath(commitId).resolve(STATE_FILE_NAME));
        IOUtils.rm(getCommitPath(commitId));
    }

    @Override
    public List<CommitFile> listFiles(long commitId) throws IOException {
        List<CommitFile> files = new ArrayList<>();
        try (Directory directory = openCommitDirectory(commitId)) {
            for (String name : CommitFiles.listFiles(directory)) {
                try (IndexInput input = directory.openInput(name, IOContext.READONCE)) {
                    files.add(new CommitFile(name, input.length(), CodecUtil.retrieveChecksum(input)));
                }
            }
        }
        return files;
    }

    @Override
    public byte[] readFile(long commitId, String name, long offset, int length) throws IOException {
        Path file = resolveFile(commitId, name);
        ByteBuffer buffer = ByteBuffer.allocate(length);
        try (FileChannel channel = FileChannel.open(file)) {
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    throw new EOFException(file + " ends before offset " + (offset + length));
                }
            }
        }
        return buffer.array();
    }

    @Override
    public long beginImport() throws IOException {
        long id = lastId.incrementAndGet();
        Files.createDirectory(getCommitPath(id));
        FileDisk.syncDirectory(path);
        return id;
    }

    @Override
    public List<CommitFile> reuseFiles(long commitId, long baseCommitId) throws IOException {
        List<CommitFile> files = listFiles(baseCommitId);
        Set<String> names = ConcurrentHashMap.newKeySet();
        files.forEach(file -> names.add(file.name()));
        CommitFiles.linkFiles(names, getCommitPath(baseCommitId), getCommitPath(commitId));
        reusedFileNames.put(commitId, names);
        return files;
    }

    @Override
    public void importFile(long commitId, String name, long offset, byte[] bytes) throws IOException {
        Path file = resolveFile(commitId, name);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            while (buffer.hasRemaining()) {
                channel.write(buffer, offset + buffer.position());
            }
            if ((offset + bytes.length) % FileNamingDirectory.SYNC_INTERVAL_BYTES < bytes.length) {
                channel.force(false);
            }
        } catch (IOException e) {
            throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void deleteImportedFile(long commitId, String name) throws IOException {
        Optional.ofNullable(reusedFileNames.get(commitId)).ifPresent(names -> names.remove(name));
        Files.deleteIfExists(resolveFile(commitId, name));
    }

    @Override
    public Commit finishImport(long commitId, ShardState state) throws IOException {
        try (Directory directory = openCommitDirectory(commitId)) {
            List<String> names = new ArrayList<>(CommitFiles.listFiles(directory));
            Optional.ofNullable(reusedFileNames.remove(commitId)).ifPresent(names::removeAll);
            CommitFiles.verifyFiles(directory, names);
            directory.sync(names);
            directory.syncMetaData();
        }
        writeState(commitId, state);
        return reindexOutdatedDocuments(new Commit(commitId, state));
    }

    /** Every copy repeats a link, so it must cost much less than a build, or be all that fits. */
    @Override
    public boolean prefersLinks(PartitionTask task) throws IOException {
        BuildEstimate link = estimateTask(task, true);
        BuildEstimate build = estimateTask(task, false);
        return link.method() == BuildMethod.LINK
                && (2 * link.cpuNanos() <= build.cpuNanos() || computeLackingBytes(build) > 0);
    }

    @Override
    public Commit buildPartition(PartitionTask task) throws IOException {
        long lackingBytes = computeLackingBytes(estimateTask(task, task.links()));
        if (lackingBytes > 0) {
            throw new DiskSpaceException("a partition of shard " + shard, lackingBytes);
        }
        PartitionBuilder builder = new PartitionBuilder(node, shard);
        LuceneSnapshot source = (LuceneSnapshot) task.source();
        BuildListener listener = task.progressListener()::accept;
        return createCommit(commitPath -> {
            BuildResult result = task.links()
                    ? builder.linkShard(source, createRequest(task), commitPath, listener)
                    : builder.buildPartition(source, createRequest(task), commitPath, listener);
            return task.createState(result.documentCount(), result.unindexedDocumentError());
        });
    }

    private BuildEstimate estimateTask(PartitionTask task, boolean links) throws IOException {
        PartitionBuilder builder = new PartitionBuilder(node, shard);
        LuceneSnapshot source = (LuceneSnapshot) task.source();
        return links
                ? builder.estimateLink(source, createRequest(task))
                : builder.estimateBuild(source, createRequest(task));
    }

    private long computeLackingBytes(BuildEstimate estimate) {
        return node.computeLackingBytes(estimate.resultBytes() + estimate.temporaryBytes());
    }

    private BuildRequest createRequest(PartitionTask task) {
        return new BuildRequest(
                task.sourceLayout(),
                task.targetLayout(),
                task.range(),
                task.requiresReindexing(),
                task.limitsSteps(),
                node.getBuildThreadCount());
    }

    @Override
    public Commit assemblePartitions(ShardStorage partitions, List<Long> commitIds, ShardState state)
            throws IOException {
        List<Path> partitionPaths = commitIds.stream()
                .map(((LuceneShardStorage) partitions)::getCommitPath)
                .toList();
        return createCommit(commitPath -> {
            new PartitionBuilder(node, shard).assemblePartitions(partitionPaths, commitPath);
            return state;
        });
    }

    /** {@code writeFiles} fills the empty directory of the commit, which a failure deletes. */
    private Commit createCommit(IOFunction<Path, ShardState> writeFiles) throws IOException {
        long id = beginImport();
        try {
            ShardState state = writeFiles.apply(getCommitPath(id));
            writeState(id, state);
            return new Commit(id, state);
        } catch (IOException | RuntimeException | InternalError e) {
            IOUtils.closeWhileHandlingException(() -> deleteCommit(id));
            throw e;
        }
    }

    @Override
    public void close() {
        node.unregisterShard(this);
        writers.forEach(LuceneWriter::destroy);
    }

    /** Returns {@code commit}, or replaces it with one in which each document is indexed as a replay would index it. */
    private Commit reindexOutdatedDocuments(Commit commit) throws IOException {
        Commit reindexed;
        try (Directory directory = openCommitDirectory(commit.id())) {
            List<String> ids = OutdatedDocuments.listIds(directory, layout, commit.state());
            if (ids.isEmpty()) {
                return commit;
            }
            LOG.info(
                    "Shard {} reindexes {} documents that an earlier release indexed under other limits",
                    shard,
                    ids.size());
            try (DirectoryReader reader = DirectoryReader.open(directory);
                    ShardWriter writer = openWriter(commit)) {
                for (String id : ids) {
                    writer.applyRecord(
                            Objects.requireNonNull(StoredDocuments.findDocument(reader, shard.indexId(), id)),
                            ShardWriter.Mode.LIVE);
                }
                try (Snapshot snapshot = writer.openSnapshot()) {
                    reindexed = writeCommit(snapshot, commit.state(), null);
                }
            }
        }
        deleteCommit(commit.id());
        return reindexed;
    }

    /** Returns nothing for an incomplete or corrupt commit. Other errors may be transient. */
    private Optional<Commit> loadCommit(long id) throws IOException {
        try {
            Optional<ShardState> state = getStateFile(id, STATE_FORMAT_VERSION).readValue();
            if (state.isPresent()) {
                verifyCommit(id);
            }
            return state.map(value -> new Commit(id, value));
        } catch (CorruptIndexException
                | IndexFormatTooNewException
                | IndexFormatTooOldException
                | EOFException
                | FileNotFoundException
                | NoSuchFileException
                | IllegalArgumentException
                | StateFile.CorruptFileException e) {
            LOG.error("Shard {} discards the corrupt commit {}: {}", shard, getCommitPath(id), e.toString());
            return Optional.empty();
        }
    }

    private Path getCommitPath(long commitId) {
        return path.resolve("commit-" + commitId);
    }

    private Directory openCommitDirectory(long commitId) throws IOException {
        if (!Files.isDirectory(getCommitPath(commitId))) {
            throw new NoSuchFileException(getCommitPath(commitId).toString());
        }
        return node.openDirectory(getCommitPath(commitId));
    }

    private Path resolveFile(long commitId, String name) throws IOException {
        if (!LUCENE_FILE_NAME.matcher(name).matches() || name.equals(STATE_FILE_NAME)) {
            throw new NoSuchFileException(name, null, "not the name of a Lucene file");
        }
        return getCommitPath(commitId).resolve(name);
    }

    private void writeState(long commitId, ShardState state) throws IOException {
        int version = node.writesNewFormats() ? STATE_FORMAT_VERSION.current() : STATE_FORMAT_VERSION.oldest();
        getStateFile(commitId, new FormatVersion(version, version)).writeValue(state);
        if (state.isExact()) {
            for (Path commitPath : node.getUnreadableCommits().listCommits(path)) {
                deleteUnreadableCommit(commitPath);
            }
        }
    }

    private StateFile<ShardState> getStateFile(long commitId, FormatVersion version) {
        return new StateFile<>(new FileDisk(getCommitPath(commitId)), STATE_FILE_NAME, version, ShardState.class);
    }
}
