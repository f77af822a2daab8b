package dev.tidemark.home.consensus;

import dev.tidemark.core.Futures;
import dev.tidemark.protocol.home.CheckpointProtocol;
import dev.tidemark.protocol.home.CheckpointProtocol.Chunk;
import dev.tidemark.protocol.home.CheckpointProtocol.CreateLogCheckpoint;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import dev.tidemark.protocol.home.CheckpointProtocol.ReleaseLogCheckpoint;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/** Reads the checkpoints of {@code source}, which must be a member of {@code groupId}, on the bulk lane. */
public record PeerCheckpointReader(Endpoint endpoint, Address source, UUID groupId, Duration chunkTimeout)
        implements CheckpointReader {

    @Override
    public Manifest createCheckpoint() throws IOException {
        return callSource(new CreateLogCheckpoint(groupId), CheckpointProtocol.CREATE_TIMEOUT);
    }

    @Override
    public Chunk readChunk(ReadLogCheckpoint request) throws IOException {
        return callSource(request, chunkTimeout);
    }

    @Override
    public void releaseCheckpoint(UUID checkpointId) {
        endpoint.send(source, Lane.CONTROL, new ReleaseLogCheckpoint(checkpointId));
    }

    private <R> R callSource(Request<R> request, Duration timeout) throws IOException {
        try {
            return endpoint.call(source, Lane.BULK, request, timeout).join();
        } catch (CompletionException e) {
            throw new IOException(Futures.unwrapFailure(e).getMessage(), e);
        }
    }
}
