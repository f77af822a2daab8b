package dev.tidemark.index.build;

import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.SegmentInfo;

/**
 * A segment whose files are written, but not synced.
 *
 * @param keepsDocIds whether it has the doc ids of its one input, deleted documents included. Otherwise none is deleted.
 */
public record BuiltSegment(SegmentInfo info, List<String> updateFileNames, boolean keepsDocIds) {
    static final Map<String, String> DIAGNOSTICS = Map.of(IndexWriter.SOURCE, "build");

    /** Returns false for the result of a flush or a merge. */
    public static boolean isBuilt(SegmentInfo segment) {
        return segment.getDiagnostics().equals(DIAGNOSTICS);
    }
}
