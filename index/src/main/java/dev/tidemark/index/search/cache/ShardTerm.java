package dev.tidemark.index.search.cache;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** One term in the segments of one shard, for one search. Each segment looks it up once. Not thread-safe. */
public final class ShardTerm {
    private final CachedShard shard;
    private final Term term;
    private final TermLookups fields;

    /** From {@link TermLookups#findLocations}. For a segment without a copy, {@link #seekTerm} sets the frequency. */
    private final long[] locations;

    /** Filled on demand. */
    private final @Nullable PostingList[] lists;

    /** Filled on demand, for the segments without a copy. */
    private final @Nullable TermsEnum[] positions;

    private int liveCount = -1;

    ShardTerm(CachedShard shard, Term term) throws IOException {
        this.shard = shard;
        this.term = term;
        fields = shard.findPostings(term.field());
        TermKey[] keys = new TermKey[shard.getSegments().size()];
        Arrays.fill(keys, new TermKey(term.bytes()));
        locations = fields.findLocations(keys);
        lists = new PostingList[keys.length];
        positions = new TermsEnum[keys.length];
    }

    public String getFieldName() {
        return term.field();
    }

    /** Returns null if {@code segment} lacks the term, or has no copy of the field. */
    public @Nullable PostingList findCachedList(CachedSegment segment) {
        int index = segment.getIndex();
        if (lists[index] == null && locations[index] != 0 && fields.hasField(index)) {
            lists[index] = fields.openList(index, locations[index]);
        }
        return lists[index];
    }

    /** Counts deleted documents too. */
    public int getDocFreq(CachedSegment segment) throws IOException {
        if (!fields.hasField(segment.getIndex())) {
            seekTerm(segment);
        }
        return (int) locations[segment.getIndex()];
    }

    /** Opens the postings in the reader of {@code segment}, which has the term. */
    public PostingsEnum openPostings(CachedSegment segment, int flags) throws IOException {
        return seekTerm(segment).postings(null, flags);
    }

    public boolean hasLiveDocument() throws IOException {
        for (CachedSegment segment : shard.getSegments().reversed()) {
            if (countLiveDocuments(segment) > 0) {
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
        long[] liveWords = segment.getLiveWords();
        int docFreq = getDocFreq(segment);
        if (liveWords == null || docFreq == 0) {
            return docFreq;
        }
        PostingList list = findCachedList(segment);
        if (list != null) {
            return list.countLiveDocuments(liveWords);
        }
        PostingsEnum postings = openPostings(segment, PostingsEnum.NONE);
        int count = 0;
        for (int docId = postings.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; docId = postings.nextDoc()) {
            count += (int) (liveWords[docId >> 6] >>> docId) & 1;
        }
        return count;
    }

    private TermsEnum seekTerm(CachedSegment segment) throws IOException {
        TermsEnum position = positions[segment.getIndex()];
        if (position == null) {
            position = Terms.getTerms(segment.getReader(), term.field()).iterator();
            locations[segment.getIndex()] = position.seekExact(term.bytes()) ? position.docFreq() : 0;
            positions[segment.getIndex()] = position;
        }
        return position;
    }
}
