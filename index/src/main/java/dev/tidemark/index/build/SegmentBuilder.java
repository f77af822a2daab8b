package dev.tidemark.index.build;

import dev.tidemark.mapping.AffectedFields;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * Builds segments of a new generation from disk segments of an old one, which have the deletions and updates of one tick. It first
 * fixes the new doc ids. It then indexes the affected fields in that order into temporary runs, and finally writes each file once,
 * from the runs and the old segments. Not thread-safe.
 */
public final class SegmentBuilder {
    private final BuildRequest request;
    private final BuildPlan plan;
    private final Schema schema;
    private final BuildCosts costs;
    private final BuildContext context;
    private final UnindexedDocuments unindexedDocuments;

    public SegmentBuilder(BuildRequest request, BuildCosts costs, BuildServices services, BuildListener listener) {
        this.request = request;
        this.costs = costs;
        plan = BuildPlan.createPlan(request);
        schema = Schema.of(request.newLayout());
        context = new BuildContext(
                services, listener, request.threadCount(), costs.getEstimate().cpuNanos());
        unindexedDocuments = new UnindexedDocuments(listener);
    }

    public @Nullable String getUnindexedDocumentError() {
        return unindexedDocuments.getFirstError();
    }

    /** Writes the live documents of {@code segments} in the request's range as one segment. Returns null if there are none. */
    public @Nullable BuiltSegment buildSegment(List<LeafReader> segments, SegmentTarget target) throws IOException {
        Selection unsorted = Selection.selectRange(segments, request.range(), context);
        if (unsorted.getDocCount() == 0) {
            return null;
        }
        while (true) {
            // A document that is stored unindexed loses its sort keys and its copied fields too. The second attempt
            // knows all of them.
            int unindexedCount = unindexedDocuments.getDocCount();
            BuildPlan attempt = unindexedCount == 0 ? plan : BuildPlan.createFullPlan(schema);
            Selection sorted = sortDocuments(unsorted, attempt, target.path());
            try (Runs runs = indexFields(sorted, attempt.reindexedFields(), target.path())) {
                if (unindexedDocuments.getDocCount() == unindexedCount) {
                    return createWriter(sorted, runs, attempt, target, null).writeSegment();
                }
            }
        }
    }

    /**
     * Like {@link #buildSegment} for a range that covers {@code segment}, but keeps its doc ids and links its unaffected files, if it
     * can. They are in {@code sourcePath}.
     */
    public @Nullable BuiltSegment linkSegment(LeafReader segment, Path sourcePath, SegmentTarget target)
            throws IOException {
        LinkedFiles files =
                plan.permitsLinks() ? LinkedFiles.openSegment(segment, sourcePath, context.getServices()) : null;
        if (files != null) {
            int unindexedCount = unindexedDocuments.getDocCount();
            Selection documents = Selection.selectAll(List.of(segment));
            try (Runs runs = indexFields(documents, plan.reindexedFields(), target.path())) {
                if (unindexedDocuments.getDocCount() == unindexedCount) {
                    return createWriter(documents, runs, plan, target, files).writeSegment();
                }
            }
        }
        return buildSegment(List.of(segment), target);
    }

    private SegmentWriter createWriter(
            Selection documents, Runs runs, BuildPlan attempt, SegmentTarget target, @Nullable LinkedFiles files)
            throws IOException {
        SegmentFields fields = new SegmentFields(documents, runs, attempt.reindexedFields(), schema, files);
        return new SegmentWriter(fields, schema.getIndexSort(), target, context);
    }

    private Selection sortDocuments(Selection unsorted, BuildPlan attempt, Path temporaryPath) throws IOException {
        if (attempt.reindexedSortKeys().isEmpty()) {
            return unsorted.reorderDocuments(DocumentSorter.sortDocuments(unsorted, unsorted, schema.getIndexSort()));
        }
        AffectedFields keyFields = AffectedFields.fromNames(attempt.reindexedSortKeys());
        try (Runs keys = indexFields(unsorted, keyFields, temporaryPath, BuildCosts.SORT_KEY_NANOS)) {
            return unsorted.reorderDocuments(
                    DocumentSorter.sortDocuments(unsorted, keys.selectDocuments(), schema.getIndexSort()));
        }
    }

    private Runs indexFields(Selection documents, AffectedFields fields, Path temporaryPath) throws IOException {
        return indexFields(documents, fields, temporaryPath, costs.getIndexingNanos());
    }

    private Runs indexFields(Selection documents, AffectedFields fields, Path temporaryPath, long nanosPerDocument)
            throws IOException {
        if (!fields.requiresParsing()) {
            return new Runs(temporaryPath);
        }
        RunIndexer.Options options = new RunIndexer.Options(
                context, temporaryPath, request.limitsSteps(), unindexedDocuments, nanosPerDocument);
        return RunIndexer.indexFields(documents, schema, fields, options);
    }
}
