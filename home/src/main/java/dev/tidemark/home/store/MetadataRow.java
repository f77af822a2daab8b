package dev.tidemark.home.store;

import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributePatchCodec;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.core.record.ExternalVersionCodec;
import dev.tidemark.core.record.GrowingOutput;
import dev.tidemark.home.store.DocumentState.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * A value of the {@code metadata} column family: a header byte with the type, {@code seqNo}, {@code version}, the
 * {@linkplain ExternalVersionCodec external version}, and the components of {@code body}.
 */
record MetadataRow(long seqNo, long version, ExternalVersion externalVersion, Body body) {
    private static final byte WHOLE_SOURCE = 0;
    private static final byte TOMBSTONE = 1;
    private static final byte DELTA = 2;
    private static final byte PATCH = 3;
    private static final int EXPECTED_BYTES = 64;

    /** How the document's source follows from its row in the {@code sources} column family. */
    sealed interface Body {}

    record WholeSource() implements Body {}

    record Tombstone() implements Body {}

    record Delta(SourceDelta delta, byte[] changedBytes) implements Body {}

    record Patch(AttributeState attributes) implements Body {}

    static MetadataRow ofRecord(DocumentRecord record, @Nullable SourceDelta delta) {
        Body body = switch (record) {
            case DocumentRecord.Put put ->
                delta == null ? new WholeSource() : new Delta(delta, delta.copyChangedBytes(put.source()));
            case DocumentRecord.Update update -> new Patch(new AttributeState(update.contentSeqNo(), update.patch()));
            case DocumentRecord.Delete _ -> new Tombstone();
        };
        return new MetadataRow(record.seqNo(), record.version(), record.externalVersion(), body);
    }

    boolean isLive() {
        return !(body instanceof Tombstone);
    }

    /** Returns the position of the whole source that this live document rests on. */
    long getSourceSeqNo() {
        return body instanceof Delta deltaBody ? deltaBody.delta().baseSeqNo() : getContentSeqNo();
    }

    long getContentSeqNo() {
        return body instanceof Patch(AttributeState attributes) ? attributes.contentSeqNo() : seqNo;
    }

    /** Returns the source of this live document, or null unless {@code sourceValue} is the row that it rests on. */
    byte @Nullable [] restoreSource(byte @Nullable [] sourceValue, SourceCodec codec) {
        if (sourceValue == null || SourceCodec.decodeSeqNo(sourceValue) != getSourceSeqNo()) {
            return null;
        }
        byte[] base = codec.decodeSource(sourceValue);
        if (base == null) {
            return null;
        }
        return switch (body) {
            case Delta(SourceDelta delta, byte[] changedBytes) -> delta.restoreSource(base, changedBytes);
            case Patch(AttributeState attributes) -> attributes.patch().applyTo(base);
            case WholeSource _, Tombstone _ -> base;
        };
    }

    RocksDBException createMissingSourceFailure(String id) {
        String message = "no source for seqNo " + seqNo + " of id [" + id + "]";
        return new RocksDBException(message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
    }

    DocumentState toState(byte @Nullable [] source) {
        AttributeState attributes = switch (body) {
            case WholeSource _ -> AttributeState.ofPut(seqNo);
            case Patch patch -> patch.attributes();
            case Delta _ -> new AttributeState(seqNo, AttributePatch.EMPTY, true);
            case Tombstone _ -> null;
        };
        return new DocumentState(
                isLive() ? Kind.LIVE : Kind.DELETED, seqNo, version, externalVersion, source, attributes);
    }

    byte[] encodeValue() {
        GrowingOutput output = new GrowingOutput(EXPECTED_BYTES);
        try {
            switch (body) {
                case WholeSource _ -> writeHeader(output, WHOLE_SOURCE);
                case Tombstone _ -> writeHeader(output, TOMBSTONE);
                case Delta(SourceDelta delta, byte[] changedBytes) -> {
                    writeHeader(output, DELTA);
                    delta.writeTo(output, seqNo);
                    output.writeBytes(changedBytes, changedBytes.length);
                }
                case Patch(AttributeState attributes) -> {
                    writeHeader(output, PATCH);
                    output.writeVLong(seqNo - attributes.contentSeqNo());
                    AttributePatchCodec.writePatch(output, attributes.patch());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.copyBytes();
    }

    private void writeHeader(DataOutput output, byte type) throws IOException {
        output.writeByte(ExternalVersionCodec.addCode(type, version, externalVersion));
        output.writeVLong(seqNo);
        output.writeVLong(version);
        ExternalVersionCodec.writeDistance(output, version, externalVersion);
    }

    static MetadataRow decodeValue(byte[] value) {
        ByteArrayDataInput input = new ByteArrayDataInput(value);
        byte header = input.readByte();
        long seqNo = input.readVLong();
        long version = input.readVLong();
        try {
            ExternalVersion externalVersion = ExternalVersionCodec.readExternalVersion(input, header, version);
            Body body = switch (ExternalVersionCodec.removeCode(header)) {
                case WHOLE_SOURCE -> new WholeSource();
                case TOMBSTONE -> new Tombstone();
                case DELTA ->
                    new Delta(
                            SourceDelta.readFrom(input, seqNo),
                            Arrays.copyOfRange(value, input.getPosition(), value.length));
                case PATCH ->
                    new Patch(new AttributeState(seqNo - input.readVLong(), AttributePatchCodec.readPatch(input)));
                default ->
                    throw new IllegalArgumentException(
                            "unknown metadata row header [" + header + "] at seqNo " + seqNo);
            };
            return new MetadataRow(seqNo, version, externalVersion, body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
