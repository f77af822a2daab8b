package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.resources.HeapPressure;
import dev.tidemark.core.resources.MemoryAccount;
import dev.tidemark.core.resources.MemoryReservation;
import dev.tidemark.index.build.BuildServices;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Bounds the buffers of a node that one document has taken far beyond their limit. A document within the limits on tokens can need a
 * hundred times its source, and its size is unknown until it is indexed. So a buffer takes a permit before it grows beyond twice its
 * limit, and keeps the permit until it is on disk. No snapshot retains such a buffer. Live records get a permit before work that yields
 * its core, and lend their priority to the shards for whose permits they wait. Thread-safe.
 */
final class OversizedBuffers {
    /** About the heap of a document with 2,000,000 distinct terms. */
    private static final long BYTES_PER_PERMIT = 256 << 20;

    /** Every thread that indexes can hold this much, so that shards with tiny limits do not wait for each other. */
    private static final long MIN_PERMIT_BYTES = 2 << 20;

    private final MemoryAccount account;
    private final HeapPressure heapPressure;
    private final Consumer<Set<ShardId>> onBlockingShards;

    /** The meters that have or await a permit. Guarded by this. */
    private final Map<Meter, MemoryReservation> permits = new HashMap<>();

    /** {@code onBlockingShards} receives the shards for which a live record waits, after each change. It must not block. */
    OversizedBuffers(MemoryAccount account, HeapPressure heapPressure, Consumer<Set<ShardId>> onBlockingShards) {
        this.account = account;
        this.heapPressure = heapPressure;
        this.onBlockingShards = onBlockingShards;
    }

    /** Returns the meter for further documents of {@code buffer}, which is normally flushed at {@code maxBufferBytes}. */
    Meter openMeter(ShardId shard, boolean yielding, BufferSegment buffer, long maxBufferBytes) {
        return openMeter(shard, yielding, buffer::getAllocatedBytes, maxBufferBytes);
    }

    Meter openMeter(ShardId shard, boolean yielding, LongSupplier bufferBytes, long maxBufferBytes) {
        return new Meter(shard, yielding, bufferBytes, 2 * maxBufferBytes);
    }

    synchronized int getWaitingThreadCount() {
        return account.getWaitingCount();
    }

    private void acquirePermit(Meter meter) {
        MemoryReservation permit;
        synchronized (this) {
            permit = account.reserveMemory(BYTES_PER_PERMIT, !meter.yielding);
            permits.put(meter, permit);
            reportBlockingShards();
        }
        permit.getGrant().join();
    }

    private synchronized void releasePermit(Meter meter) {
        Objects.requireNonNull(permits.remove(meter)).close();
        reportBlockingShards();
    }

    private synchronized void reportBlockingShards() {
        boolean hasLiveWaiter = permits.entrySet().stream()
                .anyMatch(entry -> !entry.getKey().yielding && !entry.getValue().isGranted());
        onBlockingShards.accept(permits.entrySet().stream()
                .filter(entry -> hasLiveWaiter
                        && entry.getKey().yielding
                        && entry.getValue().isGranted())
                .map(entry -> entry.getKey().shard)
                .collect(Collectors.toUnmodifiableSet()));
    }

    /** Receives the size of each allocation beforehand. One thread at a time uses it. */
    final class Meter implements BuildServices.HeapMeter {
        private final ShardId shard;
        private final boolean yielding;
        private final LongSupplier bufferBytes;
        private final long maxBytes;
        private long byteCount;
        private boolean holdsPermit;

        /** The most by which {@code byteCount} has exceeded {@code maxBytes} under the permit. */
        private long excessBytes;

        private Meter(ShardId shard, boolean yielding, LongSupplier bufferBytes, long maxBytes) {
            this.shard = shard;
            this.yielding = yielding;
            this.bufferBytes = bufferBytes;
            this.maxBytes = maxBytes;
            beginDocument();
        }

        /** Forgets the fields of the previous document, which are garbage. */
        void beginDocument() {
            byteCount = bufferBytes.getAsLong();
        }

        @Override
        public void accept(long addedBytes) {
            byteCount += addedBytes;
            if (!holdsPermit && byteCount > Math.max(maxBytes, MIN_PERMIT_BYTES)) {
                acquirePermit(this);
                holdsPermit = true;
            }
            if (holdsPermit && byteCount - maxBytes > excessBytes) {
                heapPressure.addDocumentBytes(byteCount - maxBytes - excessBytes);
                excessBytes = byteCount - maxBytes;
            }
        }

        /** Returns whether the caller must write the buffer to disk before it closes this meter. */
        boolean isBufferOversized() {
            return bufferBytes.getAsLong() > maxBytes;
        }

        @Override
        public void close() {
            if (holdsPermit) {
                holdsPermit = false;
                heapPressure.addDocumentBytes(-excessBytes);
                excessBytes = 0;
                releasePermit(this);
            }
        }
    }
}
