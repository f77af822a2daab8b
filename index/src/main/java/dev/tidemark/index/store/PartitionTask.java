package dev.tidemark.index.store;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.record.HashRange;
import java.util.List;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The input of one partition: the documents of {@code source} in {@code range}, to be indexed under {@code targetLayout}.
 *
 * @param sourceState exact
 * @param links whether the result shares the unchanged files of {@code source}; see {@link ShardStorage#prefersLinks}
 * @param limitsSteps as in {@link ShardWriter#setLimitsSteps}
 * @param progressListener receives the finished share of the work, from 0 to 1, on any thread, and throws to cancel the build
 */
public record PartitionTask(
        Snapshot source,
        ShardState sourceState,
        Layout sourceLayout,
        Layout targetLayout,
        HashRange range,
        boolean links,
        boolean limitsSteps,
        DoubleConsumer progressListener) {
    /** Returns whether no indexed field of the source may be copied. A rebuild that changes nothing is a repair. */
    public boolean requiresReindexing() {
        return sourceState.unindexedDocumentError() != null || sourceLayout.equals(targetLayout);
    }

    /** Returns the state of the partition's commit. */
    public ShardState createState(long documentCount, @Nullable String unindexedDocumentError) {
        RangeMark mark = new RangeMark(range, sourceState.history().findPosition(sourceState.getSeqNo()));
        return new ShardState(
                sourceState.tick(),
                sourceState.history(),
                0,
                BackfillProgress.createForPartitions(List.of(mark), documentCount),
                unindexedDocumentError,
                sourceState.definitionSeqNo());
    }
}
