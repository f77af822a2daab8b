package dev.tidemark.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.mapping.GeoPoint;
import dev.tidemark.tools.LiteralJson;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The three-way merge of two sources that descend from one. Objects merge by member, and an array or a geo point is one value. */
final class FieldMerge {
    static final byte[] EMPTY_SOURCE = {'{', '}'};

    private final ObjectNode source;
    private final Set<String> homePaths;
    private final List<String> mergedPaths = new ArrayList<>();
    private final List<String> conflictingPaths = new ArrayList<>();
    private final List<String> equalNumberPaths = new ArrayList<>();
    private final List<String> homeOnlyPaths = new ArrayList<>();

    /** {@code homePaths} has every field that a write has changed on the way to {@code homeSource}, also one that has its old value again. */
    FieldMerge(byte[] baseSource, byte[] rowSource, byte[] homeSource, Set<String> homePaths) {
        this.homePaths = homePaths;
        source = parseSource(homeSource);
        ObjectNode row = parseSource(rowSource);
        mergeMembers("", parseSource(baseSource), row, source);
        Set<String> differingPaths = new LinkedHashSet<>();
        addChangedPaths("", row, source, differingPaths);
        Set<String> conflicts = Set.copyOf(conflictingPaths);
        differingPaths.stream().filter(path -> !containsPath(conflicts, path)).forEach(homeOnlyPaths::add);
    }

    static ObjectNode parseSource(byte[] source) {
        return (ObjectNode) LiteralJson.readTree(new String(source, UTF_8), 0, Set.of());
    }

    /** Returns home's source with the changes of {@link #getMergedPaths}. */
    ObjectNode getSource() {
        return source;
    }

    /** Returns the fields that only the row has changed. */
    List<String> getMergedPaths() {
        return mergedPaths;
    }

    /** Returns the fields that both sides have changed, to different values. */
    List<String> getConflictingPaths() {
        return conflictingPaths;
    }

    /** Returns the fields that both sides have changed to the same number, as two increments do. */
    List<String> getEqualNumberPaths() {
        return equalNumberPaths;
    }

    /** Returns the fields that have the base's value in the row, and another at home. */
    List<String> getHomeOnlyPaths() {
        return homeOnlyPaths;
    }

    private void mergeMembers(String prefix, JsonNode base, JsonNode row, ObjectNode home) {
        Set<String> homeChanges = collectChangedNames(base, home);
        for (String name : collectChangedNames(base, row)) {
            JsonNode baseValue = base.path(name);
            JsonNode rowValue = row.path(name);
            JsonNode homeValue = home.path(name);
            if (rowValue.equals(homeValue) && !mergesByMember(rowValue)) {
                if (rowValue.isNumber()) {
                    equalNumberPaths.add(prefix + name);
                }
            } else if (homeChanges.stream()
                    .anyMatch(other -> overlapsPath(name, other) && !Objects.equals(row.get(other), home.get(other)))) {
                conflictingPaths.add(prefix + name);
            } else if (mergesByMember(rowValue) && mergesByMember(homeValue)) {
                mergeMembers(prefix + name + ".", baseValue, rowValue, (ObjectNode) homeValue);
            } else if (!homeChanges.contains(name) && !containsPath(homePaths, prefix + name)) {
                mergedPaths.add(prefix + name);
                if (rowValue.isMissingNode()) {
                    home.remove(name);
                } else {
                    home.set(name, rowValue);
                }
            } else {
                conflictingPaths.add(prefix + name);
            }
        }
    }

    /** One coordinate from each side would be a point that neither has confirmed. */
    private static boolean mergesByMember(JsonNode value) {
        return value.isObject()
                && GeoPoint.OBJECT_NOTATIONS.stream()
                        .noneMatch(names ->
                                names.size() == value.size() && names.stream().allMatch(value::has));
    }

    /** Also holds if {@code paths} has an object around {@code path}, or a member of it. */
    static boolean containsPath(Set<String> paths, String path) {
        return paths.stream().anyMatch(other -> other.equals(path) || overlapsPath(path, other));
    }

    /** Returns the dotted paths at which two sources differ. */
    static Set<String> collectChangedPaths(byte[] oldSource, byte[] newSource) {
        Set<String> paths = new LinkedHashSet<>();
        addChangedPaths("", parseSource(oldSource), parseSource(newSource), paths);
        return paths;
    }

    private static void addChangedPaths(String prefix, JsonNode oldObject, JsonNode newObject, Set<String> paths) {
        for (String name : collectChangedNames(oldObject, newObject)) {
            JsonNode oldValue = oldObject.path(name);
            JsonNode newValue = newObject.path(name);
            if (newValue.isObject() && (oldValue.isObject() || oldValue.isMissingNode())) {
                addChangedPaths(prefix + name + ".", oldValue, newValue, paths);
            } else {
                paths.add(prefix + name);
            }
        }
    }

    /** The key {@code a.b} and the object {@code a} can hold the same field. */
    private static boolean overlapsPath(String name, String other) {
        return name.startsWith(other + ".") || other.startsWith(name + ".");
    }

    private static Set<String> collectChangedNames(JsonNode base, JsonNode changed) {
        Set<String> names = new LinkedHashSet<>(changed.propertyNames());
        names.addAll(base.propertyNames());
        names.removeIf(name -> base.path(name).equals(changed.path(name)));
        return names;
    }
}
