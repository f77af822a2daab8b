package dev.tidemark.index.build;

import java.nio.file.Path;
import org.apache.lucene.store.Directory;

/** The new segment {@code name} in {@code directory}, which is at {@code path}. */
public record SegmentTarget(Directory directory, Path path, String name) {}
