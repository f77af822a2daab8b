package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.mapping.GeoPoint;
import java.util.LinkedHashSet;
import java.util.Set;

/** The exceptions to the merge of objects where a path is mapped as a geo point. They depend on keys alone, not on their values. */
final class GeoPointPatch {
    private GeoPointPatch() {}

    /** Returns whether {@code value} has all keys of one notation, so that it replaces the stored point at {@code path}. */
    static boolean isCompletePoint(MappedPath path, Member value) {
        return path.getKind() == MappedPath.Kind.GEO_POINT
                && GeoPoint.OBJECT_NOTATIONS.stream().anyMatch(listKeys(value)::containsAll);
    }

    /**
     * Throws status 400 unless {@code patch}, which is no complete point, changes only keys that the point {@code stored} has.
     * Under {@code ignore_malformed}, validation would accept the result, and the document would lose its point.
     */
    static void checkPartialPoint(MappedPath path, Member stored, Member patch) {
        if (path.getKind() != MappedPath.Kind.GEO_POINT
                || stored.isNull()
                || (stored.isObject() && !isCompletePoint(path, stored))) {
            return;
        }
        Set<String> newKeys = new LinkedHashSet<>(listKeys(patch));
        newKeys.removeAll(listKeys(stored));
        if (!stored.isObject() || !newKeys.isEmpty()) {
            throw createFailure(path, newKeys, "is not an object with those keys");
        }
    }

    /** Throws status 400 for {@code patch}, which is no complete point. Nothing merges into a stored point within an array. */
    static void checkPartialPointInArray(MappedPath path, Member patch) {
        if (path.getKind() == MappedPath.Kind.GEO_POINT) {
            throw createFailure(path, listKeys(patch), "is in an array");
        }
    }

    private static ApiException createFailure(MappedPath path, Set<String> keys, String reason) {
        return ApiException.illegalArgument("cannot update only " + keys + " of the geo point [" + path.getName()
                + "], because the stored value " + reason + "; send the whole point");
    }

    private static Set<String> listKeys(Member value) {
        return value.isObject()
                ? JsonMembers.indexObject(value.json(), value.valueStart()).keySet()
                : Set.of();
    }
}
