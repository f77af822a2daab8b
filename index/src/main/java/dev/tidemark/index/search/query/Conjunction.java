package dev.tidemark.index.search.query;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * A query that requires all of some terms and numeric ranges, without a boost. It has a term if it has a range. Its score is the sum
 * of the scored terms' scores and of 1 for each constant-score clause, which Lucene also adds as doubles.
 */
public final class Conjunction {
    private static final int MAX_CLAUSE_COUNT = 16;

    private final List<Term> scoredTerms = new ArrayList<>(2);
    private final List<Term> filterTerms = new ArrayList<>(2);
    private final List<Range> ranges = new ArrayList<>(2);
    private int constantScore;

    /** Both bounds are inclusive. */
    public record Range(String fieldName, long lowest, long highest) {}

    private Conjunction() {}

    /** Returns null if {@code query} has another form. */
    public static @Nullable Conjunction fromQuery(Query query) {
        Conjunction conjunction = new Conjunction();
        if (!conjunction.addClause(query, true)) {
            return null;
        }
        int termCount = conjunction.scoredTerms.size() + conjunction.filterTerms.size();
        // Lucene enforces the clause limit, and counts a range twice.
        int maxClauseCount = Math.min(MAX_CLAUSE_COUNT, IndexSearcher.getMaxClauseCount() / 2);
        return (termCount > 0 || conjunction.ranges.isEmpty())
                        && termCount + conjunction.ranges.size() <= maxClauseCount
                ? conjunction
                : null;
    }

    public List<Term> getScoredTerms() {
        return scoredTerms;
    }

    public List<Term> getFilterTerms() {
        return filterTerms;
    }

    public List<Range> getRanges() {
        return ranges;
    }

    public boolean matchesAll() {
        return scoredTerms.isEmpty() && filterTerms.isEmpty();
    }

    public int getConstantScore() {
        return constantScore;
    }

    private boolean addClause(Query query, boolean scored) {
        return switch (query) {
            // Lucene turns a repeated scored term into a boost, which rounds differently.
            case TermQuery term
            when scored ->
                !scoredTerms.contains(term.getTerm())
                        && scoredTerms.size() < MAX_CLAUSE_COUNT
                        && scoredTerms.add(term.getTerm());
            case TermQuery term -> filterTerms.add(term.getTerm());
            case MatchAllDocsQuery _ -> {
                constantScore += scored ? 1 : 0;
                yield true;
            }
            case NumericRangeQuery range -> {
                constantScore += scored ? 1 : 0;
                yield ranges.add(range.range);
            }
            case ConstantScoreQuery constant -> {
                constantScore += scored ? 1 : 0;
                yield addClause(constant.getQuery(), false);
            }
            case BooleanQuery bool -> addClauses(bool, scored);
            default -> false;
        };
    }

    private boolean addClauses(BooleanQuery query, boolean scored) {
        for (BooleanClause clause : query.clauses()) {
            if (!clause.isRequired() || !addClause(clause.query(), scored && clause.isScoring())) {
                return false;
            }
        }
        return !query.clauses().isEmpty() && query.getMinimumNumberShouldMatch() == 0;
    }
}
