package dev.tidemark.home.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import tools.jackson.core.util.ByteArrayBuilder;

/**
 * Completes a merge by literal keys: it removes each stored value that the patch replaces under another spelling of its path.
 * The new value moves to the stored key, so that readers of the source find it there. Values of the patch never replace each other.
 */
final class DottedPathResolver {
    /**
     * A member whose key has been consumed up to {@code offset}.
     *
     * @param replaced whether the patch has a value for a prefix of the member's path
     */
    record Cursor(MergedMember member, int offset, boolean replaced) {
        boolean isAtEnd() {
            return offset > member.getName().length();
        }
    }

    /** The members whose keys end at {@code path} or continue below it. */
    private record PathGroup(MappedPath path, List<Cursor> cursors) {}

    /** Replaces recursion, because no limit on nesting applies to the dots in a key. */
    private final Queue<PathGroup> pendingGroups = new ArrayDeque<>();

    private final UnmappedPrefixes unmappedPrefixes;
    private final Predicate<MergedMember> isHidden;

    private DottedPathResolver(UnmappedPrefixes.Policy clearPolicy) {
        unmappedPrefixes = new UnmappedPrefixes(clearPolicy);
        isHidden = clearPolicy.isHidden();
    }

    /** {@code merged} is the result of merging {@code patch} into {@code source} by literal keys. */
    static byte[] resolvePaths(
            byte[] merged,
            byte[] source,
            byte[] patch,
            MappedPath rootPath,
            int maxMemberCount,
            UnmappedPrefixes.Policy clearPolicy) {
        MergedMember root = MergedMember.createRoot(merged, source, patch, maxMemberCount);
        DottedPathResolver resolver = new DottedPathResolver(clearPolicy);
        List<Cursor> cursors = new ArrayList<>();
        addChildCursors(root, false, cursors);
        resolver.enqueueGroups(rootPath, cursors);
        while (!resolver.pendingGroups.isEmpty()) {
            PathGroup group = resolver.pendingGroups.remove();
            resolver.enqueueGroups(group.path(), resolver.resolveGroup(group));
        }
        resolver.unmappedPrefixes.checkClearedPaths();
        ByteArrayBuilder output = new ByteArrayBuilder(merged.length);
        root.writeValue(output);
        return output.toByteArray();
    }

    /** Groups {@code cursors} by the next segment of their keys, and enqueues the groups to which both sides contribute. */
    private void enqueueGroups(MappedPath parent, List<Cursor> cursors) {
        Map<String, List<Cursor>> cursorsBySegment = new HashMap<>();
        for (Cursor cursor : cursors) {
            MergedMember member = cursor.member();
            if (cursor.replaced() && !member.isInPatch()) {
                member.removeMember();
                continue;
            }
            int dotIndex = member.getName().indexOf('.', cursor.offset());
            int end = dotIndex < 0 ? member.getName().length() : dotIndex;
            cursorsBySegment
                    .computeIfAbsent(member.getName().substring(cursor.offset(), end), _ -> new ArrayList<>(2))
                    .add(new Cursor(member, end + 1, cursor.replaced()));
        }
        cursorsBySegment.forEach((segment, group) -> {
            if (group.stream().anyMatch(cursor -> cursor.member().isInPatch())
                    && group.stream().anyMatch(cursor -> cursor.member().isInSource())) {
                pendingGroups.add(new PathGroup(parent.resolveChild(segment), group));
            }
        });
    }

    /** Applies the patch at the path of {@code group}, and returns the cursors below that path. */
    private List<Cursor> resolveGroup(PathGroup group) {
        List<Cursor> longerKeys = new ArrayList<>();
        List<MergedMember> storedValues = new ArrayList<>();
        List<MergedMember> patchValues = new ArrayList<>();
        List<Cursor> patchObjects = new ArrayList<>();
        for (Cursor cursor : group.cursors()) {
            MergedMember member = cursor.member();
            if (!cursor.isAtEnd()) {
                longerKeys.add(cursor);
            } else if (!member.isInPatch()) {
                storedValues.add(member);
            } else if (member.isObject() && !GeoPointPatch.isCompletePoint(group.path(), member.getPatchValue())) {
                patchObjects.add(cursor);
            } else {
                patchValues.add(member);
            }
        }

        boolean mapped = group.path().getKind() != MappedPath.Kind.UNMAPPED;
        if (!mapped && !longerKeys.isEmpty() && !patchValues.isEmpty()) {
            unmappedPrefixes.recordReplacement(storedValues, patchValues, longerKeys);
        }
        List<Cursor> descendants = new ArrayList<>();
        boolean replacesLongerKeys = !patchValues.isEmpty() && mapped;
        for (Cursor cursor : longerKeys) {
            descendants.add(new Cursor(cursor.member(), cursor.offset(), cursor.replaced() || replacesLongerKeys));
        }
        if (patchValues.isEmpty()) {
            if (storedValues.stream().anyMatch(MergedMember::isInArray)) {
                patchObjects.stream()
                        .map(Cursor::member)
                        .filter(member -> !member.isInArray())
                        .forEach(
                                member -> GeoPointPatch.checkPartialPointInArray(group.path(), member.getPatchValue()));
            }
            if (!storedValues.isEmpty()) {
                // The members of the patch move to the first stored value.
                patchObjects.forEach(cursor -> GeoPointPatch.checkPartialPoint(
                        group.path(),
                        storedValues.getFirst().getStoredValue(),
                        cursor.member().getPatchValue()));
            }
            for (MergedMember stored : storedValues) {
                if (!stored.isObject() && !patchObjects.isEmpty()) {
                    GeoPointPatch.checkPartialPoint(
                            group.path(),
                            stored.getStoredValue(),
                            patchObjects.getFirst().member().getPatchValue());
                    stored.removeMember();
                } else {
                    addChildCursors(stored, false, descendants);
                }
            }
        } else {
            for (MergedMember value : patchValues) {
                if (!replacesLongerKeys && !longerKeys.isEmpty()) {
                    // The objects in an array replace the values of their own paths.
                    addChildCursors(value, false, descendants);
                }
            }
            replaceValues(storedValues, patchValues);
        }

        for (Cursor cursor : patchObjects) {
            MergedMember object = cursor.member();
            if (object.isMovable() && object.listChildren().isEmpty() && hasVisibleStoredObject(group)) {
                object.removeMember();
            }
            addChildCursors(object, cursor.replaced() || !patchValues.isEmpty(), descendants);
        }
        return descendants;
    }

    /** The result must not show that a hidden key continues the path. */
    private boolean hasVisibleStoredObject(PathGroup group) {
        return group.cursors().stream()
                .anyMatch(cursor -> cursor.member().isInSource()
                        && (cursor.isAtEnd() ? cursor.member().isObject() : !isHidden.test(cursor.member())));
    }

    private static void replaceValues(List<MergedMember> storedValues, List<MergedMember> patchValues) {
        Queue<MergedMember> additions = new ArrayDeque<>(patchValues);
        additions.removeIf(addition -> !addition.isMovable());
        for (MergedMember stored : storedValues) {
            if (additions.isEmpty() || stored.isInArray()) {
                stored.removeMember();
            } else {
                stored.moveValueFrom(additions.remove());
            }
        }
    }

    /** The objects in an array have the array's path. */
    private static void addChildCursors(MergedMember parent, boolean replaced, List<Cursor> cursors) {
        for (MergedMember child : parent.listChildren()) {
            if (parent.isArray()) {
                addChildCursors(child, replaced, cursors);
            } else {
                cursors.add(new Cursor(child, 0, replaced));
            }
        }
    }
}
