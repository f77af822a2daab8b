package dev.tidemark.home.store;

import dev.tidemark.core.record.DocumentRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest state of one document id.
 *
 * @param source null unless the document is live and its source was read
 */
public record DocumentState(Kind kind, long seqNo, long version, byte @Nullable [] source) {
    public static final DocumentState ABSENT = new DocumentState(Kind.ABSENT, 0, 0, null);

    private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

    /** Whether the id has never been written, holds a document, or holds a tombstone. */
    public enum Kind {
        ABSENT,
        LIVE,
        DELETED
    }

    public static DocumentState ofRecord(DocumentRecord record) {
        return record instanceof DocumentRecord.Put put
                ? new DocumentState(Kind.LIVE, put.seqNo(), put.version(), put.source())
                : new DocumentState(Kind.DELETED, record.seqNo(), record.version(), null);
    }

    public int getSourceLength() {
        return source == null ? 0 : source.length;
    }

    /** Encodes the tombstone flag, {@code seqNo} and {@code version}, followed by the source if {@code withSource}. */
    byte[] encodeValue(boolean withSource) {
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + (withSource ? getSourceLength() : 0))
                .put((byte) (kind == Kind.DELETED ? 1 : 0))
                .putLong(seqNo)
                .putLong(version);
        return (withSource && source != null ? buffer.put(source) : buffer).array();
    }

    static DocumentState decodeValue(byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new DocumentState(
                buffer.get() == 1 ? Kind.DELETED : Kind.LIVE,
                buffer.getLong(),
                buffer.getLong(),
                buffer.hasRemaining() ? Arrays.copyOfRange(value, HEADER_BYTES, value.length) : null);
    }
}
