package dev.tidemark.home.write;

import dev.tidemark.core.Json;
import dev.tidemark.home.write.JsonMembers.Member;
import java.util.Arrays;
import java.util.Map;
import tools.jackson.core.util.ByteArrayBuilder;

/**
 * Merges a partial document into a source: objects merge recursively, a complete geo point and any value but an object
 * replace the old one, and new fields go last. It copies bytes, so every value keeps its notation. It matches literal keys, and
 * leaves the other spellings of a path to {@link DottedPathResolver}.
 */
final class SourceMerger {
    /**
     * The merged source.
     *
     * @param changed whether any value differs from the old source's
     * @param nested whether a top-level member may differ from both that of the source and that of the patch
     */
    record Merged(byte[] source, boolean changed, boolean nested) {}

    private final ByteArrayBuilder output;
    private boolean nested;
    private boolean changed;

    /** Two spellings of a path first differ in a pair of merged objects, where one of them has a dotted key. */
    private boolean hasDottedKey;

    private SourceMerger(int capacity) {
        output = new ByteArrayBuilder(capacity);
    }

    /** {@code source} and {@code patch} must be well-formed JSON objects without duplicate keys. */
    static Merged mergeSource(byte[] source, byte[] patch, MappedPath rootPath) {
        SourceMerger merger = new SourceMerger(source.length + patch.length);
        merger.mergeObject(source, 0, patch, 0, rootPath);
        byte[] merged = merger.output.toByteArray();
        byte[] resolved =
                merger.hasDottedKey ? DottedPathResolver.resolvePaths(merged, source, patch, rootPath) : merged;
        if (Arrays.equals(resolved, merged)) {
            return new Merged(merged, merger.changed, merger.nested);
        }
        return new Merged(
                resolved, !haveEqualValues(JsonMembers.wrapRoot(source), JsonMembers.wrapRoot(resolved)), true);
    }

    private void mergeObject(byte[] source, int sourceOffset, byte[] patch, int patchOffset, MappedPath path) {
        Map<String, Member> patchMembers = JsonMembers.indexObject(patch, patchOffset);
        output.write('{');
        int emptySize = output.size();
        for (Member member : JsonMembers.splitObject(source, sourceOffset)) {
            writeName(member, emptySize);
            Member replacement = patchMembers.remove(member.name());
            if (replacement == null) {
                member.writeValue(output);
            } else {
                mergeValue(member, replacement, path);
            }
        }
        for (Member addition : patchMembers.values()) {
            changed = true;
            writeName(addition, emptySize);
            addition.writeValue(output);
        }
        output.write('}');
    }

    private void mergeValue(Member member, Member replacement, MappedPath parentPath) {
        if (replacement.isObject()) {
            MappedPath path = parentPath.resolveChild(member.name());
            if (!GeoPointPatch.isCompletePoint(path, replacement)) {
                GeoPointPatch.checkPartialPoint(path, member, replacement);
                if (member.isObject()) {
                    nested = true;
                    mergeObject(member.json(), member.valueStart(), replacement.json(), replacement.valueStart(), path);
                    return;
                }
            }
        }
        changed = changed || !haveEqualValues(member, replacement);
        replacement.writeValue(output);
    }

    private void writeName(Member member, int emptySize) {
        hasDottedKey |= member.name().indexOf('.') >= 0;
        member.writeName(output, emptySize);
    }

    private static boolean haveEqualValues(Member first, Member second) {
        byte[] firstValue = first.copyValue();
        byte[] secondValue = second.copyValue();
        return Arrays.equals(firstValue, secondValue)
                || (!(isNaturalNumber(firstValue) && isNaturalNumber(secondValue))
                        && Json.MAPPER.readTree(firstValue).equals(Json.MAPPER.readTree(secondValue)));
    }

    /** JSON has one spelling in digits alone for each such number. */
    private static boolean isNaturalNumber(byte[] value) {
        for (byte digit : value) {
            if (digit < '0' || digit > '9') {
                return false;
            }
        }
        return true;
    }
}
