package dev.tidemark.query.fetch;

import dev.tidemark.mapping.AsciiTokenizer;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.uhighlight.OffsetsEnum;
import org.apache.lucene.util.BytesRef;

/** The occurrences of some terms in an ASCII text under the standard analyzer. Lucene would index the text to find them. */
final class TermOffsets extends OffsetsEnum {
    private final BytesRef[] terms;
    private final int[] frequencies;
    private final IntArrayList termIndexes = new IntArrayList();
    private final IntArrayList startOffsets = new IntArrayList();
    private int matchIndex = -1;

    /** {@code terms} ascend. */
    TermOffsets(AsciiTokenizer text, BytesRef[] terms) {
        this.terms = terms;
        frequencies = new int[terms.length];
        long lengthBits = 0;
        for (BytesRef term : terms) {
            lengthBits |= 1L << term.length;
        }
        for (BytesRef token = text.readTerm(); token != null; token = text.readTerm()) {
            int termIndex = (lengthBits >>> token.length & 1) == 0 ? -1 : Arrays.binarySearch(terms, token);
            if (termIndex >= 0) {
                frequencies[termIndex]++;
                termIndexes.add(termIndex);
                startOffsets.add(token.offset);
            }
        }
    }

    @Override
    public boolean nextPosition() {
        return ++matchIndex < termIndexes.size();
    }

    @Override
    public int freq() {
        return frequencies[termIndexes.get(matchIndex)];
    }

    @Override
    public BytesRef getTerm() {
        return terms[termIndexes.get(matchIndex)];
    }

    @Override
    public int startOffset() {
        return startOffsets.get(matchIndex);
    }

    @Override
    public int endOffset() {
        return startOffset() + getTerm().length;
    }
}
