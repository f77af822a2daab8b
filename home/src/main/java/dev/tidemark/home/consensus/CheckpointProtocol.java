package dev.tidemark.home.consensus;

import dev.tidemark.transport.Message;
import dev.tidemark.transport.Request;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/** The messages with which a log node copies a checkpoint of another's state. */
final class CheckpointProtocol {
    static final int CHUNK_BYTES = 1 << 20;

    private CheckpointProtocol() {}

    /** Creates a checkpoint for the sender, in place of its previous one. */
    record CreateLogCheckpoint(UUID groupId) implements Request<Manifest> {
        @Override
        public Class<Manifest> getResponseType() {
            return Manifest.class;
        }
    }

    record Manifest(UUID checkpointId, List<FileEntry> files) {}

    record FileEntry(String name, long byteCount) {}

    /** Reads up to {@link #CHUNK_BYTES} of the file at {@code fileIndex} of the manifest. */
    record ReadLogCheckpoint(UUID checkpointId, int fileIndex, long offset) implements Request<Chunk> {
        @Override
        public Class<Chunk> getResponseType() {
            return Chunk.class;
        }
    }

    record Chunk(byte[] bytes, long checksum) {}

    record ReleaseLogCheckpoint(UUID checkpointId) implements Message {}

    static long computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue();
    }
}
