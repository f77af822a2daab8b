package dev.tidemark.query.dsl;

import java.util.stream.Stream;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;

/** Reduces a query to the terms, phrases and term patterns that can be found in a text without a shard's dictionary. */
public final class HighlightQueries {
    private HighlightQueries() {}

    public static Query extractTextQueries(Query query) {
        return new DisjunctionMaxQuery(streamLeaves(query).toList(), 0);
    }

    private static Stream<Query> streamLeaves(Query query) {
        return switch (query) {
            case BooleanQuery bool ->
                bool.clauses().stream()
                        .filter(clause -> !clause.isProhibited())
                        .flatMap(clause -> streamLeaves(clause.query()));
            case DisjunctionMaxQuery disjunction ->
                disjunction.getDisjuncts().stream().flatMap(HighlightQueries::streamLeaves);
            case BoostQuery boost -> streamLeaves(boost.getQuery());
            case ConstantScoreQuery constant -> streamLeaves(constant.getQuery());
            case FunctionScoreQuery scored -> streamLeaves(scored.getQuery());
            case NestedQuery nested -> streamLeaves(nested.getQuery());
            case ShardDependentQuery dependent -> dependent.getExpansion().streamUnexpandedQueries();
            case TermQuery _, SynonymQuery _, PhraseQuery _, MultiPhraseQuery _, SpanQuery _, MultiTermQuery _ ->
                Stream.of(query);
            default -> Stream.empty();
        };
    }
}
