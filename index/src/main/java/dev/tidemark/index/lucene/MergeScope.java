package dev.tidemark.index.lucene;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.util.IORunnable;

/**
 * The merge that runs on the current thread. Lucene tells a codec the doc maps but not the input segments, and a warmer
 * neither.
 */
final class MergeScope {
    private static final ScopedValue<MergeScope> CURRENT = ScopedValue.newInstance();

    private final List<SegmentCommitInfo> inputs;
    private List<MergeState.DocMap> docMaps = List.of();
    private volatile boolean ended;

    private MergeScope(List<SegmentCommitInfo> inputs) {
        this.inputs = inputs;
    }

    /** {@code action} executes {@code merge} on this thread. */
    static void runMerge(MergePolicy.OneMerge merge, IORunnable action) throws IOException {
        MergeScope scope = new MergeScope(merge.segments);
        try {
            ScopedValue.where(CURRENT, scope).call(() -> {
                action.run();
                return merge;
            });
        } finally {
            scope.ended = true;
        }
    }

    /** The result has no inputs outside {@link #runMerge}, as in a flush. */
    static MergeScope getCurrent() {
        return CURRENT.orElse(new MergeScope(List.of()));
    }

    /** The codec must call this in every merge. */
    static void recordState(MergeState state) {
        getCurrent().docMaps = List.of(state.docMaps);
    }

    List<SegmentCommitInfo> getInputs() {
        return inputs;
    }

    MergeState.DocMap getDocMap(int inputIndex) {
        return docMaps.get(inputIndex);
    }

    /** Returns whether the merge has replaced its inputs in the writer, or never will. Thread-safe. */
    boolean hasEnded() {
        return ended;
    }
}
