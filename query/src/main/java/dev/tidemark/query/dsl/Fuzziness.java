package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.UnicodeUtil;

/**
 * The parameters of fuzzy matching.
 *
 * @param oneEditLength the lowest length of a term, in code points, at which one edit is allowed
 * @param twoEditLength the same for two edits
 */
record Fuzziness(int oneEditLength, int twoEditLength, int prefixLength, int maxExpansions, boolean transpositions) {
    private static final Pattern AUTO = Pattern.compile("(?i)auto(?::(\\d{1,9}),(\\d{1,9}))?");

    /** Lucene can fail to compile the automaton of a longer term. */
    private static final int MAX_TERM_BYTES = 255;

    static Fuzziness parseFuzziness(String text, int prefixLength, int maxExpansions, boolean transpositions) {
        Matcher auto = AUTO.matcher(text);
        if (auto.matches()) {
            int oneEditLength = auto.group(1) == null ? 3 : Integer.parseInt(auto.group(1));
            int twoEditLength = auto.group(2) == null ? 6 : Integer.parseInt(auto.group(2));
            if (oneEditLength <= twoEditLength) {
                return new Fuzziness(oneEditLength, twoEditLength, prefixLength, maxExpansions, transpositions);
            }
        } else if (text.matches("[012](\\.0)?")) {
            int editCount = text.charAt(0) - '0';
            return new Fuzziness(
                    editCount >= 1 ? 0 : Integer.MAX_VALUE,
                    editCount == 2 ? 0 : Integer.MAX_VALUE,
                    prefixLength,
                    maxExpansions,
                    transpositions);
        }
        throw ApiException.illegalArgument("[fuzziness] must be 0, 1, 2, AUTO or AUTO:low,high, got [" + text + "]");
    }

    Query createQuery(Term term, QueryBudget budget) {
        int length = UnicodeUtil.codePointCount(term.bytes());
        if (length == 0 || length < oneEditLength) {
            return new TermQuery(term);
        }
        checkTerm(term, budget);
        return new ShardDependentQuery(new FuzzyTerm(term, length < twoEditLength ? 1 : 2, this));
    }

    static void checkTerm(Term term, QueryBudget budget) {
        if (term.bytes().length > MAX_TERM_BYTES) {
            throw new IllegalArgumentException(
                    "a fuzzy term has " + term.bytes().length + " bytes; the maximum is " + MAX_TERM_BYTES);
        }
        budget.addFuzzyTerm(term.bytes());
    }

    /** Scores the most similar terms with the highest of their frequencies, so that a rare misspelling does not win. */
    record FuzzyTerm(Term term, int editCount, Fuzziness options) implements ShardDependentQuery.Expansion {
        @Override
        public Stream<Query> streamUnexpandedQueries() {
            return Stream.of(new FuzzyQuery(
                    term, editCount, options.prefixLength(), options.maxExpansions(), options.transpositions()));
        }

        @Override
        public Query expandQuery(ShardSearcher searcher) throws IOException {
            List<TermWeights> expansions = new ArrayList<>();
            long highestFrequency = 0;
            for (ShardSearcher.SimilarTerm similar :
                    searcher.listSimilarTerms(term, editCount, options.prefixLength(), options.transpositions())) {
                TermWeights expansion =
                        TermWeights.readWeights(searcher, similar.term(), Math.max(0, similar.similarity()));
                if (expansion != null) {
                    expansions.add(expansion);
                    highestFrequency = Math.max(highestFrequency, expansion.documentFrequency());
                }
                if (expansions.size() == options.maxExpansions()) {
                    break;
                }
            }
            BooleanQuery.Builder disjunction = new BooleanQuery.Builder();
            for (TermWeights expansion : expansions) {
                disjunction.add(expansion.createQuery(highestFrequency), Occur.SHOULD);
            }
            return disjunction.build();
        }
    }
}
