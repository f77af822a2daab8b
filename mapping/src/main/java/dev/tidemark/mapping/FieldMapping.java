package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A leaf field: how its values are validated and indexed. */
public abstract sealed class FieldMapping implements Mapping
        permits TextMapping, KeywordMapping, NumericMapping, GeoPointMapping, VectorMapping {
    /** Holds the names of a document's fields that have neither norms nor doc values, for {@code exists}, and its {@link UnmappedPaths}. */
    static final String FIELD_NAMES_FIELD = "_field_names";

    private final String name;
    private final String typeName;
    private final boolean indexed;
    private final boolean docValues;
    private final boolean stored;

    final List<FieldMapping> multiFields = new ArrayList<>();

    /** The fields that also receive each value: the multi-fields, the {@code copy_to} targets and their multi-fields. */
    final List<FieldMapping> copyTargets = new ArrayList<>();

    /** Set for a field of a {@code nested} object with {@code index: false}, which has terms in place of doc values. */
    boolean emulatesDocValues;

    FieldMapping(String name, JsonObjectReader parameters, boolean supportsDocValues) {
        this.name = name;
        this.typeName = parameters.getString("type");
        this.indexed = parameters.getBoolean("index", true);
        this.docValues = supportsDocValues && parameters.getBoolean("doc_values", true);
        this.stored = parameters.getBoolean("store", false);
    }

    /** Creates a field that only {@code exists} and its {@linkplain #findOnlyQueryType own query} can read. */
    FieldMapping(String name, String typeName) {
        this.name = name;
        this.typeName = typeName;
        indexed = false;
        docValues = false;
        stored = false;
    }

    @Override
    public final String getName() {
        return name;
    }

    /** Returns whether a query of this field's terms has the constant score of a query of doc values. */
    public final boolean emulatesDocValues() {
        return emulatesDocValues;
    }

    public final String getTypeName() {
        return typeName;
    }

    public final boolean isIndexed() {
        return indexed;
    }

    public final boolean hasDocValues() {
        return docValues;
    }

    /** Returns whether any query, sort or aggregation can read the values. */
    final boolean isSearchable() {
        return indexed || docValues || findOnlyQueryType() != null;
    }

    /** Returns whether the mapping has {@code store: true}. The values are nevertheless only in the source. */
    public final boolean isDeclaredStored() {
        return stored;
    }

    /** Returns the query of a type whose doc values are internal, so that no other query, sort or aggregation may read them. */
    public @Nullable String findOnlyQueryType() {
        return null;
    }

    boolean hasNorms() {
        return false;
    }

    /** Returns the most tokens, as {@link TokenCounter} counts them, that one byte of a value's JSON becomes. */
    double getMaxTokensPerByte() {
        return 1;
    }

    /** Returns the {@link AnalysisBudget} steps for each value, apart from its analysis. */
    int getStepsPerValue() {
        return MeteredTokenFilter.STEPS_PER_TOKEN;
    }

    /** Returns the further steps for a malformed value, most of which an exception takes. */
    final int getStepsPerMalformedValue() {
        return 2000 + 8 * getStepsPerValue();
    }

    /** Returns about the most steps for one byte of JSON. A value has at least two bytes, with its comma. */
    double getMaxStepsPerByte() {
        return (getStepsPerValue() + (ignoresMalformed() ? getStepsPerMalformedValue() : 0)) / 2.0;
    }

    public final Query createExistsQuery() {
        return docValues || hasNorms() || findOnlyQueryType() != null
                ? new FieldExistsQuery(name)
                : new TermQuery(new Term(FIELD_NAMES_FIELD, name));
    }

    /**
     * Checks one scalar and appends its Lucene fields to {@code document}, unless that is null.
     *
     * @param text the JSON value as text; null for JSON null
     * @param quoted whether the JSON value is a string
     * @throws IllegalArgumentException if the value is malformed
     */
    abstract void addValue(@Nullable String text, boolean quoted, @Nullable Consumer<IndexableField> document);

    /** Returns the parsed {@code null_value}. */
    @Nullable
    Object findNullValue() {
        return null;
    }

    /** Returns a parameter by which this field skips a value that {@code previous} indexes, without rejecting the document. */
    @Nullable
    String findNarrowedParameter(FieldMapping previous) {
        Object previousNullValue = previous.findNullValue();
        return previousNullValue == null || previousNullValue.equals(findNullValue()) ? null : "null_value";
    }

    /** Returns the parts of the {@code analysis} settings on which the indexed values depend. */
    List<JsonNode> listAnalysisDefinitions() {
        return List.of();
    }

    /** Returns whether a malformed value is skipped instead of rejecting the document. */
    boolean ignoresMalformed() {
        return false;
    }

    /** Returns whether an object in place of a scalar is skipped instead of rejecting the document. */
    boolean ignoresObjects() {
        return false;
    }

    final boolean hasExistsMarker() {
        return indexed && !docValues && !hasNorms();
    }

    final void addExistsMarker(Consumer<IndexableField> document) {
        if (hasExistsMarker()) {
            document.accept(new StringField(FIELD_NAMES_FIELD, name, Field.Store.NO));
        }
    }
}
