package dev.tidemark.index.copy;

import dev.tidemark.core.Checksums;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardStorage.CommitFile;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.util.List;

/** The messages with which a replica copies the commit of a peer in its region. */
public final class CopyProtocol {
    private CopyProtocol() {}

    /**
     * Asks for the newest commit, or the newest {@code exact} one. The peer keeps it for as long as requests for its
     * files keep arriving.
     */
    public record DescribeCommitRequest(ShardId shard, boolean exact) implements Request<CommitDescription> {
        @Override
        public Class<CommitDescription> getResponseType() {
            return CommitDescription.class;
        }
    }

    /**
     * A commit and its files.
     *
     * @param openingId random for each opening of the peer's replica. A commit's id is unique only within one, and the
     *     files of a later commit with that id would be taken for the described position.
     */
    public record CommitDescription(long openingId, Commit commit, List<CommitFile> files) {}

    /** Asks for {@code length} bytes of one file of a described commit. */
    public record FileChunkRequest(ShardId shard, long openingId, long commitId, String name, long offset, int length)
            implements Request<FileChunk> {
        @Override
        public Class<FileChunk> getResponseType() {
            return FileChunk.class;
        }
    }

    /** Bytes of a file, and their CRC-32C. */
    public record FileChunk(byte[] bytes, long checksum) {
        public static FileChunk ofBytes(byte[] bytes) {
            return new FileChunk(bytes, Checksums.computeCrc32c(bytes, 0, bytes.length));
        }
    }

    /** Tells a peer that the sender needs its commit no longer. If this is lost, the peer waits for a timeout. */
    public record CopyEndNotice(ShardId shard, long commitId) implements Message {}

    /** Tells a peer that a file copied from it was corrupt, so that it verifies its own commit. */
    public record CorruptCopyNotice(ShardId shard) implements Message {}
}
