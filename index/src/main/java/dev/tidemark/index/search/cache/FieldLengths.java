package dev.tidemark.index.search.cache;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * The exact number of tokens of each document in one field of one immutable segment. Lucene stores only their sum, and
 * norms that are rounded down above 40 tokens. Thread-safe.
 */
final class FieldLengths {
    /** The postings that are read between two checks of a search's deadline. */
    private static final int POSTINGS_PER_STEP = 1 << 18;

    /** Fair, so that each waiting search reaches its next deadline check. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final String fieldName;
    private volatile PackedInts.@Nullable Reader lengths;

    /** The result for the tick that was searched last, from which the next differs in few documents. */
    private volatile @Nullable DeletedTotals lastTotals;

    // The progress of the count, guarded by the lock. Another search continues it if one times out.
    private int[] partialLengths = new int[0];
    private BytesRef nextTerm = new BytesRef();

    /** Without {@code storedLengths} from a {@link FieldLengthFile}, they are counted on first use. */
    FieldLengths(String fieldName, PackedInts.@Nullable Reader storedLengths) {
        lengths = storedLengths;
        this.fieldName = fieldName;
    }

    DeletedTotals sumDeletedDocuments(LeafReader segment, long[] liveWords, Runnable deadlineCheck) throws IOException {
        PackedInts.Reader documentLengths = getLengths(segment, deadlineCheck);
        DeletedTotals previous = lastTotals;
        DeletedTotals totals = (previous == null ? DeletedTotals.createEmpty(segment.maxDoc()) : previous)
                .applyLiveDocs(liveWords, documentLengths::get);
        lastTotals = totals;
        return totals;
    }

    /** {@code deadlineCheck} may throw. */
    PackedInts.Reader getLengths(LeafReader segment, Runnable deadlineCheck) throws IOException {
        while (true) {
            PackedInts.Reader result = lengths;
            if (result != null) {
                return result;
            }
            deadlineCheck.run();
            lock.lock();
            try {
                if (lengths == null) {
                    advanceCount(segment);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    private void advanceCount(LeafReader segment) throws IOException {
        Terms terms = Terms.getTerms(segment, fieldName);
        int[] counts = partialLengths;
        // A read that fails leaves a term half counted, so the next call starts again.
        partialLengths = new int[0];
        if (counts.length == 0) {
            counts = new int[segment.maxDoc()];
            // No norm exceeds its length, so equal sums prove that every norm is exact.
            if (decodeNorms(segment.getNormValues(fieldName), counts) == terms.getSumTotalTermFreq()) {
                lengths = packLengths(counts);
                return;
            }
            Arrays.fill(counts, 0);
            nextTerm = new BytesRef();
        }
        if (countPostings(terms.iterator(), counts)) {
            lengths = packLengths(counts);
        } else {
            partialLengths = counts;
        }
    }

    private static long decodeNorms(@Nullable NumericDocValues norms, int[] counts) throws IOException {
        long sum = 0;
        while (norms != null && norms.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            counts[norms.docID()] = SmallFloat.byte4ToInt((byte) norms.longValue());
            sum += counts[norms.docID()];
        }
        return sum;
    }

    /** Adds the frequencies of the terms from {@code nextTerm}, and returns whether it has reached the last. */
    private boolean countPostings(TermsEnum terms, int[] counts) throws IOException {
        terms.seekCeil(nextTerm);
        PostingsEnum postings = null;
        for (long postingCount = 0; postingCount < POSTINGS_PER_STEP; ) {
            // Opening a term costs as much as reading a few dozen postings.
            postingCount += terms.docFreq() + 32L;
            postings = terms.postings(postings, PostingsEnum.FREQS);
            for (int docId = postings.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; docId = postings.nextDoc()) {
                counts[docId] += postings.freq();
            }
            if (terms.next() == null) {
                return true;
            }
        }
        nextTerm = BytesRef.deepCopyOf(terms.term());
        return false;
    }

    static PackedInts.Reader packLengths(int[] counts) {
        int bitCount = PackedInts.bitsRequired(Arrays.stream(counts).max().orElse(0));
        PackedInts.Mutable packed = PackedInts.getMutable(counts.length, bitCount, PackedInts.COMPACT);
        for (int docId = 0; docId < counts.length; docId++) {
            packed.set(docId, counts[docId]);
        }
        return packed;
    }
}
