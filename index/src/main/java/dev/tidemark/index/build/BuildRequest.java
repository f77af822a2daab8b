package dev.tidemark.index.build;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.HashRange;

/**
 * One partition of a new generation.
 *
 * @param oldLayout the layout under which the source indexes its documents
 * @param range the hashes of the documents to take from the source
 * @param reindexesAll disregards the indexed fields of the source. It must be set if the source has an
 *     {@code unindexedDocumentError}.
 * @param limitsSteps whether an analysis that may never end throws a {@code StepLimitException}
 * @param threadCount includes the calling thread
 */
public record BuildRequest(
        Layout oldLayout,
        Layout newLayout,
        HashRange range,
        boolean reindexesAll,
        boolean limitsSteps,
        int threadCount) {
    public BuildRequest {
        if (threadCount < 1) {
            throw new IllegalArgumentException("threadCount must be positive, got " + threadCount);
        }
    }
}
