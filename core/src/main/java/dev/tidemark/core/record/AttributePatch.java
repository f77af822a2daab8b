package dev.tidemark.core.record;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replacements of scalar literals in a source. See journal/shard-storage.md.
 *
 * @param values in ascending order of {@link AttributeValue#valueIndex}
 */
public record AttributePatch(List<AttributeValue> values) {
    public static final int MAX_FIELD_COUNT = 16;
    public static final AttributePatch EMPTY = new AttributePatch(List.of());

    /** Bounds the size of a patch, which every later update of its document repeats. */
    static final int MAX_FIELD_NAME_LENGTH = 128;

    public AttributePatch {
        values = List.copyOf(values);
        for (int i = 1; i < values.size(); i++) {
            if (values.get(i - 1).valueIndex() >= values.get(i).valueIndex()) {
                throw new IllegalArgumentException("valueIndex must ascend, got " + values);
            }
        }
    }

    /**
     * Returns the patch that turns {@code oldSource} into {@code newSource} byte for byte, or null if there is none. Both are
     * well-formed JSON objects without duplicate keys. They may differ only in up to {@link #MAX_FIELD_COUNT} short literals,
     * each of which is its field's only value, is outside any array, and is null in neither source.
     */
    public static @Nullable AttributePatch derivePatch(byte[] oldSource, byte[] newSource) {
        List<AttributeValue> values = new ArrayList<>();
        ScalarScanner scanner = new ScalarScanner(oldSource, 0, oldSource.length);
        int oldOffset = 0;
        int newOffset = 0;
        while (true) {
            int equalLength =
                    Arrays.mismatch(oldSource, oldOffset, oldSource.length, newSource, newOffset, newSource.length);
            if (equalLength < 0) {
                return hasRepeatedPath(oldSource, values) ? null : new AttributePatch(values);
            }
            // A number that gains a digit differs at the offset after its end.
            do {
                if (!scanner.advanceValue() || scanner.getValueStart() > oldOffset + equalLength) {
                    return null;
                }
            } while (scanner.getValueEnd() < oldOffset + equalLength);
            int oldStart = scanner.getValueStart();
            int newStart = newOffset + oldStart - oldOffset;
            if (!isReplaceable(oldSource, oldStart) || !isReplaceable(newSource, newStart) || scanner.isInArray()) {
                return null;
            }
            oldOffset = scanner.getValueEnd();
            newOffset = ScalarScanner.findScalarEnd(newSource, newStart);
            String fieldName = scanner.findPath();
            if (fieldName == null) {
                return null;
            }
            int keyDotMask = fieldName.indexOf('.') < 0 ? 0 : scanner.computeKeyDotMask();
            if (values.size() == MAX_FIELD_COUNT || keyDotMask < 0) {
                return null;
            }
            values.add(new AttributeValue(
                    fieldName,
                    scanner.getValueIndex(),
                    Arrays.copyOfRange(newSource, newStart, newOffset),
                    keyDotMask));
        }
    }

    private static boolean isReplaceable(byte[] source, int offset) {
        return ScalarScanner.isScalarStart(source[offset])
                && source[offset] != 'n'
                && ScalarScanner.findScalarEnd(source, offset) - offset <= AttributeValue.MAX_LITERAL_BYTES;
    }

    /** Only a dotted path can have two spellings, as in {@code {"a": {"b": 1}, "a.b": 2}}. */
    private static boolean hasRepeatedPath(byte[] source, List<AttributeValue> values) {
        if (values.stream().allMatch(value -> value.fieldName().indexOf('.') < 0)) {
            return false;
        }
        ScalarScanner scanner = new ScalarScanner(source, 0, source.length);
        while (scanner.advanceValue()) {
            String path = scanner.findPath();
            for (AttributeValue value : values) {
                if (value.valueIndex() != scanner.getValueIndex()
                        && value.fieldName().equals(path)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the patch that has the effect of this one followed by {@code laterPatch}. It may exceed {@link #MAX_FIELD_COUNT}. */
    public AttributePatch mergePatch(AttributePatch laterPatch) {
        List<AttributeValue> merged = new ArrayList<>(values);
        for (AttributeValue later : laterPatch.values) {
            merged.removeIf(value -> value.valueIndex() == later.valueIndex());
            merged.add(later);
        }
        merged.sort(Comparator.comparingInt(AttributeValue::valueIndex));
        return new AttributePatch(merged);
    }

    /** Returns {@code source} itself if this patch is empty. */
    public byte[] applyTo(byte[] source) {
        return values.isEmpty() ? source : applyTo(source, 0, source.length);
    }

    /** Returns a patched copy of the {@code length} bytes of {@code source} from {@code offset} on. */
    public byte[] applyTo(byte[] source, int offset, int length) {
        ScalarScanner scanner = new ScalarScanner(source, offset, length);
        int[] starts = new int[values.size()];
        int[] ends = new int[values.size()];
        int patchedLength = length;
        for (int i = 0; i < starts.length; i++) {
            AttributeValue value = values.get(i);
            while (scanner.getValueIndex() < value.valueIndex()) {
                if (!scanner.advanceValue()) {
                    throw new IllegalArgumentException("cannot apply " + value + " to a source with "
                            + (scanner.getValueIndex() + 1) + " scalar values");
                }
            }
            starts[i] = scanner.getValueStart();
            ends[i] = scanner.getValueEnd();
            patchedLength += value.literal().length - (ends[i] - starts[i]);
        }
        byte[] patched = new byte[patchedLength];
        ByteBuffer output = ByteBuffer.wrap(patched);
        int copiedEnd = offset;
        for (int i = 0; i < starts.length; i++) {
            output.put(source, copiedEnd, starts[i] - copiedEnd)
                    .put(values.get(i).literal());
            copiedEnd = ends[i];
        }
        output.put(source, copiedEnd, offset + length - copiedEnd);
        return patched;
    }

    /** Returns the total length of the field names and literals. */
    public int computeByteCount() {
        int byteCount = 0;
        for (AttributeValue value : values) {
            byteCount += value.fieldName().length() + value.literal().length;
        }
        return byteCount;
    }
}
