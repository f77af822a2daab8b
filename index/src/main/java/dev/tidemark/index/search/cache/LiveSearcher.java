package dev.tidemark.index.search.cache;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.util.BytesRef;

/**
 * The searcher of one search in one shard. Its statistics count live documents only, so a score depends on the watermark
 * alone, and not on which deleted documents a replica has merged away. See journal/live-statistics.md.
 */
public final class LiveSearcher extends IndexSearcher {
    /** Stands for a term of deleted documents only, since Lucene accepts no frequency of 0. */
    private static final TermStatistics DELETED_TERM = new TermStatistics(new BytesRef(), 1, 2);

    /** A phrase with synonyms adds the weights of all its terms that exist, also of those that do not match. */
    private static final BM25Similarity SIMILARITY = new BM25Similarity() {
        @Override
        public Explanation idfExplain(CollectionStatistics field, TermStatistics[] terms) {
            return super.idfExplain(
                    field,
                    Arrays.stream(terms)
                            .filter(term -> !term.equals(DELETED_TERM))
                            .toArray(TermStatistics[]::new));
        }
    };

    private final CachedShard shard;
    private final Runnable deadlineCheck;

    /** {@code deadlineCheck} runs before each count, and may throw. */
    public LiveSearcher(IndexSearcher base, CachedShard shard, Runnable deadlineCheck) {
        super(base.getTopReaderContext());
        this.shard = shard;
        this.deadlineCheck = deadlineCheck;
        setQueryCache(null);
        setSimilarity(SIMILARITY);
    }

    @Override
    public int count(Query query) throws IOException {
        return query instanceof TermQuery term ? countDocuments(term.getTerm()) : super.count(query);
    }

    /** BM25 does not read the total frequency, so it is not counted. */
    @Override
    public TermStatistics termStatistics(Term term, int docFreq, long totalTermFreq) throws IOException {
        int liveCount = countDocuments(term);
        return liveCount == 0 ? DELETED_TERM : new TermStatistics(term.bytes(), liveCount, liveCount);
    }

    @Override
    public CollectionStatistics collectionStatistics(String fieldName) throws IOException {
        return shard.getStatistics(fieldName, deadlineCheck);
    }

    private int countDocuments(Term term) throws IOException {
        deadlineCheck.run();
        return shard.countLiveDocuments(term);
    }
}
