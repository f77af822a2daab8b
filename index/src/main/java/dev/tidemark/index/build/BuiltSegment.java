package dev.tidemark.index.build;

import java.util.List;
import org.apache.lucene.index.SegmentInfo;

/**
 * A segment whose files are written, but not synced.
 *
 * @param keepsDocIds whether it has the doc ids of its one input, deleted documents included. Otherwise none is deleted.
 */
public record BuiltSegment(SegmentInfo info, List<String> updateFileNames, boolean keepsDocIds) {}
