package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.home.write.DottedPathResolver.Cursor;
import dev.tidemark.home.write.JsonMembers.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The rules of one merge for an unmapped path that a dotted key continues. {@code "a.b"} may be a member of the object {@code a}, which a
 * template or a later rebuild indexes, or a key of its own, as with host names. Removing it with {@code a} could lose a value, and keeping
 * it could leave a cleared value searchable. So an update puts a cleared path beside such a value only if it names both keys, if the path
 * has held a scalar, or if the dot is a decimal point.
 */
final class UnmappedPrefixes {
    /** The stored members that the patch must replace, each with the key by which it clears a prefix of theirs. */
    private final Map<MergedMember, String> clearingKeysByMember = new LinkedHashMap<>();

    /** A key is visited once for each of its dots. */
    private final Map<Member, Boolean> scalarFlagsByValue = new HashMap<>();

    /** {@code patchValues} replace {@code storedValues}, at a path that {@code longerKeys} continue. */
    void recordReplacement(List<MergedMember> storedValues, List<MergedMember> patchValues, List<Cursor> longerKeys) {
        Member patchValue = patchValues.getFirst().getPatchValue();
        boolean independent = patchValues.stream().anyMatch(member -> isLeaf(member.getPatchValue()))
                || Stream.concat(storedValues.stream(), patchValues.stream())
                        .filter(member -> member.isInSource() && !member.isInArray())
                        .map(MergedMember::getStoredValue)
                        .anyMatch(stored -> isLeaf(stored)
                                || isCleared(stored)
                                || SourceMerger.haveEqualValues(stored, patchValue));
        if (!independent) {
            streamPathKeys(longerKeys)
                    .map(Cursor::member)
                    .filter(member -> !member.isInPatch())
                    .forEach(member -> clearingKeysByMember.put(member, patchValue.name()));
        }
    }

    /** Throws status 400 if the finished merge keeps a value below a path that it clears. The error quotes no stored key, which may be hidden. */
    void checkClearedPaths() {
        clearingKeysByMember.forEach((member, key) -> {
            if (member.keepsStoredScalar()) {
                throw ApiException.illegalArgument("cannot clear the unmapped [" + key
                        + "], because a stored key continues it after a dot, and may or may not be a part of it; also send"
                        + " each such key, with null or its value, or send the whole document");
            }
        });
    }

    /**
     * Moves the top-level keys of the patch into the cleared path that they continue, so that a later null clears them. Returns whether
     * it did, or throws status 400 for other keys, which may be independent. The patch has no value at the path of {@code storedValues}.
     */
    boolean fillClearedPath(List<MergedMember> storedValues, List<Cursor> longerKeys) {
        List<MergedMember> prefixes =
                storedValues.stream().filter(member -> !member.isInArray()).toList();
        if (prefixes.isEmpty()
                || !prefixes.stream().allMatch(member -> isCleared(member.getStoredValue()))
                || streamPathKeys(longerKeys)
                        .map(Cursor::member)
                        .anyMatch(member -> member.isInSource() && hasScalar(member.getStoredValue()))) {
            return false;
        }
        List<Cursor> additions = streamPathKeys(longerKeys)
                .filter(cursor ->
                        cursor.member().isInPatch() && hasScalar(cursor.member().getPatchValue()))
                .toList();
        Map<String, MergedMember> additionsByKey = new LinkedHashMap<>();
        for (Cursor addition : additions) {
            String key = addition.member().getName();
            if (!addition.member().isTopLevel() || prefixes.getFirst().getName().contains(".")) {
                throw ApiException.illegalArgument(
                        "cannot set the unmapped [" + key + "], because the stored ["
                                + key.substring(0, addition.offset() - 1)
                                + "] is null or empty, and may or may not be its object; send it in that object, or send both keys");
            }
            additionsByKey.put(key.substring(addition.offset()), addition.member());
        }
        if (additions.isEmpty()) {
            return false;
        }
        prefixes.getFirst().moveMembersFrom(additionsByKey);
        return true;
    }

    /** Omits the keys whose next dot is between two digits, as in a size or a version. */
    private static Stream<Cursor> streamPathKeys(List<Cursor> longerKeys) {
        return longerKeys.stream().filter(cursor -> {
            String key = cursor.member().getName();
            return !isDigitAt(key, cursor.offset() - 2) || !isDigitAt(key, cursor.offset());
        });
    }

    private static boolean isDigitAt(String key, int index) {
        return index >= 0 && index < key.length() && Character.isDigit(key.charAt(index));
    }

    private static boolean isCleared(Member value) {
        return value.isNull() || (value.isArray() && value.listChildren().isEmpty());
    }

    /** Returns whether no mapping can read {@code value} as an object. */
    private static boolean isLeaf(Member value) {
        return findScalar(value, false);
    }

    private boolean hasScalar(Member value) {
        return scalarFlagsByValue.computeIfAbsent(value, _ -> findScalar(value, true));
    }

    /** Returns whether {@code value} has a scalar other than null. One pass suffices, although a patch has no limit on its depth yet. */
    private static boolean findScalar(Member value, boolean entersObjects) {
        try (JsonParser parser =
                Json.MAPPER.createParser(value.json(), value.valueStart(), value.end() - value.valueStart())) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
                    return true;
                }
                if (token == JsonToken.START_OBJECT && !entersObjects) {
                    parser.skipChildren();
                }
            }
            return false;
        }
    }
}
