package dev.tidemark.core.catalog;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Covers every path that was ever written to an index while one of its generations did not map it. A field outside them can join the
 * mapping without a rebuild. See journal/definition-updates.md.
 *
 * @param paths sorted. Each covers its descendants, and the empty path covers everything.
 * @param updateCount how often paths were added, each of which has cost a catalog record
 */
public record WrittenPaths(List<String> paths, int updateCount) {
    public static final WrittenPaths NONE = new WrittenPaths(List.of(), 0);
    public static final WrittenPaths ALL = new WrittenPaths(List.of(""), 0);

    /** Beyond either limit, a path is replaced by its parent. Beyond twice that, the result is {@link #ALL}. */
    private static final int MAX_UPDATE_COUNT = 32;

    private static final int MAX_CHARACTER_COUNT = 4096;

    /** Returns whether {@code path} or one of its ancestors is listed. */
    public boolean coversPath(String path) {
        return Collections.binarySearch(paths, path) >= 0 || (!path.isEmpty() && coversPath(getParentPath(path)));
    }

    /** Returns whether a document may have a value at or below {@code path}. */
    public boolean overlapsPath(String path) {
        return coversPath(path) || paths.stream().anyMatch(written -> written.startsWith(path + "."));
    }

    /** Adds {@code path} to {@code newPaths} unless it is covered. The set stays small whatever the document, by covering everything. */
    public void collectNewPath(String path, Set<String> newPaths) {
        if (!coversPath(path)) {
            newPaths.add(newPaths.size() < MAX_CHARACTER_COUNT ? path : "");
        }
    }

    /** Returns this object if it covers all of {@code addedPaths}. */
    public WrittenPaths addPaths(Collection<String> addedPaths) {
        List<String> newPaths =
                addedPaths.stream().filter(path -> !coversPath(path)).toList();
        if (newPaths.isEmpty()) {
            return this;
        }
        WrittenPaths exact = mergePaths(newPaths.stream());
        if (exact.isWithinLimits(1)) {
            return exact;
        }
        WrittenPaths coarse = mergePaths(newPaths.stream().map(WrittenPaths::getParentPath));
        return coarse.isWithinLimits(2) && !coarse.coversPath("") ? coarse : ALL;
    }

    public int countCharacters() {
        return paths.stream().mapToInt(String::length).sum();
    }

    private WrittenPaths mergePaths(Stream<String> newPaths) {
        return new WrittenPaths(
                Stream.concat(paths.stream(), newPaths).distinct().sorted().toList(), updateCount + 1);
    }

    private boolean isWithinLimits(int factor) {
        return updateCount <= factor * MAX_UPDATE_COUNT && countCharacters() <= factor * MAX_CHARACTER_COUNT;
    }

    private static String getParentPath(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('.')));
    }
}
