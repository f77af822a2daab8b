package dev.tidemark.home.store;

import dev.tidemark.core.record.DocumentRecord;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Creates deltas like those of a leader of release 0.3.0. */
final class LegacyDeltas {
    private static final int MAX_CHANGED_BYTES = 64;

    private LegacyDeltas() {}

    static @Nullable SourceDelta findDelta(DocumentRecord.Put base, byte[] source) {
        byte[] baseSource = base.source();
        int mismatchOffset = Arrays.mismatch(baseSource, source);
        int prefixLength = mismatchOffset < 0 ? source.length : mismatchOffset;
        int suffixLength = 0;
        while (prefixLength + suffixLength < Math.min(baseSource.length, source.length)
                && source[source.length - 1 - suffixLength] == baseSource[baseSource.length - 1 - suffixLength]) {
            suffixLength++;
        }
        return source.length - prefixLength - suffixLength > MAX_CHANGED_BYTES
                ? null
                : new SourceDelta(base.seqNo(), prefixLength, suffixLength);
    }
}
