package dev.tidemark.core.mapping;

import dev.tidemark.core.JsonObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/** A {@code text} field. */
public final class TextMapping extends FieldMapping {
    /** No token filter expands a value of this length to Lucene's maximum term length, so it needs no check. */
    static final int UNCHECKED_LENGTH = 2048;

    /** Keeps the positions of a document's longest possible array within an int. */
    private static final int MAX_POSITION_GAP = 1000;

    private final FieldType fieldType = new FieldType();
    private final Analyzer indexAnalyzer;
    private final Analyzer searchAnalyzer;
    private final int positionGap;
    private final boolean usesStandardDefaults;
    private final boolean analyzesWords;

    TextMapping(String name, JsonObjectReader parameters, Analyzers analyzers) {
        super(name, parameters, false);
        String analyzerName = parameters.findString("analyzer");
        String defaultSearchName = analyzerName != null
                ? analyzerName
                : analyzers.isDefined("default_search") ? "default_search" : "default";
        indexAnalyzer = analyzers.getAnalyzer(analyzerName == null ? "default" : analyzerName);
        searchAnalyzer = analyzers.getAnalyzer(parameters.getString("search_analyzer", defaultSearchName));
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

    @Override
    boolean hasNorms() {
        return !fieldType.omitNorms();
    }

    @Override
    void addValue(@Nullable String text, boolean quoted, @Nullable List<IndexableField> document) {
        if (text == null || !isIndexed()) {
            return;
        }
        if (text.length() > UNCHECKED_LENGTH) {
            checkTermLengths(text);
        }
        if (document != null) {
            document.add(
                    usesStandardDefaults
                            ? new StandardTextField(getName(), text, fieldType)
                            : analyzesWords
                                    ? new WordTextField(getName(), text, fieldType)
                                    : new Field(getName(), text, fieldType));
            addExistsMarker(document);
        }
    }

    private void checkTermLengths(String text) {
        if (indexAnalyzer instanceof StandardAnalyzer) {
            return; // It splits tokens at 255 characters.
        }
        try (TokenStream tokens = indexAnalyzer.tokenStream(getName(), text)) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                KeywordMapping.checkTermLength(getName(), term.getBytesRef());
            }
            tokens.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
