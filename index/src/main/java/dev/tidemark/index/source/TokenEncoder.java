package dev.tidemark.index.source;

import static dev.tidemark.index.source.TokenTable.MAX_TOKEN_BYTES;
import static dev.tidemark.index.source.TokenTable.SLOT_BYTES;

import dev.tidemark.core.resources.CurrentTask;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/** Splits values into the longest tokens of a {@link TokenTable}, to which it can add more. Not thread-safe. */
final class TokenEncoder {
    /** Longer values are stored raw, which bounds the buffer of a decoder. */
    private static final int MAX_VALUE_BYTES = 128 << 10;

    private static final int BUCKET_BITS = 18;
    private static final int FILTER_WORD_BITS = 14;
    private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
    private static final long LOWEST_BITS = 0x0101010101010101L;

    private final byte[] slots = new byte[TokenTable.MAX_TOKEN_COUNT * SLOT_BYTES];

    /** A hash table of the codes of tokens with several bytes. An empty bucket is 0. */
    private final char[] buckets = new char[1 << BUCKET_BITS];

    /** A Bloom filter of the same tokens, which saves most cache misses of failing lookups. */
    private final long[] filter = new long[1 << FILTER_WORD_BITS];

    private final BytesRef output = new BytesRef();
    private byte[] input = BytesRef.EMPTY_BYTES;
    private int inputLength;
    private int tokenCount;

    /** Creates an encoder with one token for each byte, whose code is that byte. */
    TokenEncoder() {
        for (; tokenCount < 1 << Byte.SIZE; tokenCount++) {
            slots[tokenCount * SLOT_BYTES] = (byte) tokenCount;
            slots[tokenCount * SLOT_BYTES + MAX_TOKEN_BYTES] = 1;
        }
    }

    TokenEncoder(TokenTable table) {
        this();
        byte[] tokens = table.getSlots();
        for (int offset = tokenCount * SLOT_BYTES; offset < tokens.length; offset += SLOT_BYTES) {
            addToken(tokens, offset, tokens[offset + MAX_TOKEN_BYTES]);
        }
    }

    TokenTable createTable() {
        return TokenTable.internTable(Arrays.copyOf(slots, tokenCount * SLOT_BYTES));
    }

    int getTokenCount() {
        return tokenCount;
    }

    int getTokenLength(int code) {
        return slots[code * SLOT_BYTES + MAX_TOKEN_BYTES];
    }

    /** Returns the code of the new token. */
    int addToken(byte[] bytes, int offset, int length) {
        int slotOffset = tokenCount * SLOT_BYTES;
        System.arraycopy(bytes, offset, slots, slotOffset, length);
        slots[slotOffset + MAX_TOKEN_BYTES] = (byte) length;
        long hash = hashWords(readWord(slots, slotOffset), readWord(slots, slotOffset + Long.BYTES));
        filter[(int) (hash >>> (Long.SIZE - FILTER_WORD_BITS))] |= computeFilterBits(hash);
        int bucket = (int) (hash >>> (Long.SIZE - BUCKET_BITS));
        while (buckets[bucket] != 0) {
            bucket = (bucket + 1) & (buckets.length - 1);
        }
        buckets[bucket] = (char) tokenCount;
        return tokenCount++;
    }

    /** The next call overwrites the result. */
    BytesRef encodeValue(BytesRef value) {
        byte[] bytes = ArrayUtil.growNoCopy(output.bytes, 1 + value.length + Short.BYTES);
        output.bytes = bytes;
        int length = 1;
        int offset = 0;
        if (value.length <= MAX_VALUE_BYTES) {
            setInput(value);
            for (; offset < value.length && length < value.length; length += Short.BYTES) {
                int match = findLongestMatch(offset);
                BitUtil.VH_LE_SHORT.set(bytes, length, (short) match);
                offset += match >>> Short.SIZE;
            }
        }
        bytes[0] = TokenTable.CODES_MARKER;
        if (offset < value.length) {
            bytes[0] = TokenTable.RAW_MARKER;
            System.arraycopy(value.bytes, value.offset, bytes, 1, value.length);
            length = 1 + value.length;
        }
        output.length = length;
        return output;
    }

    /** Copies {@code value}, because a lookup reads beyond its end. */
    void setInput(BytesRef value) {
        CurrentTask.yieldCpu();
        input = ArrayUtil.growNoCopy(input, value.length + SLOT_BYTES);
        System.arraycopy(value.bytes, value.offset, input, 0, value.length);
        inputLength = value.length;
    }

    /** Returns the longest token at {@code offset} of the input: its length in the high 16 bits, and its code in the low ones. */
    int findLongestMatch(int offset) {
        long lowWord = readWord(input, offset);
        long highWord = readWord(input, offset + Long.BYTES);
        for (int length = computeMaxLength(offset); length > 1; length--) {
            long mask = (1L << ((length & 7) * Byte.SIZE)) - 1;
            long longMask = -(length >>> 3);
            int code = findCode(
                    lowWord & (mask | longMask), (highWord & mask & longMask) | ((long) length << LENGTH_SHIFT));
            if (code != 0) {
                return (length << Short.SIZE) | code;
            }
        }
        return (1 << Short.SIZE) | Byte.toUnsignedInt(input[offset]);
    }

    /** A token has no space after its first byte, so the first lookup finds most words. */
    int computeMaxLength(int offset) {
        int lowCount = countBytesBeforeSpace(readWord(input, offset + 1));
        int highCount = countBytesBeforeSpace(readWord(input, offset + 1 + Long.BYTES));
        return Math.min(1 + lowCount + (lowCount >>> 3) * highCount, Math.min(MAX_TOKEN_BYTES, inputLength - offset));
    }

    private static int countBytesBeforeSpace(long word) {
        long difference = word ^ (LOWEST_BITS * ' ');
        return Long.numberOfTrailingZeros((difference - LOWEST_BITS) & ~difference & (LOWEST_BITS << 7)) >>> 3;
    }

    private static long computeFilterBits(long hash) {
        return (1L << (hash >>> 44)) | (1L << (hash >>> 38));
    }

    /** Returns the code of the token whose slot has these words, or 0. */
    private int findCode(long lowWord, long highWord) {
        long hash = hashWords(lowWord, highWord);
        if ((~filter[(int) (hash >>> (Long.SIZE - FILTER_WORD_BITS))] & computeFilterBits(hash)) != 0) {
            return 0;
        }
        for (int bucket = (int) (hash >>> (Long.SIZE - BUCKET_BITS)); ; bucket++) {
            int code = buckets[bucket & (buckets.length - 1)];
            if (code == 0
                    || (readWord(slots, code * SLOT_BYTES) == lowWord
                            && readWord(slots, code * SLOT_BYTES + Long.BYTES) == highWord)) {
                return code;
            }
        }
    }

    static long hashWords(long lowWord, long highWord) {
        return lowWord * 0x9E3779B97F4A7C15L + Long.rotateLeft(highWord, Byte.SIZE) * 0xC2B2AE3D27D4EB4FL;
    }

    private static long readWord(byte[] bytes, int offset) {
        return (long) BitUtil.VH_LE_LONG.get(bytes, offset);
    }
}
