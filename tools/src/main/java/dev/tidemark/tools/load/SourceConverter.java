package dev.tidemark.tools.load;

import dev.tidemark.mapping.FieldType;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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

    private final InputFile file;
    private final Consumer<String> log;
    private final Map<String, ColumnConverter> convertersByPath = new HashMap<>();
    private final Map<String, String> currenciesByPath = new HashMap<>();
    private final Set<String> objectPaths = new HashSet<>(Set.of(""));
    private final List<CopyChecks> copyChecks;

    /** The fields whose CSV columns the server accepts only inside an object. Inner ones come first. */
    private final Set<String> groupedPaths = new TreeSet<>(Comparator.reverseOrder());

    private final Map<String, MappedDateFormats> dateFormatsByPath = new HashMap<>();
    private final Set<String> mappedPaths = new HashSet<>();
    private final Set<String> reportedPaths = new HashSet<>();

    /** Fails if the first rows leave the format of a field ambiguous. */
    SourceConverter(InputFile file, List<JsonNode> mappings, Consumer<String> log) throws IOException {
        this.file = file;
        this.log = log;
        mappings.forEach(root -> addProperties("", root));
        copyChecks = mappings.stream()
                .filter(JsonNode::isObject)
                .map(root -> new CopyChecks(file, root))
                .toList();
        narrowConverters(FieldSample.createRoot(file.getSample()));
    }

    private void addProperties(String parentPath, JsonNode parentMapping) {
        parentMapping.path("properties").forEachEntry((name, mapping) -> {
            String path = FieldSample.joinPath(parentPath, name);
            boolean isFirstMapping = mappedPaths.add(path);
            for (int dotIndex = path.indexOf('.'); dotIndex >= 0; dotIndex = path.indexOf('.', dotIndex + 1)) {
                objectPaths.add(path.substring(0, dotIndex));
            }
            addField(path, mapping, isFirstMapping);
            addProperties(path, mapping);
        });
    }

    private void addField(String path, JsonNode mapping, boolean isFirstMapping) {
        String typeName = mapping.path("type").asString("");
        if (file.isCsv() && (typeName.equals("nested") || typeName.equals("geo_point"))) {
            groupedPaths.add(path);
        }
        // An object has no field type, and the inside of a nested field may have one that is not indexed.
        FieldType type = FieldType.findType(typeName).orElse(null);
        if (type == FieldType.KEYWORD || type == FieldType.TEXT) {
            // Either generation of a rebuild may be the one that remains, so the source keeps the text for both.
            convertersByPath.remove(path);
        } else if (type != null && isFirstMapping) {
            addConverter(path, type, mapping);
        }
        if (type == FieldType.GEO_POINT && file.isCsv()) {
            addConverter(path + ".lat", FieldType.DOUBLE, mapping);
            addConverter(path + ".lon", FieldType.DOUBLE, mapping);
        }
        if (type == FieldType.DATE && (isFirstMapping || dateFormatsByPath.containsKey(path))) {
            dateFormatsByPath
                    .computeIfAbsent(path, _ -> new MappedDateFormats(file.getOptions()))
                    .addFormat(mapping.path("format").asString(MappedDateFormats.DEFAULT_FORMAT));
        }
    }

    private void addConverter(String path, FieldType type, JsonNode mapping) {
        ColumnConverter.create(type, mapping.path("scaling_factor").asDouble(0), file.getOptions())
                .ifPresent(converter -> convertersByPath.putIfAbsent(path, converter));
    }

    private boolean hasCustomDateFormat(String path) {
        MappedDateFormats dateFormats = dateFormatsByPath.get(path);
        return dateFormats != null && !dateFormats.isDefault();
    }

    private void narrowConverters(FieldSample field) throws IOException {
        ColumnConverter converter = convertersByPath.get(field.path());
        if (converter != null && !hasCustomDateFormat(field.path())) {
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

    IdCheck createIdCheck(String path) {
        return new IdCheck(path, !convertersByPath.containsKey(path));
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
        groupedPaths.forEach(path -> groupColumns(source, path));
    }

    private static void groupColumns(ObjectNode row, String path) {
        for (String name : List.copyOf(row.propertyNames())) {
            if (name.startsWith(path + ".")) {
                if (row.has(path) && !row.get(path).isObject()) {
                    throw new IllegalArgumentException(
                            "the columns [" + path + "] and [" + name + "] both have a value");
                }
                row.withObjectProperty(path).set(name.substring(path.length() + 1), row.remove(name));
            }
        }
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
        } else {
            JsonNode converted = converter == null ? value : convertScalar(path, converter, value);
            copyChecks.forEach(checks -> checks.checkValue(path, converted, converter != null));
            if (converter == null
                    && !value.isNull()
                    && !mappedPaths.contains(path)
                    && reportedPaths.size() < MAX_REPORTED_FIELDS
                    && reportedPaths.add(path)) {
                log.accept("field [" + path + "] is not in the mappings: it is stored, but cannot be searched");
            }
            return converted;
        }
        return value;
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
            MappedDateFormats dateFormats = dateFormatsByPath.get(path);
            JsonNode converted;
            if (dateFormats != null && !dateFormats.isDefault()) {
                converted = dateFormats.convertValue(value, converter);
            } else {
                converted = file.isCsv() ? converter.convertCell(value.asString()) : converter.convertJsonValue(value);
            }
            if (dateFormats != null && converted.equals(value)) {
                dateFormats.checkEpochNumber(value);
            }
            return converted;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("field [" + path + "]: " + e.getMessage(), e);
        }
    }
}
