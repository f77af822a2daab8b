package dev.tidemark.gateway.write;

import dev.tidemark.core.ApiError;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that the items of a bulk take, with their results and their parts of the response. */
final class BulkMemory {
    private static final int ITEM_BYTES = 384;

    /** The part of {@link #ITEM_BYTES} for the index name and the id. */
    private static final int INCLUDED_TEXT_BYTES = 96;

    private static final int ERROR_BYTES = 64;

    /** The longest JSON form of a character, which is its escape sequence. */
    private static final int ESCAPED_CHARACTER_BYTES = 6;

    private BulkMemory() {}

    /** Excludes an error that home returns. */
    static long estimateItemBytes(WriteItem item) {
        long textBytes = estimateTextBytes(item.indexName()) + estimateTextBytes(item.id());
        return ITEM_BYTES + Math.max(0, textBytes - INCLUDED_TEXT_BYTES) + estimateErrorBytes(item.error());
    }

    static long estimateErrorBytes(@Nullable ApiError error) {
        return error == null ? 0 : ERROR_BYTES + estimateTextBytes(error.reason());
    }

    /** Counts the string and its JSON. */
    private static long estimateTextBytes(@Nullable String text) {
        long byteCount = 0;
        for (int i = 0; text != null && i < text.length(); i++) {
            char character = text.charAt(i);
            boolean plain = character >= ' ' && character <= '~' && character != '"' && character != '\\';
            byteCount += Character.BYTES + (plain ? 1 : ESCAPED_CHARACTER_BYTES);
        }
        return byteCount;
    }
}
