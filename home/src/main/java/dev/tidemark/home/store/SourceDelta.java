package dev.tidemark.home.store;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;

/**
 * States that a source starts and ends as the same document's source at {@code baseSeqNo} does. The
 * store then keeps that base and writes only the bytes in between. Deltas never form chains: a base is a whole source.
 *
 * <p>The leader computes a delta against its own store. That is valid on every log node, because the log alone
 * determines which sources a store keeps whole.
 */
public record SourceDelta(long baseSeqNo, int prefixLength, int suffixLength) {
    private static final int MAX_CHANGED_BYTES = 64;

    /** Returns null unless {@code source} differs in few bytes from the base of {@code previous}, whose source it needs. */
    public static @Nullable SourceDelta findDelta(DocumentState previous, byte[] source) {
        byte[] previousSource = previous.source();
        if (previousSource == null || source.length < 4 * MAX_CHANGED_BYTES) {
            return null;
        }
        SourceDelta earlier = previous.delta();
        int mismatch = Arrays.mismatch(previousSource, source);
        int prefixLength = mismatch < 0 ? source.length : mismatch;
        int maxSuffixLength = Math.min(previousSource.length, source.length);
        if (earlier != null) {
            // Outside these bounds the previous source may differ from its base.
            prefixLength = Math.min(prefixLength, earlier.prefixLength);
            maxSuffixLength = Math.min(maxSuffixLength, earlier.suffixLength);
        }
        maxSuffixLength = Math.min(maxSuffixLength, source.length - prefixLength);
        int minSuffixLength = Math.max(0, source.length - prefixLength - MAX_CHANGED_BYTES);
        if (minSuffixLength > maxSuffixLength
                || !Arrays.equals(
                        source,
                        source.length - minSuffixLength,
                        source.length,
                        previousSource,
                        previousSource.length - minSuffixLength,
                        previousSource.length)) {
            return null;
        }
        int suffixLength = minSuffixLength;
        while (suffixLength < maxSuffixLength
                && source[source.length - 1 - suffixLength]
                        == previousSource[previousSource.length - 1 - suffixLength]) {
            suffixLength++;
        }
        return new SourceDelta(earlier == null ? previous.seqNo() : earlier.baseSeqNo, prefixLength, suffixLength);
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
