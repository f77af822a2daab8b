package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.ShardViews;
import dev.tidemark.index.view.SnapshotView;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.lucene.index.IndexReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinnedViewsTest implements ShardViews {
    private static final ShardId SHARD = new ShardId(1, 1, 0);
    private static final Layout LAYOUT = new Layout(1, 0, false, "{}", "{}");

    private ShardStorage storage;
    private ShardWriter writer;
    private long watermark;
    private long nowNanos;
    private final List<LuceneSnapshot> snapshots = new ArrayList<>();
    private final PinnedViews views = new PinnedViews(this, () -> nowNanos, 8 << 20);

    @BeforeEach
    void openShard(@TempDir Path directory) throws IOException {
        storage = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()))
                .openShard(SHARD, LAYOUT, _ -> {});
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
        views.updatePoint(new PointInTimeRequest(id, watermark, List.of(SHARD), 60_000, false));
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
        while (!views.updatePoint(new PointInTimeRequest(1, 1, List.of(), 60_000, false))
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
        views.updatePoint(new PointInTimeRequest(-1, 1, List.of(SHARD), 60_000, true));
        while (nowNanos < 2 * PinnedViews.MAX_LIFETIME.toNanos()) {
            advanceClock(Duration.ofSeconds(30));
            assertThat(views.updatePoint(new PointInTimeRequest(-1, 1, List.of(), 60_000, true))
                            .shards())
                    .containsExactly(SHARD);
        }
        advanceClock(Duration.ofSeconds(61));
        assertThat(views.updatePoint(new PointInTimeRequest(-1, 1, List.of(), 60_000, true))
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
        advanceClock(Duration.ZERO);
        assertThat(countReferences()).isZero();
    }

    @Override
    public Optional<ShardView> acquireView(ShardId shard, long seqNo) {
        if (seqNo != watermark) {
            return Optional.empty();
        }
        snapshots.add((LuceneSnapshot) ShardReadException.readShard(shard, writer::openSnapshot));
        return Optional.of(new SnapshotView(shard, LAYOUT, snapshots.getLast()));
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
