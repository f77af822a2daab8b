package dev.tidemark.index.search.execution;

import dev.tidemark.query.dsl.ColumnQuery;
import dev.tidemark.query.dsl.CrossFieldTerms;
import dev.tidemark.query.dsl.FunctionScoreQuery;
import dev.tidemark.query.dsl.NestedQuery;
import dev.tidemark.query.dsl.ShardDependentQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;

/**
 * Decides whether a query must be rewritten by Lucene before it is compiled. Rewriting expands some leaves, enforces the
 * clause limit, and merges or flattens scoring clauses, which changes how their sum rounds. Its other simplifications
 * change no result, and cost more than they save. Not thread-safe.
 */
final class RewriteCheck {
    /** Bounds the pairwise comparison of clauses. */
    private static final int MAX_QUERY_COUNT = 64;

    /** A product of more factors depends on their order. */
    private static final int MAX_NESTED_BOOST_COUNT = 2;

    private int remainingQueryCount = Math.min(MAX_QUERY_COUNT, IndexSearcher.getMaxClauseCount());

    private RewriteCheck() {}

    static boolean needsRewrite(Query query) {
        return !new RewriteCheck().isCompilable(query, 0);
    }

    private boolean isCompilable(Query query, int boostCount) {
        if (--remainingQueryCount < 0) {
            return false;
        }
        return switch (query) {
            case TermQuery _, ColumnQuery _, MatchAllDocsQuery _ -> true;
            case BooleanQuery bool -> areClausesCompilable(bool.clauses(), boostCount);
            case BoostQuery boosted ->
                boosted.getBoost() > 0
                        && boostCount < MAX_NESTED_BOOST_COUNT
                        && isCompilable(boosted.getQuery(), boostCount + 1);
            case DisjunctionMaxQuery best ->
                best.getTieBreakerMultiplier() < 1 && areCompilable(best.getDisjuncts(), boostCount);
            case MultiTermQuery terms -> QueryPlanner.isTermSet(terms);
            case NestedQuery nested -> isCompilable(nested.getCandidates().filter(), 0);
            case ConstantScoreQuery constant -> isCompilable(constant.getQuery(), 0);
            // The expansion boosts each term.
            case ShardDependentQuery _ -> isCrossFieldWord(query) && boostCount < MAX_NESTED_BOOST_COUNT;
            case FunctionScoreQuery function -> areFunctionsCompilable(function, boostCount);
            default -> false;
        };
    }

    private boolean areCompilable(Collection<Query> queries, int boostCount) {
        for (Query query : queries) {
            if (!isCompilable(query, boostCount)) {
                return false;
            }
        }
        return true;
    }

    private boolean areFunctionsCompilable(FunctionScoreQuery query, int boostCount) {
        for (FunctionScoreQuery.ScoreFunction function : query.getFunctions()) {
            if (function.filter() != null && !isCompilable(function.filter(), 0)) {
                return false;
            }
        }
        return !query.getFormula().hasMinScore() && isCompilable(query.getQuery(), boostCount);
    }

    /** Several scoring clauses must be distinct words. */
    private boolean areClausesCompilable(List<BooleanClause> clauses, int boostCount) {
        List<Query> scoring = new ArrayList<>(4);
        boolean distinctWords = true;
        for (BooleanClause clause : clauses) {
            Query query = clause.query();
            if (!isCompilable(query, boostCount)) {
                return false;
            }
            if (clause.isScoring()) {
                distinctWords &= (query instanceof TermQuery || isCrossFieldWord(query)) && !scoring.contains(query);
                scoring.add(query);
            }
        }
        return distinctWords || scoring.size() == 1;
    }

    private static boolean isCrossFieldWord(Query query) {
        CrossFieldTerms word = ShardDependentQuery.findCrossFieldTerms(query);
        return word != null && word.tieBreaker() < 1;
    }
}
