package dev.tidemark.core;

import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.BitUtil;

/** Reads the string literals of well-formed UTF-8 JSON. */
public final class JsonStrings {
    private static final long LOW_BITS = 0x0101010101010101L;

    private JsonStrings() {}

    /** Decodes the literal from {@code start} to before {@code end}, which includes its quotes. */
    public static String decodeString(byte[] json, int start, int end) {
        String text = new String(json, start + 1, end - start - 2, StandardCharsets.UTF_8);
        return text.indexOf('\\') < 0 ? text : Json.MAPPER.readValue(json, start, end - start, String.class);
    }

    /** Returns the offset after the literal whose opening quote is at {@code start}. */
    public static int skipString(byte[] json, int start) {
        int position = start + 1;
        while (true) {
            while (position + Long.BYTES <= json.length
                    && !hasQuoteOrEscape((long) BitUtil.VH_LE_LONG.get(json, position))) {
                position += Long.BYTES;
            }
            while (json[position] != '"' && json[position] != '\\') {
                position++;
            }
            if (json[position] == '"') {
                return position + 1;
            }
            position += 2;
        }
    }

    private static boolean hasQuoteOrEscape(long bytes) {
        return hasZeroByte(bytes ^ ('"' * LOW_BITS)) || hasZeroByte(bytes ^ ('\\' * LOW_BITS));
    }

    private static boolean hasZeroByte(long bytes) {
        return ((bytes - LOW_BITS) & ~bytes & (LOW_BITS << 7)) != 0;
    }
}
