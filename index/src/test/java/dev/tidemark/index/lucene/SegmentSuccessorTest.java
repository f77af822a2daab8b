package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.store.ShardWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SegmentSuccessorTest extends UpdatedShardFixture {
    /** Where a background thread waits: at its first output, before it subscribes to changes, or in the warmer, after that. */
    enum PausePoint {
        FLUSH_OUTPUT("index-flush", false),
        FLUSH_WARMER("index-flush", true),
        MERGE_OUTPUT("Lucene Merge", false),
        MERGE_WARMER("Lucene Merge", true),
        SPILL_OUTPUT("index-update-merge", false);

        final String threadNamePrefix;
        final boolean inWarmer;

        PausePoint(String threadNamePrefix, boolean inWarmer) {
            this.threadNamePrefix = threadNamePrefix;
            this.inWarmer = inWarmer;
        }
    }

    private final AtomicBoolean paused = new AtomicBoolean();
    private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    private volatile @Nullable PausePoint pausePoint;

    @BeforeEach
    void setWarmer() {
        node.setSegmentWarmer((_, _) -> maybePause(true));
    }

    @Override
    Directory openDirectory(Path directory) throws IOException {
        return new FilterDirectory(super.openDirectory(directory)) {
            @Override
            public IndexOutput createOutput(String name, IOContext context) throws IOException {
                maybePause(false);
                return in.createOutput(name, context);
            }
        };
    }

    @ParameterizedTest
    @EnumSource(PausePoint.class)
    void changesDuringAPauseReachTheResult(PausePoint point) throws IOException {
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            try (Closeable _ = applyRecordsUntilPause(writer, point)) {
                for (int tick = 0; tick < 10; tick++) {
                    applyRandomRecords(writer, 300, ShardWriter.Mode.LIVE);
                    assertCurrentDocuments(writer);
                }
            }
            assertAdoptionLeavesNoFile(writer);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MERGE_OUTPUT", "MERGE_WARMER"})
    void mergeOutlivesFlushesAndInputsThatLoseAllDocuments(PausePoint point) throws IOException {
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            writer.applyRecord(model.createPut("kept"), ShardWriter.Mode.LIVE);
            try (Closeable _ = applyRecordsUntilPause(writer, point)) {
                for (String id : model.copyDocuments().keySet()) {
                    // The next snapshot passes these deletions to the IndexWriter.
                    writer.applyRecord(
                            id.equals("kept") ? model.createUpdate(id, List.of("views")) : model.createDelete(id),
                            ShardWriter.Mode.BACKFILL);
                }
                assertCurrentDocuments(writer);
            }
            assertAdoptionLeavesNoFile(writer);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MERGE_OUTPUT", "MERGE_WARMER", "SPILL_OUTPUT"})
    void taskThatEndsAfterItsWriterLeavesNoFile(PausePoint point) throws IOException {
        LuceneWriter writer = (LuceneWriter) storage.openWriter(null);
        LuceneSnapshot snapshot;
        try (Closeable _ = applyRecordsUntilPause(writer, point);
                writer) {
            snapshot = (LuceneSnapshot) writer.openSnapshot();
        }
        try (snapshot) {
            waitUntil(() -> !hasBackgroundThread() && hasOnlyFilesOf(snapshot, writer));
            DocumentModel.assertDocuments(snapshot, model.copyDocuments());
        }
        assertThat(writer.getPath()).doesNotExist();
    }

    @Test
    void compactionBoundsTheTablesOfASegment() throws IOException {
        int documentCount = 5000;
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            for (int i = 0; i < documentCount; i++) {
                writer.applyRecord(model.createPut("id-" + i), ShardWriter.Mode.BACKFILL);
            }
            assertCurrentDocuments(writer);
            try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot()) {
                assertThat(snapshot.getLeaves()).hasSize(1);
            }
            writer.setBufferBytes(SMALL_BUFFER_BYTES);
            Random random = new Random(1);
            for (int tick = 0; tick < 300; tick++) {
                for (int i = 0; i < 50; i++) {
                    writer.applyRecord(
                            model.createUpdate("id-" + random.nextInt(documentCount), List.of("views", "price")),
                            ShardWriter.Mode.LIVE);
                }
                writer.openSnapshot().close();
            }
            waitUntil(() -> {
                writer.openSnapshot().close();
                return listUpdateFiles(writer.getPath()).size() <= 4;
            });
            assertThat(listUpdateFiles(writer.getPath())).isNotEmpty();
            assertCurrentDocuments(writer);
        }
    }

    /** Closing the result resumes the paused thread. */
    private Closeable applyRecordsUntilPause(LuceneWriter writer, PausePoint point) {
        pausePoint = point;
        waitUntil(() -> {
            applyRandomRecords(writer, 50, ShardWriter.Mode.LIVE);
            // A record would wait for a paused flush if it exceeded the limit.
            writer.setBufferBytes(SMALL_BUFFER_BYTES);
            assertCurrentDocuments(writer);
            writer.setBufferBytes(Integer.MAX_VALUE);
            return paused.get();
        });
        return () -> resumed.complete(true);
    }

    /** Changes continue until the adoption. */
    private void assertAdoptionLeavesNoFile(LuceneWriter writer) {
        waitUntil(() -> {
            boolean idle = !hasBackgroundThread() && !writer.hasReplacedSegments();
            applyRandomRecords(writer, 20, ShardWriter.Mode.LIVE);
            assertCurrentDocuments(writer);
            return idle;
        });
        waitUntil(() -> {
            try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot()) {
                return hasOnlyFilesOf(snapshot, writer);
            }
        });
    }

    private static boolean hasOnlyFilesOf(LuceneSnapshot snapshot, LuceneWriter writer) throws IOException {
        return listUpdateFiles(writer.getPath()).size()
                == snapshot.getLeaves().stream()
                        .mapToInt(leaf ->
                                LuceneSnapshot.getUpdates(leaf).listFileNames().size())
                        .sum();
    }

    private static boolean hasBackgroundThread() {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> Stream.of(PausePoint.values())
                        .anyMatch(point -> thread.getName().startsWith(point.threadNamePrefix)));
    }

    private void maybePause(boolean inWarmer) {
        PausePoint point = pausePoint;
        if (point != null
                && point.inWarmer == inWarmer
                && Thread.currentThread().getName().startsWith(point.threadNamePrefix)
                && !paused.getAndSet(true)) {
            resumed.orTimeout(1, TimeUnit.MINUTES).join();
        }
    }
}
