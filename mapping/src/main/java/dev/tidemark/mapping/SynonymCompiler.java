package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.AnalysisChain.Filter;
import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.util.List;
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
    private final boolean validatesOnly;

    /** Version 1 had no limit, and its generations must still open. */
    SynonymCompiler(int indexingVersion) {
        this(new AtomicLong(indexingVersion >= 2 ? MAX_PAIR_COUNT : Long.MAX_VALUE), false);
    }

    private SynonymCompiler(AtomicLong remainingPairCount, boolean validatesOnly) {
        this.remainingPairCount = remainingPairCount;
        this.validatesOnly = validatesOnly;
    }

    /** Returns a compiler for a chain that is never run. It applies the same limits, but its filters replace nothing. */
    SynonymCompiler createValidator() {
        return new SynonymCompiler(remainingPairCount, true);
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
            SynonymMapBuilder builder = parser.builder;
            if (builder.isEmpty()) {
                return new Filter<>(UnaryOperator.identity());
            }
            UnaryOperator<TokenStream> factory = UnaryOperator.identity();
            if (!validatesOnly) {
                SynonymMap synonyms = builder.buildMap();
                factory = graph
                        ? input -> new SynonymGraphFilter(input, synonyms, false)
                        : input -> new org.apache.lucene.analysis.synonym.SynonymFilter(input, synonyms, false);
            }
            return new Filter<>(factory, 1.0 + builder.computeMaxOutputLength()).withWeight(builder.getMaxWordCount());
        } catch (IOException | ParseException e) {
            throw definition.createError("has invalid [synonyms]: " + e.getMessage() + ": " + e.getCause());
        }
    }

    /** Counts the pairs that the rules expand to. */
    private final class RuleParser extends SolrSynonymParser {
        private final JsonObjectReader definition;
        private final SynonymMapBuilder builder = new SynonymMapBuilder();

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
            builder.addPair(input, output, includeOriginal);
        }
    }
}
