package dev.tidemark.core.record;

import com.github.luben.zstd.Zstd;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;

/** Encodes a list of records, in any order, as one format byte followed by the plain or compressed records. */
public final class RecordCodec {
    private static final byte PLAIN_V1 = 1;
    private static final byte ZSTD_V1 = 2;
    private static final int ZSTD_LEVEL = 1;

    private static final byte PUT = 1;
    private static final byte DELETE = 2;
    private static final byte TICK = 3;
    private static final byte CATALOG = 4;

    private RecordCodec() {}

    public static byte[] encodeRecords(List<? extends LogRecord> records, boolean compressed) {
        ByteBuffersDataOutput output = new ByteBuffersDataOutput();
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
        byte[] plain = output.toArrayCopy();
        if (!compressed) {
            return plain;
        }
        byte[] frame = Zstd.compress(plain, ZSTD_LEVEL);
        byte[] encoded = new byte[frame.length + 1];
        encoded[0] = ZSTD_V1;
        System.arraycopy(frame, 0, encoded, 1, frame.length);
        return encoded;
    }

    public static List<LogRecord> decodeRecords(byte[] encoded) {
        if (encoded[0] == ZSTD_V1) {
            int frameLength = encoded.length - 1;
            byte[] plain = new byte[Math.toIntExact(Zstd.getFrameContentSize(encoded, 1, frameLength))];
            Zstd.decompressByteArray(plain, 0, plain.length, encoded, 1, frameLength);
            return decodeRecords(plain);
        }
        if (encoded[0] != PLAIN_V1) {
            throw new IllegalArgumentException("unsupported record format [" + encoded[0] + "]");
        }
        ByteArrayDataInput input = new ByteArrayDataInput(encoded, 1, encoded.length - 1);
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
        return encoded[0] == ZSTD_V1 ? Zstd.getFrameContentSize(encoded, 1, encoded.length - 1) : encoded.length;
    }

    private static void writeRecord(DataOutput output, LogRecord record) throws IOException {
        switch (record) {
            case DocumentRecord document -> {
                output.writeByte(document instanceof DocumentRecord.Put ? PUT : DELETE);
                output.writeVLong(document.indexId());
                output.writeString(document.id());
                output.writeVLong(document.version());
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
        byte kind = input.readByte();
        return switch (kind) {
            case PUT ->
                new DocumentRecord.Put(
                        seqNo, input.readVLong(), input.readString(), input.readVLong(), readBytes(input));
            case DELETE -> new DocumentRecord.Delete(seqNo, input.readVLong(), input.readString(), input.readVLong());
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
