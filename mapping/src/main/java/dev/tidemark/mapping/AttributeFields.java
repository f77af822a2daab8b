package dev.tidemark.mapping;

import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one schema that an update changes in place. An attribute is a rank feature, or a number or date field with doc values, outside the
 * index sort, without multi-fields, and neither source nor target of {@code copy_to}. Immutable.
 */
public final class AttributeFields {
    private final Schema schema;
    private final Map<String, NumericMapping> attributesByName = new HashMap<>();

    AttributeFields(Schema schema) {
        this.schema = schema;
        for (FieldMapping field : schema.getFields()) {
            if (field instanceof NumericMapping numeric
                    && numeric.getType() != NumericType.BOOLEAN
                    && (field.hasDocValues() || field instanceof RankFeatureMapping)
                    && field.copyTargets.isEmpty()) {
                attributesByName.put(field.getName(), numeric);
            }
        }
        schema.getFields().forEach(field -> field.copyTargets.forEach(this::excludeField));
        schema.listTemplateTargets().forEach(targets -> targets.forEach(this::excludeField));
        schema.getSortKeys().forEach(key -> excludeField(key.field()));
    }

    private void excludeField(FieldMapping field) {
        attributesByName.remove(field.getName());
    }

    public boolean isAttribute(String fieldName) {
        return attributesByName.containsKey(fieldName);
    }

    /** Returns whether every scalar but null is valid at {@code fieldName}, and yields the same Lucene fields. */
    public boolean isUnindexed(String fieldName) {
        if (schema.findEnclosingNested(fieldName) != null) {
            return false;
        }
        Dynamic dynamic = schema.findDynamic(fieldName);
        return dynamic == Dynamic.FALSE
                || dynamic == Dynamic.UNSPECIFIED
                || (dynamic == Dynamic.TRUE && schema.findCopyingTemplates() == null);
    }

    /** Returns the doc value of {@code value}, or null if its field is no attribute, or its literal is malformed or yields no value. */
    public @Nullable Long encodeValue(AttributeValue value) {
        NumericMapping field = attributesByName.get(value.fieldName());
        try {
            return field == null ? null : field.encodeScalar(value.decodeText(), value.isQuoted());
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
