package dev.tidemark.core.record;

import dev.tidemark.core.JsonStrings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over the scalar values of a well-formed JSON object, in the order of their bytes. */
final class ScalarScanner {
    private static final int ARRAY = -1;

    private final byte[] json;
    private final int endOffset;

    /** For each open object, the offset of its current key. {@link #ARRAY} for an open array. */
    private int[] keyOffsets = new int[4];

    /** For the first {@link #knownPathCount} of {@link #keyOffsets}, the result of {@link #findPath} at that level. */
    private final List<@Nullable String> paths = new ArrayList<>();

    private int knownPathCount;
    private int depth;
    private int valueIndex = -1;
    private int valueStart;
    private int valueEnd;

    ScalarScanner(byte[] json, int offset, int length) {
        this.json = json;
        endOffset = offset + length;
        valueStart = offset;
        valueEnd = offset;
    }

    /** Advances to the next scalar value. Returns false, and must not be called again, if there is none. */
    boolean advanceValue() {
        int position = valueEnd;
        boolean expectsKey = false;
        while (position < endOffset) {
            byte token = json[position];
            if (isScalarStart(token)) {
                int scalarEnd = findScalarEnd(json, position);
                if (!expectsKey) {
                    valueIndex++;
                    valueStart = position;
                    valueEnd = scalarEnd;
                    return true;
                }
                keyOffsets[depth - 1] = position;
                knownPathCount = Math.min(knownPathCount, depth - 1);
                expectsKey = false;
                position = scalarEnd;
                continue;
            }
            switch (token) {
                case '{', '[' -> {
                    if (depth == keyOffsets.length) {
                        keyOffsets = Arrays.copyOf(keyOffsets, 2 * depth);
                    }
                    expectsKey = token == '{';
                    keyOffsets[depth++] = expectsKey ? position : ARRAY;
                }
                case '}', ']' -> knownPathCount = Math.min(knownPathCount, --depth);
                case ',' -> expectsKey = keyOffsets[depth - 1] != ARRAY;
                default -> {}
            }
            position++;
        }
        return false;
    }

    int getValueIndex() {
        return valueIndex;
    }

    int getValueStart() {
        return valueStart;
    }

    int getValueEnd() {
        return valueEnd;
    }

    boolean isInArray() {
        for (int level = 0; level < depth; level++) {
            if (keyOffsets[level] == ARRAY) {
                return true;
            }
        }
        return false;
    }

    /** Returns the dotted path of the current value, or null if it exceeds {@link AttributePatch#MAX_FIELD_NAME_LENGTH}. Decodes each key once. */
    @Nullable
    String findPath() {
        paths.subList(knownPathCount, paths.size()).clear();
        for (; knownPathCount < depth; knownPathCount++) {
            String path = knownPathCount == 0 ? decodeKey(keyOffsets[0]) : paths.getLast();
            if (knownPathCount > 0 && path != null && keyOffsets[knownPathCount] != ARRAY) {
                path = path + "." + decodeKey(keyOffsets[knownPathCount]);
            }
            paths.add(path == null || path.length() > AttributePatch.MAX_FIELD_NAME_LENGTH ? null : path);
        }
        return paths.get(depth - 1);
    }

    /** Returns the {@link AttributeValue#keyDotMask} of the current value, which is outside any array, or -1 if its path has over 31 dots. */
    int computeKeyDotMask() {
        int mask = 0;
        int dotCount = 0;
        for (int level = 0; level < depth; level++) {
            dotCount += level == 0 ? 0 : 1;
            String key = decodeKey(keyOffsets[level]);
            for (int offset = key.indexOf('.'); offset >= 0; offset = key.indexOf('.', offset + 1)) {
                mask |= 1 << dotCount++;
            }
        }
        return dotCount < Integer.SIZE ? mask : -1;
    }

    private String decodeKey(int offset) {
        return JsonStrings.decodeString(json, offset, JsonStrings.skipString(json, offset));
    }

    /** Returns whether {@code token}, outside a string, is neither white space nor a structural character. */
    static boolean isScalarStart(byte token) {
        return switch (token) {
            case '{', '}', '[', ']', ',', ':', ' ', '\t', '\r', '\n' -> false;
            default -> true;
        };
    }

    /** Returns the offset after the key or scalar value that starts at {@code offset}. */
    static int findScalarEnd(byte[] json, int offset) {
        if (json[offset] == '"') {
            return JsonStrings.skipString(json, offset);
        }
        int position = offset + 1;
        while (isScalarStart(json[position])) {
            position++;
        }
        return position;
    }
}
