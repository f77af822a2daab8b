package dev.tidemark.home.store;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersionCodec;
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
 * A value of the {@code metadata} column family: a header byte with the type, {@code seqNo}, {@code version}, the
 * {@linkplain ExternalVersionCodec external version}, and for a delta its components and the changed bytes.
 */
record MetadataRow(
        Kind kind,
        long seqNo,
        long version,
        ExternalVersion externalVersion,
        @Nullable SourceDelta delta,
        byte[] changedBytes) {
    private static final byte WHOLE_SOURCE = 0;
    private static final byte TOMBSTONE = 1;
    private static final byte DELTA = 2;
    private static final int MAX_HEADER_BYTES = 40 + ExternalVersionCodec.MAX_DISTANCE_BYTES;
    private static final byte[] NO_BYTES = {};

    static MetadataRow ofRecord(DocumentRecord record, @Nullable SourceDelta delta) {
        return record instanceof DocumentRecord.Put put
                ? new MetadataRow(
                        Kind.LIVE,
                        put.seqNo(),
                        put.version(),
                        put.externalVersion(),
                        delta,
                        delta == null ? NO_BYTES : delta.copyChangedBytes(put.source()))
                : new MetadataRow(
                        Kind.DELETED, record.seqNo(), record.version(), record.externalVersion(), null, NO_BYTES);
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
        return new DocumentState(kind, seqNo, version, externalVersion, source, delta);
    }

    byte[] encodeValue() {
        byte[] value = new byte[MAX_HEADER_BYTES + changedBytes.length];
        ByteArrayDataOutput output = new ByteArrayDataOutput(value);
        try {
            byte type = kind == Kind.DELETED ? TOMBSTONE : delta == null ? WHOLE_SOURCE : DELTA;
            output.writeByte(ExternalVersionCodec.addCode(type, version, externalVersion));
            output.writeVLong(seqNo);
            output.writeVLong(version);
            ExternalVersionCodec.writeDistance(output, version, externalVersion);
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
        byte header = input.readByte();
        long seqNo = input.readVLong();
        long version = input.readVLong();
        ExternalVersion externalVersion;
        try {
            externalVersion = ExternalVersionCodec.readExternalVersion(input, header, version);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return switch (ExternalVersionCodec.removeCode(header)) {
            case WHOLE_SOURCE -> new MetadataRow(Kind.LIVE, seqNo, version, externalVersion, null, NO_BYTES);
            case TOMBSTONE -> new MetadataRow(Kind.DELETED, seqNo, version, externalVersion, null, NO_BYTES);
            case DELTA -> {
                SourceDelta delta = SourceDelta.readFrom(input, seqNo);
                byte[] changedBytes = Arrays.copyOfRange(value, input.getPosition(), value.length);
                yield new MetadataRow(Kind.LIVE, seqNo, version, externalVersion, delta, changedBytes);
            }
            default ->
                throw new IllegalArgumentException("unknown metadata row header [" + header + "] at seqNo " + seqNo);
        };
    }
}
