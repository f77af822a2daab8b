package dev.tidemark.core.record;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** Encodes an {@link AttributePatch} as its value count, and each value's field name, {@code valueIndex} and literal. */
public final class AttributePatchCodec {
    /** Added to the length of a literal that is followed by a {@code keyDotMask}. */
    private static final int KEY_DOT_FLAG = 1 << 7;

    private AttributePatchCodec() {}

    public static void writePatch(DataOutput output, AttributePatch patch) throws IOException {
        output.writeVInt(patch.values().size());
        for (AttributeValue value : patch.values()) {
            output.writeString(value.fieldName());
            output.writeVInt(value.valueIndex());
            output.writeVInt(value.literal().length | (value.keyDotMask() == 0 ? 0 : KEY_DOT_FLAG));
            output.writeBytes(value.literal(), value.literal().length);
            if (value.keyDotMask() != 0) {
                output.writeVInt(value.keyDotMask());
            }
        }
    }

    public static AttributePatch readPatch(DataInput input) throws IOException {
        AttributeValue[] values = new AttributeValue[input.readVInt()];
        for (int i = 0; i < values.length; i++) {
            String fieldName = input.readString();
            int valueIndex = input.readVInt();
            int flaggedLength = input.readVInt();
            byte[] literal = new byte[flaggedLength & ~KEY_DOT_FLAG];
            input.readBytes(literal, 0, literal.length);
            int keyDotMask = (flaggedLength & KEY_DOT_FLAG) == 0 ? 0 : input.readVInt();
            values[i] = new AttributeValue(fieldName, valueIndex, literal, keyDotMask);
        }
        return new AttributePatch(List.of(values));
    }
}
