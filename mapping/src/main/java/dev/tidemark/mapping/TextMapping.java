package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code text} field. */
public final class TextMapping extends FieldMapping {
    /** No token filter without a declared term growth turns one character into more bytes of a term. */
    private static final int MAX_BYTES_PER_CHARACTER = 8;

    /** Keeps the positions of a document's longest possible array within an int. */
    private static final int MAX_POSITION_GAP = 1000;

    /** An {@code edge_ngram} filter emits at most one token for each character of a word. */
    private static final int TYPICAL_WORD_LENGTH = 6;

    private final FieldType fieldType = new FieldType();
    private final Analyzer indexAnalyzer;
    private final List<JsonNode> analysisDefinitions;
    private final Analyzer searchAnalyzer;
    private final int positionGap;
    private final int uncheckedLength;
    private final double maxStepsPerByte;
    private final boolean usesStandardDefaults;
    private final boolean analyzesWords;

    TextMapping(String name, JsonObjectReader parameters, Analyzers analyzers) {
        super(name, parameters, false);
        String analyzerName = parameters.getString("analyzer", "default");
        indexAnalyzer = analyzers.getAnalyzer(analyzerName);
        analysisDefinitions = analyzers.listDefinitions("analyzer", analyzerName);
        searchAnalyzer = analyzers.getAnalyzer(parameters.getString(
                "search_analyzer", analyzers.getDefaultSearchName(parameters.findString("analyzer"))));
        maxStepsPerByte = AnalysisChain.getStepsPerCharacter(indexAnalyzer);
        double characterExpansion = AnalysisChain.getCharacterExpansion(indexAnalyzer);
        uncheckedLength = characterExpansion > CountingCharFilter.MAX_EXPANSION
                        || Double.isInfinite(getMaxTokensPerByte())
                ? 0
                : (int) (IndexWriter.MAX_TERM_LENGTH
                        / (MAX_BYTES_PER_CHARACTER * characterExpansion * AnalysisChain.getTermGrowth(indexAnalyzer)));
        usesStandardDefaults = indexAnalyzer instanceof StandardAnalyzer standard
                && standard.getStopwordSet().isEmpty()
                && standard.getMaxTokenLength() == StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH;
        analyzesWords = analyzers.isWordAnalyzer(indexAnalyzer);
        positionGap = parameters.getInt("position_increment_gap", 100, 0, MAX_POSITION_GAP);
        fieldType.setIndexOptions(
                switch (parameters.getChoice("index_options", "positions", "docs", "freqs", "offsets")) {
                    case "docs" -> IndexOptions.DOCS;
                    case "freqs" -> IndexOptions.DOCS_AND_FREQS;
                    // Offsets serve only highlighting, so they are not written.
                    default -> IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
                });
        fieldType.setOmitNorms(!parameters.getBoolean("norms", true));
        fieldType.freeze();
    }

    public Analyzer getSearchAnalyzer() {
        return searchAnalyzer;
    }

    public boolean hasPositions() {
        return fieldType.indexOptions() == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
    }

    Analyzer getIndexAnalyzer() {
        return indexAnalyzer;
    }

    int getPositionGap() {
        return positionGap;
    }

    /** Returns the length up to which every value is valid, because none of its terms can be too long. */
    int getUncheckedLength() {
        return uncheckedLength;
    }

    /** Returns the work of indexing a typical value, relative to the standard analyzer. */
    double getIndexingWeight() {
        return Math.min(getMaxTokensPerByte(), TYPICAL_WORD_LENGTH);
    }

    @Override
    double getMaxTokensPerByte() {
        return AnalysisChain.getTokenExpansion(indexAnalyzer);
    }

    @Override
    double getMaxStepsPerByte() {
        return maxStepsPerByte;
    }

    @Override
    boolean hasNorms() {
        return !fieldType.omitNorms();
    }

    @Override
    void addValue(@Nullable String text, boolean quoted, @Nullable Consumer<IndexableField> document) {
        if (text == null || !isIndexed()) {
            return;
        }
        if (text.length() > uncheckedLength && !(document instanceof FieldCounter)) {
            checkTokens(text);
        }
        if (document != null) {
            document.accept(
                    usesStandardDefaults
                            ? new StandardTextField(getName(), text, fieldType)
                            : analyzesWords
                                    ? new WordTextField(getName(), text, fieldType)
                                    : new Field(getName(), text, fieldType));
            addExistsMarker(document);
        }
    }

    private void checkTokens(String text) {
        if (indexAnalyzer instanceof StandardAnalyzer) {
            return; // It splits tokens at 255 characters.
        }
        AnalysisBudget.getCurrent().chargeSteps(2L * text.length());
        try (TokenStream tokens = indexAnalyzer.tokenStream(getName(), text)) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            OffsetAttribute offsets = tokens.addAttribute(OffsetAttribute.class);
            int lastStartOffset = 0;
            tokens.reset();
            while (tokens.incrementToken()) {
                KeywordMapping.checkTermLength(getName(), term.getBytesRef());
                // Lucene's index writer refuses this even for a field without offsets.
                if (offsets.startOffset() < lastStartOffset) {
                    throw ApiException.illegalArgument("the analyzer of field [" + getName()
                            + "] yields token offsets that go backwards; change the order of its filters");
                }
                lastStartOffset = offsets.startOffset();
            }
            tokens.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    List<JsonNode> listAnalysisDefinitions() {
        return analysisDefinitions;
    }
}
