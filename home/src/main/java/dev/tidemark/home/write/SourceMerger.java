package dev.tidemark.home.write;

import dev.tidemark.core.Json;
import dev.tidemark.home.write.JsonMembers.Member;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Merges a partial document into a source, as OpenSearch does: objects merge recursively, any other value replaces
 * the old one, and new fields go last. It copies bytes, so every value keeps its spelling.
 */
final class SourceMerger {
    /** The merged source, and whether any value in it differs from the old source's. */
    record Merged(byte[] source, boolean changed) {}

    private final ByteArrayOutputStream output;
    private boolean changed;

    private SourceMerger(int capacity) {
        output = new ByteArrayOutputStream(capacity);
    }

    /** Both arguments must be well-formed JSON objects without duplicate keys. */
    static Merged mergeSource(byte[] source, byte[] patch) {
        SourceMerger merger = new SourceMerger(source.length + patch.length);
        merger.mergeObject(source, 0, patch, 0);
        return new Merged(merger.output.toByteArray(), merger.changed);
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
        return Json.MAPPER.readTree(first.copyValue()).equals(Json.MAPPER.readTree(second.copyValue()));
    }
}
