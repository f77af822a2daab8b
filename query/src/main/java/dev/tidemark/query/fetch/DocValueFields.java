package dev.tidemark.query.fetch;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.DateFormat;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.KeywordMapping;
import dev.tidemark.mapping.NumericMapping;
import dev.tidemark.mapping.NumericType;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.dsl.FieldPatterns;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The {@code docvalue_fields} parameter: the values by which a hit is sorted and aggregated. Immutable. */
final class DocValueFields {
    private static final int MAX_FIELD_COUNT = 100;

    /** A field that is requested in several formats has its values once in each. Only dates use the format. */
    private final Map<FieldMapping, List<DateFormat>> formatsByField = new LinkedHashMap<>();

    private boolean includesId;

    DocValueFields(List<JsonNode> elements, Schema schema, FieldPatterns patterns) {
        int fieldCount = 0;
        for (JsonNode element : elements) {
            JsonObjectReader reader = new JsonObjectReader(
                    element.isObject()
                            ? element
                            : Json.MAPPER.createObjectNode().set("field", element),
                    "docvalue_fields",
                    "x_content_parse_exception");
            String format = reader.findString("format");
            String pattern = reader.getString("field");
            includesId |= pattern.equals(StoredDocuments.ID_FIELD);
            // Magento also requests _score, for which OpenSearch returns nothing unless it is a field.
            List<FieldMapping> fields = pattern.equals(StoredDocuments.ID_FIELD)
                            || (pattern.equals("_score") && schema.findMapping(pattern) == null)
                    ? List.of()
                    : patterns.listFields(schema, pattern, _ -> true);
            reader.rejectUnreadKeys();
            fieldCount += Math.max(1, fields.size());
            if (fieldCount > MAX_FIELD_COUNT) {
                throw new IllegalArgumentException(
                        "[docvalue_fields] selects more than " + MAX_FIELD_COUNT + " fields");
            }
            fields.forEach(field -> formatsByField
                    .computeIfAbsent(field, _ -> new ArrayList<>())
                    .add(resolveFormat(field, format)));
        }
    }

    private static DateFormat resolveFormat(FieldMapping field, @Nullable String format) {
        if (!field.hasDocValues()) {
            throw new IllegalArgumentException("field [" + field.getName() + "] has no doc values");
        }
        if (field instanceof NumericMapping date && date.getType() == NumericType.DATE) {
            return format == null ? date.getDateFormat() : DateFormat.parseFormat(format);
        }
        if (format != null) {
            throw new IllegalArgumentException(
                    "[format] of [docvalue_fields] needs a date field, got [" + field.getName() + "]");
        }
        return DateFormat.DEFAULT;
    }

    Set<FieldMapping> getFields() {
        return formatsByField.keySet();
    }

    boolean needsSource() {
        return !formatsByField.isEmpty();
    }

    /** Streams the property {@code fields}, unless it is empty. Formats can make it far larger than the document. */
    void writeFields(String id, Map<String, List<IndexableField>> valuesByField, JsonGenerator generator) {
        Map<FieldMapping, List<IndexableField>> docValuesByField = new LinkedHashMap<>();
        for (FieldMapping field : formatsByField.keySet()) {
            List<IndexableField> values = valuesByField.getOrDefault(field.getName(), List.of()).stream()
                    .filter(value -> value.fieldType().docValuesType() != DocValuesType.NONE)
                    .toList();
            if (!values.isEmpty()) {
                docValuesByField.put(field, values);
            }
        }
        if (docValuesByField.isEmpty() && !includesId) {
            return;
        }
        generator.writeObjectPropertyStart("fields");
        if (includesId) {
            generator
                    .writeArrayPropertyStart(StoredDocuments.ID_FIELD)
                    .writeString(id)
                    .writeEndArray();
        }
        docValuesByField.forEach((field, values) -> {
            generator.writeArrayPropertyStart(field.getName());
            formatsByField
                    .getOrDefault(field, List.of())
                    .forEach(format -> writeValues(field, format, values.stream(), generator));
            generator.writeEndArray();
        });
        generator.writeEndObject();
    }

    private static void writeValues(
            FieldMapping field, DateFormat format, Stream<IndexableField> values, JsonGenerator generator) {
        if (field instanceof KeywordMapping) {
            values.map(IndexableField::binaryValue)
                    .distinct()
                    .sorted()
                    .forEach(term -> generator.writeString(term.utf8ToString()));
        } else if (field instanceof NumericMapping numeric) {
            values.mapToLong(value -> value.numericValue().longValue())
                    .sorted()
                    .forEach(encoded -> writeNumber(generator, numeric, format, encoded));
        } else {
            values.map(value -> formatPoint(value.numericValue().longValue()))
                    .sorted()
                    .forEach(generator::writeString);
        }
    }

    private static String formatPoint(long encoded) {
        return GeoEncodingUtils.decodeLatitude((int) (encoded >>> 32)) + ", "
                + GeoEncodingUtils.decodeLongitude((int) encoded);
    }

    private static void writeNumber(JsonGenerator generator, NumericMapping numeric, DateFormat format, long encoded) {
        switch (numeric.getType()) {
            case DATE -> generator.writeString(format.formatMillis(encoded));
            case BOOLEAN -> generator.writeBoolean(encoded != 0);
            case DOUBLE, FLOAT -> generator.writeNumber(numeric.getType().decodeDouble(encoded));
            default -> generator.writeNumber(encoded);
        }
    }
}
