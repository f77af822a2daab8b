package dev.tidemark.index.store;

import dev.tidemark.core.catalog.Layout;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable storage of one replica: a set of independent commits. Calls block and are thread-safe. An exception for
 * a corrupt or unreadable file names the file.
 */
public interface ShardStorage extends AutoCloseable {
    /** One file of a commit. Equal files of two commits have the same content. */
    record CommitFile(String name, long length, long checksum) {}

    /** Returns the commits whose checksums match, and deletes everything else. Precedes every other call. */
    List<Commit> loadCommits() throws IOException;

    /** Makes all writers index under {@code layout} from their next record on. Earlier documents need no change. It does not block. */
    default void updateLayout(Layout layout, long definitionSeqNo) {}

    /** Opens a writer with the documents of {@code base}, or with none. It never modifies {@code base}. */
    ShardWriter openWriter(@Nullable Commit base) throws IOException;

    Snapshot openSnapshot(Commit commit) throws IOException;

    /**
     * Prepares the snapshot that ends a backfill, and its writer, for searches, in a bounded time. It changes no
     * result.
     */
    default void finishBackfill(Snapshot snapshot) throws IOException {}

    /**
     * Makes a snapshot of one of this storage's writers durable, without blocking that writer.
     *
     * @param replaceable a commit that is obsolete once the new one exists. If it has the same documents, only its
     *     state is replaced and the result has its id.
     */
    Commit writeCommit(Snapshot snapshot, ShardState state, @Nullable Commit replaceable) throws IOException;

    /** Reads every file of the commit, checks its checksum, and returns the bytes read. */
    long verifyCommit(long commitId) throws IOException;

    /**
     * As {@link #verifyCommit}, but it may read only a part of a large commit. The next call continues after that part.
     */
    default long scrubCommit(long commitId) throws IOException {
        return verifyCommit(commitId);
    }

    void deleteCommit(long commitId) throws IOException;

    List<CommitFile> listFiles(long commitId) throws IOException;

    byte[] readFile(long commitId, String name, long offset, int length) throws IOException;

    /** Returns the id of a new, incomplete commit that {@link #importFile} fills. */
    long beginImport() throws IOException;

    /** Adds the files of the commit {@code baseCommitId} to an empty import without copying them, and returns them. */
    List<CommitFile> reuseFiles(long commitId, long baseCommitId) throws IOException;

    void importFile(long commitId, String name, long offset, byte[] bytes) throws IOException;

    void deleteImportedFile(long commitId, String name) throws IOException;

    /** Verifies the files that were not reused, and makes the import a commit. */
    Commit finishImport(long commitId, ShardState state) throws IOException;

    /**
     * Indexes the documents of {@code task} into a new commit with final segments. A failure leaves no file.
     *
     * @throws DiskSpaceException if its estimated size does not fit
     */
    Commit buildPartition(PartitionTask task) throws IOException;

    /** Returns whether each copy should itself build {@code task}, which has all of its source, and link the unchanged files. */
    default boolean prefersLinks(PartitionTask task) throws IOException {
        return false;
    }

    /** Makes a new commit of the commits {@code commitIds} of {@code partitions}, on the same node, without copying their files. */
    Commit assemblePartitions(ShardStorage partitions, List<Long> commitIds, ShardState state) throws IOException;

    /** Stops all background work on the files. Open snapshots stay readable. */
    @Override
    void close();
}
