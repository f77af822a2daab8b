package dev.tidemark.tools.load;

import dev.tidemark.core.record.ExternalVersion;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns the rows of a file into documents that fit given mappings. Not thread-safe. */
public final class DocumentReader {
    private static final String METADATA_ID_FIELD = "_id";
    private static final String METADATA_VERSION_FIELD = "_version";
    /** Holds the whole document in a row of {@code tidemark export}, or null for a delete. */
    private static final String METADATA_SOURCE_FIELD = "_source";

    private static final String METADATA_INDEX_FIELD = "_index";
    public static final String METADATA_SEQ_NO_FIELD = "_seq_no";

    /** The keys with an underscore that an export, or a hit or document of a search engine, has. */
    private static final Set<String> RESERVED_FIELDS = Set.of(
            METADATA_ID_FIELD,
            METADATA_VERSION_FIELD,
            METADATA_SOURCE_FIELD,
            METADATA_INDEX_FIELD,
            ExternalVersion.FIELD_NAME,
            "_replication",
            "_type",
            "_score",
            METADATA_SEQ_NO_FIELD,
            "_primary_term",
            "_routing",
            "_ignored",
            "_shard",
            "_node",
            "_explanation");

    /** The other keys of a dumped hit or document. A row without {@code _index} is none, so there they are data. */
    private static final Set<String> HIT_FIELDS =
            Set.of("found", "sort", "fields", "highlight", "matched_queries", "inner_hits");

    static final Set<String> METADATA_FIELDS = Set.of(METADATA_ID_FIELD, METADATA_VERSION_FIELD);

    /**
     * {@code version} and {@code externalVersion} are null if the row has none. {@code source} is a null node for a delete.
     *
     * @param seqNo the position of an exported row's last write, or 0 if the row has none
     */
    public record Document(
            long lineNumber,
            String id,
            @Nullable Long version,
            @Nullable String externalVersion,
            long seqNo,
            JsonNode source) {}

    private final InputFile file;
    private final SourceConverter converter;
    private final @Nullable String idField;
    private final @Nullable IdCheck idCheck;
    private final @Nullable String versionField;
    /** Generated ids are made here, not by the server, so that repeating a write cannot duplicate its document. */
    private final String generatedIdPrefix =
            Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), 36) + "-";

    private final DeferredDeletes deletes = new DeferredDeletes();
    private boolean isAtEnd;
    private long rowCount;

    /**
     * Fails, before anything is written, if the first rows leave the format of a field ambiguous.
     *
     * @param mappings those of each generation. The first one that has a field decides the conversion of its values.
     */
    public DocumentReader(InputFile file, List<JsonNode> mappings, Consumer<String> log) throws IOException {
        this.file = file;
        Set<String> fieldNames = new LinkedHashSet<>();
        file.getSample().forEach(row -> fieldNames.addAll(row.fields().propertyNames()));
        if (file.findExportHeader().isPresent()) {
            fieldNames.addAll(METADATA_FIELDS);
        }
        Optional<String> requestedIdField = findRequestedField(fieldNames, "--id-field", file.getOptions().idField);
        idField = requestedIdField.isPresent()
                ? requestedIdField.get()
                : findIdField(fieldNames).orElse(null);
        versionField = findRequestedField(fieldNames, "--version-field", file.getOptions().versionField)
                .orElse(fieldNames.contains(METADATA_VERSION_FIELD) ? METADATA_VERSION_FIELD : null);
        log.accept(
                idField == null
                        ? "generating document ids; --id-field takes them from a field"
                        : "taking document ids from [" + idField + "]");
        if (versionField != null) {
            log.accept("taking external versions from [" + versionField + "]");
        }
        converter = new SourceConverter(file, mappings, log);
        idCheck = idField == null ? null : converter.createIdCheck(idField);
    }

    /** Fails if the first rows leave the type of a field ambiguous. */
    public static ObjectNode proposeMappings(InputFile file, Consumer<String> log) throws IOException {
        if (file.getSample().stream().anyMatch(row -> row.fields().has(METADATA_SOURCE_FIELD))) {
            throw new IOException(
                    file.getPath() + " has rows with [_source], which need an existing index or --mappings");
        }
        return new MappingProposal(file, log).proposeMappings();
    }

    /** Returns the number of rows that {@link #readDocument} has omitted as outdated. */
    long getOutdatedCount() {
        return deletes.getOutdatedCount();
    }

    public boolean hasVersionField() {
        return versionField != null;
    }

    private Optional<String> findRequestedField(Set<String> fieldNames, String option, @Nullable String name)
            throws IOException {
        if (name != null && !fieldNames.contains(name)) {
            throw new IOException(
                    file.getPath() + " has no field [" + name + "] for " + option + "; its fields are " + fieldNames);
        }
        return Optional.ofNullable(name);
    }

    private Optional<String> findIdField(Set<String> fieldNames) throws IOException {
        Optional<String> exactName =
                Stream.of(METADATA_ID_FIELD, "id").filter(fieldNames::contains).findFirst();
        List<String> similarNames =
                fieldNames.stream().filter("id"::equalsIgnoreCase).toList();
        if (exactName.isEmpty() && similarNames.size() > 1) {
            throw new IOException(
                    file.getPath() + ": each of the fields " + similarNames + " may hold the id; pass --id-field");
        }
        return exactName.or(() -> similarNames.stream().findFirst());
    }

    /** Refuses a field that would have supplied the ids or the versions if the first rows had it. */
    private void checkLateFields(ObjectNode fields) {
        for (String name : fields.propertyNames()) {
            boolean isLateId = name.equals(METADATA_ID_FIELD)
                    ? file.getOptions().idField == null && !name.equals(idField)
                    : idField == null && name.equalsIgnoreCase("id");
            if (isLateId || (versionField == null && name.equals(METADATA_VERSION_FIELD))) {
                throw new IllegalArgumentException("the first rows have no field [" + name
                        + "]; load the rows that have it from a file of their own");
            }
        }
    }

    /** Returns the next document, or null at the end. Rows that yield none go to {@code rejectionConsumer}. */
    public @Nullable Document readDocument(Consumer<Row.Rejected> rejectionConsumer) throws IOException {
        if (file.findExportHeader().isPresent()) {
            // An export has one row for each id.
            return convertNextRow(rejectionConsumer);
        }
        while (!deletes.hasReadyDocument() && !isAtEnd) {
            Document document = convertNextRow(rejectionConsumer);
            if (document == null) {
                isAtEnd = true;
                deletes.releaseDeletes();
            } else {
                deletes.addDocument(document);
            }
        }
        return deletes.pollDocument();
    }

    private @Nullable Document convertNextRow(Consumer<Row.Rejected> rejectionConsumer) throws IOException {
        for (Row row = file.readRow(); row != null; row = file.readRow()) {
            rowCount++;
            switch (row) {
                case Row.Rejected rejected -> rejectionConsumer.accept(rejected);
                case Row.Parsed parsed -> {
                    try {
                        return convertRow(parsed);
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
        return converter.normalizeInteger(idField, id).orElseGet(id::asString);
    }

    private @Nullable Long getVersion(ObjectNode fields) {
        boolean isExportedDelete = file.findExportHeader().isPresent()
                && fields.path(METADATA_SOURCE_FIELD).isNull();
        if (versionField == null || (isExportedDelete && !fields.has(versionField))) {
            return null;
        }
        String text = fields.path(versionField).asString("");
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException(
                    "the version field [" + versionField + "] must be a 64-bit integer, got [" + text + "]", e);
        }
    }

    /** Refuses a row whose {@code _source} is one of its fields, and not its whole document. */
    private void checkNoDataFields(ObjectNode fields) {
        for (String name : fields.propertyNames()) {
            if (!(RESERVED_FIELDS.contains(name)
                    || (HIT_FIELDS.contains(name) && fields.has(METADATA_INDEX_FIELD))
                    || name.equals(idField)
                    || name.equals(versionField))) {
                throw new IllegalArgumentException("[_source] stands for the whole document, so the field [" + name
                        + "] beside it would be lost; rename [_source], or move the fields into it");
            }
        }
    }

    private Document convertRow(Row.Parsed row) {
        ObjectNode source = row.fields();
        checkLateFields(source);
        JsonNode exportedSource = source.path(METADATA_SOURCE_FIELD);
        if (exportedSource.isPojo() || exportedSource.isObject() || exportedSource.isNull()) {
            checkNoDataFields(source);
            String externalVersion = source.hasNonNull(ExternalVersion.FIELD_NAME)
                    ? source.get(ExternalVersion.FIELD_NAME).asString("")
                    : null;
            long seqNo = file.findExportHeader().isPresent() && source.has(METADATA_SEQ_NO_FIELD)
                    ? Long.parseLong(source.get(METADATA_SEQ_NO_FIELD).asString(""))
                    : 0;
            return new Document(
                    row.lineNumber(), getId(source), getVersion(source), externalVersion, seqNo, exportedSource);
        }
        Document document = new Document(row.lineNumber(), getId(source), getVersion(source), null, 0, source);
        if (idCheck != null) {
            idCheck.checkId(document.id());
        }
        converter.convertSource(source.remove(METADATA_FIELDS));
        return document;
    }
}
