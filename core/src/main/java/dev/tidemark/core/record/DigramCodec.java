package dev.tidemark.core.record;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Decodes record format 4, which version 0.1.0 wrote: rare byte values stand for the frequent byte pairs of a text.
 *
 * <p>Layout: the escape code, the number of pairs, each pair's code and two bytes, and then the codes. An input byte
 * that is itself a code follows the escape code.
 */
final class DigramCodec {
    private static final VarHandle PAIR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BYTE_VALUE_COUNT = 256;

    private DigramCodec() {}

    /** Returns an array whose first {@code decodedLength} bytes are the decoded text. */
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
