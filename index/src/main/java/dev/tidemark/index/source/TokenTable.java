package dev.tidemark.index.source;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Maps 16-bit codes to tokens of 1 to 15 bytes. A token's slot has its bytes, zeros, and its length in the last byte. An
 * encoded value is {@link #CODES_MARKER} and little-endian codes, or {@link #RAW_MARKER} and the value itself. Immutable.
 */
final class TokenTable {
    static final int SLOT_BYTES = 16;
    static final int MAX_TOKEN_BYTES = SLOT_BYTES - 1;

    /** Keeps the array below 1 MB, from which G1 would give it a whole region of a 4 GB heap. */
    static final int MAX_TOKEN_COUNT = 65_500;

    static final byte RAW_MARKER = 0;
    static final byte CODES_MARKER = 1;

    /** Guarded by the class. */
    private static final Map<TokenTable, WeakReference<TokenTable>> INSTANCES = new WeakHashMap<>();

    private final byte[] slots;
    private final int hashCode;

    private TokenTable(byte[] slots) {
        this.slots = slots;
        hashCode = Arrays.hashCode(slots);
    }

    /** Returns the one instance for {@code slots}, which the segments of a shard usually share. */
    static synchronized TokenTable internTable(byte[] slots) {
        TokenTable table = new TokenTable(slots);
        TokenTable existing =
                INSTANCES.computeIfAbsent(table, WeakReference::new).get();
        return existing == null ? table : existing;
    }

    byte[] getSlots() {
        return slots;
    }

    /** The result is {@code buffer}, or a part of {@code encoded}. */
    BytesRef decodeValue(BytesRef encoded, BytesRef buffer) throws CorruptIndexException {
        byte[] codes = encoded.bytes;
        if (encoded.length > 0 && codes[encoded.offset] == RAW_MARKER) {
            return new BytesRef(codes, encoded.offset + 1, encoded.length - 1);
        }
        if (encoded.length % Short.BYTES == 0 || codes[encoded.offset] != CODES_MARKER) {
            throw new CorruptIndexException(
                    "a value of " + encoded.length + " bytes is not a marker and codes", "_source");
        }
        byte[] output = ArrayUtil.growNoCopy(buffer.bytes, encoded.length / Short.BYTES * SLOT_BYTES);
        int length = 0;
        for (int offset = encoded.offset + 1; offset < encoded.offset + encoded.length - 1; offset += Short.BYTES) {
            int slotOffset = Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(codes, offset)) * SLOT_BYTES;
            if (slotOffset >= slots.length) {
                throw new CorruptIndexException("no token has the code " + slotOffset / SLOT_BYTES, "_source");
            }
            long highWord = (long) BitUtil.VH_LE_LONG.get(slots, slotOffset + Long.BYTES);
            BitUtil.VH_LE_LONG.set(output, length, (long) BitUtil.VH_LE_LONG.get(slots, slotOffset));
            BitUtil.VH_LE_LONG.set(output, length + Long.BYTES, highWord);
            length += (int) (highWord >>> (Long.SIZE - Byte.SIZE));
        }
        buffer.bytes = output;
        buffer.length = length;
        return buffer;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TokenTable table && Arrays.equals(slots, table.slots);
    }

    @Override
    public int hashCode() {
        return hashCode;
    }
}
