package dev.tidemark.index.search.cache;

import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.MappedTerms;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** One term in the segments of one shard, for one search. Each segment looks it up at most once. Not thread-safe. */
public final class ShardTerm {
    private final CachedShard shard;
    private final Term term;
    private final ShardField field;

    /** By segment index. The first use looks the term up in all mapped segments. */
    private @Nullable MappedPostings @Nullable [] lists;

    /** Filled on demand, for the other segments. */
    private final @Nullable Position[] positions;

    private int liveCount = -1;

    /** {@code docFreq} is 0 if the segment lacks the term. */
    private record Position(TermsEnum cursor, int docFreq) {}

    ShardTerm(CachedShard shard, Term term) throws IOException {
        this.shard = shard;
        this.term = term;
        field = shard.getField(term.field());
        positions = new Position[field.terms.length];
    }

    public String getFieldName() {
        return term.field();
    }

    /** Returns null if {@code segment} lacks the term, is in memory, or has an older format. */
    public @Nullable MappedPostings findMappedPostings(CachedSegment segment) throws IOException {
        if (lists == null) {
            BytesRef[] terms = new BytesRef[positions.length];
            Arrays.fill(terms, term.bytes());
            lists = MappedTerms.findPostings(field.mappedTerms, terms);
        }
        return lists[segment.getIndex()];
    }

    /** Counts deleted documents too. */
    public int getDocFreq(CachedSegment segment) throws IOException {
        if (field.mappedTerms[segment.getIndex()] == null) {
            return seekTerm(segment).docFreq();
        }
        MappedPostings postings = findMappedPostings(segment);
        return postings == null ? 0 : postings.getDocFreq();
    }

    /** Returns the term's ordinal in the doc values of its keyword field, or a negative number if they lack it. */
    public long findOrdinal(CachedSegment segment) throws IOException {
        if (!field.sharesOrdinals(segment)) {
            return DocValues.getSortedSet(segment.getReader(), term.field()).lookupTerm(term.bytes());
        }
        MappedPostings postings = findMappedPostings(segment);
        return postings == null ? -1 : postings.getOrdinal();
    }

    /** Opens a cursor in {@code segment}, which has the term. */
    public PostingsEnum openPostings(CachedSegment segment, int flags) throws IOException {
        MappedPostings postings = findMappedPostings(segment);
        return postings == null ? seekTerm(segment).cursor().postings(null, flags) : postings.openCursor();
    }

    public boolean hasLiveDocument() throws IOException {
        for (CachedSegment segment : shard.getSegments()) {
            int docFreq = getDocFreq(segment);
            if (docFreq > segment.getReader().numDeletedDocs() || (docFreq > 0 && hasLiveDocument(segment))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasLiveDocument(CachedSegment segment) throws IOException {
        Bits liveDocs = segment.getReader().getLiveDocs();
        PostingsEnum postings = openPostings(segment, PostingsEnum.NONE);
        while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            if (liveDocs.get(postings.docID())) {
                return true;
            }
        }
        return false;
    }

    public int countLiveDocuments() throws IOException {
        if (liveCount < 0) {
            liveCount = shard.findLiveCount(term);
        }
        if (liveCount < 0) {
            int sum = 0;
            for (CachedSegment segment : shard.getSegments()) {
                sum += countLiveDocuments(segment);
            }
            shard.recordLiveCount(term, sum);
            liveCount = sum;
        }
        return liveCount;
    }

    public int countLiveDocuments(CachedSegment segment) throws IOException {
        int docFreq = getDocFreq(segment);
        if (docFreq == 0 || segment.getLiveWords() == null) {
            return docFreq;
        }
        MappedPostings postings = findMappedPostings(segment);
        return postings == null
                ? LiveFrequencies.countLiveDocuments(
                        segment.getState(), seekTerm(segment).cursor(), docFreq)
                : LiveFrequencies.countLiveDocuments(segment.getState(), postings);
    }

    private Position seekTerm(CachedSegment segment) throws IOException {
        Position position = positions[segment.getIndex()];
        if (position == null) {
            Terms terms = field.terms[segment.getIndex()];
            TermsEnum cursor = terms == null ? TermsEnum.EMPTY : terms.iterator();
            position = new Position(cursor, cursor.seekExact(term.bytes()) ? cursor.docFreq() : 0);
            positions[segment.getIndex()] = position;
        }
        return position;
    }
}
