package dev.tidemark.rig.load;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns the rows of a file into documents that fit given mappings. Not thread-safe. */
public final class DocumentReader {
    private static final String METADATA_ID_FIELD = "_id";

    public record Document(long lineNumber, String id, ObjectNode source) {}

    private final InputFile file;
    private final Map<String, ColumnConverter> convertersByColumn = new HashMap<>();
    private final @Nullable String idField;
    /** Generated ids are made here, not by the server, so that repeating a write cannot duplicate its document. */
    private final String generatedIdPrefix =
            Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), 36) + "-";

    private long rowCount;

    /** Fails, before anything is written, if the first rows leave the spelling of a column ambiguous. */
    public DocumentReader(InputFile file, JsonNode mappings, Consumer<String> log) throws IOException {
        this.file = file;
        List<Row.Parsed> sample = file.getSample();
        Set<String> fieldNames = new LinkedHashSet<>();
        sample.forEach(row -> fieldNames.addAll(row.fields().propertyNames()));
        String requestedIdField = file.getOptions().idField;
        if (requestedIdField != null && !fieldNames.contains(requestedIdField)) {
            throw new IOException(file.getPath() + " has no field [" + requestedIdField
                    + "] for --id-field; its fields are " + fieldNames);
        }
        idField = requestedIdField != null
                ? requestedIdField
                : findIdField(fieldNames).orElse(null);
        log.accept(
                idField == null
                        ? "generating document ids; --id-field takes them from a field"
                        : "taking document ids from [" + idField + "]");
        fieldNames.remove(METADATA_ID_FIELD);
        for (String name : fieldNames) {
            JsonNode mapping = findMapping(mappings, name);
            if (mapping.isMissingNode()) {
                log.accept("field [" + name + "] is not in the mappings: it is stored, but cannot be searched");
            } else if (file.isCsv() && !mapping.has("format")) {
                Optional<ColumnConverter> converter =
                        ColumnConverter.create(mapping.path("type").asString(""), file.getOptions());
                if (converter.isPresent()) {
                    convertersByColumn.put(name, narrowConverter(converter.get(), name, sample));
                }
            }
        }
    }

    public static ObjectNode proposeMappings(InputFile file) {
        ObjectNode mappings = new MappingProposal(file.getOptions(), file.isCsv())
                .proposeObject(file.getSample().stream().map(Row.Parsed::fields).toList());
        mappings.withObjectProperty("properties").remove(METADATA_ID_FIELD);
        return mappings;
    }

    private static Optional<String> findIdField(Set<String> fieldNames) {
        return fieldNames.contains(METADATA_ID_FIELD)
                ? Optional.of(METADATA_ID_FIELD)
                : fieldNames.stream().filter("id"::equalsIgnoreCase).findFirst();
    }

    private static JsonNode findMapping(JsonNode mappings, String name) {
        JsonNode properties = mappings.path("properties");
        int dotIndex = name.indexOf('.');
        return properties.has(name) || dotIndex < 0
                ? properties.path(name)
                : findMapping(properties.path(name.substring(0, dotIndex)), name.substring(dotIndex + 1));
    }

    private ColumnConverter narrowConverter(ColumnConverter converter, String name, List<Row.Parsed> sample)
            throws IOException {
        ColumnConverter narrowed = converter.narrowTo(
                sample.stream().map(row -> row.fields().path(name).asString("")).toList());
        for (Row.Parsed row : sample) {
            Optional<String> ambiguity =
                    narrowed.findAmbiguity(row.fields().path(name).asString(""));
            if (ambiguity.isPresent()) {
                throw new IOException(
                        file.getPath() + ": line " + row.lineNumber() + ": column [" + name + "]: " + ambiguity.get());
            }
        }
        return narrowed;
    }

    /** Returns the next document, or null at the end. Rows that yield none go to {@code rejectionConsumer}. */
    public @Nullable Document readDocument(Consumer<Row.Rejected> rejectionConsumer) throws IOException {
        for (Row row = file.readRow(); row != null; row = file.readRow()) {
            rowCount++;
            switch (row) {
                case Row.Rejected rejected -> rejectionConsumer.accept(rejected);
                case Row.Parsed parsed -> {
                    try {
                        return new Document(
                                parsed.lineNumber(), getId(parsed.fields()), convertFields(parsed.fields()));
                    } catch (IllegalArgumentException e) {
                        rejectionConsumer.accept(new Row.Rejected(parsed.lineNumber(), String.valueOf(e.getMessage())));
                    }
                }
            }
        }
        return null;
    }

    private String getId(ObjectNode fields) {
        if (idField == null) {
            return generatedIdPrefix + rowCount;
        }
        JsonNode id = fields.path(idField);
        if (!(id.isString() || id.isNumber()) || id.asString().isEmpty()) {
            throw new IllegalArgumentException(
                    "the id field [" + idField + "] is empty, or neither a string nor a number");
        }
        return id.asString();
    }

    private ObjectNode convertFields(ObjectNode fields) {
        fields.remove(METADATA_ID_FIELD);
        convertersByColumn.forEach((name, converter) -> {
            try {
                if (fields.has(name)
                        && ColumnConverter.isMissingValue(fields.get(name).asString())) {
                    fields.remove(name);
                } else if (fields.has(name)) {
                    fields.set(name, converter.convertCell(fields.get(name).asString()));
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("column [" + name + "]: " + e.getMessage(), e);
            }
        });
        return fields;
    }
}
