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
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Encodes a list of records, in any order, as one format byte followed by the plain or compressed records. A record's
 * header byte has its kind in bits 0 to 2, and the code of {@link ExternalVersionCodec}. Bits 6 and 7 are free to mark
 * further optional fields.
 */
public final class RecordCodec {
    private static final byte PLAIN_V1 = 1;
    private static final int EXPECTED_HEADER_BYTES = 48;

    private static final byte PUT = 1;
    private static final byte DELETE = 2;
    private static final byte TICK = 3;
    private static final byte CATALOG = 4;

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
            expectedBytes +=
                    EXPECTED_HEADER_BYTES + (record instanceof DocumentRecord.Put put ? put.source().length : 0);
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
        return output.bytes.get();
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
            case DocumentRecord document -> {
                byte kind = document instanceof DocumentRecord.Put ? PUT : DELETE;
                output.writeByte(ExternalVersionCodec.addCode(kind, document.version(), document.externalVersion()));
                output.writeVLong(document.indexId());
                output.writeString(document.id());
                output.writeVLong(document.version());
                ExternalVersionCodec.writeDistance(output, document.version(), document.externalVersion());
                if (document instanceof DocumentRecord.Put put) {
                    writeBytes(output, put.source());
                }
            }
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

    private static LogRecord readRecord(ByteArrayDataInput input, long seqNo) throws IOException {
        byte header = input.readByte();
        byte kind = ExternalVersionCodec.removeCode(header);
        return switch (kind) {
            case PUT, DELETE -> {
                long indexId = input.readVLong();
                String id = input.readString();
                long version = input.readVLong();
                ExternalVersion externalVersion = ExternalVersionCodec.readExternalVersion(input, header, version);
                yield kind == PUT
                        ? new DocumentRecord.Put(seqNo, indexId, id, version, externalVersion, readBytes(input))
                        : new DocumentRecord.Delete(seqNo, indexId, id, version, externalVersion);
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

    /** Unlike Lucene's own growing output, it keeps the bytes in one array. */
    private static final class GrowingOutput extends DataOutput {
        final BytesRefBuilder bytes = new BytesRefBuilder();

        GrowingOutput(int capacity) {
            bytes.growNoCopy(capacity);
        }

        @Override
        public void writeByte(byte value) {
            bytes.append(value);
        }

        @Override
        public void writeBytes(byte[] source, int offset, int length) {
            bytes.append(source, offset, length);
        }
    }
}
