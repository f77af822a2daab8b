package dev.tidemark.index.paths;

import java.util.List;
import java.util.Set;

/**
 * One step towards the paths that a segment should have.
 *
 * @param byteCount an upper bound of the memory that it needs
 */
record PathBuild(Target target, long byteCount, double creditPerByte) {
    sealed interface Target {}

    /** Packs {@code fieldNames} into new words, and leaves the existing paths as they are. */
    record Fields(List<String> fieldNames) implements Target {}

    /** Adds a copy, or replaces one that has fewer columns. */
    record Copy(RowCopy.Definition definition) implements Target {}

    /** Adds a band of combined postings. */
    record Combined(PathKey path) implements Target {}

    /** Replaces all paths, with a new layout. */
    record Replacement(List<String> fieldNames, Set<PathKey> copies) implements Target {}
}
