package dev.tidemark.core.record;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;

/**
 * Encodes a list of records, in any order, as one format byte followed by the plain or compressed records. A record's
 * header byte has its kind in bits 0 to 2, and the code of {@link ExternalVersionCodec}. Bit 6 marks a
 * {@code contentSeqNo} below the record's position. Bit 7 marks a put that is {@code fromLoad}.
 */
public final class RecordCodec {
    private static final byte PLAIN_V1 = 1;
    private static final int EXPECTED_HEADER_BYTES = 48;

    private static final byte PUT = 1;
    private static final byte DELETE = 2;
    private static final byte TICK = 3;
    private static final byte CATALOG = 4;
    private static final byte UPDATE = 5;
    private static final int CONTENT_DISTANCE_FLAG = 1 << 6;
    private static final byte FROM_LOAD_FLAG = (byte) (1 << 7);

    private RecordCodec() {}

    public static byte[] encodeRecords(List<? extends LogRecord> records, boolean compressed) {
        BytesRef plain = encodePlain(records);
        return compressed
                ? BlockCompressor.compressBlock(plain, BlockCompressor.DEFAULT_LEVEL)
                : Arrays.copyOf(plain.bytes, plain.length);
    }

    /** Compresses with less effort than {@link #encodeRecords}. */
    public static byte[] compressRecordsFast(List<? extends LogRecord> records) {
        return BlockCompressor.compressBlock(encodePlain(records), BlockCompressor.FAST_LEVEL);
    }

    private static BytesRef encodePlain(List<? extends LogRecord> records) {
        long expectedBytes = 1;
        for (LogRecord record : records) {
            expectedBytes += EXPECTED_HEADER_BYTES
                    + (record instanceof DocumentRecord document ? document.computeBodyBytes() : 0);
        }
        GrowingOutput output = new GrowingOutput(Math.toIntExact(expectedBytes));
        output.writeByte(PLAIN_V1);
        long previousSeqNo = 0;
        try {
            for (LogRecord record : records) {
                output.writeZLong(record.seqNo() - previousSeqNo);
                previousSeqNo = record.seqNo();
                writeRecord(output, record);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.getBytes();
    }

    public static List<LogRecord> decodeRecords(byte[] encoded) {
        BytesRef plain = encoded[0] == PLAIN_V1 ? new BytesRef(encoded) : BlockCompressor.decompressBlock(encoded);
        ByteArrayDataInput input = new ByteArrayDataInput(plain.bytes, 1, plain.length - 1);
        List<LogRecord> records = new ArrayList<>();
        long seqNo = 0;
        try {
            while (!input.eof()) {
                seqNo += input.readZLong();
                records.add(readRecord(input, seqNo));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return records;
    }

    /** Returns the uncompressed size of {@code encoded} in bytes, without decoding it. */
    public static long getDecodedSize(byte[] encoded) {
        return encoded[0] == PLAIN_V1 ? encoded.length : BlockCompressor.getDecompressedLength(encoded);
    }

    private static void writeRecord(DataOutput output, LogRecord record) throws IOException {
        switch (record) {
            case DocumentRecord.Put put -> {
                writeDocumentHeader(output, put.fromLoad() ? PUT | FROM_LOAD_FLAG : PUT, put, put.contentSeqNo());
                writeBytes(output, put.source());
            }
            case DocumentRecord.Update update -> {
                writeDocumentHeader(output, UPDATE, update, update.contentSeqNo());
                AttributePatchCodec.writePatch(output, update.patch());
            }
            case DocumentRecord.Delete delete -> writeDocumentHeader(output, DELETE, delete, delete.seqNo());
            case Tick tick -> {
                output.writeByte(TICK);
                output.writeVLong(tick.number());
                output.writeVLong(tick.catalogSeqNo());
            }
            case CatalogRecord(Catalog catalog) -> {
                output.writeByte(CATALOG);
                writeBytes(output, Json.BINARY_MAPPER.writeValueAsBytes(catalog));
            }
        }
    }

    private static void writeDocumentHeader(DataOutput output, byte kind, DocumentRecord document, long contentSeqNo)
            throws IOException {
        long contentDistance = document.seqNo() - contentSeqNo;
        byte header = contentDistance == 0 ? kind : (byte) (kind | CONTENT_DISTANCE_FLAG);
        output.writeByte(ExternalVersionCodec.addCode(header, document.version(), document.externalVersion()));
        output.writeVLong(document.indexId());
        output.writeString(document.id());
        output.writeVLong(document.version());
        ExternalVersionCodec.writeDistance(output, document.version(), document.externalVersion());
        if (contentDistance != 0) {
            output.writeVLong(contentDistance);
        }
    }

    private static LogRecord readRecord(ByteArrayDataInput input, long seqNo) throws IOException {
        byte header = input.readByte();
        int kind = ExternalVersionCodec.removeCode(header) & ~CONTENT_DISTANCE_FLAG;
        return switch (kind) {
            case PUT, PUT | FROM_LOAD_FLAG, UPDATE, DELETE -> {
                long indexId = input.readVLong();
                String id = input.readString();
                long version = input.readVLong();
                ExternalVersion externalVersion = ExternalVersionCodec.readExternalVersion(input, header, version);
                long contentSeqNo = (header & CONTENT_DISTANCE_FLAG) == 0 ? seqNo : seqNo - input.readVLong();
                yield switch (kind) {
                    case PUT, PUT | FROM_LOAD_FLAG ->
                        new DocumentRecord.Put(
                                seqNo,
                                indexId,
                                id,
                                version,
                                externalVersion,
                                contentSeqNo,
                                readBytes(input),
                                kind != PUT);
                    case UPDATE ->
                        new DocumentRecord.Update(
                                seqNo,
                                indexId,
                                id,
                                version,
                                externalVersion,
                                contentSeqNo,
                                AttributePatchCodec.readPatch(input));
                    default -> new DocumentRecord.Delete(seqNo, indexId, id, version, externalVersion);
                };
            }
            case TICK -> new Tick(seqNo, input.readVLong(), input.readVLong());
            case CATALOG -> new CatalogRecord(Json.BINARY_MAPPER.readValue(readBytes(input), Catalog.class));
            default -> throw new IllegalArgumentException("unknown record kind [" + kind + "] at seqNo " + seqNo);
        };
    }

    private static void writeBytes(DataOutput output, byte[] bytes) throws IOException {
        output.writeVInt(bytes.length);
        output.writeBytes(bytes, bytes.length);
    }

    private static byte[] readBytes(ByteArrayDataInput input) {
        byte[] bytes = new byte[input.readVInt()];
        input.readBytes(bytes, 0, bytes.length);
        return bytes;
    }
}
