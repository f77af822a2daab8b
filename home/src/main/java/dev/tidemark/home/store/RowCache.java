package dev.tidemark.home.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Small rows in native memory of a fixed size. A lookup takes one miss of the processor's cache, where RocksDB takes
 * about 25. Thread-safe for one writer.
 *
 * <p>A bucket is a sequence of entries, the most recently written first. An entry is the key's length, the value's
 * length, the key and the value; a length of 0 ends the sequence.
 */
final class RowCache implements AutoCloseable {
    private static final int BUCKET_BYTES = 256;
    private static final int HEADER_BYTES = 2;
    private static final int MAX_ENTRY_BYTES = BUCKET_BYTES / 2;
    private static final int LOCK_COUNT = 256;
    private static final VarHandle INT_HANDLE = ValueLayout.JAVA_INT.varHandle();

    private final Arena arena = Arena.ofShared();
    private final long bucketCount;
    private final MemorySegment buckets;
    private final StampedLock[] locks = new StampedLock[LOCK_COUNT];

    // Only the writer uses these.
    private final byte[] oldBucket = new byte[BUCKET_BYTES];
    private final byte[] newBucket = new byte[BUCKET_BYTES];

    RowCache(long byteCount) {
        bucketCount = Math.clamp(byteCount / BUCKET_BYTES, 1, Integer.MAX_VALUE);
        buckets = NativeMemory.allocateZeroed(bucketCount * BUCKET_BYTES, BUCKET_BYTES, arena);
        Arrays.setAll(locks, _ -> new StampedLock());
    }

    long getByteCount() {
        return buckets.byteSize();
    }

    /** Returns the value that was last put, or null if it is not cached or the writer is changing its bucket. */
    byte @Nullable [] findValue(byte[] key) {
        long bucketIndex = computeBucketIndex(key);
        StampedLock lock = getLock(bucketIndex);
        byte[] bucket = new byte[BUCKET_BYTES];
        long stamp = lock.tryOptimisticRead();
        readBucket(bucketIndex, bucket);
        if (!lock.validate(stamp)) {
            return null;
        }
        for (int offset = 0; hasEntry(bucket, offset); offset += getEntryLength(bucket, offset)) {
            if (hasKey(bucket, offset, key)) {
                return Arrays.copyOfRange(
                        bucket, offset + HEADER_BYTES + key.length, offset + getEntryLength(bucket, offset));
            }
        }
        return null;
    }

    /**
     * Makes the page of the key's bucket resident, on any thread. After a start, those page faults would take over half of
     * the one writer's time. The addition changes nothing; a read would only map the kernel's shared zero page.
     */
    void touchBucket(byte[] key) {
        var _ = (int) INT_HANDLE.getAndAdd(buckets, computeBucketIndex(key) * BUCKET_BYTES, 0);
    }

    /** Replaces the key's value, or removes it if the row is too large. Evicts the oldest entries of a full bucket. */
    void putValue(byte[] key, byte[] value) {
        long bucketIndex = computeBucketIndex(key);
        readBucket(bucketIndex, oldBucket);
        int length = 0;
        if (HEADER_BYTES + key.length + value.length <= MAX_ENTRY_BYTES) {
            newBucket[0] = (byte) key.length;
            newBucket[1] = (byte) value.length;
            System.arraycopy(key, 0, newBucket, HEADER_BYTES, key.length);
            System.arraycopy(value, 0, newBucket, HEADER_BYTES + key.length, value.length);
            length = getEntryLength(newBucket, 0);
        }
        for (int offset = 0; hasEntry(oldBucket, offset); offset += getEntryLength(oldBucket, offset)) {
            int entryLength = getEntryLength(oldBucket, offset);
            if (length + entryLength <= BUCKET_BYTES && !hasKey(oldBucket, offset, key)) {
                System.arraycopy(oldBucket, offset, newBucket, length, entryLength);
                length += entryLength;
            }
        }
        Arrays.fill(newBucket, length, BUCKET_BYTES, (byte) 0);
        StampedLock lock = getLock(bucketIndex);
        long stamp = lock.writeLock();
        try {
            MemorySegment.copy(newBucket, 0, buckets, ValueLayout.JAVA_BYTE, bucketIndex * BUCKET_BYTES, BUCKET_BYTES);
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** No other call may overlap this one or follow it. */
    @Override
    public void close() {
        arena.close();
    }

    /** Keys in the store's order have ascending buckets, so a scan of the store fills the cache sequentially. */
    private long computeBucketIndex(byte[] key) {
        long hash = DocumentKey.decodeHash(key) + DocumentKey.decodeIndexId(key) * 0x9E3779B9L;
        return ((hash & 0xFFFFFFFFL) * bucketCount) >>> Integer.SIZE;
    }

    private StampedLock getLock(long bucketIndex) {
        return locks[(int) (bucketIndex * LOCK_COUNT / bucketCount)];
    }

    private void readBucket(long bucketIndex, byte[] bucket) {
        MemorySegment.copy(buckets, ValueLayout.JAVA_BYTE, bucketIndex * BUCKET_BYTES, bucket, 0, BUCKET_BYTES);
    }

    private static boolean hasEntry(byte[] bucket, int offset) {
        return offset < BUCKET_BYTES && bucket[offset] != 0;
    }

    private static int getEntryLength(byte[] bucket, int offset) {
        return HEADER_BYTES + bucket[offset] + bucket[offset + 1];
    }

    private static boolean hasKey(byte[] bucket, int offset, byte[] key) {
        int keyOffset = offset + HEADER_BYTES;
        return Arrays.equals(bucket, keyOffset, keyOffset + bucket[offset], key, 0, key.length);
    }
}
