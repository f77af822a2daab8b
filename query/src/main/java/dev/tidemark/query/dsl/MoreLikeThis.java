package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.similarities.ClassicSimilarity;
import org.apache.lucene.util.BytesRef;

/**
 * The terms of the texts or of the documents of a {@code more_like_this} query. A shard searches for those of each group with the highest product of
 * frequency and inverse document frequency, and breaks ties by term order.
 *
 * @param boostFactor 0, or the boost of a group's weakest selected term. The others' boosts are proportional to their weights.
 * @param complete false if a document that the query names by id has not been fetched
 */
record MoreLikeThis(
        List<TermGroup> groups,
        int maxTermCount,
        int minDocFreq,
        int maxDocFreq,
        float boostFactor,
        String minimumShouldMatch,
        boolean complete)
        implements ShardDependentQuery.Expansion {
    private static final ClassicSimilarity SIMILARITY = new ClassicSimilarity();

    /** Each term is searched in the first of {@code fieldNames} in which the most documents have it. */
    record TermGroup(List<String> fieldNames, SortedMap<BytesRef, Integer> frequencies) {}

    private record WeightedTerm(Term term, float weight) {}

    @Override
    public Query expandQuery(ShardSearcher searcher) throws IOException {
        if (!complete) {
            throw new IllegalArgumentException("[more_like_this] does not support an [_id] in this request");
        }
        BooleanQuery.Builder query = new BooleanQuery.Builder();
        for (TermGroup group : groups) {
            List<WeightedTerm> terms = selectTerms(group, searcher);
            for (WeightedTerm term : terms) {
                float boost = boostFactor == 0 ? 1 : boostFactor * term.weight / terms.getLast().weight;
                query.add(QueryParser.applyBoost(new TermQuery(term.term), boost), Occur.SHOULD);
            }
        }
        return MinimumShouldMatch.applyMinimum(query.build(), minimumShouldMatch);
    }

    private List<WeightedTerm> selectTerms(TermGroup group, ShardSearcher searcher) throws IOException {
        int docCount = searcher.getIndexReader().numDocs();
        List<Term> terms = group.frequencies.keySet().stream()
                .flatMap(word -> group.fieldNames.stream().map(name -> new Term(name, word)))
                .toList();
        int[] docFreqs = searcher.countLiveDocuments(terms);
        List<WeightedTerm> candidates = new ArrayList<>();
        for (int start = 0; start < docFreqs.length; start += group.fieldNames.size()) {
            int best = start;
            for (int i = start + 1; i < start + group.fieldNames.size(); i++) {
                best = docFreqs[i] > docFreqs[best] ? i : best;
            }
            if (docFreqs[best] >= Math.max(1, minDocFreq) && docFreqs[best] <= maxDocFreq) {
                Term term = terms.get(best);
                candidates.add(new WeightedTerm(
                        term,
                        Objects.requireNonNull(group.frequencies.get(term.bytes()))
                                * SIMILARITY.idf(docFreqs[best], docCount)));
            }
        }
        return candidates.stream()
                .sorted(Comparator.comparingDouble(WeightedTerm::weight).reversed())
                .limit(maxTermCount)
                .toList();
    }

    @Override
    public Stream<Query> streamUnexpandedQueries() {
        return groups.stream()
                .flatMap(group -> group.fieldNames.stream()
                        .flatMap(name ->
                                group.frequencies.keySet().stream().map(word -> new TermQuery(new Term(name, word)))));
    }

    @Override
    public String toString() {
        return "more_like_this" + groups.stream().map(TermGroup::fieldNames).toList();
    }
}
