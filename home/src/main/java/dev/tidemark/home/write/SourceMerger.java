package dev.tidemark.home.write;

import dev.tidemark.core.Json;
import dev.tidemark.home.write.JsonMembers.Member;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.util.ByteArrayBuilder;

/**
 * Merges a partial document into a source, as OpenSearch does: objects merge recursively, any other value replaces
 * the old one, and new fields go last. It copies bytes, so every value keeps its spelling.
 */
final class SourceMerger {
    /**
     * The merged source.
     *
     * @param changed whether any value differs from the old source's
     * @param nested whether an object of the patch was merged into one of the source, instead of replacing a value
     */
    record Merged(byte[] source, boolean changed, boolean nested) {}

    private final ByteArrayBuilder output;
    private boolean nested;
    private boolean changed;

    private SourceMerger(int capacity) {
        output = new ByteArrayBuilder(capacity);
    }

    /** Both arguments must be well-formed JSON objects without duplicate keys. */
    static Merged mergeSource(byte[] source, byte[] patch) {
        SourceMerger merger = new SourceMerger(source.length + patch.length);
        merger.mergeObject(source, 0, patch, 0);
        return new Merged(merger.output.toByteArray(), merger.changed, merger.nested);
    }

    private void mergeObject(byte[] source, int sourceOffset, byte[] patch, int patchOffset) {
        Map<String, Member> patchMembers = new LinkedHashMap<>();
        JsonMembers.splitObject(patch, patchOffset).forEach(member -> patchMembers.put(member.name(), member));
        output.write('{');
        int emptySize = output.size();
        for (Member member : JsonMembers.splitObject(source, sourceOffset)) {
            writeName(member, emptySize);
            Member replacement = patchMembers.remove(member.name());
            if (replacement == null) {
                writeValue(member);
            } else if (member.isObject() && replacement.isObject()) {
                nested = true;
                mergeObject(source, member.valueStart(), patch, replacement.valueStart());
            } else {
                changed = changed || !haveEqualValues(member, replacement);
                writeValue(replacement);
            }
        }
        for (Member addition : patchMembers.values()) {
            changed = true;
            writeName(addition, emptySize);
            writeValue(addition);
        }
        output.write('}');
    }

    private void writeName(Member member, int emptySize) {
        if (output.size() > emptySize) {
            output.write(',');
        }
        output.write(member.json(), member.start(), member.valueStart() - member.start());
    }

    private void writeValue(Member member) {
        output.write(member.json(), member.valueStart(), member.end() - member.valueStart());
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
