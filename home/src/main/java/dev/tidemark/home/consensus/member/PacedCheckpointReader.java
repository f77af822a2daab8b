package dev.tidemark.home.consensus.member;

import dev.tidemark.channel.backfill.BulkRateController;
import dev.tidemark.home.consensus.CheckpointReader;
import dev.tidemark.home.consensus.MemberStatus.MemberStatusRequest;
import dev.tidemark.home.consensus.PeerCheckpointReader;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.protocol.home.CheckpointProtocol;
import dev.tidemark.protocol.home.CheckpointProtocol.Chunk;
import dev.tidemark.protocol.home.CheckpointProtocol.Manifest;
import dev.tidemark.protocol.home.CheckpointProtocol.ReadLogCheckpoint;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a checkpoint from another region at the rate that the link has to spare, as a backfill does. The round trip of a status request
 * shows the link's queue. Thread-safe.
 */
final class PacedCheckpointReader implements CheckpointReader {
    private static final Duration CONTROL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_PENDING_CHUNK_COUNT = 16;
    private static final double NANOS_PER_SECOND = 1e9;

    private final PeerCheckpointReader reader;
    private final RaftTimeouts timeouts;
    private final LongSupplier liveBytes;
    private final BulkRateController controller = new BulkRateController();
    private final AtomicLong intervalBytes = new AtomicLong();
    private volatile @Nullable Manifest manifest;
    private long budgetNanos = System.nanoTime();
    private double budgetBytes;

    /** {@code liveBytes} counts the bytes of the log that cross the same link. */
    PacedCheckpointReader(
            Endpoint endpoint, Address source, UUID groupId, RaftTimeouts timeouts, LongSupplier liveBytes) {
        reader = new PeerCheckpointReader(endpoint, source, groupId, CHUNK_TIMEOUT);
        this.timeouts = timeouts;
        this.liveBytes = liveBytes;
    }

    @Override
    public int getMaxPendingChunkCount() {
        return MAX_PENDING_CHUNK_COUNT;
    }

    @Override
    public Manifest createCheckpoint() throws IOException {
        Manifest created = reader.createCheckpoint();
        manifest = created;
        Thread.startVirtualThread(this::controlRate);
        return created;
    }

    @Override
    public Chunk readChunk(ReadLogCheckpoint request) throws IOException {
        long fileBytes = Objects.requireNonNull(manifest)
                .files()
                .get(request.fileIndex())
                .byteCount();
        while (!tryTakeBudget(Math.min(CheckpointProtocol.CHUNK_BYTES, fileBytes - request.offset()))) {
            LockSupport.parkNanos(CONTROL_INTERVAL.toNanos() / 10);
        }
        Chunk chunk = reader.readChunk(request);
        intervalBytes.addAndGet(chunk.bytes().length);
        return chunk;
    }

    @Override
    public void releaseCheckpoint(UUID checkpointId) {
        manifest = null;
        reader.releaseCheckpoint(checkpointId);
    }

    private synchronized boolean tryTakeBudget(long byteCount) {
        long nowNanos = System.nanoTime();
        budgetBytes = Math.min(
                CheckpointProtocol.CHUNK_BYTES / 2.0,
                budgetBytes + controller.getBytesPerSecond() * (nowNanos - budgetNanos) / NANOS_PER_SECOND);
        budgetNanos = nowNanos;
        if (budgetBytes < 0) {
            return false;
        }
        budgetBytes -= (double) byteCount;
        return true;
    }

    private void controlRate() {
        while (manifest != null) {
            long startNanos = System.nanoTime();
            long startLiveBytes = liveBytes.getAsLong();
            var _ = reader.endpoint()
                    .call(reader.source(), Lane.CONTROL, new MemberStatusRequest(Map.of()), CHUNK_TIMEOUT)
                    .handle((_, _) -> true)
                    .join();
            long roundTripNanos = timeouts.getRoundTrip(reader.source().node()).toNanos();
            long queueNanos = System.nanoTime() - startNanos - roundTripNanos;
            LockSupport.parkNanos(CONTROL_INTERVAL.toNanos() - roundTripNanos - queueNanos);
            addSample(new BulkRateController.Sample(
                    (System.nanoTime() - startNanos) / NANOS_PER_SECOND,
                    roundTripNanos / NANOS_PER_SECOND,
                    liveBytes.getAsLong() - startLiveBytes,
                    intervalBytes.getAndSet(0),
                    CheckpointProtocol.CHUNK_BYTES,
                    queueNanos / NANOS_PER_SECOND,
                    0));
        }
    }

    private synchronized void addSample(BulkRateController.Sample sample) {
        controller.addSample(sample);
    }
}
