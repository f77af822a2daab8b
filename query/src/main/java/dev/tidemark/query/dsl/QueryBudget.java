package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.mapping.AnalysisBudget;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.BytesRef;

/** Bounds the size of one search's queries while they are compiled, before the memory and time are spent. */
final class QueryBudget {
    /** A phrase or a group of synonyms is one clause with several terms. */
    private static final int TERMS_PER_CLAUSE = 4;

    private static final int MAX_TEXT_LENGTH = 1 << 20;
    private static final int MAX_VALUE_COUNT = 1 << 20;
    private static final int MAX_SELECTED_FIELD_COUNT = 1 << 15;

    /** Lucene compiles prefixes and term ranges to automata, which take up to 1 KiB of heap per byte. */
    private static final int MAX_AUTOMATON_BYTES = 32 << 10;

    /** Each fuzzy term builds Levenshtein automata, and intersects them with a dictionary. */
    private static final int MAX_FUZZY_BYTES = 2048;

    /** Each script that is not cached is compiled to a class. */
    private static final int MAX_SCRIPT_COUNT = 16;

    private static final int MAX_NEIGHBOR_SEARCH_COUNT = 16;

    /** Each is a lookup in every segment. */
    private static final int MAX_LIKED_TERM_COUNT = 1 << 14;

    private static final int MAX_LIKED_TOKEN_COUNT = 1 << 17;

    private final int maxClauseCount = IndexSearcher.getMaxClauseCount();
    private final AnalysisBudget analysis = AnalysisBudget.createQueryBudget();
    private long clauseCount;
    private long termCount;
    private long textLength;
    private long valueCount;
    private long selectedFieldCount;
    private long automatonBytes;
    private long fuzzyBytes;
    private long scriptCount;
    private long neighborSearchCount;
    private long likedTermCount;
    private long likedTokenCount;

    /** Counts a query of the DSL. Lucene applies the exact limit after it has merged and flattened the clauses. */
    void addClause() {
        checkMultipleOfClauseLimit(++clauseCount, "queries");
    }

    AnalysisBudget getAnalysisBudget() {
        return analysis;
    }

    void addTerms(int count) {
        termCount += count;
        checkMultipleOfClauseLimit(termCount, "terms");
    }

    void checkTokenCount(int tokenCount) {
        if (tokenCount > maxClauseCount) {
            throw createClauseError("a text has more tokens than [limits.max_clause_count] of " + maxClauseCount);
        }
    }

    void addText(String text) {
        textLength += text.length();
        checkTotal(textLength, MAX_TEXT_LENGTH, "the query texts, counted once for each field,", "characters");
    }

    void addValues(int count) {
        valueCount += count;
        checkTotal(valueCount, MAX_VALUE_COUNT, "the [terms] and [ids] queries", "values");
    }

    void addSelectedFields(int count) {
        selectedFieldCount += count;
        checkTotal(
                selectedFieldCount,
                MAX_SELECTED_FIELD_COUNT,
                "the [exists] queries and [fields] lists",
                "selected fields");
    }

    void addAutomatonTerm(BytesRef term) {
        automatonBytes += term.length;
        checkTotal(
                automatonBytes,
                MAX_AUTOMATON_BYTES,
                "the [prefix] values and [range] bounds on text and keyword fields",
                "bytes");
    }

    void addNeighborSearch() {
        checkTotal(++neighborSearchCount, MAX_NEIGHBOR_SEARCH_COUNT, "the queries", "[knn] clauses");
    }

    void addLikedTokens(int count) {
        likedTokenCount += count;
        checkTotal(likedTokenCount, MAX_LIKED_TOKEN_COUNT, "the texts and documents of [more_like_this]", "tokens");
    }

    void addLikedTerms(long count) {
        likedTermCount += count;
        checkTotal(likedTermCount, MAX_LIKED_TERM_COUNT, "the [more_like_this] queries", "candidate terms");
    }

    void addScript() {
        checkTotal(++scriptCount, MAX_SCRIPT_COUNT, "the queries", "scripts");
    }

    void addFuzzyTerm(BytesRef term) {
        fuzzyBytes += term.length;
        checkTotal(fuzzyBytes, MAX_FUZZY_BYTES, "the fuzzy terms, counted once for each field,", "bytes");
    }

    private void checkMultipleOfClauseLimit(long count, String unit) {
        if (count > (long) TERMS_PER_CLAUSE * maxClauseCount) {
            throw createClauseError("the search has more " + unit + " than " + TERMS_PER_CLAUSE
                    + " times [limits.max_clause_count] of " + maxClauseCount);
        }
    }

    private static void checkTotal(long total, int maximum, String subject, String unit) {
        if (total > maximum) {
            throw new ApiException(
                    400, "query_shard_exception", subject + " have more than " + maximum + " " + unit + " in total");
        }
    }

    static ApiException createClauseError(String reason) {
        return new ApiException(400, "too_many_clauses", reason);
    }
}
