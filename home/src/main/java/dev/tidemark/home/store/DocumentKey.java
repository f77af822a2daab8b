package dev.tidemark.home.store;

import dev.tidemark.core.record.HashRange;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Identifies a document. Encoded keys sort by index id, hash of the id, and id, so every shard is one key range. */
public record DocumentKey(long indexId, String id) implements Comparable<DocumentKey> {
    private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;

    /** Not the order of the encoded keys. It keeps hash map lookups logarithmic when clients send colliding ids. */
    @Override
    public int compareTo(DocumentKey other) {
        return indexId != other.indexId ? Long.compare(indexId, other.indexId) : id.compareTo(other.id);
    }

    byte[] encodeKey() {
        byte[] idBytes = id.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(PREFIX_BYTES + idBytes.length)
                .putLong(indexId)
                .putInt((int) HashRange.hashId(id))
                .put(idBytes)
                .array();
    }

    /** Returns the least key at or after {@code hash}; {@link HashRange#HASH_COUNT} gives the end of the index. */
    static byte[] encodeBound(long indexId, long hash) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .putLong(indexId + hash / HashRange.HASH_COUNT)
                .putInt((int) hash)
                .array();
    }

    static long decodeIndexId(byte[] key) {
        return ByteBuffer.wrap(key).getLong();
    }

    static long decodeHash(byte[] key) {
        return Integer.toUnsignedLong(ByteBuffer.wrap(key).getInt(Long.BYTES));
    }

    static String decodeId(byte[] key) {
        return new String(key, PREFIX_BYTES, key.length - PREFIX_BYTES, StandardCharsets.UTF_8);
    }
}
