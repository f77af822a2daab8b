package dev.tidemark.rig.load;

import dev.tidemark.core.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Proposes mappings from the first rows of a file. */
final class MappingProposal {
    /** A few bad cells must show as rejected rows, not turn a column of numbers into text. */
    private static final double MIN_MATCHING_RATIO = 0.6;

    private static final int MAX_KEYWORD_LENGTH = 256;
    /** Codes such as postal codes and long serial numbers, which a number would alter. */
    private static final Pattern DIGIT_CODE = Pattern.compile("0\\d+|\\d{19,}|\\+\\d{8,}");

    private static final Pattern SHORT_YEAR_DATE =
            Pattern.compile("\\d{1,2}([/.-])(\\d{2}|\\p{L}{3})\\1\\d{2}\\b.*|\\d{1,2}/\\d/\\d{2}\\b.*");
    private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d{2}-\\d{2}(T\\d{2}:\\d{2}.*)?");

    private final InputOptions options;
    private final boolean csv;

    /** In a CSV file every value is a string; in a JSON file a value has its own type. */
    MappingProposal(InputOptions options, boolean csv) {
        this.options = options;
        this.csv = csv;
    }

    /** Returns the mapping of an object field, or of the root, for the given objects. */
    ObjectNode proposeObject(List<? extends JsonNode> objects) {
        Map<String, List<JsonNode>> valuesByName = new LinkedHashMap<>();
        for (JsonNode object : objects) {
            for (Map.Entry<String, JsonNode> field : object.properties()) {
                collectValues(field.getValue(), valuesByName.computeIfAbsent(field.getKey(), _ -> new ArrayList<>()));
            }
        }
        ObjectNode mapping = Json.MAPPER.createObjectNode();
        ObjectNode properties = mapping.putObject("properties");
        valuesByName.forEach((name, values) -> {
            if (!values.isEmpty()) {
                properties.set(name, proposeField(values));
            }
        });
        return mapping;
    }

    private static void collectValues(JsonNode value, List<JsonNode> values) {
        if (value.isArray()) {
            value.forEach(element -> collectValues(element, values));
        } else if (!value.isNull()) {
            values.add(value);
        }
    }

    private ObjectNode proposeField(List<JsonNode> values) {
        ObjectNode mapping = Json.MAPPER.createObjectNode();
        if (values.stream()
                .allMatch(value -> value.size() == 2
                        && value.path("lat").isNumber()
                        && value.path("lon").isNumber())) {
            return mapping.put("type", "geo_point");
        }
        if (matchesMost(values, JsonNode::isObject)) {
            return proposeObject(values);
        }
        List<String> texts = values.stream()
                .filter(JsonNode::isString)
                .map(JsonNode::asString)
                .toList();
        String type = csv
                ? proposeCellType(texts.stream()
                        .filter(text -> !ColumnConverter.isMissingValue(text))
                        .toList())
                : proposeJsonType(values);
        if (!type.isEmpty()) {
            return mapping.put("type", type);
        }
        if (texts.stream().allMatch(text -> text.length() <= MAX_KEYWORD_LENGTH && text.indexOf(' ') < 0)) {
            return mapping.put("type", "keyword");
        }
        mapping.put("type", "text")
                .withObject("/fields/keyword")
                .put("type", "keyword")
                .put("ignore_above", MAX_KEYWORD_LENGTH);
        return mapping;
    }

    /** Returns an empty string for text. */
    private static String proposeJsonType(List<JsonNode> values) {
        if (matchesMost(values, JsonNode::isNumber)) {
            return values.stream().filter(JsonNode::isNumber).allMatch(value -> value.isInt() || value.isLong())
                    ? "long"
                    : "double";
        }
        if (matchesMost(values, JsonNode::isBoolean)) {
            return "boolean";
        }
        return matchesMost(
                        values,
                        value -> value.isString()
                                && ISO_DATE.matcher(value.asString()).matches())
                ? "date"
                : "";
    }

    /** Returns an empty string for text. */
    private String proposeCellType(List<String> cells) {
        ColumnConverter numbers = ColumnConverter.create("double", options).orElseThrow();
        if (matchesMost(cells, cell -> !numbers.listReadings(cell).isEmpty())) {
            if (cells.stream().anyMatch(DIGIT_CODE.asMatchPredicate())) {
                return "keyword";
            }
            ColumnConverter narrowed = numbers.narrowTo(cells);
            return cells.stream()
                            .flatMap(cell -> narrowed.listReadings(cell).stream())
                            .allMatch(value -> value.decimalValue().scale() == 0)
                    ? "long"
                    : "double";
        }
        if (matchesMost(cells, cell -> cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false"))) {
            return "boolean";
        }
        ColumnConverter dates = ColumnConverter.create("date", options).orElseThrow();
        return matchesMost(
                        cells,
                        cell -> !dates.listReadings(cell).isEmpty()
                                || SHORT_YEAR_DATE.matcher(cell).matches())
                ? "date"
                : "";
    }

    private static <T> boolean matchesMost(List<T> values, Predicate<T> predicate) {
        return !values.isEmpty() && values.stream().filter(predicate).count() >= MIN_MATCHING_RATIO * values.size();
    }
}
