package dev.tidemark.query.dsl;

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
        return QueryParser.applyBoost(new TermQuery(term), computeBoost(blendedFrequency));
    }

    float computeBoost(long blendedFrequency) {
        // Rounding the product first makes terms with the same blended weight tie, wherever a float permits it.
        float weight = boost * computeIdf(Math.min(blendedFrequency, field.docCount()));
        return weight / computeIdf(documentFrequency);
    }

    private float computeIdf(long frequency) {
        return (float) Math.log(1 + (field.docCount() - frequency + 0.5) / (frequency + 0.5));
    }
}
