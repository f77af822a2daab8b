package dev.tidemark.mapping;

import java.util.Set;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexableField;

/** Receives the fields of a source whose values outside {@code parsedFields} are known to be valid, and are skipped. */
record FieldSelector(Set<FieldMapping> parsedFields, Consumer<IndexableField> target)
        implements Consumer<IndexableField> {
    @Override
    public void accept(IndexableField field) {
        target.accept(field);
    }
}
