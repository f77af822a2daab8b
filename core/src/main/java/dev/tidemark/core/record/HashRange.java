package dev.tidemark.core.record;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** The document id hashes from {@code start}, inclusive, to {@code end}, exclusive. Every shard is one range. */
public record HashRange(long start, long end) {
    public static final long HASH_COUNT = 1L << 32;
    public static final HashRange ALL = new HashRange(0, HASH_COUNT);

    public HashRange {
        if (start < 0 || start > end || end > HASH_COUNT) {
            throw new IllegalArgumentException("invalid hash range [" + start + ", " + end + ")");
        }
    }

    /** Returns the unsigned 32-bit hash of {@code id}. The function is part of the disk formats. */
    public static long hashId(String id) {
        return Integer.toUnsignedLong(StringHelper.murmurhash3_x86_32(new BytesRef(id), 0));
    }

    /** Returns the smallest range that contains {@code id}. */
    public static HashRange ofId(String id) {
        long hash = hashId(id);
        return new HashRange(hash, hash + 1);
    }

    public static HashRange ofShard(int shardNumber, int shardCount) {
        return new HashRange(
                Math.ceilDiv(shardNumber * HASH_COUNT, shardCount),
                Math.ceilDiv((shardNumber + 1) * HASH_COUNT, shardCount));
    }

    public static int findShard(long hash, int shardCount) {
        return (int) ((hash * shardCount) >>> 32);
    }

    public boolean contains(long hash) {
        return start <= hash && hash < end;
    }

    public boolean encloses(HashRange other) {
        return start <= other.start && other.end <= end;
    }

    public boolean overlaps(HashRange other) {
        return Math.max(start, other.start) < Math.min(end, other.end);
    }

    /** Returns the common hashes of this range and {@code other}, which overlaps it. */
    public HashRange intersect(HashRange other) {
        return new HashRange(Math.max(start, other.start), Math.min(end, other.end));
    }

    public long getWidth() {
        return end - start;
    }
}
