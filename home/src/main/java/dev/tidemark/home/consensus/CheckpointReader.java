package dev.tidemark.home.consensus;

import dev.tidemark.protocol.home.CheckpointProtocol.Chunk;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import java.io.IOException;
import java.util.UUID;

/** Blocking access to the checkpoints of one log node. */
public interface CheckpointReader {
    Manifest createCheckpoint() throws IOException;

    Chunk readChunk(ReadLogCheckpoint request) throws IOException;

    /** Returns how many calls of {@link #readChunk} may run at once. */
    default int getMaxPendingChunkCount() {
        return 4;
    }

    /** Lets the log node delete the checkpoint. It may fail silently, because an idle checkpoint expires. */
    void releaseCheckpoint(UUID checkpointId);
}
