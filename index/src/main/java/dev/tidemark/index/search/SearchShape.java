package dev.tidemark.index.search;

/**
 * A hash that searches of a similar cost share, by which the read queue learns their costs. It covers the keys of the body, and
 * the digit counts of its top-level numbers such as {@code size}, but no other value. It needs no parser, since it runs on an I/O thread.
 */
final class SearchShape {
    private static final int MAX_SCANNED_BYTES = 2 << 10;

    private SearchShape() {}

    /** {@code body} need not be valid JSON. */
    static int computeShape(String indexName, byte[] body) {
        int length = Math.min(body.length, MAX_SCANNED_BYTES);
        int shape = indexName.hashCode() + Integer.highestOneBit(body.length / MAX_SCANNED_BYTES);
        int stringHash = 0;
        int depth = 0;
        for (int i = 0; i < length; i++) {
            byte character = body[i];
            if (character == '"') {
                stringHash = 0;
                for (i++; i < length && body[i] != '"'; i += body[i] == '\\' ? 2 : 1) {
                    stringHash = 31 * stringHash + body[i];
                }
            } else if (character == ':') {
                shape = 31 * shape + stringHash;
            } else if (character == '{' || character == '}') {
                depth += character == '{' ? 1 : -1;
            } else if (depth == 1 && character >= '0' && character <= '9') {
                shape++;
            }
        }
        return shape;
    }
}
