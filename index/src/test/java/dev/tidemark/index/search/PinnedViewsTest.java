package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.AttributePatch;
import dev.tidemark.core.record.AttributeValue;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.memory.MemoryReader;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.ShardViews;
import dev.tidemark.index.view.SnapshotView;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.protocol.shard.PointInTimeRequest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinnedViewsTest implements ShardViews {
    private static final ShardId SHARD = new ShardId(1, 1, 0);
    private static final Layout LAYOUT = new Layout(1, 0, false, "{}", "{}");

    private LuceneNodeStorage nodeStorage;
    private ShardStorage storage;
    private Executor closeExecutor = Runnable::run;
    private Executor copyExecutor = Runnable::run;
    private boolean diskFull;
    private ShardWriter writer;
    private long watermark;
    private long nowNanos;
    private final List<LuceneSnapshot> snapshots = new ArrayList<>();
    private final PinnedViews views = new PinnedViews(
            this,
            () -> nowNanos,
            new PinnedViews.HeapLimits(4 << 20, 8 << 20),
            task -> this.copyExecutor.execute(task));

    @BeforeEach
    void openShard(@TempDir Path directory) throws IOException {
        nodeStorage = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        storage = nodeStorage.openShard(SHARD, LAYOUT, _ -> {});
        storage.loadCommits();
        writer = storage.openWriter(null);
        addDocument();
    }

    @AfterEach
    void closeShard() {
        views.closeAllPoints();
        storage.close();
        assertThat(countReferences()).isZero();
    }

    private void addDocument() throws IOException {
        watermark++;
        writer.applyRecord(
                new Put(
                        watermark,
                        1,
                        "id" + watermark,
                        1,
                        ("{\"a\":\"" + "x".repeat(500_000) + "\"}").getBytes(StandardCharsets.UTF_8)),
                ShardWriter.Mode.LIVE);
        writer.openSnapshot().close();
    }

    private long countReferences() {
        return snapshots.stream()
                .map(snapshot -> snapshot.getSearcher().getIndexReader())
                .distinct()
                .mapToInt(IndexReader::getRefCount)
                .sum();
    }

    private void openPoint(long id) {
        views.updatePoint(new PointInTimeRequest(id, watermark, List.of(SHARD), 60_000, false, null));
    }

    private void advanceClock(Duration duration) {
        nowNanos += duration.toNanos();
        views.closeExpiredPoints();
    }

    @Test
    void keepsAnExpiredViewOpenUntilItsReadEnds() throws IOException {
        openPoint(1);
        addDocument();
        try (ShardView view = views.acquireView(SHARD, 1).orElseThrow()) {
            advanceClock(Duration.ofSeconds(61));
            assertThat(view.getSearcher().getIndexReader().numDocs()).isOne();
            assertThat(views.acquireView(SHARD, 1)).isEmpty();
            assertThat(countReferences()).isOne();
        }
        assertThat(countReferences()).isZero();
    }

    @Test
    void extendsAPointOnlyUpToItsMaximumLifetime() {
        openPoint(1);
        while (!views.updatePoint(new PointInTimeRequest(1, 1, List.of(), 60_000, false, null))
                        .shards()
                        .isEmpty()
                && nowNanos < Duration.ofDays(1).toNanos()) {
            advanceClock(Duration.ofSeconds(30));
        }
        assertThat(Duration.ofNanos(nowNanos)).isEqualTo(PinnedViews.MAX_LIFETIME.plusSeconds(30));
    }

    @Test
    void limitsNeitherTheNumberNorTheLifetimeOfRequestScopedPoints() {
        LongStream.range(0, PinnedViews.MAX_POINT_COUNT).forEach(this::openPoint);
        views.updatePoint(new PointInTimeRequest(-1, 1, List.of(SHARD), 60_000, true, null));
        while (nowNanos < 2 * PinnedViews.MAX_LIFETIME.toNanos()) {
            advanceClock(Duration.ofSeconds(30));
            assertThat(views.updatePoint(new PointInTimeRequest(-1, 1, List.of(), 60_000, true, null))
                            .shards())
                    .containsExactly(SHARD);
        }
        advanceClock(Duration.ofSeconds(61));
        assertThat(views.updatePoint(new PointInTimeRequest(-1, 1, List.of(), 60_000, true, null))
                        .shards())
                .isEmpty();
    }

    @Test
    void boundsTheNumberAndTheHeapOfPoints() throws IOException {
        LongStream.range(0, PinnedViews.MAX_POINT_COUNT).forEach(this::openPoint);
        assertThatThrownBy(() -> openPoint(-1)).hasMessageContaining("at most");
        // The writer releases its own reference at the next snapshot.
        addDocument();
        assertThat(countReferences()).isEqualTo(PinnedViews.MAX_POINT_COUNT);

        while (watermark < 20) {
            addDocument();
        }
        diskFull = true;
        advanceClock(PinnedViews.COPY_GRACE_PERIOD);
        assertThat(countReferences()).isOne();
        assertThat(views.updatePoint(new PointInTimeRequest(0, 1, List.of(), 0, false, null))
                        .shards())
                .containsExactly(SHARD);
    }

    @Test
    void copiesMemorySegmentsThatOutgrowTheLimitToDisk() throws IOException {
        while (watermark < 20) {
            openPoint(watermark);
            addDocument();
        }
        advanceClock(PinnedViews.EXPIRY_INTERVAL);
        advanceClock(PinnedViews.COPY_GRACE_PERIOD);
        for (int seqNo = 1; seqNo < 20; seqNo++) {
            try (ShardView view = views.acquireView(SHARD, seqNo).orElseThrow()) {
                IndexReader reader = view.getSearcher().getIndexReader();
                assertThat(reader.leaves())
                        .noneMatch(leaf -> FilterLeafReader.unwrap(leaf.reader()) instanceof MemoryReader);
                assertThat(reader.numDocs()).isEqualTo(seqNo);
                assertThat(StoredDocuments.findDocument(reader, 1, "id" + seqNo).seqNo())
                        .isEqualTo(seqNo);
            }
        }
    }

    @Test
    void copiesUpdatesThatOutgrowTheLimitToDisk() throws IOException {
        List<AttributeValue> values = IntStream.range(0, AttributePatch.MAX_FIELD_COUNT)
                .mapToObj(index ->
                        new AttributeValue("note" + index, index, "1".repeat(60).getBytes(StandardCharsets.UTF_8)))
                .toList();
        byte[] source = values.stream()
                .map(value -> "\"" + value.fieldName() + "\":0")
                .collect(Collectors.joining(",", "{", "}"))
                .getBytes(StandardCharsets.UTF_8);
        List<DocumentRecord> updates = new ArrayList<>();
        for (int i = 1; i <= 5000; i++) {
            writer.applyRecord(new Put(i, 1, "id" + i, 1, source), ShardWriter.Mode.BACKFILL);
            updates.add(new DocumentRecord.Update(
                    5000 + i, 1, "id" + i, 2, ExternalVersion.NONE, i, new AttributePatch(values)));
        }
        writer.openSnapshot().close();
        for (DocumentRecord update : updates) {
            writer.applyRecord(update, ShardWriter.Mode.LIVE);
        }
        List<Runnable> copyTasks = new ArrayList<>();
        copyExecutor = copyTasks::add;
        openPoint(1);
        advanceClock(PinnedViews.EXPIRY_INTERVAL);
        assertThat(copyTasks).hasSize(1);
        copyTasks.removeFirst().run();
        advanceClock(PinnedViews.EXPIRY_INTERVAL);
        assertThat(copyTasks).isEmpty();
    }

    /** A suspended flush can hold the monitor of the writer, and only the event loop, which expires points, resumes it. */
    @Test
    void expiresTheLastReferenceToAReaderWhileTheWriterIsLocked() throws Exception {
        flushDocument();
        List<Runnable> closeTasks = new CopyOnWriteArrayList<>();
        closeExecutor = closeTasks::add;
        openPoint(1);
        flushDocument();
        synchronized (FieldSupport.extraction().fieldValue("writer.writer", IndexWriter.class, snapshots.getLast())) {
            CompletableFuture.runAsync(() -> advanceClock(Duration.ofSeconds(61)))
                    .get(30, TimeUnit.SECONDS);
        }
        assertThat(closeTasks).hasSize(1);
        closeTasks.getFirst().run();
    }

    @Test
    void delaysALongRequestWhileACopyRuns() throws IOException {
        List<Runnable> copyTasks = new ArrayList<>();
        copyExecutor = copyTasks::add;
        openPoint(1);
        while (watermark < 20) {
            addDocument();
        }
        advanceClock(PinnedViews.EXPIRY_INTERVAL);
        PointInTimeRequest request = new PointInTimeRequest(2, watermark, List.of(SHARD), 120_000, true, null);
        assertThatThrownBy(() -> views.updatePoint(request)).hasMessageContaining("still writing");
        copyTasks.getFirst().run();
        assertThat(views.updatePoint(request).shards()).containsExactly(SHARD);
    }

    @Test
    void refusesNewPointsInsteadOfClosingOpenOnesWhileCopiesFallBehind() throws IOException {
        List<Runnable> copyTasks = new ArrayList<>();
        copyExecutor = copyTasks::add;
        openPoint(1);
        openPoint(2);
        while (watermark < 20) {
            addDocument();
        }
        advanceClock(PinnedViews.EXPIRY_INTERVAL);
        advanceClock(PinnedViews.COPY_GRACE_PERIOD);
        assertThat(views.updatePoint(new PointInTimeRequest(2, 1, List.of(), 0, false, null))
                        .shards())
                .containsExactly(SHARD);
        assertThatThrownBy(() -> openPoint(3)).hasMessageContaining("still writing");
        copyTasks.getFirst().run();
        openPoint(3);
    }

    private void flushDocument() throws IOException {
        watermark++;
        writer.applyRecord(
                new Put(watermark, 1, "id" + watermark, 1, "{}".getBytes(StandardCharsets.UTF_8)),
                ShardWriter.Mode.BACKFILL);
        writer.openSnapshot().close();
    }

    @Override
    public Optional<ShardView> acquireView(ShardId shard, long seqNo) {
        if (seqNo != watermark) {
            return Optional.empty();
        }
        snapshots.add((LuceneSnapshot) ShardReadException.readShard(shard, writer::openSnapshot));
        return Optional.of(new SnapshotView(shard, LAYOUT, snapshots.getLast(), closeExecutor));
    }

    @Override
    public ShardView copyViewToDisk(ShardView view) throws IOException {
        if (diskFull) {
            throw new IOException("No space left on device");
        }
        SnapshotView copy = ((SnapshotView) view).copyToDisk(nodeStorage);
        snapshots.add(copy.snapshot());
        return copy;
    }

    @Override
    public void failReplica(ShardId shard, Throwable cause) {
        throw new AssertionError(cause);
    }

    @Override
    public void verifyReplica(ShardId shard) {
        throw new AssertionError(shard);
    }
}
