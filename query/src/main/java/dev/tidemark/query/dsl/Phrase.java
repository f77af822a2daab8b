package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;

/** Terms at relative positions, independent of a field. Each position has one or more alternative terms. */
record Phrase(List<List<BytesRef>> terms, List<Integer> positions) {
    /** Converts a term, synonym or phrase query of Lucene's query builder. */
    static Phrase fromQuery(Query query) {
        return switch (query) {
            case TermQuery term -> fromTerms(Stream.of(List.of(term.getTerm())), 0);
            case SynonymQuery synonyms -> fromTerms(Stream.of(synonyms.getTerms()), 0);
            case PhraseQuery phrase -> fromTerms(Stream.of(phrase.getTerms()).map(List::of), phrase.getPositions());
            case MultiPhraseQuery phrase ->
                fromTerms(Stream.of(phrase.getTermArrays()).map(Arrays::asList), phrase.getPositions());
            default -> throw new IllegalStateException("query [" + query + "] is not a phrase");
        };
    }

    private static Phrase fromTerms(Stream<List<Term>> terms, int... positions) {
        return new Phrase(
                terms.map(alternatives -> alternatives.stream().map(Term::bytes).toList())
                        .toList(),
                IntStream.of(positions).boxed().toList());
    }

    int countTerms() {
        return terms.stream().mapToInt(List::size).sum();
    }

    /**
     * Creates a query for any of {@code phrases}, which are the paths through a graph of synonyms. Without slop, they
     * share one weight, so that a rare or long synonym does not rank above the user's own words.
     */
    static Query createDisjunction(List<Phrase> phrases, String fieldName, int slop) {
        if (phrases.size() == 1) {
            return phrases.getFirst().createQuery(fieldName, slop);
        }
        if (slop == 0 && !phrases.isEmpty()) {
            return new SpanOrQuery(phrases.stream()
                    .map(phrase -> phrase.createSpanQuery(fieldName, 0, false))
                    .toArray(SpanQuery[]::new));
        }
        return createBooleanQuery(phrases, fieldName, slop);
    }

    static Query createBooleanQuery(List<Phrase> phrases, String fieldName, int slop) {
        BooleanQuery.Builder disjunction = new BooleanQuery.Builder();
        phrases.forEach(phrase -> disjunction.add(phrase.createQuery(fieldName, slop), Occur.SHOULD));
        return disjunction.build();
    }

    private Query createQuery(String fieldName, int slop) {
        if (countTerms() == terms.size()) {
            PhraseQuery.Builder builder = new PhraseQuery.Builder().setSlop(slop);
            for (int i = 0; i < terms.size(); i++) {
                builder.add(new Term(fieldName, terms.get(i).getFirst()), positions.get(i));
            }
            return builder.build();
        }
        MultiPhraseQuery.Builder builder = new MultiPhraseQuery.Builder().setSlop(slop);
        for (int i = 0; i < terms.size(); i++) {
            builder.add(
                    terms.get(i).stream().map(term -> new Term(fieldName, term)).toArray(Term[]::new),
                    positions.get(i));
        }
        return builder.build();
    }

    private SpanQuery createSpanQuery(String fieldName, int slop, boolean lastIsPrefix) {
        SpanNearQuery.Builder builder = new SpanNearQuery.Builder(fieldName, slop == 0);
        // An unordered span query takes no gaps, so they add to its slop.
        builder.setSlop(
                slop == 0
                        ? 0
                        : (int) Math.min(
                                Integer.MAX_VALUE,
                                slop + 1L + positions.getLast() - positions.getFirst() - terms.size()));
        for (int i = 0; i < terms.size(); i++) {
            boolean isPrefix = lastIsPrefix && i == terms.size() - 1;
            SpanQuery[] alternatives = terms.get(i).stream()
                    .map(bytes -> new Term(fieldName, bytes))
                    .map(term -> isPrefix ? createPrefixSpan(term) : new SpanTermQuery(term))
                    .toArray(SpanQuery[]::new);
            SpanQuery clause = alternatives.length == 1 ? alternatives[0] : new SpanOrQuery(alternatives);
            if (terms.size() == 1) {
                return clause;
            }
            int gap = i == 0 ? 0 : positions.get(i) - positions.get(i - 1) - 1;
            if (gap > 0 && slop == 0) {
                builder.addGap(gap);
            }
            builder.addClause(clause);
        }
        return builder.build();
    }

    private static SpanQuery createPrefixSpan(Term prefix) {
        SpanMultiTermQueryWrapper<PrefixQuery> span = new SpanMultiTermQueryWrapper<>(new PrefixQuery(prefix));
        span.setRewriteMethod(
                new SpanMultiTermQueryWrapper.TopTermsSpanBooleanQueryRewrite(FuzzyQuery.defaultMaxExpansions));
        return span;
    }

    /** Phrases whose last terms are prefixes. */
    record Prefixes(List<Phrase> phrases, String fieldName, int slop, int maxExpansions)
            implements ShardDependentQuery.Expansion {
        @Override
        public Stream<Query> streamUnexpandedQueries() {
            return phrases.stream().map(phrase -> phrase.createSpanQuery(fieldName, slop, true));
        }

        @Override
        public Query expandQuery(ShardSearcher searcher) throws IOException {
            QueryBudget budget = new QueryBudget();
            List<Phrase> completedPhrases = new ArrayList<>();
            for (Phrase phrase : phrases) {
                Set<BytesRef> completions = new TreeSet<>();
                for (BytesRef prefix : phrase.terms().getLast()) {
                    // As in OpenSearch, the alternatives of a graph do not share the limit.
                    int maxCount = maxExpansions - (phrases.size() == 1 ? completions.size() : 0);
                    searcher.listCompletions(new Term(fieldName, prefix), maxCount)
                            .forEach(term -> completions.add(term.bytes()));
                }
                if (!completions.isEmpty()) {
                    List<List<BytesRef>> terms = new ArrayList<>(phrase.terms());
                    terms.set(terms.size() - 1, List.copyOf(completions));
                    completedPhrases.add(new Phrase(terms, phrase.positions()));
                    budget.addTerms(completedPhrases.getLast().countTerms());
                }
            }
            return createDisjunction(completedPhrases, fieldName, slop);
        }
    }
}
