package dev.tidemark.tools.load;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The values that one field has in the first rows of a file, with arrays flattened and nulls left out. */
record FieldSample(String path, List<Value> values) {
    record Value(long lineNumber, JsonNode json) {
        String getText() {
            return json.asString();
        }
    }

    static FieldSample createRoot(List<Row.Parsed> rows) {
        return new FieldSample(
                "",
                rows.stream()
                        .map(row -> new Value(row.lineNumber(), row.fields()))
                        .toList());
    }

    static String joinPath(String parentPath, String name) {
        return parentPath.isEmpty() ? name : parentPath + "." + name;
    }

    static boolean hasEmptySegment(String path) {
        return Stream.of(path.split("\\.", -1)).anyMatch(String::isBlank);
    }

    /** Returns the samples of the properties of this field's objects, by property name. */
    Map<String, FieldSample> groupByProperty() {
        Map<String, FieldSample> samples = new LinkedHashMap<>();
        for (Value value : values) {
            for (Map.Entry<String, JsonNode> property : value.json().properties()) {
                samples.computeIfAbsent(
                                property.getKey(), name -> new FieldSample(joinPath(path, name), new ArrayList<>()))
                        .addValues(value.lineNumber(), property.getValue());
            }
        }
        return samples;
    }

    private void addValues(long lineNumber, JsonNode json) {
        if (json.isArray()) {
            json.forEach(element -> addValues(lineNumber, element));
        } else if (!json.isNull()) {
            values.add(new Value(lineNumber, json));
        }
    }

    /** Returns the values other than placeholders such as {@code N/A}. */
    List<Value> listPresentValues() {
        return values.stream()
                .filter(value -> !value.json().isString() || !ColumnConverter.isMissingValue(value.getText()))
                .toList();
    }

    List<Value> listPresentStrings() {
        return listPresentValues().stream()
                .filter(value -> value.json().isString())
                .toList();
    }

    List<String> listTexts() {
        return listPresentStrings().stream().map(Value::getText).toList();
    }

    String describePosition(Value value) {
        return "line " + value.lineNumber() + ": field [" + path + "]: ";
    }
}
