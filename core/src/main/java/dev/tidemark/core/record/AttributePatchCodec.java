package dev.tidemark.core.record;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** Encodes an {@link AttributePatch} as its value count, and each value's field name, {@code valueIndex} and literal. */
public final class AttributePatchCodec {
    private AttributePatchCodec() {}

    public static void writePatch(DataOutput output, AttributePatch patch) throws IOException {
        output.writeVInt(patch.values().size());
        for (AttributeValue value : patch.values()) {
            output.writeString(value.fieldName());
            output.writeVInt(value.valueIndex());
            output.writeVInt(value.literal().length);
            output.writeBytes(value.literal(), value.literal().length);
        }
    }

    public static AttributePatch readPatch(DataInput input) throws IOException {
        AttributeValue[] values = new AttributeValue[input.readVInt()];
        for (int i = 0; i < values.length; i++) {
            String fieldName = input.readString();
            int valueIndex = input.readVInt();
            byte[] literal = new byte[input.readVInt()];
            input.readBytes(literal, 0, literal.length);
            values[i] = new AttributeValue(fieldName, valueIndex, literal);
        }
        return new AttributePatch(List.of(values));
    }
}
