package dev.tidemark.home.write;

import dev.tidemark.home.write.JsonMembers.Member;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.core.util.ByteArrayBuilder;

/**
 * Merges a partial document into a source: objects merge recursively, a complete geo point and any value but an object
 * replace the old one, and new fields go last. It copies bytes, so notations and white space stay. It matches literal keys, and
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

    /**
     * {@code source} and {@code patch} must be well-formed JSON objects without duplicate keys. Throws a {@link SourceChecks.DeferredException}
     * if their dotted keys need a tree of over {@code maxMemberCount} members.
     */
    static Merged mergeSource(
            byte[] source, byte[] patch, MappedPath rootPath, int maxMemberCount, UnmappedPrefixes.Policy clearPolicy) {
        SourceMerger merger = new SourceMerger(source.length + patch.length);
        merger.mergeObject(source, 0, source.length, patch, 0, rootPath);
        byte[] merged = merger.output.toByteArray();
        byte[] resolved = merger.hasDottedKey
                ? DottedPathResolver.resolvePaths(merged, source, patch, rootPath, maxMemberCount, clearPolicy)
                : merged;
        if (Arrays.equals(resolved, merged)) {
            return new Merged(merged, merger.changed, merger.nested);
        }
        return new Merged(
                resolved, !haveEqualValues(JsonMembers.wrapRoot(source), JsonMembers.wrapRoot(resolved)), true);
    }

    /** As {@link #mergeSource}, but every key is literal, and no merge is refused. */
    static byte[] mergeLiteralKeys(byte[] source, byte[] patch) {
        SourceMerger merger = new SourceMerger(source.length + patch.length);
        merger.mergeObject(source, 0, source.length, patch, 0, MappedPath.UNMAPPED);
        return merger.output.toByteArray();
    }

    /** The bytes of {@code source} from {@code start} to before {@code end} are one object, and any white space around it. */
    private void mergeObject(byte[] source, int start, int end, byte[] patch, int patchOffset, MappedPath path) {
        Map<String, Member> patchMembers = JsonMembers.indexObject(patch, patchOffset);
        List<Member> members = JsonMembers.splitObject(source, start);
        int firstMemberOffset = JsonMembers.skipWhitespace(source, start) + 1;
        int emptySize = output.size() + firstMemberOffset - start;
        int copiedEnd = start;
        for (Member member : members) {
            detectDottedKey(member);
            Member replacement = patchMembers.remove(member.name());
            if (replacement != null) {
                output.write(source, copiedEnd, member.valueStart() - copiedEnd);
                mergeValue(member, replacement, path);
                copiedEnd = member.end();
            }
        }
        int lastMemberEnd =
                members.isEmpty() ? firstMemberOffset : members.getLast().end();
        output.write(source, copiedEnd, lastMemberEnd - copiedEnd);
        for (Member addition : patchMembers.values()) {
            changed = true;
            detectDottedKey(addition);
            addition.writeName(output, emptySize);
            addition.writeValue(output);
        }
        output.write(source, lastMemberEnd, end - lastMemberEnd);
    }

    private void mergeValue(Member member, Member replacement, MappedPath parentPath) {
        if (replacement.isObject()) {
            MappedPath path = parentPath.resolveChild(member.name());
            if (!GeoPointPatch.isCompletePoint(path, replacement)) {
                GeoPointPatch.checkPartialPoint(path, member, replacement);
                if (member.isObject()) {
                    nested = true;
                    mergeObject(
                            member.json(),
                            member.valueStart(),
                            member.end(),
                            replacement.json(),
                            replacement.valueStart(),
                            path);
                    return;
                }
            }
        }
        if (isCompactFormOf(replacement, member)) {
            member.writeValue(output);
            return;
        }
        changed = changed || !haveEqualValues(member, replacement);
        replacement.writeValue(output);
    }

    /** A restricted update has lost its white space. Storing that form would keep it from being an attribute update. */
    private static boolean isCompactFormOf(Member replacement, Member stored) {
        return (stored.isArray() || stored.isObject())
                && replacement.end() - replacement.valueStart() < stored.end() - stored.valueStart()
                && Arrays.equals(replacement.copyValue(), JsonMembers.removeWhitespace(stored.copyValue()));
    }

    private void detectDottedKey(Member member) {
        hasDottedKey |= member.name().indexOf('.') >= 0;
    }

    /** Numbers are equal only in the same notation, because a {@code keyword} or {@code text} field indexes their text. */
    static boolean haveEqualValues(Member first, Member second) {
        if (Arrays.equals(
                first.json(), first.valueStart(), first.end(), second.json(), second.valueStart(), second.end())) {
            return true;
        }
        if (first.isObject() && second.isObject()) {
            List<Member> members = first.listChildren();
            Map<String, Member> others = JsonMembers.indexObject(second.json(), second.valueStart());
            return members.size() == others.size()
                    && members.stream()
                            .allMatch(member -> others.containsKey(member.name())
                                    && haveEqualValues(member, others.get(member.name())));
        }
        if (first.isArray() && second.isArray()) {
            List<Member> elements = first.listChildren();
            List<Member> others = second.listChildren();
            return elements.size() == others.size()
                    && IntStream.range(0, elements.size())
                            .allMatch(index -> haveEqualValues(elements.get(index), others.get(index)));
        }
        return first.isString() && second.isString() && first.decodeString().equals(second.decodeString());
    }
}
