package dev.tidemark.channel.log;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The segment file format: a sequence of entries, each a body length, a CRC-32C of the body, and the body. The first
 * body is the format version and a {@link StartPoint}; each other body is one batch.
 */
final class SegmentCodec {
    static final int PREFIX_BYTES = 2 * Integer.BYTES;
    private static final int BATCH_HEADER_BYTES = 4 * Long.BYTES;
    private static final long NO_TICK = -1;

    private SegmentCodec() {}

    static byte[] encodeHeader(StartPoint start) {
        byte[] body = Json.BINARY_MAPPER.writeValueAsBytes(start);
        ByteBuffer output = ByteBuffer.allocate(PREFIX_BYTES + Integer.BYTES + body.length);
        output.position(PREFIX_BYTES).putInt(Catalog.FORMAT_VERSION.current()).put(body);
        writePrefix(output, 0);
        return output.array();
    }

    static StartPoint decodeHeader(ByteBuffer body, String path) {
        Catalog.FORMAT_VERSION.checkReadable(body.getInt(), "file " + path);
        return Json.BINARY_MAPPER.readValue(readRemaining(body), StartPoint.class);
    }

    static int getEntryBytes(Batch batch) {
        return PREFIX_BYTES + BATCH_HEADER_BYTES + batch.payload().length;
    }

    static byte[] encodeBatches(List<Batch> batches) {
        ByteBuffer output = ByteBuffer.allocate(
                batches.stream().mapToInt(SegmentCodec::getEntryBytes).sum());
        for (Batch batch : batches) {
            int entryOffset = output.position();
            Tick tick = batch.tick();
            output.position(entryOffset + PREFIX_BYTES)
                    .putLong(batch.firstSeqNo())
                    .putLong(batch.lastSeqNo())
                    .putLong(tick == null ? NO_TICK : tick.number())
                    .putLong(tick == null ? NO_TICK : tick.catalogSeqNo())
                    .put(batch.payload());
            writePrefix(output, entryOffset);
        }
        return output.array();
    }

    static Batch decodeBatch(ByteBuffer body) {
        long firstSeqNo = body.getLong();
        long lastSeqNo = body.getLong();
        Tick tick = new Tick(lastSeqNo, body.getLong(), body.getLong());
        return new Batch(firstSeqNo, lastSeqNo, tick.number() == NO_TICK ? null : tick, readRemaining(body));
    }

    /** Consumes one entry and returns its body. Returns null, and consumes nothing, if it is incomplete or corrupt. */
    static @Nullable ByteBuffer readEntry(ByteBuffer input) {
        int offset = input.position();
        int length = input.remaining() < PREFIX_BYTES ? 0 : input.getInt(offset);
        // A zero length is invalid, because a file system may extend a file with zeros at a power loss.
        if (length <= 0 || length > input.remaining() - PREFIX_BYTES) {
            return null;
        }
        if (input.getInt(offset + Integer.BYTES) != computeChecksum(input, offset, length)) {
            return null;
        }
        input.position(offset + PREFIX_BYTES + length);
        return input.slice(offset + PREFIX_BYTES, length);
    }

    private static void writePrefix(ByteBuffer output, int entryOffset) {
        int length = output.position() - entryOffset - PREFIX_BYTES;
        output.putInt(entryOffset, length)
                .putInt(entryOffset + Integer.BYTES, computeChecksum(output, entryOffset, length));
    }

    private static int computeChecksum(ByteBuffer buffer, int entryOffset, int bodyLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(entryOffset + PREFIX_BYTES, bodyLength));
        return (int) checksum.getValue();
    }

    private static byte[] readRemaining(ByteBuffer body) {
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        return bytes;
    }
}
