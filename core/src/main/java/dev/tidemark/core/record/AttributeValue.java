package dev.tidemark.core.record;

import dev.tidemark.core.JsonStrings;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The new value of one field in an attribute update.
 *
 * @param fieldName the field's dotted path
 * @param valueIndex the literal's rank among the source's scalar values, from 0, which no attribute update changes
 * @param literal the value as UTF-8 JSON, with its quotes if it is a string; never {@code null}
 * @param keyDotMask bit N is set if dot N of {@code fieldName} is inside a key of the source, instead of between two
 */
public record AttributeValue(String fieldName, int valueIndex, byte[] literal, int keyDotMask) {
    public static final int MAX_LITERAL_BYTES = 64;

    public AttributeValue(String fieldName, int valueIndex, byte[] literal) {
        this(fieldName, valueIndex, literal, 0);
    }

    /** Returns the keys that lead to the value in the source, outermost first. */
    public List<String> listKeys() {
        List<String> keys = new ArrayList<>();
        String[] parts = fieldName.split("\\.", -1);
        for (int i = 0; i < parts.length; i++) {
            boolean continuesKey = i > 0 && (keyDotMask & (1 << (i - 1))) != 0;
            keys.add(continuesKey ? keys.removeLast() + "." + parts[i] : parts[i]);
        }
        return keys;
    }

    public boolean isQuoted() {
        return literal[0] == '"';
    }

    /** Returns the literal without the quotes and escapes of a string. */
    public String decodeText() {
        return isQuoted()
                ? JsonStrings.decodeString(literal, 0, literal.length)
                : new String(literal, StandardCharsets.UTF_8);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AttributeValue value
                && fieldName.equals(value.fieldName)
                && valueIndex == value.valueIndex
                && Arrays.equals(literal, value.literal);
    }

    @Override
    public int hashCode() {
        return Objects.hash(fieldName, valueIndex, Arrays.hashCode(literal));
    }

    @Override
    public String toString() {
        return fieldName + "[" + valueIndex + "]=" + new String(literal, StandardCharsets.UTF_8);
    }
}
