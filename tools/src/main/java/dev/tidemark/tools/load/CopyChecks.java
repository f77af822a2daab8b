package dev.tidemark.tools.load;

import dev.tidemark.mapping.DynamicTemplates;
import dev.tidemark.mapping.FieldType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Checks a value against every field of one generation that indexes it: the field of its path, the targets of {@code copy_to} and of
 * templates, and their sub-fields. The source has one value for all of them, so it cannot be converted for each. Not thread-safe.
 */
final class CopyChecks {
    private record Field(
            String path, JsonNode mapping, @Nullable ColumnConverter converter, MappedDateFormats formats) {}

    private final InputFile file;
    private final DynamicTemplates templates;
    private final Map<String, Field> fieldsByPath = new HashMap<>();
    private final Map<String, List<String>> sampleTextsByPath = new HashMap<>();
    private final Map<List<String>, ColumnConverter> convertersBySourceAndTarget = new HashMap<>();

    CopyChecks(InputFile file, JsonNode mappings) {
        this.file = file;
        templates = DynamicTemplates.parseWithoutFields(mappings);
        addFields("", mappings.path("properties"));
        addSamples(FieldSample.createRoot(file.getSample()));
    }

    private void addFields(String parentPath, JsonNode mappingsByName) {
        mappingsByName.forEachEntry((name, mapping) -> {
            String path = FieldSample.joinPath(parentPath, name);
            ColumnConverter converter = FieldType.findType(mapping.path("type").asString(""))
                    .flatMap(type -> ColumnConverter.create(
                            type, mapping.path("scaling_factor").asDouble(0), file.getOptions()))
                    .orElse(null);
            MappedDateFormats formats = new MappedDateFormats(file.getOptions());
            formats.addFormat(mapping.path("format").asString(MappedDateFormats.DEFAULT_FORMAT));
            fieldsByPath.put(path, new Field(path, mapping, converter, formats));
            addFields(path, mapping.path("properties"));
            addFields(path, mapping.path("fields"));
        });
    }

    private void addSamples(FieldSample field) {
        sampleTextsByPath.put(field.path(), field.listTexts());
        field.groupByProperty().values().forEach(this::addSamples);
    }

    /**
     * Throws {@link IllegalArgumentException} if a field would round or misread {@code value}, which is sent at {@code path}.
     *
     * @param isConverted whether {@code value} is already in the notation of the server
     */
    void checkValue(String path, JsonNode value, boolean isConverted) {
        if (!value.isString() && !value.isNumber()) {
            return;
        }
        for (Field field : listReceivers(path, value)) {
            if (field.converter() == null) {
                continue;
            }
            try {
                if (!isConverted) {
                    checkText(path, value, field, field.converter());
                }
                field.converter().checkServerNumber(value);
                if (field.converter().type().equals("date")
                        && !(isConverted && field.path().equals(path))) {
                    field.formats().checkEpochNumber(value);
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(
                        "field [" + path + "]: the " + field.converter().type() + " field [" + field.path()
                                + "] would receive " + value + ": " + e.getMessage(),
                        e);
            }
        }
    }

    private List<Field> listReceivers(String path, JsonNode value) {
        Field field = fieldsByPath.get(path);
        List<String> paths = new ArrayList<>();
        if (field == null) {
            paths.addAll(templates.listTargetNames(path, value.asToken(), value.asString()));
        } else {
            paths.add(path);
            JsonNode copyTo = field.mapping().path("copy_to");
            (copyTo.isString() ? List.of(copyTo) : copyTo).forEach(target -> paths.add(target.asString("")));
        }
        return paths.stream()
                .map(fieldsByPath::get)
                .filter(Objects::nonNull)
                .flatMap(target -> Stream.concat(
                        Stream.of(target),
                        target.mapping().path("fields").propertyNames().stream()
                                .map(name -> Objects.requireNonNull(fieldsByPath.get(target.path() + "." + name)))))
                .toList();
    }

    /** The server must read unconverted text as an option says, or else, if it takes it for a number, as its column does. */
    private void checkText(String path, JsonNode value, Field field, ColumnConverter converter) {
        JsonNode converted = value;
        if (file.getOptions().hasFormatFor(converter.type())) {
            converted = field.formats().isDefault()
                    ? converter.convertJsonValue(value)
                    : field.formats().convertValue(value, converter);
        } else if (converter.hasNumberType() && ColumnConverter.isPlainNumber(value.asString())) {
            List<String> texts = sampleTextsByPath.getOrDefault(path, List.of());
            converted = convertersBySourceAndTarget
                    .computeIfAbsent(
                            List.of(path, field.path()),
                            _ -> file.isCsv() ? converter.narrowTo(texts) : converter.narrowToJsonStrings(texts))
                    .convertJsonValue(value);
        }
        if (!converted.equals(value)) {
            throw new IllegalArgumentException("the text means " + converted + ", but is not converted");
        }
    }
}
