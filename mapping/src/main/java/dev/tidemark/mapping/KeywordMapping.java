package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.JsonObjectReader;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.InvertableType;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A {@code keyword} field. */
public final class KeywordMapping extends FieldMapping {
    private final FieldType fieldType = new FieldType();
    private final int maxLength;
    private final @Nullable String nullValue;
    private final @Nullable Analyzer normalizer;
    private final List<JsonNode> analysisDefinitions;
    private final double normalizerStepsPerByte;

    KeywordMapping(String name, JsonObjectReader parameters, Analyzers analyzers) {
        super(name, parameters, true);
        maxLength = parameters.getInt("ignore_above", Integer.MAX_VALUE, 0, Integer.MAX_VALUE);
        nullValue = parameters.findString("null_value");
        String normalizerName = parameters.findString("normalizer");
        normalizer = normalizerName == null ? null : analyzers.getNormalizer(normalizerName);
        analysisDefinitions =
                normalizerName == null ? List.of() : analyzers.listDefinitions("normalizer", normalizerName);
        normalizerStepsPerByte = normalizer == null ? 0 : AnalysisChain.getStepsPerCharacter(normalizer);
        boolean frequencies =
                parameters.getChoice("index_options", "docs", "freqs").equals("freqs");
        fieldType.setIndexOptions(frequencies ? IndexOptions.DOCS_AND_FREQS : IndexOptions.DOCS);
        fieldType.setOmitNorms(!parameters.getBoolean("norms", false));
        fieldType.setTokenized(false);
        fieldType.setDocValuesType(hasDocValues() ? DocValuesType.SORTED_SET : DocValuesType.NONE);
        fieldType.freeze();
    }

    public @Nullable Analyzer findNormalizer() {
        return normalizer;
    }

    /** Returns the term under which {@code text} is indexed. */
    public BytesRef normalizeTerm(String text) {
        return normalizer == null ? new BytesRef(text) : normalizer.normalize(getName(), text);
    }

    @Override
    boolean hasNorms() {
        return !fieldType.omitNorms();
    }

    @Override
    double getMaxTokensPerByte() {
        return (normalizer == null ? 1 : AnalysisChain.getTokenExpansion(normalizer))
                * (nullValue == null ? 1 : TokenCounter.countTermTokens(nullValue.length()));
    }

    @Override
    double getMaxStepsPerByte() {
        return super.getMaxStepsPerByte() + normalizerStepsPerByte;
    }

    @Override
    @Nullable
    Object findNullValue() {
        return nullValue;
    }

    @Override
    @Nullable
    String findNarrowedParameter(FieldMapping previous) {
        return previous instanceof KeywordMapping keyword && maxLength < keyword.maxLength
                ? "ignore_above"
                : super.findNarrowedParameter(previous);
    }

    @Override
    void addValue(@Nullable String text, boolean quoted, @Nullable Consumer<IndexableField> document) {
        String value = text == null ? nullValue : text;
        if (value == null || value.length() > maxLength || !(isIndexed() || hasDocValues())) {
            return;
        }
        BytesRef term = normalizeTerm(value);
        checkTermLength(getName(), term);
        if (document != null) {
            document.accept(
                    isIndexed()
                            ? new TermField(getName(), term, fieldType)
                            : new SortedSetDocValuesField(getName(), term));
            addExistsMarker(document);
        }
    }

    static void checkTermLength(String fieldName, BytesRef term) {
        if (term.length > IndexWriter.MAX_TERM_LENGTH) {
            throw ApiException.illegalArgument("field [" + fieldName + "] contains an immense term of " + term.length
                    + " bytes; the maximum is " + IndexWriter.MAX_TERM_LENGTH);
        }
    }

    /** A single term that is indexed without a token stream. */
    static final class TermField extends Field {
        TermField(String name, BytesRef term, FieldType fieldType) {
            super(name, term, fieldType);
        }

        @Override
        public InvertableType invertableType() {
            return InvertableType.BINARY;
        }
    }

    @Override
    List<JsonNode> listAnalysisDefinitions() {
        return analysisDefinitions;
    }
}
