package dev.tidemark.home.write;

import dev.tidemark.core.ApiException;
import dev.tidemark.home.write.JsonMembers.Member;
import dev.tidemark.mapping.GeoPoint;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The geo points into which a patch merges. Whether such a patch is valid depends on the stored point. See {@link GeoPointPatch}. */
final class PartialPoints {
    private final Map<String, Set<String>> keysByPointPath = new LinkedHashMap<>();
    private boolean hasOtherValue;

    PartialPoints(byte[] patch, MappedPath rootPath) {
        JsonMembers.splitObject(patch, 0).forEach(member -> addMember(rootPath, member));
    }

    /**
     * Throws status 400 if the patch has a part of a point and another field. In a replay, the stored point is a later one, and its 400
     * would leave the other field at the value of an earlier update.
     */
    void checkReplayable() {
        if (!hasOtherValue && keysByPointPath.size() == 1) {
            return;
        }
        keysByPointPath.forEach((path, keys) -> {
            // An object without any key of a point is a malformed value, which ignore_malformed must keep accepting.
            if (GeoPoint.OBJECT_NOTATIONS.stream().anyMatch(notation -> !Collections.disjoint(notation, keys))) {
                throw ApiException.illegalArgument("cannot update only " + keys + " of the geo point [" + path
                        + "] together with other fields, because a replay of this update could fail; send the whole"
                        + " point as one value, an external [version] or [if_seq_no]");
            }
        });
    }

    Set<String> listPaths() {
        return keysByPointPath.keySet();
    }

    private void addMember(MappedPath parent, Member member) {
        String name = member.name();
        MappedPath path = parent;
        int start = 0;
        for (int end = name.indexOf('.'); end >= 0; end = name.indexOf('.', start)) {
            path = path.resolveChild(name.substring(start, end));
            start = end + 1;
            if (path.getKind() == MappedPath.Kind.UNMAPPED) {
                break;
            }
            if (path.getKind() == MappedPath.Kind.GEO_POINT) {
                getKeys(path).add(name.substring(start));
                return;
            }
        }
        MappedPath memberPath = member.isObject() ? path.resolveChild(name.substring(start)) : MappedPath.UNMAPPED;
        if (memberPath.getKind() == MappedPath.Kind.UNMAPPED || GeoPointPatch.isCompletePoint(memberPath, member)) {
            hasOtherValue = true;
        } else if (memberPath.getKind() == MappedPath.Kind.GEO_POINT) {
            getKeys(memberPath)
                    .addAll(member.listChildren().stream().map(Member::name).toList());
        } else {
            member.listChildren().forEach(child -> addMember(memberPath, child));
        }
    }

    private Set<String> getKeys(MappedPath pointPath) {
        return keysByPointPath.computeIfAbsent(pointPath.getName(), _ -> new HashSet<>());
    }
}
