package dev.tidemark.home.store;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;

/**
 * States that a source starts and ends as the same document's source at {@code baseSeqNo} does. The
 * store then keeps that base and writes only the bytes in between. Deltas never form chains: a base is a whole source.
 *
 * <p>Only a leader of release 0.3.0 or earlier creates deltas. Its Raft entries and rows stay readable.
 */
public record SourceDelta(long baseSeqNo, int prefixLength, int suffixLength) {
    /** Returns the element of a Raft entry's deltas for an attribute update whose content may be stored as a delta. */
    public static SourceDelta createExpansionMarker(long contentSeqNo) {
        return new SourceDelta(contentSeqNo, 0, 0);
    }

    /** Writes the delta of the record at {@code seqNo}. */
    public void writeTo(DataOutput output, long seqNo) throws IOException {
        output.writeVLong(seqNo - baseSeqNo);
        output.writeVInt(prefixLength);
        output.writeVInt(suffixLength);
    }

    public static SourceDelta readFrom(ByteArrayDataInput input, long seqNo) {
        return new SourceDelta(seqNo - input.readVLong(), input.readVInt(), input.readVInt());
    }

    byte[] copyChangedBytes(byte[] source) {
        return Arrays.copyOfRange(source, prefixLength, source.length - suffixLength);
    }

    byte[] restoreSource(byte[] base, byte[] changedBytes) {
        byte[] source = Arrays.copyOf(base, prefixLength + changedBytes.length + suffixLength);
        System.arraycopy(changedBytes, 0, source, prefixLength, changedBytes.length);
        System.arraycopy(base, base.length - suffixLength, source, source.length - suffixLength, suffixLength);
        return source;
    }
}
