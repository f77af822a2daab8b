package dev.tidemark.index.search.cache;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.jspecify.annotations.Nullable;

/** Reads a term's postings through the segment's reader, for a field without a heap copy. Not thread-safe. */
final class LuceneTermCursor implements TermCursor {
    private final LeafReader segment;
    private final String fieldName;
    private final TermsEnum position;
    private final int docFreq;
    private @Nullable PostingsEnum matches;
    private @Nullable PostingsEnum frequencies;
    private @Nullable NumericDocValues norms;

    private LuceneTermCursor(LeafReader segment, String fieldName, TermsEnum position) throws IOException {
        this.segment = segment;
        this.fieldName = fieldName;
        this.position = position;
        docFreq = position.docFreq();
    }

    static @Nullable LuceneTermCursor findTerm(LeafReader segment, Term term) throws IOException {
        TermsEnum terms = Terms.getTerms(segment, term.field()).iterator();
        return terms.seekExact(term.bytes()) ? new LuceneTermCursor(segment, term.field(), terms) : null;
    }

    /** Returns the norm that Lucene scores {@code docId} with; {@code norms} is null if the field has none. */
    static long readNorm(@Nullable NumericDocValues norms, int docId) throws IOException {
        return norms != null && norms.advanceExact(docId) ? norms.longValue() : 1;
    }

    @Override
    public int getDocFreq() {
        return docFreq;
    }

    @Override
    public int countLiveDocuments(long[] liveWords) throws IOException {
        PostingsEnum postings = position.postings(null, PostingsEnum.NONE);
        int liveCount = 0;
        for (int docId = postings.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; docId = postings.nextDoc()) {
            liveCount += (int) (liveWords[docId >> 6] >>> docId) & 1;
        }
        return liveCount;
    }

    @Override
    public int readDocuments(int[] docIds, int maxCount) throws IOException {
        PostingsEnum postings = getMatches();
        int count = 0;
        while (count < maxCount && postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            docIds[count++] = postings.docID();
        }
        return count;
    }

    @Override
    public int retainDocuments(int[] docIds, int count) throws IOException {
        PostingsEnum postings = getMatches();
        int retainedCount = 0;
        for (int i = 0; i < count; i++) {
            int docId = docIds[i];
            if ((postings.docID() < docId ? postings.advance(docId) : postings.docID()) == docId) {
                docIds[retainedCount++] = docId;
            }
        }
        return retainedCount;
    }

    @Override
    public void addScores(int[] docIds, int count, SimScorer scorer, double[] scores) throws IOException {
        if (frequencies == null) {
            frequencies = position.postings(null, PostingsEnum.FREQS);
            norms = segment.getNormValues(fieldName);
        }
        for (int i = 0; i < count; i++) {
            frequencies.advance(docIds[i]);
            scores[i] += scorer.score((float) frequencies.freq(), readNorm(norms, docIds[i]));
        }
    }

    private PostingsEnum getMatches() throws IOException {
        if (matches == null) {
            matches = position.postings(null, PostingsEnum.NONE);
        }
        return matches;
    }
}
