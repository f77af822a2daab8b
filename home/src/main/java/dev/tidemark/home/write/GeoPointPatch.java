package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.mapping.GeoPoint;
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
     * Throws status 400 if {@code patch}, which is no complete point, is a part of another notation than that of {@code stored}.
     * Under {@code ignore_malformed}, validation would accept the result, and the document would lose its point.
     */
    static void checkPartialPoint(MappedPath path, Member stored, Member patch) {
        if (path.getKind() != MappedPath.Kind.GEO_POINT
                || stored.isNull()
                || (stored.isObject() && !isCompletePoint(path, stored))) {
            return;
        }
        checkKeys(path, listKeys(stored), patch, "is not an object with that key");
    }

    /** Throws status 400 if {@code patch} is a part of a point. Nothing merges into a stored point within an array. */
    static void checkPartialPointInArray(MappedPath path, Member patch) {
        if (path.getKind() == MappedPath.Kind.GEO_POINT) {
            checkKeys(path, Set.of(), patch, "is in an array");
        }
    }

    private static void checkKeys(MappedPath path, Set<String> mergeableKeys, Member patch, String reason) {
        for (String key : listKeys(patch)) {
            if (!mergeableKeys.contains(key)
                    && GeoPoint.OBJECT_NOTATIONS.stream().anyMatch(keys -> keys.contains(key))) {
                throw ApiException.illegalArgument("cannot update only [" + key + "] of the geo point ["
                        + path.getName() + "], because the stored value " + reason + "; send the whole point");
            }
        }
    }

    private static Set<String> listKeys(Member value) {
        return value.isObject()
                ? JsonMembers.indexObject(value.json(), value.valueStart()).keySet()
                : Set.of();
    }
}
