package dev.tidemark.index.memory;

import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongsRef;

/**
 * The occurrences of one field in at most {@link #MAX_DOC_COUNT} documents, in the order of terms, doc ids and positions.
 *
 * @param terms by ordinal; some may have no occurrence
 * @param termEnds by ordinal, the count of the occurrences up to that term's last
 * @param occurrences each is a doc id above a position of 16 bits, or if {@code isWide} a position followed by a doc id
 * @param lengths the count of occurrences by doc id
 */
@SuppressWarnings("ArrayRecordComponent")
public record InvertedRun(
        IntFunction<BytesRef> terms, int[] termEnds, int[] occurrences, boolean isWide, int[] lengths) {
    public static final int POSITION_BITS = Short.SIZE;
    public static final int MAX_DOC_COUNT = 1 << (Integer.SIZE - POSITION_BITS);

    /** Works for any store and any position, at about twice the cost of the narrow form. */
    static InvertedRun createWide(OccurrenceStore.View index, DocumentOrder order) {
        IntFunction<LongsRef> lists = index.sortOccurrences(order);
        int[] termEnds = new int[index.terms().getTermCount()];
        int[] occurrences = new int[2 * index.getOccurrenceCount()];
        int[] lengths = new int[order.getDocCount()];
        int count = 0;
        for (int ordinal = 0; ordinal < termEnds.length; ordinal++) {
            LongsRef list = lists.apply(ordinal);
            for (int offset = list.offset; offset < list.offset + list.length; offset++, count++) {
                int docId = (int) (list.longs[offset] >>> Integer.SIZE);
                occurrences[2 * count] = (int) list.longs[offset];
                occurrences[2 * count + 1] = docId;
                lengths[docId]++;
            }
            termEnds[ordinal] = count;
        }
        return new InvertedRun(index.terms().copySortedTerms(), termEnds, occurrences, true, lengths);
    }

    public int getOccurrenceCount() {
        return termEnds.length == 0 ? 0 : termEnds[termEnds.length - 1];
    }
}
