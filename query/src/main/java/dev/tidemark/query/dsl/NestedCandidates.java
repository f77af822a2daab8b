package dev.tidemark.query.dsl;

import dev.tidemark.mapping.NestedMapping;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;

/**
 * A filter on the values of all objects of a document together, which every match of a {@link NestedQuery} passes.
 *
 * @param exact whether every document that passes is a match
 */
public record NestedCandidates(Query filter, boolean exact) {
    /** Throws an {@link IllegalArgumentException} unless {@link ObjectScorers} supports every clause of {@code query}. */
    static NestedCandidates deriveCandidates(NestedMapping nested, Query query) {
        Query anyObject = new TermQuery(NestedMapping.createExistsTerm(nested.getPath()));
        return switch (query) {
            case BooleanQuery bool -> combineClauses(nested, bool);
            case BoostQuery boosted -> deriveCandidates(nested, boosted.getQuery());
            case ConstantScoreQuery constant -> deriveCandidates(nested, constant.getQuery());
            case DisjunctionMaxQuery best -> combineCandidates(List.of(), deriveAll(nested, best.getDisjuncts()), 1);
            case MatchAllDocsQuery _ -> new NestedCandidates(anyObject, true);
            // An object may be empty.
            case TermQuery term -> new NestedCandidates(term, !term.equals(anyObject));
            case DeferredRewriteQuery deferred
            when deferred.getQuery() instanceof FieldExistsQuery exists ->
                new NestedCandidates(new TermQuery(NestedMapping.createExistsTerm(exists.getField())), true);
            case PhraseQuery phrase
            when phrase.getSlop() == 0 ->
                combineCandidates(
                        Stream.of(phrase.getTerms())
                                .map(term -> new NestedCandidates(new TermQuery(term), false))
                                .toList(),
                        List.of(),
                        0);
            case MatchNoDocsQuery _,
                    SynonymQuery _,
                    TermInSetQuery _,
                    PrefixQuery _,
                    TermRangeQuery _,
                    ColumnQuery _,
                    RangeSetQuery _ -> new NestedCandidates(query, true);
            default ->
                throw new IllegalArgumentException("the [query] of [nested] does not support [fuzziness], [slop], the"
                        + " types [cross_fields] and [phrase_prefix], or a phrase with several tokens at one position");
        };
    }

    private static List<NestedCandidates> deriveAll(NestedMapping nested, Collection<Query> queries) {
        return queries.stream().map(query -> deriveCandidates(nested, query)).toList();
    }

    private static NestedCandidates combineClauses(NestedMapping nested, BooleanQuery bool) {
        List<NestedCandidates> required = Stream.of(Occur.MUST, Occur.FILTER)
                .flatMap(occur -> deriveAll(nested, bool.getClauses(occur)).stream())
                .toList();
        NestedCandidates positive = combineCandidates(
                required,
                deriveAll(nested, bool.getClauses(Occur.SHOULD)),
                Math.max(bool.getMinimumNumberShouldMatch(), required.isEmpty() ? 1 : 0));
        // Another object than the matching one may match a prohibited clause.
        return deriveAll(nested, bool.getClauses(Occur.MUST_NOT)).isEmpty()
                ? positive
                : new NestedCandidates(positive.filter, false);
    }

    /** Two clauses that a document must match may be matched by different objects. */
    private static NestedCandidates combineCandidates(
            List<NestedCandidates> required, List<NestedCandidates> optional, int minOptionalCount) {
        List<NestedCandidates> counted = minOptionalCount == 0 ? List.of() : optional;
        BooleanQuery.Builder builder = new BooleanQuery.Builder().setMinimumNumberShouldMatch(minOptionalCount);
        required.forEach(clause -> builder.add(clause.filter, Occur.FILTER));
        counted.forEach(clause -> builder.add(clause.filter, Occur.SHOULD));
        return new NestedCandidates(
                builder.build(),
                required.size() + minOptionalCount == 1
                        && Stream.concat(required.stream(), counted.stream()).allMatch(NestedCandidates::exact));
    }
}
