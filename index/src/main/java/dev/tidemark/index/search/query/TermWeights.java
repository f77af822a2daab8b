package dev.tidemark.index.search.query;

import java.io.IOException;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of one term in one shard. BM25 is proportional to the inverse document frequency, so a boost makes the
 * term score as if it had another frequency, and the result is an ordinary term query.
 */
record TermWeights(Term term, float boost, long documentFrequency, CollectionStatistics field) {
    /** Returns null if no document has {@code term}. */
    static @Nullable TermWeights readWeights(IndexSearcher searcher, Term term, float boost) throws IOException {
        int frequency = searcher.count(new TermQuery(term));
        return frequency == 0
                ? null
                : new TermWeights(term, boost, frequency, searcher.collectionStatistics(term.field()));
    }

    Query createQuery(long blendedFrequency) {
        double ratio = computeIdf(Math.min(blendedFrequency, field.docCount())) / computeIdf(documentFrequency);
        return QueryParser.applyBoost(new TermQuery(term), (float) (boost * ratio));
    }

    private double computeIdf(long frequency) {
        return Math.log(1 + (field.docCount() - frequency + 0.5) / (frequency + 0.5));
    }
}
