package dev.tidemark.query.dsl;

import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** How a text is matched. Each query of the DSL sets the options that it has parameters for. */
final class MatchOptions {
    enum Mode {
        WORDS,
        /** Words, of which the last is a prefix. */
        WORDS_PREFIX,
        PHRASE,
        /** A phrase whose last word is a prefix. */
        PHRASE_PREFIX
    }

    Mode mode = Mode.WORDS;
    Occur operator = Occur.SHOULD;

    /** Replaces the search analyzers of the fields. */
    @Nullable
    Analyzer analyzer;

    @Nullable
    String minimumShouldMatch;

    @Nullable
    Fuzziness fuzziness;

    /** The query for a text without tokens; null to omit it. */
    @Nullable
    Query zeroTermsQuery;

    /** Whether fields with the same analyzer are searched as one field. */
    boolean crossFields;

    /** An output: {@link FieldGroup} sets it once a query has a token other than the synonyms of a stop word. */
    boolean hasRequirableToken;

    boolean synonymPhrases = true;
    boolean lenient;
    float tieBreaker;
    int slop;
    int maxExpansions = 50;
}
