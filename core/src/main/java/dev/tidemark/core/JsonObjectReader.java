package dev.tidemark.core;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads the parameters of one JSON object of a request, and rejects those that were not read. As in OpenSearch, a
 * number or a boolean may be given as a string. Every failure has status 400. Not thread-safe.
 */
public final class JsonObjectReader {
    private static final int MAX_SHORT_STRING_LENGTH = 4096;

    private final JsonNode object;
    private final String name;
    private final String errorType;
    private final Set<String> readKeys = new HashSet<>();

    /** Creates a reader whose errors have {@code errorType} and refer to the object as {@code name}. */
    public JsonObjectReader(JsonNode object, String name, String errorType) {
        this.object = object;
        this.name = name;
        this.errorType = errorType;
        if (!object.isObject()) {
            throw createError("must be an object");
        }
    }

    public ApiException createError(String problem) {
        return new ApiException(400, errorType, "[" + name + "] " + problem);
    }

    /** Returns the value of {@code key}, or null if it is absent or JSON null. */
    public @Nullable JsonNode findNode(String key) {
        JsonNode value = object.get(key);
        if (value == null) {
            return null;
        }
        readKeys.add(key);
        return value.isNull() ? null : value;
    }

    public JsonNode getNode(String key) {
        JsonNode value = findNode(key);
        if (value == null) {
            throw createError("requires [" + key + "]");
        }
        return value;
    }

    public @Nullable String findString(String key) {
        JsonNode value = findNode(key);
        return value == null ? null : toScalar(key, value);
    }

    /** Returns a value that is short in any real request, and whose parsing takes memory out of proportion to its length. */
    public @Nullable String findShortString(String key) {
        String value = findString(key);
        if (value != null && value.length() > MAX_SHORT_STRING_LENGTH) {
            throw createError("parameter [" + key + "] has more than " + MAX_SHORT_STRING_LENGTH + " characters");
        }
        return value;
    }

    public String getString(String key) {
        return toScalar(key, getNode(key));
    }

    public String getString(String key, String defaultValue) {
        String value = findString(key);
        return value == null ? defaultValue : value;
    }

    /** Returns the value of {@code key} in lower case. The first of {@code choices} is the default. */
    public String getChoice(String key, String... choices) {
        String value = getString(key, choices[0]).toLowerCase(Locale.ROOT);
        if (!List.of(choices).contains(value)) {
            throw createInvalidValueError(key, "one of " + List.of(choices), value);
        }
        return value;
    }

    public boolean getBoolean(String key, boolean defaultValue) {
        String value = findString(key);
        if (value != null && !value.equals("true") && !value.equals("false")) {
            throw createInvalidValueError(key, "true or false", value);
        }
        return value == null ? defaultValue : value.equals("true");
    }

    public double getDouble(String key, double defaultValue) {
        String value = findString(key);
        try {
            double number = value == null ? defaultValue : Double.parseDouble(value);
            if (value == null || Double.isFinite(number)) {
                return number;
            }
        } catch (NumberFormatException e) {
            throw createInvalidValueError(key, "a number", value);
        }
        throw createInvalidValueError(key, "a finite number", value);
    }

    public int getInt(String key, int defaultValue, int minimum, int maximum) {
        double value = getDouble(key, defaultValue);
        if (value < minimum || value > maximum) {
            throw createInvalidValueError(key, "between " + minimum + " and " + maximum, findString(key));
        }
        return (int) value;
    }

    /** Returns the elements of an array, a single value as one element, or nothing if {@code key} is absent. */
    public List<JsonNode> listNodes(String key) {
        JsonNode value = findNode(key);
        return value == null ? List.of() : value.isArray() ? List.copyOf(value.values()) : List.of(value);
    }

    public List<String> listStrings(String key) {
        List<String> strings = new ArrayList<>();
        listNodes(key).forEach(element -> strings.add(toScalar(key, element)));
        return strings;
    }

    /** Refuses ids at {@code key} that were parsed as floating-point numbers, which turns {@code 1.10} into {@code 1.1}. */
    public void rejectFractionalIds(String key) {
        if (listNodes(key).stream().anyMatch(JsonNode::isFloatingPointNumber)) {
            throw createError(
                    "parameter [" + key + "] has a number with a fraction or an exponent; send such an id as a string");
        }
    }

    /** Returns the properties of the object at {@code key}, or nothing if it is absent. */
    public Set<Map.Entry<String, JsonNode>> listProperties(String key) {
        JsonNode value = findNode(key);
        if (value != null && !value.isObject()) {
            throw createError("parameter [" + key + "] must be an object");
        }
        return value == null ? Set.of() : value.properties();
    }

    public List<String> listUnreadKeys() {
        List<String> keys = new ArrayList<>(object.propertyNames());
        keys.removeIf(readKeys::contains);
        return keys;
    }

    /** Returns the one key that was not read, which is the caller's {@code meaning}, such as a field name. */
    public String getOnlyUnreadKey(String meaning) {
        List<String> keys = listUnreadKeys();
        if (keys.size() != 1) {
            throw createError("needs one " + meaning + " and supports no other key, got " + keys);
        }
        return keys.getFirst();
    }

    public void rejectUnreadKeys() {
        if (readKeys.size() < object.size()) {
            throw createError("does not support " + listUnreadKeys());
        }
    }

    private String toScalar(String key, JsonNode value) {
        if (value.isContainer() || value.isNull()) {
            throw createError("parameter [" + key + "] must be a string, a number or a boolean");
        }
        return value.asString();
    }

    private ApiException createInvalidValueError(String key, String expected, @Nullable String value) {
        return ApiException.illegalArgument(
                "[" + name + "] parameter [" + key + "] must be " + expected + ", got [" + value + "]");
    }
}
