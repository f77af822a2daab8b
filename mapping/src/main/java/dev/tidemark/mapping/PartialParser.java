package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/** Yields only the {@link AffectedFields} of saved sources. Immutable. */
public final class PartialParser {
    private final Schema schema;
    private final AffectedFields fields;
    private final @Nullable Set<FieldMapping> parsedFields;

    public PartialParser(Schema schema, AffectedFields fields) {
        this.schema = schema;
        this.fields = fields;
        parsedFields = fields.findParsedFields(schema);
    }

    /** As {@link Schema#createDocument(dev.tidemark.core.record.DocumentRecord.Put, boolean, Consumer)}, but it may accept a malformed value of another field. */
    public List<IndexableField> parseFields(
            String id, byte[] source, boolean limitsSteps, Consumer<ApiException> onOmittedField) {
        List<IndexableField> document = new ArrayList<>();
        Consumer<IndexableField> collector = field -> {
            if (fields.containsField(field.name())) {
                document.add(field);
            }
        };
        schema.addMappedFields(id, source, limitsSteps, parsedFields, collector, onOmittedField);
        return document;
    }
}
