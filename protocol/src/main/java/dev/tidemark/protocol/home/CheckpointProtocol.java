package dev.tidemark.protocol.home;

import dev.tidemark.core.Checksums;
import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages with which a log node, or a gateway for a backup, copies a checkpoint of a log node's state. */
public final class CheckpointProtocol {
    public static final int CHUNK_BYTES = 1 << 20;
    public static final Duration CREATE_TIMEOUT = Duration.ofSeconds(60);

    private CheckpointProtocol() {}

    /** Creates a checkpoint for the sender, in place of its previous one. A null {@code groupId} matches any. */
    public record CreateLogCheckpoint(@Nullable UUID groupId) implements Request<Manifest> {
        @Override
        public Class<Manifest> getResponseType() {
            return Manifest.class;
        }
    }

    public record Manifest(UUID checkpointId, List<FileEntry> files) {}

    public record FileEntry(String name, long byteCount) {}

    /** Reads up to {@link #CHUNK_BYTES} of the file at {@code fileIndex} of the manifest. */
    public record ReadLogCheckpoint(UUID checkpointId, int fileIndex, long offset) implements Request<Chunk> {
        @Override
        public Class<Chunk> getResponseType() {
            return Chunk.class;
        }
    }

    public record Chunk(byte[] bytes, long checksum) {}

    public record ReleaseLogCheckpoint(UUID checkpointId) implements Message {}

    public static long computeChecksum(byte[] bytes) {
        return Checksums.computeCrc32c(bytes, 0, bytes.length);
    }
}
