package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.AnalysisChain.Filter;
import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.CharsRef;

/** Compiles the synonym filters of one index, within a limit on their total size. Thread-safe. */
final class SynonymCompiler {
    private static final int MAX_PAIR_COUNT = 2_000_000;
    private static final long STEPS_PER_CHARACTER = 8;

    private final AtomicLong remainingPairCount;

    /** Version 1 had no limit, and its generations must still open. */
    SynonymCompiler(int indexingVersion) {
        remainingPairCount = new AtomicLong(indexingVersion >= 2 ? MAX_PAIR_COUNT : Long.MAX_VALUE);
    }

    /** {@code precedingChain} analyzes the rules. */
    // OpenSearch's "synonym" is the deprecated filter, whose token positions differ from the graph filter's.
    @SuppressWarnings("deprecation")
    Filter<TokenStream> createFilter(JsonObjectReader definition, boolean graph, Analyzer precedingChain) {
        RuleParser parser = new RuleParser(definition, precedingChain);
        definition.getChoice("format", "solr");
        List<String> rules = definition.listStrings("synonyms");
        definition.rejectUnreadKeys();
        definition.getNode("synonyms");
        String text = String.join("\n", rules);
        AnalysisBudget.getCurrent().chargeSteps(STEPS_PER_CHARACTER * text.length());
        try {
            parser.parse(new StringReader(text));
            SynonymMap synonyms = parser.build();
            if (synonyms.fst == null) {
                return new Filter<>(UnaryOperator.identity());
            }
            return new Filter<TokenStream>(
                            graph
                                    ? input -> new SynonymGraphFilter(input, synonyms, false)
                                    : input -> new org.apache.lucene.analysis.synonym.SynonymFilter(
                                            input, synonyms, false),
                            1.0 + parser.maxOutputLength)
                    .withWeight(synonyms.maxHorizontalContext);
        } catch (IOException | ParseException e) {
            throw definition.createError("has invalid [synonyms]: " + e.getMessage() + ": " + e.getCause());
        }
    }

    /** Counts the pairs that the rules expand to. */
    private final class RuleParser extends SolrSynonymParser {
        private final JsonObjectReader definition;
        private final Map<String, Long> outputLengths = new HashMap<>();

        /** The most characters, and so at least the most tokens, that replace one input. */
        private long maxOutputLength;

        RuleParser(JsonObjectReader definition, Analyzer analyzer) {
            super(true, definition.getBoolean("expand", true), analyzer);
            this.definition = definition;
        }

        @Override
        public void add(CharsRef input, CharsRef output, boolean includeOriginal) {
            if (remainingPairCount.decrementAndGet() < 0) {
                throw definition.createError("brings the index to more than " + MAX_PAIR_COUNT
                        + " pairs of synonyms; a list of n equivalent words is n * (n - 1) pairs, or n with"
                        + " [expand: false], and counts once more for each analyzer that uses it");
            }
            maxOutputLength =
                    Math.max(maxOutputLength, outputLengths.merge(input.toString(), (long) output.length, Long::sum));
            super.add(input, output, includeOriginal);
        }
    }
}
