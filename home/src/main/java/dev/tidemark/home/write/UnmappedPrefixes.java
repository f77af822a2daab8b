package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.home.write.DottedPathResolver.Cursor;
import dev.tidemark.home.write.JsonMembers.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The rules of one merge for an unmapped path that a dotted key continues. {@code "a.b"} may be a member of the object {@code a}, which a
 * template or a later rebuild indexes, or a key of its own, as with host names. Removing it with {@code a} could lose a value, and keeping
 * it could leave a cleared value searchable. So an update clears a path beside such a value only if it names both keys, if the path
 * has a scalar or, by the {@link Policy}, is already cleared, or if the dot is a decimal point.
 */
final class UnmappedPrefixes {
    /**
     * When a merge is refused.
     *
     * @param skipsCheck asked only if the merge would otherwise be refused
     * @param isHidden selects the stored members whose presence no refusal may reveal
     * @param hasOnlyHiddenElements selects the stored arrays that count as empty ones
     * @param checksRepeatedClear whether a path that is already cleared is checked too
     */
    record Policy(
            BooleanSupplier skipsCheck,
            Predicate<MergedMember> isHidden,
            Predicate<MergedMember> hasOnlyHiddenElements,
            boolean checksRepeatedClear) {
        static Policy ofVisibleMembers(BooleanSupplier skipsCheck) {
            return new Policy(skipsCheck, _ -> false, _ -> false, false);
        }
    }

    private final Policy policy;

    /** The stored members that the patch must replace, each with the key by which it clears a prefix of theirs. */
    private final Map<MergedMember, String> clearingKeysByMember = new LinkedHashMap<>();

    UnmappedPrefixes(Policy policy) {
        this.policy = policy;
    }

    /** {@code patchValues} replace {@code storedValues}, at a path that {@code longerKeys} continue. */
    void recordReplacement(List<MergedMember> storedValues, List<MergedMember> patchValues, List<Cursor> longerKeys) {
        Member patchValue = patchValues.getFirst().getPatchValue();
        boolean independent = patchValues.stream().anyMatch(member -> !isCleared(member.getPatchValue()))
                || Stream.concat(storedValues.stream(), patchValues.stream())
                        .filter(member -> member.isInSource() && !member.isInArray())
                        .anyMatch(member -> isLeaf(member.getStoredValue())
                                || (!policy.checksRepeatedClear() && readsAsCleared(member)));
        if (!independent) {
            streamPathKeys(longerKeys)
                    .map(Cursor::member)
                    .filter(member -> !member.isInPatch())
                    .forEach(member -> clearingKeysByMember.put(member, patchValue.name()));
        }
    }

    private boolean readsAsCleared(MergedMember member) {
        return isCleared(member.getStoredValue())
                || policy.hasOnlyHiddenElements().test(member);
    }

    /**
     * Throws status 400 if the finished merge keeps a value below a path that it clears. The error quotes no stored key.
     */
    void checkClearedPaths() {
        clearingKeysByMember.entrySet().stream()
                .filter(entry -> entry.getKey().keepsStoredScalar(policy.isHidden()))
                .findFirst()
                .filter(_ -> !policy.skipsCheck().getAsBoolean())
                .ifPresent(entry -> {
                    throw ApiException.illegalArgument("cannot clear the unmapped [" + entry.getValue()
                            + "], because a stored key continues it after a dot, and may or may not be a part of it; also send"
                            + " each such key, with null or its value, or send the whole document");
                });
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

    static boolean isCleared(Member value) {
        return value.isNull() || (value.isArray() && value.listChildren().isEmpty());
    }

    /** Returns whether {@code value} has a scalar other than null outside any object, so that no mapping can read it as an object. */
    private static boolean isLeaf(Member value) {
        try (JsonParser parser =
                Json.MAPPER.createParser(value.json(), value.valueStart(), value.end() - value.valueStart())) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
                    return true;
                }
                if (token == JsonToken.START_OBJECT) {
                    parser.skipChildren();
                }
            }
            return false;
        }
    }
}
