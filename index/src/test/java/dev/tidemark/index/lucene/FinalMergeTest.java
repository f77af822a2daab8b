package dev.tidemark.index.lucene;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.backfill.BackfillChunk;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord.Delete;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.core.record.RecordCodec;
import dev.tidemark.core.resources.CpuScheduler;
import dev.tidemark.index.backfill.Backfill;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.runtime.TaskScope;
import dev.tidemark.index.store.BackfillProgress;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.simulator.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backfill has written six segments of 1 MB, and lacks only one empty chunk. */
class FinalMergeTest {
    private static final ShardId SHARD = new ShardId(1, 2, 0);
    private static final Layout LAYOUT = new Layout(1, 0, false, "{}", "{\"dynamic\": false}");
    private static final int SEGMENT_COUNT = 6;
    private static final int DOCUMENT_COUNT = 10 * SEGMENT_COUNT;

    private final Simulation simulation = new Simulation(1);
    private final IndexMetrics metrics = IndexMetrics.registerMeters(new SimpleMeterRegistry());
    private final CompletableFuture<Void> mergesAllowed = new CompletableFuture<>();
    private CpuScheduler scheduler;
    private ShardStorage storage;
    private ShardWriter writer;
    private Backfill backfill;

    @BeforeEach
    void startBackfill(@TempDir Path path) throws IOException {
        LuceneNodeStorage node = new LuceneNodeStorage(path, metrics);
        scheduler = node.getResources().getScheduler();
        scheduler.setBackgroundShards(Set.of(SHARD));
        scheduler.addQuantumListener(this::blockMergeThread);
        storage = node.openShard(SHARD, LAYOUT, _ -> {});
        storage.loadCommits();
        writer = storage.openWriter(null);
        Random random = new Random(1);
        byte[] padding = new byte[100_000];
        for (int seqNo = 1; seqNo <= DOCUMENT_COUNT; seqNo++) {
            random.nextBytes(padding);
            String source = "{\"padding\": \"" + Base64.getEncoder().encodeToString(padding) + "\"}";
            writer.applyRecord(new Put(seqNo, 1, "id" + seqNo, 1, source.getBytes(UTF_8)), ShardWriter.Mode.BACKFILL);
            if (seqNo % (DOCUMENT_COUNT / SEGMENT_COUNT) == 0) {
                writer.openSnapshot().close();
            }
        }
        backfill = new Backfill(
                new Backfill.Environment(Runnable::run, 1 << 20, metrics),
                new TaskScope(simulation.createLoop(), failure -> {
                    throw new AssertionError(failure);
                }),
                SHARD,
                request -> CompletableFuture.completedFuture(new BackfillChunk(
                        request.range(), DOCUMENT_COUNT, History.EMPTY, RecordCodec.encodeRecords(List.of(), false))),
                writer,
                BackfillProgress.createForEmptyShard(HashRange.ALL, DOCUMENT_COUNT),
                false);
        backfill.start(DOCUMENT_COUNT, History.EMPTY, () -> {});
    }

    @AfterEach
    void closeStorage() {
        mergesAllowed.complete(null);
        storage.close();
    }

    @Test
    void rebuildEndsOnlyOnceItsSegmentsAreMerged() throws IOException {
        assertThat(advanceBackfill()).isFalse();
        backfill.beginLiveStep(DOCUMENT_COUNT + 1).applyRecord(new Delete(DOCUMENT_COUNT + 1, 1, "id1", 2));
        backfill.finishLiveStep(DOCUMENT_COUNT + 1, History.EMPTY);

        mergesAllowed.complete(null);
        UpdatedShardFixture.waitUntil(this::advanceBackfill);

        try (Snapshot snapshot = writer.openSnapshot()) {
            assertThat(((LuceneSnapshot) snapshot).getLeaves()).hasSize(1);
            assertThat(snapshot.getDocumentCount()).isEqualTo(DOCUMENT_COUNT - 1);
        }
    }

    @Test
    void servingGenerationDoesNotWaitForMerges() {
        scheduler.setBackgroundShards(Set.of());

        assertThat(advanceBackfill()).isTrue();
    }

    @Test
    void waitEndsWhenTheGenerationStartsToServe() {
        assertThat(advanceBackfill()).isFalse();

        scheduler.setBackgroundShards(Set.of());

        assertThat(advanceBackfill()).isTrue();
    }

    /** Returns whether the backfill is complete after another simulated second. */
    private boolean advanceBackfill() {
        backfill.setWindowSize(1);
        simulation.runFor(Duration.ofSeconds(1));
        return backfill.getProgress().isComplete();
    }

    private void blockMergeThread() {
        if (Thread.currentThread().getName().startsWith("Lucene Merge Thread")) {
            mergesAllowed.join();
        }
    }
}
