package dev.tidemark.index.lucene;

import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/**
 * Bounds the buffers of a node that one document has taken far beyond their limit. A document within the limits on tokens can need a
 * hundred times its source, and its size is unknown until it is indexed. So a buffer takes a permit before it grows beyond twice its
 * limit, and keeps the permit until it is on disk. No snapshot retains such a buffer. Thread-safe.
 */
final class OversizedBuffers {
    /** About the heap of a document with 2,000,000 distinct terms. */
    private static final long BYTES_PER_PERMIT = 256 << 20;

    /** Every thread that indexes can hold this much, so that shards with tiny limits do not wait for each other. */
    private static final long MIN_PERMIT_BYTES = 2 << 20;

    private final Semaphore permits;

    OversizedBuffers(long heapBytes) {
        permits = new Semaphore(Math.clamp(heapBytes / BYTES_PER_PERMIT, 1, Integer.MAX_VALUE), true);
    }

    /** Returns the meter for further documents of {@code buffer}, which is normally flushed at {@code maxBufferBytes}. */
    Meter openMeter(BufferSegment buffer, long maxBufferBytes) {
        return new Meter(buffer, 2 * maxBufferBytes);
    }

    int getWaitingThreadCount() {
        return permits.getQueueLength();
    }

    /** Receives the size of each allocation beforehand. One thread at a time uses it. */
    final class Meter implements LongConsumer, AutoCloseable {
        private final BufferSegment buffer;
        private final long maxBytes;
        private long byteCount;
        private boolean holdsPermit;

        private Meter(BufferSegment buffer, long maxBytes) {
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
                permits.acquireUninterruptibly();
                holdsPermit = true;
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
                permits.release();
            }
        }
    }
}
