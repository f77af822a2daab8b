package dev.tidemark.tools.export;

import java.util.Set;

/**
 * What home's writes to one document have done since the base.
 *
 * @param paths the fields that a write has changed, also those that have their old values again
 * @param unversionedPaths those that a write without the row's external version has changed, which the old home may never have received
 * @param isComplete false if the log lacks some of the writes
 */
record HomeChanges(Set<String> paths, Set<String> unversionedPaths, boolean hasDelete, boolean isComplete) {}
