package dev.tidemark.mapping;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * A cursor over the objects in the binary doc value of a {@code nested} field, which {@link NestedWriter} writes. Not thread-safe.
 *
 * <pre>
 * value   = object*
 * object  = vint(byte count) field*
 * field   = vint(ordinal) vint(byte count) (number* | norm token*)
 * number  = the doc value, as 8 little-endian bytes
 * token   = vint(position) vint(byte count) term
 * </pre>
 *
 * The ordinal after the last field's stands for the values that are not indexed, and has no content.
 */
public final class NestedObjects {
    private final BytesRef term = new BytesRef();
    private byte[] bytes = BytesRef.EMPTY_BYTES;
    private int offset;
    private int valueEnd;
    private int objectStart;
    private int objectEnd;
    private int fieldEnd;
    private int position;

    public void resetCursor(BytesRef docValue) {
        bytes = docValue.bytes;
        term.bytes = bytes;
        objectEnd = docValue.offset;
        valueEnd = docValue.offset + docValue.length;
    }

    /** Moves to the next object, if there is one. */
    public boolean advanceObject() {
        if (objectEnd == valueEnd) {
            return false;
        }
        offset = objectEnd;
        int length = readVInt();
        objectStart = offset;
        objectEnd = offset + length;
        return true;
    }

    /** Returns 0 for an object without a value. */
    public int getObjectLength() {
        return objectEnd - objectStart;
    }

    /** Moves to the start of a field of the current object, if that has it. */
    public boolean seekField(int ordinal) {
        for (offset = objectStart; offset < objectEnd; offset = fieldEnd) {
            int foundOrdinal = readVInt();
            int length = readVInt();
            fieldEnd = offset + length;
            if (foundOrdinal == ordinal) {
                return true;
            }
        }
        return false;
    }

    public boolean hasNextValue() {
        return offset < fieldEnd;
    }

    public long readNumber() {
        offset += Long.BYTES;
        return (long) BitUtil.VH_LE_LONG.get(bytes, offset - Long.BYTES);
    }

    /** Precedes the first {@link #readTerm} of a field. Returns the field's length as Lucene encodes it, or 1 without norms. */
    public byte readNorm() {
        return bytes[offset++];
    }

    /** The result is valid until the next call. */
    public BytesRef readTerm() {
        position = readVInt();
        term.length = readVInt();
        term.offset = offset;
        offset += term.length;
        return term;
    }

    /** Returns the position of the last term. */
    public int getPosition() {
        return position;
    }

    private int readVInt() {
        int next = bytes[offset++];
        int value = next & 0x7F;
        for (int shift = 7; next < 0; shift += 7) {
            next = bytes[offset++];
            value |= (next & 0x7F) << shift;
        }
        return value;
    }
}
