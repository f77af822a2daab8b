package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.memory.RandomDocuments;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.document.Document;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MergePolicy.OneMerge;
import org.apache.lucene.index.MergeScheduler;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MergeInfo;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The merges only claim to be large. Each writes enough to reach Lucene's rate limiter. */
class MergeSchedulerTest implements MergeScheduler.MergeSource {
    private static final int MIB = 1 << 20;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final int waitingMergeCount = Runtime.getRuntime().availableProcessors() / 2 + 1;
    private final DiskBudget diskBudget = new DiskBudget(64, () -> 1000L * MIB, () -> 1000L * MIB);
    private final IndexWriterConfig config = WriterConfigs.createConfig(
            Schema.of(RandomDocuments.LAYOUT),
            () -> true,
            NoMergePolicy.INSTANCE,
            (merge, action) -> {
                try (DiskBudget.Reservation _ =
                        diskBudget.reserveBytes(merge.estimatedMergeBytes, () -> false, merge::isAborted)) {
                    action.run();
                }
            },
            _ -> {},
            _ -> {});
    private final Queue<OneMerge> pendingMerges = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Boolean> firstStarted = new CompletableFuture<>();
    private final CompletableFuture<Boolean> allScheduled = new CompletableFuture<>();
    private final CountDownLatch unfinishedMerges = new CountDownLatch(1 + waitingMergeCount);

    @Test
    void mergesThatWaitForSpaceDoNotPauseTheOneThatHoldsIt() throws Exception {
        try (Directory directory = new ByteBuffersDirectory()) {
            try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig())) {
                writer.addDocument(new Document());
            }
            SegmentInfos segments = SegmentInfos.readLatestCommit(directory);
            for (int i = 0; i <= waitingMergeCount; i++) {
                OneMerge merge = new OneMerge(segments.asList());
                merge.estimatedMergeBytes = (i == 0 ? 700L : 100L) * MIB;
                pendingMerges.add(merge);
                config.getMergeScheduler().merge(this, MergeTrigger.SEGMENT_FLUSH);
                assertThat(firstStarted).succeedsWithin(TIMEOUT);
            }
            allScheduled.complete(true);
            assertThat(unfinishedMerges.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
        }
    }

    @Override
    public void merge(OneMerge merge) throws IOException {
        firstStarted.complete(true);
        allScheduled.join();
        try (Directory directory = config.getMergeScheduler().wrapForMerge(merge, new ByteBuffersDirectory());
                IndexOutput output =
                        directory.createOutput("merged", IOContext.merge(new MergeInfo(1, MIB, false, 1)))) {
            for (int i = 0; i < 3; i++) {
                output.writeBytes(new byte[MIB], MIB);
            }
        }
        unfinishedMerges.countDown();
    }

    @Override
    public @Nullable OneMerge getNextMerge() {
        return pendingMerges.poll();
    }

    @Override
    public boolean hasPendingMerges() {
        return !pendingMerges.isEmpty();
    }

    @Override
    public void onMergeFinished(OneMerge merge) {}
}
