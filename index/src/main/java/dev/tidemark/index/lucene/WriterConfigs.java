package dev.tidemark.index.lucene;

import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexDeletionPolicy;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.store.Directory;

/** The Lucene settings of a shard's writer. See journal/shard-apply.md. */
final class WriterConfigs {
    /** Lucene stalls the flushes of a shard that has this many merges, running or waiting for disk space. */
    private static final int MAX_MERGE_COUNT = 16 + Runtime.getRuntime().availableProcessors() / 2;

    /** Runs a merge on the calling thread, once it has disk space or is aborted. It may abort the merge by throwing. */
    interface MergeRunner {
        void runMerge(MergePolicy.OneMerge merge, TaskScope.Action action) throws IOException;
    }

    private WriterConfigs() {}

    /** While {@code writesNewFormats} is false, release 0.3.0 can read the new segments. */
    static IndexWriterConfig createConfig(
            Schema schema,
            BooleanSupplier writesNewFormats,
            MergePolicy mergePolicy,
            MergeRunner mergeRunner,
            IndexWriter.IndexReaderWarmer mergeWarmer,
            Consumer<Throwable> onMergeFailure) {
        return new IndexWriterConfig(schema.getAnalyzer())
                .setCodec(new MergeCodec(writesNewFormats))
                .setIndexSort(schema.getIndexSort())
                .setMergePolicy(mergePolicy)
                .setMergeScheduler(new BackgroundMergeScheduler(mergeRunner, onMergeFailure))
                // With a warmer, the merge thread opens the new segment, and the next refresh need not read its files.
                .setMergedSegmentWarmer(mergeWarmer)
                .setMaxFullFlushMergeWaitMillis(0)
                .setUseCompoundFile(false)
                .setCommitOnClose(false)
                .setIndexDeletionPolicy(new KeepNoCommitPolicy());
    }

    /** The writer never commits, so it must not keep the files of the commit that it started from. */
    private static final class KeepNoCommitPolicy extends IndexDeletionPolicy {
        @Override
        public void onInit(List<? extends IndexCommit> commits) {
            commits.forEach(IndexCommit::delete);
        }

        @Override
        public void onCommit(List<? extends IndexCommit> commits) {
            onInit(commits);
        }
    }

    /** Runs merges through a {@link MergeRunner}, and reports a failed merge instead of throwing on its thread. */
    private static final class BackgroundMergeScheduler extends ConcurrentMergeScheduler {
        private final Consumer<Throwable> onFailure;
        private final MergeRunner runner;

        BackgroundMergeScheduler(MergeRunner runner, Consumer<Throwable> onFailure) {
            this.runner = runner;
            this.onFailure = onFailure;
            // With fewer threads, Lucene would pause the largest merge, for whose disk space the others may be waiting.
            setMaxMergesAndThreads(MAX_MERGE_COUNT, MAX_MERGE_COUNT);
        }

        /** A flush is an {@code addIndexes}. It runs on its caller's thread, so it never waits behind merges. */
        @Override
        public void merge(MergeSource source, MergeTrigger trigger) throws IOException {
            if (trigger == MergeTrigger.ADD_INDEXES) {
                source.merge(source.getNextMerge());
                Flush.lockAddition();
            } else {
                super.merge(source, trigger);
            }
        }

        @Override
        public Directory wrapForMerge(MergePolicy.OneMerge merge, Directory directory) {
            return new YieldingDirectory(merge.segments.isEmpty() ? directory : super.wrapForMerge(merge, directory));
        }

        @Override
        protected void doMerge(MergeSource source, MergePolicy.OneMerge merge) throws IOException {
            try {
                runner.runMerge(merge, () -> MergeScope.runMerge(merge, () -> super.doMerge(source, merge)));
            } catch (MergePolicy.MergeAbortedException _) {
                // Only running an aborted merge releases its segments. After the next flush, the policy selects smaller
                // merges.
                merge.setAborted();
                super.doMerge(source, merge);
            }
        }

        @Override
        protected void handleMergeException(Throwable failure) {
            onFailure.accept(failure);
        }
    }
}
