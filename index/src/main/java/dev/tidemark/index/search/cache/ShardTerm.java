package dev.tidemark.index.search.cache;

import dev.tidemark.index.postings.MappedPostings;
import dev.tidemark.index.postings.MappedTerms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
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
    /** The processor overlaps no more cache misses than those of this many lookups. */
    private static final int LOOKUPS_PER_BATCH = 64;

    private final Queue<ShardTerm> pendingTerms;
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

    /** The caller adds the term to {@code pendingTerms}, the search's terms that are not yet looked up. */
    ShardTerm(CachedShard shard, Term term, Queue<ShardTerm> pendingTerms) throws IOException {
        this.pendingTerms = pendingTerms;
        this.shard = shard;
        this.term = term;
        field = shard.getField(term.field());
        positions = new Position[field.terms.length];
    }

    public BytesRef getBytes() {
        return term.bytes();
    }

    /** Returns whether some segment is large enough for combined postings, and has frequencies for the field. */
    public boolean mayHaveCombinedPostings() {
        for (CachedSegment segment : shard.getSegments()) {
            MappedTerms terms = field.mappedTerms[segment.getIndex()];
            if (terms != null && segment.getRarePostingCount() >= 0) {
                return terms.hasFreqs();
            }
        }
        return false;
    }

    public String getFieldName() {
        return term.field();
    }

    /** Returns null if {@code segment} lacks the term, is in memory, or has an older format. */
    public @Nullable MappedPostings findMappedPostings(CachedSegment segment) throws IOException {
        if (lists == null) {
            lookUpTerms();
        }
        return Objects.requireNonNull(lists)[segment.getIndex()];
    }

    /** Looks this term up together with some pending ones. */
    private void lookUpTerms() throws IOException {
        int segmentCount = positions.length;
        List<ShardTerm> batch = new ArrayList<>(List.of(this));
        while (batch.size() * segmentCount < LOOKUPS_PER_BATCH && !pendingTerms.isEmpty()) {
            ShardTerm pending = pendingTerms.remove();
            if (pending.lists == null && !pending.equals(this)) {
                batch.add(pending);
            }
        }
        @Nullable MappedTerms[] fields = new MappedTerms[batch.size() * segmentCount];
        BytesRef[] terms = new BytesRef[fields.length];
        for (int i = 0; i < batch.size(); i++) {
            System.arraycopy(batch.get(i).field.mappedTerms, 0, fields, i * segmentCount, segmentCount);
            Arrays.fill(
                    terms,
                    i * segmentCount,
                    (i + 1) * segmentCount,
                    batch.get(i).term.bytes());
        }
        @Nullable MappedPostings[] results = MappedTerms.findPostings(fields, terms);
        for (int i = 0; i < batch.size(); i++) {
            batch.get(i).lists = Arrays.copyOfRange(results, i * segmentCount, (i + 1) * segmentCount);
        }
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
        return segment.findOrdinal(term.field(), term.bytes(), findMappedPostings(segment));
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
