package dev.tidemark.index.search.cache;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.packed.PackedInts;
import org.jspecify.annotations.Nullable;

/**
 * The terms and postings of one field of one segment, laid out so that finding a term costs two cache misses. It holds
 * frequencies and norms, never scores, so it stays valid while the shard's statistics change. Immutable once built.
 */
public final class HeapPostings implements HeapCopy {
    private static final int STATISTICS_WORDS = 1;
    private static final int TYPICAL_BYTES_PER_TERM = 32;
    private static final int MAX_IMPACT_BITS = 12;
    private static final int NORM_COUNT = 256;
    private static final int WORDS_PER_CACHE_LINE = 16;

    /** Open addressing. A slot is 0, or a term's hash above the offset of its entry. */
    private final long[] slots;

    /** From offset 1, each term's key, docFreq and postings. A posting is a doc id above an impact. */
    private final int[] entries;

    private final int impactBits;

    /** The frequency above the norm byte, for each impact. */
    private int[] impacts = new int[0];

    private HeapPostings(int termCount, int wordCount, int maxDoc) {
        slots = new long[termCount + termCount / 2 + 1];
        entries = new int[wordCount];
        impactBits = Math.min(MAX_IMPACT_BITS, Integer.SIZE - 1 - PackedInts.bitsRequired(maxDoc));
    }

    static long estimateHeapBytes(Terms terms) throws IOException {
        return terms.getSumDocFreq() * Integer.BYTES + terms.size() * TYPICAL_BYTES_PER_TERM;
    }

    /** Returns null if the copy would exceed {@code maxBytes}, or if the field has too many distinct impacts. */
    static @Nullable HeapPostings copyField(LeafReader segment, String fieldName, long maxBytes) throws IOException {
        Terms terms = Terms.getTerms(segment, fieldName);
        long wordCount = 1 + terms.getSumDocFreq();
        int termCount = 0;
        for (TermsEnum iterator = terms.iterator(); iterator.next() != null; termCount++) {
            wordCount += TermKey.countWords(iterator.term()) + STATISTICS_WORDS;
        }
        if (wordCount > Math.min(maxBytes / Integer.BYTES, ArrayUtil.MAX_ARRAY_LENGTH / 2)
                || terms.getSumTotalTermFreq() > Integer.MAX_VALUE) {
            return null;
        }
        byte[] norms = new byte[segment.maxDoc()];
        NumericDocValues normValues = segment.getNormValues(fieldName);
        for (int docId = 0; docId < norms.length; docId++) {
            // BM25 reads only the low byte.
            norms[docId] = (byte) LuceneTermCursor.readNorm(normValues, docId);
        }
        HeapPostings copy = new HeapPostings(termCount, (int) wordCount, segment.maxDoc());
        return copy.addTerms(terms.iterator(), norms) ? copy : null;
    }

    private boolean addTerms(TermsEnum terms, byte[] norms) throws IOException {
        // One more than the impact of each frequency and norm, or 0.
        short[] impactNumbers = new short[NORM_COUNT << Byte.SIZE];
        PostingsEnum postings = null;
        int offset = 1;
        for (BytesRef term = terms.next(); term != null; term = terms.next()) {
            offset = addKey(term, offset);
            entries[offset++] = terms.docFreq();
            postings = terms.postings(postings, PostingsEnum.FREQS);
            for (int docId = postings.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; docId = postings.nextDoc()) {
                if (postings.freq() >= impactNumbers.length / NORM_COUNT) {
                    return false;
                }
                int impact = (postings.freq() << Byte.SIZE) | Byte.toUnsignedInt(norms[docId]);
                if (impactNumbers[impact] == 0) {
                    if (impacts.length == 1 << impactBits) {
                        return false;
                    }
                    impacts = Arrays.copyOf(impacts, impacts.length + 1);
                    impacts[impacts.length - 1] = impact;
                    impactNumbers[impact] = (short) impacts.length;
                }
                entries[offset++] = (docId << impactBits) | (impactNumbers[impact] - 1);
            }
        }
        return true;
    }

    /** Returns the offset after the key. */
    private int addKey(BytesRef term, int offset) {
        int[] words = TermKey.packBytes(term);
        int hash = TermKey.hashWords(words);
        int slot = selectFirstSlot(hash);
        while (slots[slot] != 0) {
            slot = selectNextSlot(slot);
        }
        slots[slot] = ((long) hash << Integer.SIZE) | offset;
        System.arraycopy(words, 0, entries, offset, words.length);
        return offset + words.length;
    }

    @Override
    public long getHeapBytes() {
        return (long) slots.length * Long.BYTES + ((long) entries.length + impacts.length) * Integer.BYTES;
    }

    /**
     * Looks a term up in many segments. The first two loops only load the slots and the entries, without a dependent
     * branch, so that the cache misses of all segments overlap.
     *
     * @param cursors receives the result for each element of {@code fields} that is not null
     */
    public static void findTerm(@Nullable HeapPostings[] fields, TermKey key, @Nullable TermCursor[] cursors) {
        int[] loaded = new int[fields.length];
        for (int i = 0; i < fields.length; i++) {
            HeapPostings field = fields[i];
            if (field != null) {
                int slot = field.selectFirstSlot(key.hash);
                long first = field.slots[slot];
                long second = field.slots[field.selectNextSlot(slot)];
                long differs = -((first >>> Integer.SIZE) ^ Integer.toUnsignedLong(key.hash)) >> (Long.SIZE - 1);
                loaded[i] = (int) ((first & ~differs) | (second & differs));
            }
        }
        for (int i = 0; i < fields.length; i++) {
            HeapPostings field = fields[i];
            if (field != null) {
                int last = field.entries.length - 1;
                loaded[i] = field.entries[loaded[i]] + field.entries[Math.min(loaded[i] + WORDS_PER_CACHE_LINE, last)];
            }
        }
        for (int i = 0; i < fields.length; i++) {
            HeapPostings field = fields[i];
            if (field != null) {
                cursors[i] = field.findTerm(key);
            }
        }
    }

    private @Nullable Cursor findTerm(TermKey key) {
        for (int slot = selectFirstSlot(key.hash); slots[slot] != 0; slot = selectNextSlot(slot)) {
            int offset = (int) slots[slot];
            if ((int) (slots[slot] >> Integer.SIZE) == key.hash && hasKey(offset, key.words)) {
                return new Cursor(offset + key.words.length + STATISTICS_WORDS);
            }
        }
        return null;
    }

    private boolean hasKey(int offset, int[] words) {
        for (int i = 0; i < words.length; i++) {
            if (entries[offset + i] != words[i]) {
                return false;
            }
        }
        return true;
    }

    private int selectFirstSlot(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE);
    }

    private int selectNextSlot(int slot) {
        return slot + 1 == slots.length ? 0 : slot + 1;
    }

    /** Not thread-safe. */
    final class Cursor implements TermCursor {
        private static final int FIRST_STEP = 8;

        private final int start;
        private final int end;
        private int matchOffset;
        private int scoreOffset;

        private Cursor(int start) {
            this.start = start;
            end = start + entries[start - STATISTICS_WORDS];
            matchOffset = start;
            scoreOffset = start;
        }

        @Override
        public int getDocFreq() {
            return end - start;
        }

        @Override
        public int countLiveDocuments(long[] liveWords) {
            int liveCount = 0;
            for (int offset = start; offset < end; offset++) {
                int docId = entries[offset] >>> impactBits;
                liveCount += (int) (liveWords[docId >> 6] >>> docId) & 1;
            }
            return liveCount;
        }

        @Override
        public int readDocuments(int[] docIds, int maxCount) {
            int count = Math.min(maxCount, end - matchOffset);
            System.arraycopy(entries, matchOffset, docIds, 0, count);
            for (int i = 0; i < count; i++) {
                docIds[i] >>>= impactBits;
            }
            matchOffset += count;
            return count;
        }

        @Override
        public int retainDocuments(int[] docIds, int count) {
            int retainedCount = 0;
            int offset = matchOffset;
            for (int i = 0; i < count && offset < end; i++) {
                offset = findPosting(offset, docIds[i]);
                if (offset < end && entries[offset] >>> impactBits == docIds[i]) {
                    docIds[retainedCount++] = docIds[i];
                }
            }
            matchOffset = offset;
            return retainedCount;
        }

        @Override
        public void addScores(int[] docIds, int count, SimScorer scorer, double[] scores) {
            int offset = scoreOffset;
            for (int i = 0; i < count; i++) {
                while (entries[offset] >>> impactBits != docIds[i]) {
                    offset = entries[offset + 1] >>> impactBits == docIds[i]
                            ? offset + 1
                            : findPosting(offset, docIds[i]);
                }
                int impact = impacts[entries[offset++] & ((1 << impactBits) - 1)];
                scores[i] += scorer.score((float) (impact >>> Byte.SIZE), (byte) impact);
            }
            scoreOffset = offset;
        }

        /** Returns the first offset from {@code from} whose doc id is at least {@code docId}, or {@code end}. */
        private int findPosting(int from, int docId) {
            int target = docId << impactBits;
            int low = from;
            int step = FIRST_STEP;
            while (low + step <= end && entries[low + step - 1] < target) {
                low += step;
                step <<= 1;
            }
            // The result is less than one step away. The sign bit replaces a branch that would be mispredicted.
            for (int half = step >> 1; half > 0; half >>= 1) {
                low += half & ((entries[Math.min(low + half, end) - 1] - target) >> (Integer.SIZE - 1));
            }
            return Math.min(low, end);
        }
    }
}
