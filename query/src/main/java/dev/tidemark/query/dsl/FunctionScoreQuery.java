package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * The {@code function_score}, {@code script_score} and {@code boosting} queries, and a search's {@code min_score}. As in OpenSearch, a boost
 * applies to the inner query, and without functions the score is the inner query's.
 */
public final class FunctionScoreQuery extends Query {
    private final Query query;
    private final List<ScoreFunction> functions;
    private final ScoreFormula formula;
    private final boolean boostsResult;

    /** For the documents that match {@code filter}, or for all: {@code weight}, multiplied by {@code values} if present. */
    public record ScoreFunction(
            @Nullable Query filter, float weight, @Nullable ValueFunction values) {}

    FunctionScoreQuery(Query query, List<ScoreFunction> functions, ScoreFormula formula) {
        this(query, functions, formula, false);
    }

    private FunctionScoreQuery(Query query, List<ScoreFunction> functions, ScoreFormula formula, boolean boostsResult) {
        this.boostsResult = boostsResult;
        this.query = query;
        this.functions = functions;
        this.formula = formula;
    }

    static FunctionScoreQuery createScriptScore(Query query, ScoreScript script, float minScore) {
        return new FunctionScoreQuery(
                query,
                List.of(new ScoreFunction(null, 1, script)),
                new ScoreFormula(
                        ScoreFormula.FunctionMode.FIRST, ScoreFormula.BoostMode.REPLACE, Float.MAX_VALUE, minScore),
                true);
    }

    /** Returns whether this is a {@code script_score}, which is executed as its {@link #applyResultBoost} with a boost of 1. */
    public boolean boostsResult() {
        return boostsResult;
    }

    public FunctionScoreQuery applyResultBoost(float boost) {
        return new FunctionScoreQuery(
                query,
                List.of(new ScoreFunction(null, boost, functions.getFirst().values())),
                formula);
    }

    public Query getQuery() {
        return query;
    }

    public List<ScoreFunction> getFunctions() {
        return functions;
    }

    public ScoreFormula getFormula() {
        return formula;
    }

    public boolean needsQueryScore() {
        for (ScoreFunction function : functions) {
            if (function.values() != null && function.values().needsQueryScore()) {
                return true;
            }
        }
        return formula.boostMode() != ScoreFormula.BoostMode.REPLACE;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Lucene signals the end of rewriting by returning the same instance.
    public Query rewrite(IndexSearcher searcher) throws IOException {
        Query rewrittenQuery = query.rewrite(searcher);
        boolean changed = rewrittenQuery != query;
        List<ScoreFunction> rewrittenFunctions = new ArrayList<>();
        for (ScoreFunction function : functions) {
            Query filter = function.filter() == null ? null : function.filter().rewrite(searcher);
            changed |= filter != function.filter();
            rewrittenFunctions.add(new ScoreFunction(filter, function.weight(), function.values()));
        }
        return changed ? new FunctionScoreQuery(rewrittenQuery, rewrittenFunctions, formula, boostsResult) : this;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        if (boostsResult) {
            return applyResultBoost(boost).createWeight(searcher, scoreMode, 1);
        }
        return scoreMode.needsScores() || formula.hasMinScore()
                ? new FunctionScoreWeight(this, searcher, boost)
                : searcher.createWeight(query, scoreMode, boost);
    }

    /** The filters are visited as prohibited clauses: they count toward the clause limit, but cause no match. */
    @Override
    public void visit(QueryVisitor visitor) {
        query.visit(visitor.getSubVisitor(Occur.MUST, this));
        for (ScoreFunction function : functions) {
            if (function.filter() != null) {
                function.filter().visit(visitor.getSubVisitor(Occur.MUST_NOT, this));
            }
        }
    }

    @Override
    public String toString(String defaultField) {
        return "function_score(" + query.toString(defaultField) + ", " + functions + ", " + formula + ")";
    }

    /** Lucene merges equal clauses into one with a boost, which only {@code boost_mode: multiply} passes on. */
    @Override
    public boolean equals(@Nullable Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }
}
