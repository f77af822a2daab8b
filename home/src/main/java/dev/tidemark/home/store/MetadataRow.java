package dev.tidemark.home.store;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.home.store.DocumentState.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * A value of the {@code metadata} column family: a type byte, {@code seqNo} and {@code version}, and for a delta its
 * components and the changed bytes.
 */
record MetadataRow(
        Kind kind, long seqNo, long version, @Nullable SourceDelta delta, byte[] changedBytes) {
    private static final byte WHOLE_SOURCE = 0;
    private static final byte TOMBSTONE = 1;
    private static final byte DELTA = 2;
    private static final int MAX_HEADER_BYTES = 40;
    private static final byte[] NO_BYTES = {};

    static MetadataRow ofRecord(DocumentRecord record, @Nullable SourceDelta delta) {
        return record instanceof DocumentRecord.Put put
                ? new MetadataRow(
                        Kind.LIVE,
                        put.seqNo(),
                        put.version(),
                        delta,
                        delta == null ? NO_BYTES : delta.copyChangedBytes(put.source()))
                : new MetadataRow(Kind.DELETED, record.seqNo(), record.version(), null, NO_BYTES);
    }

    /** Returns the position of the whole source that this live document rests on. */
    long getSourceSeqNo() {
        return delta == null ? seqNo : delta.baseSeqNo();
    }

    /** Returns the source of this live document, or null unless {@code sourceValue} is the row that it rests on. */
    byte @Nullable [] restoreSource(byte @Nullable [] sourceValue, SourceCodec codec) {
        if (sourceValue == null || SourceCodec.decodeSeqNo(sourceValue) != getSourceSeqNo()) {
            return null;
        }
        byte[] base = codec.decodeSource(sourceValue);
        return delta == null || base == null ? base : delta.restoreSource(base, changedBytes);
    }

    RocksDBException createMissingSourceFailure(String id) {
        String message = "no source for seqNo " + seqNo + " of id [" + id + "]";
        return new RocksDBException(message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
    }

    DocumentState toState(byte @Nullable [] source) {
        return new DocumentState(kind, seqNo, version, source, delta);
    }

    byte[] encodeValue() {
        byte[] value = new byte[MAX_HEADER_BYTES + changedBytes.length];
        ByteArrayDataOutput output = new ByteArrayDataOutput(value);
        try {
            output.writeByte(kind == Kind.DELETED ? TOMBSTONE : delta == null ? WHOLE_SOURCE : DELTA);
            output.writeVLong(seqNo);
            output.writeVLong(version);
            if (delta != null) {
                delta.writeTo(output, seqNo);
                output.writeBytes(changedBytes, changedBytes.length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Arrays.copyOf(value, output.getPosition());
    }

    static MetadataRow decodeValue(byte[] value) {
        ByteArrayDataInput input = new ByteArrayDataInput(value);
        byte type = input.readByte();
        long seqNo = input.readVLong();
        long version = input.readVLong();
        if (type != DELTA) {
            return new MetadataRow(type == TOMBSTONE ? Kind.DELETED : Kind.LIVE, seqNo, version, null, NO_BYTES);
        }
        SourceDelta delta = SourceDelta.readFrom(input, seqNo);
        return new MetadataRow(
                Kind.LIVE, seqNo, version, delta, Arrays.copyOfRange(value, input.getPosition(), value.length));
    }
}
