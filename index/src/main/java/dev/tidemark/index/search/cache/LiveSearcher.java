package dev.tidemark.index.search.cache;

import dev.tidemark.query.dsl.ShardSearcher;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The searcher of one search in one shard. Its statistics count live documents only, so a score depends on the watermark
 * alone, and not on which deleted documents a replica has merged away. See journal/live-statistics.md.
 */
public class LiveSearcher extends ShardSearcher {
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

    private static final int TERMS_PER_DEADLINE_CHECK = 16;
    private static final int MAX_RETAINED_COUNTED_TERM_COUNT = 256;

    private final CachedShard shard;
    private final Map<Term, ShardTerm> terms;
    private final Queue<ShardTerm> pendingTerms = new ArrayDeque<>();
    private final Runnable deadlineCheck;
    private @Nullable IndexReader cachedReader;

    /** {@code deadlineCheck} runs before each count, and may throw. */
    public LiveSearcher(IndexSearcher base, CachedShard shard, Runnable deadlineCheck) {
        this(base, shard, deadlineCheck, null);
    }

    private LiveSearcher(IndexSearcher base, CachedShard shard, Runnable deadlineCheck, @Nullable LiveSearcher parent) {
        super(base.getTopReaderContext(), parent);
        terms = parent == null ? new HashMap<>() : parent.terms;
        this.shard = shard;
        this.deadlineCheck = deadlineCheck;
        setQueryCache(null);
        setSimilarity(SIMILARITY);
    }

    public ShardTerm findTerm(Term term) throws IOException {
        ShardTerm result = terms.get(term);
        if (result == null) {
            if (terms.size() % TERMS_PER_DEADLINE_CHECK == TERMS_PER_DEADLINE_CHECK - 1) {
                deadlineCheck.run();
            }
            result = new ShardTerm(shard, term, pendingTerms);
            pendingTerms.add(result);
            terms.put(term, result);
        }
        return result;
    }

    /** Returns BM25's inverse document frequency. */
    public float computeIdf(Term term) throws IOException {
        int docFreq = countDocuments(term);
        return (float) Math.log(1 + (collectionStatistics(term.field()).docCount() - docFreq + 0.5) / (docFreq + 0.5));
    }

    public LengthNormalization getNormalization(String fieldName) throws IOException {
        return shard.getStatistics(fieldName, deadlineCheck).normalization();
    }

    @Override
    public List<Term> listCompletions(Term prefix, int maxCount) throws IOException {
        return TermExpansions.listCompletions(this, prefix, maxCount);
    }

    @Override
    public List<SimilarTerm> listSimilarTerms(Term term, int editCount, int prefixLength, boolean transpositions)
            throws IOException {
        return TermExpansions.listSimilarTerms(this, term, editCount, prefixLength, transpositions);
    }

    @Override
    public long countTokens(String fieldName) throws IOException {
        return shard.getStatistics(fieldName, deadlineCheck).tokenCount();
    }

    @Override
    public float computeFeaturePivot(String fieldName) throws IOException {
        return shard.getCache().liveTotals.computePivot(getSegments(), fieldName, deadlineCheck);
    }

    /** A long list has the candidates of a query, of which it uses few. Temporary searchers count those, so that this one retains none. */
    @Override
    public int[] countLiveDocuments(List<Term> countedTerms) throws IOException {
        if (countedTerms.size() <= MAX_RETAINED_COUNTED_TERM_COUNT) {
            return countBatch(countedTerms);
        }
        int[] counts = new int[countedTerms.size()];
        for (int start = 0; start < counts.length; start += MAX_RETAINED_COUNTED_TERM_COUNT) {
            int end = Math.min(counts.length, start + MAX_RETAINED_COUNTED_TERM_COUNT);
            int[] batchCounts =
                    new LiveSearcher(this, shard, deadlineCheck).countBatch(countedTerms.subList(start, end));
            System.arraycopy(batchCounts, 0, counts, start, batchCounts.length);
        }
        return counts;
    }

    /** All terms are pending before the first is counted, so their lookups overlap. */
    private int[] countBatch(List<Term> countedTerms) throws IOException {
        for (Term term : countedTerms) {
            findTerm(term);
        }
        int[] counts = new int[countedTerms.size()];
        for (int i = 0; i < counts.length; i++) {
            deadlineCheck.run();
            counts[i] = countDocuments(countedTerms.get(i));
        }
        return counts;
    }

    @Override
    public long countOccurrences(Term term) throws IOException {
        ShardTerm shardTerm = findTerm(term);
        long count = 0;
        for (CachedSegment segment : getSegments()) {
            int docFreq = shardTerm.getDocFreq(segment);
            if (docFreq > 0) {
                count += shard.getCache().liveTotals.countOccurrences(segment.getState(), term, docFreq, deadlineCheck);
            }
        }
        return count;
    }

    @Override
    protected Object getSegmentKey(LeafReader segment) {
        return segment instanceof CachedReader cached ? cached.getStateReader() : segment;
    }

    public List<CachedSegment> getSegments() {
        return shard.getSegments();
    }

    @Override
    public void checkDeadline() {
        deadlineCheck.run();
    }

    /** Returns the shard as {@link CachedReader}s, which most searches do not need. */
    public IndexReader getCachedReader() throws IOException {
        if (cachedReader == null) {
            cachedReader = new MultiReader(getSegments().stream()
                    .map(segment -> new CachedReader(segment, deadlineCheck))
                    .toArray(LeafReader[]::new));
        }
        return cachedReader;
    }

    public LeafWeight createCachedWeight(Query query, ScoreMode scoreMode, float boost) throws IOException {
        IndexSearcher searcher = new LiveSearcher(new IndexSearcher(getCachedReader()), shard, deadlineCheck, this);
        return new LeafWeight(
                searcher.createWeight(query, scoreMode, boost), searcher.getLeafContexts(), deadlineCheck);
    }

    /** A weight, and the leaves that it was created for, in the order of the shard's segments. */
    public record LeafWeight(Weight weight, List<LeafReaderContext> leaves, Runnable deadlineCheck) {
        public @Nullable ScorerSupplier openSupplier(CachedSegment segment) throws IOException {
            return weight.scorerSupplier(
                    segment.hasEarlierState()
                            ? new CachedReader(segment, deadlineCheck).getContext()
                            : leaves.get(segment.getIndex()));
        }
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
        return shard.getStatistics(fieldName, deadlineCheck).collection();
    }

    private int countDocuments(Term term) throws IOException {
        return findTerm(term).countLiveDocuments();
    }
}
