package dev.tidemark.index.lucene;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.resources.HeapPressure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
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

    private final long permitCount;
    private final HeapPressure heapPressure;
    private final Consumer<Set<ShardId>> onBlockingShards;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition changed = lock.newCondition();

    // Both lists are guarded by the lock.
    private final List<Meter> holders = new ArrayList<>();

    /** The live records, and then the yielding work, each in the order of arrival. */
    private final List<Meter> waiters = new ArrayList<>();

    /** {@code onBlockingShards} receives the shards for which a live record waits, after each change. It must not block. */
    OversizedBuffers(long heapBytes, HeapPressure heapPressure, Consumer<Set<ShardId>> onBlockingShards) {
        permitCount = Math.max(1, heapBytes / BYTES_PER_PERMIT);
        this.heapPressure = heapPressure;
        this.onBlockingShards = onBlockingShards;
    }

    /** Returns the meter for further documents of {@code buffer}, which is normally flushed at {@code maxBufferBytes}. */
    Meter openMeter(ShardId shard, boolean yielding, BufferSegment buffer, long maxBufferBytes) {
        return new Meter(shard, yielding, buffer, 2 * maxBufferBytes);
    }

    int getWaitingThreadCount() {
        lock.lock();
        try {
            return waiters.size();
        } finally {
            lock.unlock();
        }
    }

    private void acquirePermit(Meter meter) {
        lock.lock();
        try {
            waiters.add(meter);
            waiters.sort(Comparator.comparing(waiter -> waiter.yielding));
            while (holders.size() >= permitCount || !waiters.getFirst().equals(meter)) {
                reportBlockingShards();
                changed.awaitUninterruptibly();
            }
            holders.add(waiters.removeFirst());
            reportBlockingShards();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void releasePermit(Meter meter) {
        lock.lock();
        try {
            holders.remove(meter);
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void reportBlockingShards() {
        boolean hasLiveWaiter = !waiters.isEmpty() && !waiters.getFirst().yielding;
        onBlockingShards.accept(holders.stream()
                .filter(holder -> hasLiveWaiter && holder.yielding)
                .map(holder -> holder.shard)
                .collect(Collectors.toUnmodifiableSet()));
    }

    /** Receives the size of each allocation beforehand. One thread at a time uses it. */
    final class Meter implements LongConsumer, AutoCloseable {
        private final ShardId shard;
        private final boolean yielding;
        private final BufferSegment buffer;
        private final long maxBytes;
        private long byteCount;
        private boolean holdsPermit;

        /** The most by which {@code byteCount} has exceeded {@code maxBytes} under the permit. */
        private long excessBytes;

        private Meter(ShardId shard, boolean yielding, BufferSegment buffer, long maxBytes) {
            this.shard = shard;
            this.yielding = yielding;
            this.buffer = buffer;
            this.maxBytes = maxBytes;
            beginDocument();
        }

        /** Forgets the fields of the previous document, which are garbage. */
        void beginDocument() {
            byteCount = buffer.getAllocatedBytes();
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
            return buffer.getAllocatedBytes() > maxBytes;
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
