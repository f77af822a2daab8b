package dev.tidemark.index.search.cache;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.apache.lucene.util.FixedBitSet;

/**
 * What the deleted documents of one segment contribute to the statistics of one field.
 *
 * @param liveWords the live documents that these totals correspond to
 * @param docCount the deleted documents that have a token in the field
 */
@SuppressWarnings("ArrayRecordComponent")
record DeletedTotals(long[] liveWords, int docCount, long tokenCount) {
    static DeletedTotals createEmpty(int maxDoc) {
        FixedBitSet liveDocs = new FixedBitSet(maxDoc);
        liveDocs.set(0, maxDoc);
        return new DeletedTotals(liveDocs.getBits(), 0, 0);
    }

    /** Returns the totals of a later or an earlier tick, reading the length only of each document that differs. */
    DeletedTotals applyLiveDocs(long[] otherWords, IntToLongFunction lengths) {
        int newDocCount = docCount;
        long newTokenCount = tokenCount;
        int end = liveWords.length;
        for (int index = 0; index < end; index++) {
            int equalCount = Arrays.mismatch(liveWords, index, end, otherWords, index, end);
            if (equalCount < 0) {
                break;
            }
            index += equalCount;
            for (long changed = liveWords[index] ^ otherWords[index]; changed != 0; changed &= changed - 1) {
                long length = lengths.applyAsLong(index * Long.SIZE + Long.numberOfTrailingZeros(changed));
                int sign = (otherWords[index] & Long.lowestOneBit(changed)) == 0 ? 1 : -1;
                newDocCount += length > 0 ? sign : 0;
                newTokenCount += sign * length;
            }
        }
        return new DeletedTotals(otherWords, newDocCount, newTokenCount);
    }
}
