package dev.tidemark.protocol.verify;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tidemark.core.record.DocumentRecord;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * What verification compares of one document or tombstone.
 *
 * @param checksum covers the id, the version, both positions and the source; 0 for a tombstone
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record DocumentDigest(String id, long version, long seqNo, boolean deleted, long checksum) {
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    public static DocumentDigest ofRecord(DocumentRecord record) {
        if (!(record instanceof DocumentRecord.Put put)) {
            return new DocumentDigest(record.id(), record.version(), record.seqNo(), true, 0);
        }
        long checksum = hashBytes(new BytesRef(put.id()));
        checksum = mixValue(checksum, put.version());
        checksum = mixValue(checksum, put.seqNo());
        // Release 0.3.0 computes the same checksum for each document that it can hold.
        if (put.contentSeqNo() != put.seqNo()) {
            checksum = mixValue(checksum, put.contentSeqNo());
        }
        checksum = mixValue(checksum, hashBytes(new BytesRef(put.source())));
        return new DocumentDigest(put.id(), put.version(), put.seqNo(), false, checksum);
    }

    private static long hashBytes(BytesRef bytes) {
        return StringHelper.murmurhash3_x64_128(bytes.bytes, bytes.offset, bytes.length, 0)[0];
    }

    /** Not linear, so that differences in two documents do not cancel in a sum. */
    private static long mixValue(long checksum, long value) {
        long mixed = (checksum ^ value) * MIXER;
        return (mixed ^ (mixed >>> 32)) * MIXER;
    }
}
