package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one position of a {@code cross_fields} query. All are scored with the highest of their document
 * frequencies, so that a word does not rank first in the field where it is unusual. Each step down in a term's own
 * frequency adds one, which favors the field where the word is most common.
 */
public record CrossFieldTerms(List<Term> terms, List<Float> boosts, float tieBreaker)
        implements ShardDependentQuery.Expansion {
    @Override
    public Stream<Query> streamUnexpandedQueries() {
        return terms.stream().map(TermQuery::new);
    }

    @Override
    public Query expandQuery(ShardSearcher searcher) throws IOException {
        float[] termBoosts = computeBoosts(searcher);
        List<Query> disjuncts = new ArrayList<>();
        for (int i = 0; i < termBoosts.length; i++) {
            disjuncts.add(QueryParser.applyBoost(new TermQuery(terms.get(i)), termBoosts[i]));
        }
        return QueryParser.combineDisjuncts(disjuncts, tieBreaker);
    }

    /** Returns the boost with which each term scores as if it had its blended frequency. */
    public float[] computeBoosts(ShardSearcher searcher) throws IOException {
        @Nullable TermWeights[] weights = new TermWeights[terms.size()];
        TreeSet<Long> frequencies = new TreeSet<>();
        long smallestTokenCount = Long.MAX_VALUE;
        for (int i = 0; i < weights.length; i++) {
            TermWeights term = TermWeights.readWeights(searcher, terms.get(i), boosts.get(i));
            weights[i] = term;
            if (term != null) {
                frequencies.add(term.documentFrequency());
                smallestTokenCount = Math.min(
                        smallestTokenCount, searcher.countTokens(term.term().field()));
            }
        }
        float[] termBoosts = new float[weights.length];
        for (int i = 0; i < weights.length; i++) {
            TermWeights term = weights[i];
            if (term == null) {
                // The aggregation cache subtracts the deleted documents that match, so the term stays in the query.
                termBoosts[i] = 1;
            } else {
                int rank = frequencies.tailSet(term.documentFrequency(), false).size();
                termBoosts[i] = term.computeBoost(Math.min(frequencies.last() + rank, smallestTokenCount));
            }
        }
        return termBoosts;
    }
}
