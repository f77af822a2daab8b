package dev.tidemark.core.mapping;

import dev.tidemark.core.JsonObjectReader;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/** A leaf field: how its values are validated and indexed. */
public abstract sealed class FieldMapping implements Mapping
        permits TextMapping, KeywordMapping, NumericMapping, GeoPointMapping {
    /** Holds the names of a document's fields that have neither norms nor doc values, for {@code exists}. */
    private static final String FIELD_NAMES_FIELD = "_field_names";

    private final String name;
    private final String typeName;
    private final boolean indexed;
    private final boolean docValues;

    /** The multi-fields and {@code copy_to} targets, which receive each value of this field. */
    final List<FieldMapping> copyTargets = new ArrayList<>();

    FieldMapping(String name, JsonObjectReader parameters, boolean supportsDocValues) {
        this.name = name;
        this.typeName = parameters.getString("type");
        this.indexed = parameters.getBoolean("index", true);
        this.docValues = supportsDocValues && parameters.getBoolean("doc_values", true);
    }

    @Override
    public final String getName() {
        return name;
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

    boolean hasNorms() {
        return false;
    }

    public final Query createExistsQuery() {
        return docValues || hasNorms() ? new FieldExistsQuery(name) : new TermQuery(new Term(FIELD_NAMES_FIELD, name));
    }

    /**
     * Checks one scalar and appends its Lucene fields to {@code document}, unless that is null.
     *
     * @param text the JSON value as text; null for JSON null
     * @param quoted whether the JSON value is a string
     * @throws IllegalArgumentException if the value is malformed
     */
    abstract void addValue(@Nullable String text, boolean quoted, @Nullable List<IndexableField> document);

    /** Returns whether a malformed value is skipped instead of rejecting the document. */
    boolean ignoresMalformed() {
        return false;
    }

    final void addExistsMarker(List<IndexableField> document) {
        if (indexed && !docValues && !hasNorms()) {
            document.add(new StringField(FIELD_NAMES_FIELD, name, Field.Store.NO));
        }
    }
}
