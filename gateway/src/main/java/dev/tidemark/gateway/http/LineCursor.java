package dev.tidemark.gateway.http;

import dev.tidemark.core.ApiException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Iterates over the lines of an NDJSON body without copying them. Not thread-safe. */
public final class LineCursor {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;

    private final byte[] body;
    private int nextStart;
    private int start;
    private int end;
    private int lineNumber;

    /** Requires a final newline, which shows that the last line is not truncated. */
    public LineCursor(byte[] body, String requestName) {
        this.body = body;
        nextStart = skipByteOrderMark(body, 0);
        for (int i = body.length - 1; i >= nextStart && body[i] != '\n'; i--) {
            if (!isWhitespace(body[i])) {
                throw ApiException.illegalArgument(
                        "The " + requestName + " request must be terminated by a newline [\\n]");
            }
        }
    }

    /** Returns the position after the UTF-8 byte-order mark at {@code offset}, or {@code offset} if there is none. */
    public static int skipByteOrderMark(byte[] bytes, int offset) {
        boolean marked = bytes.length - offset >= 3
                && bytes[offset] == (byte) 0xEF
                && bytes[offset + 1] == (byte) 0xBB
                && bytes[offset + 2] == (byte) 0xBF;
        return marked ? offset + 3 : offset;
    }

    /** Moves to the next line, without its byte-order mark and surrounding whitespace. Returns false at the end of the body. */
    public boolean advanceLine() {
        if (nextStart >= body.length) {
            return false;
        }
        start = skipByteOrderMark(body, nextStart);
        end = findNewline(start);
        nextStart = end + 1;
        lineNumber++;
        while (start < end && isWhitespace(body[start])) {
            start++;
        }
        while (start < end && isWhitespace(body[end - 1])) {
            end--;
        }
        return true;
    }

    public boolean advanceToNonBlankLine() {
        while (advanceLine()) {
            if (start < end) {
                return true;
            }
        }
        return false;
    }

    public int getStart() {
        return start;
    }

    public int getEnd() {
        return end;
    }

    public int getLineNumber() {
        return lineNumber;
    }

    /** Tests eight bytes at a time: the lowest bit set in {@code matches} marks the first newline among them. */
    private int findNewline(int from) {
        int position = from;
        for (; position <= body.length - Long.BYTES; position += Long.BYTES) {
            long word = (long) LONGS.get(body, position) ^ (LOW_BITS * '\n');
            long matches = (word - LOW_BITS) & ~word & (LOW_BITS << 7);
            if (matches != 0) {
                return position + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        while (position < body.length && body[position] != '\n') {
            position++;
        }
        return position;
    }

    private static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\r' || value == '\t';
    }
}
