package dev.tidemark.index.updates;

import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersionCodec;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Encodes the entries of one table: the {@code seq_no}, the count of values, the values, the version and the external
 * version. A value is its field's number and doc value, or 0 and the name of an unindexed field; then its
 * {@code valueIndex} and literal.
 *
 * @param fieldNames the table's attributes, whose numbers start at 1
 */
record EntryCodec(List<String> fieldNames) {
    static final int NO_FIELD_NUMBER = 0;

    /** Returns {@link #NO_FIELD_NUMBER} unless {@code fieldName} is one of the table's attributes. */
    int findFieldNumber(String fieldName) {
        return fieldNames.indexOf(fieldName) + 1;
    }

    void writeUpdate(DataOutput output, IndexedUpdate update) throws IOException {
        UpdateEntry entry = update.entry();
        output.writeVLong(entry.seqNo());
        output.writeVInt(entry.patch().values().size());
        for (AttributeValue value : entry.patch().values()) {
            Long docValue = update.docValues().get(value.fieldName());
            if (docValue == null) {
                output.writeVInt(NO_FIELD_NUMBER);
                output.writeString(value.fieldName());
            } else {
                output.writeVInt(findFieldNumber(value.fieldName()));
                output.writeZLong(docValue);
            }
            output.writeVInt(value.valueIndex());
            output.writeVInt(value.literal().length);
            output.writeBytes(value.literal(), value.literal().length);
        }
        output.writeVLong(entry.version());
        output.writeByte(ExternalVersionCodec.addCode((byte) 0, entry.version(), entry.externalVersion()));
        ExternalVersionCodec.writeDistance(output, entry.version(), entry.externalVersion());
    }

    IndexedUpdate readUpdate(ByteArrayDataInput input) throws IOException {
        long seqNo = readSeqNo(input);
        AttributeValue[] values = new AttributeValue[input.readVInt()];
        Map<String, Long> docValues = HashMap.newHashMap(values.length);
        for (int i = 0; i < values.length; i++) {
            int fieldNumber = input.readVInt();
            String fieldName;
            if (fieldNumber == NO_FIELD_NUMBER) {
                fieldName = input.readString();
            } else {
                fieldName = fieldNames.get(fieldNumber - 1);
                docValues.put(fieldName, input.readZLong());
            }
            int valueIndex = input.readVInt();
            byte[] literal = new byte[input.readVInt()];
            input.readBytes(literal, 0, literal.length);
            values[i] = new AttributeValue(fieldName, valueIndex, literal);
        }
        long version = input.readVLong();
        ExternalVersion externalVersion = ExternalVersionCodec.readExternalVersion(input, input.readByte(), version);
        return new IndexedUpdate(
                new UpdateEntry(seqNo, version, externalVersion, new AttributePatch(List.of(values))), docValues);
    }

    static long readSeqNo(ByteArrayDataInput input) throws IOException {
        return input.readVLong();
    }

    /** Returns the entry's doc value of the attribute {@code expectedNumber}, or else {@code storedValue}. */
    static long readDocValue(ByteArrayDataInput input, int expectedNumber, long storedValue) throws IOException {
        readSeqNo(input);
        for (int remainingCount = input.readVInt(); remainingCount > 0; remainingCount--) {
            int fieldNumber = input.readVInt();
            if (fieldNumber == NO_FIELD_NUMBER) {
                input.skipBytes(input.readVInt());
            } else {
                long docValue = input.readZLong();
                if (fieldNumber == expectedNumber) {
                    return docValue;
                }
            }
            input.readVInt();
            input.skipBytes(input.readVInt());
        }
        return storedValue;
    }
}
