package dev.tidemark.query.dsl;

import dev.tidemark.core.record.HashRange;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexReaderContext;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** The terms and statistics of one shard, from which a {@link ShardDependentQuery} is expanded. */
public abstract class ShardSearcher extends IndexSearcher {
    /** A term and its similarity, as in Lucene's {@code FuzzyQuery}. */
    public record SimilarTerm(Term term, float similarity) {}

    private final SharedObjectReaders objectReaders;

    /** {@code parent} is null, or another searcher of the same shard in the same search. */
    protected ShardSearcher(IndexReaderContext context, @Nullable ShardSearcher parent) {
        // With an executor, Lucene does not group the segments into slices at once.
        super(context, Runnable::run);
        objectReaders = parent == null ? new SharedObjectReaders() : parent.objectReaders;
    }

    SharedObjectReaders getObjectReaders() {
        return objectReaders;
    }

    /** Returns the number of tokens in the field of all live documents, or 1 if there is none. */
    public abstract long countTokens(String fieldName) throws IOException;

    /** Returns for each of {@code terms} the number of live documents that have it. */
    public abstract int[] countLiveDocuments(List<Term> terms) throws IOException;

    /** Returns the sum of the frequencies of {@code term} in the live documents. */
    public abstract long countOccurrences(Term term) throws IOException;

    /** Throws once the search has timed out or is cancelled. */
    public abstract void checkDeadline();

    /** Returns the default pivot of a {@code rank_feature} field, from the live documents. */
    public abstract float computeFeaturePivot(String fieldName) throws IOException;

    /** Returns the same object for all readers that this searcher creates of one state of a segment. */
    protected Object getSegmentKey(LeafReader segment) {
        return segment;
    }

    /** Returns a range that has the hashes of all ids of the shard. */
    public HashRange getHashRange() {
        return HashRange.ALL;
    }

    /** Returns a {@link ScoredDocsQuery} with the result of {@code request}. */
    public Query findNeighbors(NeighborRequest request) throws IOException {
        throw new UnsupportedOperationException("this searcher cannot execute the filter of a [knn] query");
    }

    /** Returns the first {@code maxCount} terms of live documents that start with {@code prefix}. */
    public abstract List<Term> listCompletions(Term prefix, int maxCount) throws IOException;

    /** Returns the terms within {@code editCount} edits of {@code term}, also of deleted documents: the most similar first, then in term order. */
    public abstract List<SimilarTerm> listSimilarTerms(
            Term term, int editCount, int prefixLength, boolean transpositions) throws IOException;
}
