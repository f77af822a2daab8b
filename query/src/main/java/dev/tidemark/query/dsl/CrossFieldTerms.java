package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;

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
        List<Query> disjuncts = new ArrayList<>();
        List<TermWeights> presentTerms = new ArrayList<>();
        TreeSet<Long> frequencies = new TreeSet<>();
        long smallestTokenCount = Long.MAX_VALUE;
        for (int i = 0; i < terms.size(); i++) {
            TermWeights term = TermWeights.readWeights(searcher, terms.get(i), boosts.get(i));
            if (term != null) {
                presentTerms.add(term);
                frequencies.add(term.documentFrequency());
                smallestTokenCount = Math.min(
                        smallestTokenCount, searcher.countTokens(term.term().field()));
            } else {
                // The aggregation cache subtracts the deleted documents that match, so a term without live documents
                // stays.
                disjuncts.add(new TermQuery(terms.get(i)));
            }
        }

        for (TermWeights term : presentTerms) {
            int rank = frequencies.tailSet(term.documentFrequency(), false).size();
            disjuncts.add(term.createQuery(Math.min(frequencies.last() + rank, smallestTokenCount)));
        }
        return QueryParser.combineDisjuncts(disjuncts, tieBreaker);
    }
}
