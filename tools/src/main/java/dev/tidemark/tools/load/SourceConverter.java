package dev.tidemark.tools.load;

import dev.tidemark.mapping.FieldType;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts the values of a file's rows to the types of their fields, and reports unmapped fields. Not thread-safe. */
final class SourceConverter {
    private static final int MAX_REPORTED_FIELDS = 1_000;
    private static final Pattern ZERO_FRACTION = Pattern.compile("(-?\\d+)\\.00?");
    private static final Pattern SPREADSHEET_EXPONENT = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+");

    /** What databases and spreadsheets write for a null. The other missing values, such as NA, are also plausible strings. */
    private static final Set<String> NULL_CELLS = Set.of("NULL", "null", "N/A", "#N/A", "\\N");

    private final InputFile file;
    private final Consumer<String> log;
    private final Map<String, ColumnConverter> convertersByPath = new HashMap<>();
    private final Map<String, String> currenciesByPath = new HashMap<>();
    private final Set<String> objectPaths = new HashSet<>(Set.of(""));
    private final Map<String, Set<String>> copyTargetsByPath = new HashMap<>();
    private final Map<String, MappedDateFormats> dateFormatsByPath = new HashMap<>();
    private final Set<String> mappedPaths = new HashSet<>();
    private final Set<String> reportedPaths = new HashSet<>();

    /** Fails if the first rows leave the format of a field ambiguous. */
    SourceConverter(InputFile file, List<JsonNode> mappings, Consumer<String> log) throws IOException {
        this.file = file;
        this.log = log;
        mappings.forEach(root -> addProperties("", root));
        dateFormatsByPath.values().removeIf(MappedDateFormats::isDefault);
        narrowConverters(FieldSample.createRoot(file.getSample()));
    }

    private void addProperties(String parentPath, JsonNode parentMapping) {
        parentMapping.path("properties").forEachEntry((name, mapping) -> {
            String path = FieldSample.joinPath(parentPath, name);
            mappedPaths.add(path);
            for (int dotIndex = path.indexOf('.'); dotIndex >= 0; dotIndex = path.indexOf('.', dotIndex + 1)) {
                objectPaths.add(path.substring(0, dotIndex));
            }
            addField(path, mapping);
            addProperties(path, mapping);
        });
    }

    private void addField(String path, JsonNode mapping) {
        // An object has no field type, and the inside of a nested field may have one that is not indexed.
        FieldType type = FieldType.findType(mapping.path("type").asString("")).orElse(null);
        if (type == null) {
            return;
        }
        ColumnConverter.create(type, mapping.path("scaling_factor").asDouble(0), file.getOptions())
                .ifPresent(converter -> convertersByPath.putIfAbsent(path, converter));
        if (type == FieldType.DATE) {
            dateFormatsByPath
                    .computeIfAbsent(path, _ -> new MappedDateFormats(file.getOptions()))
                    .addFormat(mapping.path("format").asString(MappedDateFormats.DEFAULT_FORMAT));
        }
        Set<String> copyTargets = copyTargetsByPath.computeIfAbsent(path, _ -> new LinkedHashSet<>());
        JsonNode copyTo = mapping.path("copy_to");
        (copyTo.isString() ? List.of(copyTo) : copyTo).forEach(target -> copyTargets.add(target.asString("")));
        mapping.path("fields").forEachEntry((name, multiField) -> {
            copyTargets.add(path + "." + name);
            addField(path + "." + name, multiField);
        });
    }

    private void narrowConverters(FieldSample field) throws IOException {
        ColumnConverter converter = convertersByPath.get(field.path());
        if (converter != null && !dateFormatsByPath.containsKey(field.path())) {
            List<String> texts = field.listTexts();
            converter = file.isCsv() ? converter.narrowTo(texts) : converter.narrowToJsonStrings(texts);
            convertersByPath.put(field.path(), converter);
            for (FieldSample.Value value : field.listPresentStrings()) {
                Optional<String> ambiguity = converter
                        .findAmbiguity(value.getText())
                        .or(() -> findCurrencyConflict(field.path(), value.json()));
                if (ambiguity.isPresent()) {
                    throw new IOException(file.getPath() + ": " + field.describePosition(value) + ambiguity.get());
                }
            }
        }
        for (FieldSample property : field.groupByProperty().values()) {
            narrowConverters(property);
        }
    }

    /** A currency symbol is dropped, so the first one in a field is the only one that it may have. */
    private Optional<String> findCurrencyConflict(String path, JsonNode value) {
        Matcher symbol = ValueFormats.CURRENCY_SYMBOL.matcher(value.isString() ? value.asString() : "");
        if (!symbol.find()
                || !Objects.requireNonNull(convertersByPath.get(path)).canRead(value)) {
            return Optional.empty();
        }
        String firstSymbol = currenciesByPath.computeIfAbsent(path, _ -> symbol.group());
        return firstSymbol.equals(symbol.group())
                ? Optional.empty()
                : Optional.of("[" + value.asString() + "] has another currency than the earlier values in ["
                        + firstSymbol + "]; give the currency its own field, or map this one as keyword");
    }

    /** Throws {@link IllegalArgumentException} if different rows may have {@code text} in place of their ids. */
    void checkId(String path, String text) {
        if (SPREADSHEET_EXPONENT.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "the id [" + text + "] is a rounded number; save the field [" + path + "] with all of its digits");
        }
        if (convertersByPath.containsKey(path)
                ? ColumnConverter.isMissingValue(text)
                : file.isCsv() && NULL_CELLS.contains(text)) {
            throw new IllegalArgumentException("the id field [" + path + "] has the missing value [" + text + "]");
        }
    }

    /** Drops the fraction of a value such as {@code 1.0} in an integer field. Other notations, such as {@code 12E3}, may be codes. */
    Optional<String> normalizeInteger(String path, JsonNode value) {
        Matcher matcher = ZERO_FRACTION.matcher(value.asString());
        return Optional.ofNullable(convertersByPath.get(path))
                .filter(converter -> converter.hasIntegerType() && matcher.matches())
                .map(_ -> matcher.group(1));
    }

    /** Modifies {@code source}. Throws {@link IllegalArgumentException} if a value does not fit its field. */
    void convertSource(ObjectNode source) {
        convertValue("", source);
    }

    private JsonNode convertValue(String path, JsonNode value) {
        ColumnConverter converter = convertersByPath.get(path);
        if (value instanceof ArrayNode array) {
            for (int index = 0; index < array.size(); index++) {
                array.set(index, convertValue(path, array.get(index)));
            }
        } else if (value instanceof ObjectNode object && objectPaths.contains(path)) {
            for (Map.Entry<String, JsonNode> property : object.properties()) {
                property.setValue(convertValue(FieldSample.joinPath(path, property.getKey()), property.getValue()));
            }
            if (file.isCsv()) {
                object.removeNulls();
            }
        } else if (converter != null) {
            return convertScalar(path, converter, value);
        } else if (copyTargetsByPath.containsKey(path)) {
            checkCopyTargets(path, value);
        } else if (!value.isNull()
                && !mappedPaths.contains(path)
                && reportedPaths.size() < MAX_REPORTED_FIELDS
                && reportedPaths.add(path)) {
            log.accept("field [" + path + "] is not in the mappings: it is stored, but cannot be searched");
        }
        return value;
    }

    /** A string field keeps its text, so the server must read that text as the options do in each field that receives a copy. */
    private void checkCopyTargets(String path, JsonNode value) {
        for (String target : copyTargetsByPath.getOrDefault(path, Set.of())) {
            ColumnConverter converter = convertersByPath.get(target);
            if (converter == null || !file.getOptions().hasFormatFor(converter.type())) {
                continue;
            }
            JsonNode converted = convertJsonValue(target, converter, value);
            if (!converted.equals(value)) {
                throw new IllegalArgumentException(
                        "field [" + path + "]: " + value + " means " + converted + ", but the " + converter.type()
                                + " field [" + target + "] would receive the unconverted text");
            }
        }
    }

    private JsonNode convertJsonValue(String path, ColumnConverter converter, JsonNode value) {
        MappedDateFormats dateFormats = dateFormatsByPath.get(path);
        return dateFormats == null ? converter.convertJsonValue(value) : dateFormats.convertValue(value, converter);
    }

    private JsonNode convertScalar(String path, ColumnConverter converter, JsonNode value) {
        if (value.isString() && ColumnConverter.isMissingValue(value.asString())) {
            return NullNode.getInstance();
        }
        try {
            Optional<String> conflict = findCurrencyConflict(path, value);
            if (conflict.isPresent()) {
                throw new IllegalArgumentException(conflict.get());
            }
            return file.isCsv() && !dateFormatsByPath.containsKey(path)
                    ? converter.convertCell(value.asString())
                    : convertJsonValue(path, converter, value);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("field [" + path + "]: " + e.getMessage(), e);
        }
    }
}
