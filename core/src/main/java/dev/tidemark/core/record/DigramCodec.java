package dev.tidemark.core.record;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/**
 * Replaces the most frequent byte pairs of a text with its rarest byte values. As a step before zstd, whose entropy
 * coder has no context, it captures the dependence of a letter on the previous one, and shortens zstd's input.
 *
 * <p>Layout: the escape code, the number of pairs, each pair's code and two bytes, and then the codes. An input byte
 * that is itself a code follows the escape code.
 */
final class DigramCodec {
    private static final VarHandle PAIR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BYTE_VALUE_COUNT = 256;
    private static final int SAMPLE_WINDOW_BYTES = 512;
    private static final int MAX_SAMPLE_WINDOW_COUNT = 32;

    /** A pair must be this much more frequent in the sample than the byte value that it displaces. */
    private static final int MIN_COUNT_GAIN = 3;

    private final byte[] input;
    private final int inputLength;
    private final byte[] output;

    /** The code plus one, by pair; 0 for a pair without a code. */
    private final char[] codesByPair = new char[1 << 16];

    private final boolean[] escaped = new boolean[BYTE_VALUE_COUNT];
    private int outputLength;

    private DigramCodec(byte[] input, int inputLength) {
        this.input = input;
        this.inputLength = inputLength;
        output = new byte[inputLength];
    }

    /** Returns the encoding of a prefix of {@code input}, or an empty slice if it would save too little. */
    static BytesRef encodeBytes(byte[] input, int inputLength) {
        DigramCodec encoder = new DigramCodec(input, inputLength);
        boolean shorter = inputLength > 4 * BYTE_VALUE_COUNT && encoder.writeTable() && encoder.writeCodes();
        return new BytesRef(encoder.output, 0, shorter ? encoder.outputLength : 0);
    }

    /** Selects the pairs from a sample, and returns whether there are any. */
    private boolean writeTable() {
        // Both hold a count above a value, so that they sort by count.
        int[] bytes = new int[BYTE_VALUE_COUNT];
        Arrays.setAll(bytes, value -> value);
        int[] pairs = countSample(bytes);
        Arrays.sort(bytes);
        Arrays.sort(pairs);
        output[0] = (byte) bytes[0];
        escaped[bytes[0] & 0xff] = true;
        outputLength = 2;
        int pairCount = 0;
        while (pairCount < Math.min(pairs.length, BYTE_VALUE_COUNT - 1)) {
            int pair = pairs[pairs.length - 1 - pairCount];
            int code = bytes[pairCount + 1];
            if ((pair >> 16) < 2 * (code >> 16) + MIN_COUNT_GAIN) {
                break;
            }
            codesByPair[pair & 0xffff] = (char) ((code & 0xff) + 1);
            escaped[code & 0xff] = true;
            output[outputLength] = (byte) code;
            PAIR.set(output, outputLength + 1, (char) pair);
            outputLength += 3;
            pairCount++;
        }
        output[1] = (byte) pairCount;
        return pairCount > 0;
    }

    /** Pairs start at a letter and do not overlap, so equal words get equal codes, which zstd can still match. */
    private int[] countSample(int[] byteCounts) {
        int[] pairs = new int[MAX_SAMPLE_WINDOW_COUNT * SAMPLE_WINDOW_BYTES / 2];
        int pairCount = 0;
        char[] pairCounts = codesByPair;
        int stride = Math.max(SAMPLE_WINDOW_BYTES, Math.ceilDiv(inputLength, MAX_SAMPLE_WINDOW_COUNT));
        for (int start = 0; start + SAMPLE_WINDOW_BYTES <= inputLength; start += stride) {
            for (int position = start; position < start + SAMPLE_WINDOW_BYTES - 1; position++) {
                byte first = input[position];
                byteCounts[first & 0xff] += 1 << 16;
                if (first < 0 || ((first | 0x20) >= 'a' && (first | 0x20) <= 'z')) {
                    char pair = (char) PAIR.get(input, position++);
                    byteCounts[pair >> 8] += 1 << 16;
                    if (pairCounts[pair]++ == 0) {
                        pairs[pairCount++] = pair;
                    }
                }
            }
        }
        for (int index = 0; index < pairCount; index++) {
            int pair = pairs[index];
            pairs[index] |= pairCounts[pair] << 16;
            pairCounts[pair] = 0;
        }
        return Arrays.copyOf(pairs, pairCount);
    }

    /** Returns false if the codes would take more than seven eighths of the input's length. */
    private boolean writeCodes() {
        int limit = inputLength - inputLength / 8;
        int length = outputLength;
        int position = 0;
        while (position < inputLength && length < limit) {
            int code = position + 1 < inputLength ? codesByPair[(char) PAIR.get(input, position)] : 0;
            if (code != 0) {
                output[length++] = (byte) (code - 1);
                position += 2;
            } else {
                byte value = input[position++];
                if (escaped[value & 0xff]) {
                    output[length++] = output[0];
                }
                output[length++] = value;
            }
        }
        outputLength = length;
        return position == inputLength;
    }

    /** Returns an array whose first {@code decodedLength} bytes are the input of {@link #encodeBytes}. */
    static byte[] decodeBytes(byte[] encoded, int decodedLength) {
        // Each expansion is a length above two bytes. Both bytes are always stored, hence the spare byte.
        int[] expansions = new int[BYTE_VALUE_COUNT];
        Arrays.setAll(expansions, value -> 1 << 16 | value);
        byte[] decoded = new byte[decodedLength + 1];
        int position = 2;
        for (int count = encoded[1] & 0xff; count > 0; count--, position += 3) {
            expansions[encoded[position] & 0xff] = 2 << 16 | (char) PAIR.get(encoded, position + 1);
        }
        byte escape = encoded[0];
        int length = 0;
        while (position < encoded.length) {
            byte code = encoded[position++];
            if (code == escape) {
                decoded[length++] = encoded[position++];
            } else {
                int expansion = expansions[code & 0xff];
                PAIR.set(decoded, length, (char) expansion);
                length += expansion >> 16;
            }
        }
        if (length != decodedLength) {
            throw new IllegalArgumentException(
                    "digram codes expand to " + length + " bytes, expected " + decodedLength);
        }
        return decoded;
    }
}
