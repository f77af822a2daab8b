package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.store.MissingContentException;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ParallelLoadTest extends UpdatedShardFixture {
    private static final int THREAD_COUNT = 3;

    private final Set<Thread> loadThreads = ConcurrentHashMap.newKeySet();
    private volatile boolean failsOutputs;

    @BeforeEach
    void enableLoadThreads() {
        node.setBackfillLimits(new BackfillLimits(8 << 20, THREAD_COUNT, 1));
    }

    @Override
    Directory openDirectory(Path directory) throws IOException {
        return new FilterDirectory(super.openDirectory(directory)) {
            @Override
            public IndexOutput createOutput(String name, IOContext context) throws IOException {
                if (Thread.currentThread().getName().equals("index-load")) {
                    loadThreads.add(Thread.currentThread());
                    if (failsOutputs) {
                        throw new IOException("injected failure");
                    }
                }
                return in.createOutput(name, context);
            }
        };
    }

    @Test
    void laterRecordsOfLoadedIdsTakeEffectInTheirOrder() throws IOException {
        Random random = new Random(1);
        try (ShardWriter writer = storage.openWriter(null)) {
            for (int i = 0; i < 60_000; i++) {
                DocumentRecord put = model.createPut("loaded-" + i);
                if (i % 7 == 0) {
                    put = put.mergeRecord(model.createUpdate(put.id(), List.of("views")));
                }
                writer.applyRecord(put, ShardWriter.Mode.BACKFILL_ABSENT);
                if (i % 100 == 0) {
                    changeDocument(writer, put.id());
                    writer.applyRecord(model.createPut("loaded-" + random.nextInt(i + 1)), ShardWriter.Mode.BACKFILL);
                    writer.applyRecord(
                            model.createDelete("loaded-" + random.nextInt(i + 1)), ShardWriter.Mode.BACKFILL);
                }
                if (i == 10_000) {
                    assertCurrentDocuments(writer);
                }
            }
            applyRandomRecords(writer, 100, ShardWriter.Mode.LIVE);
            assertCurrentDocuments(writer);
            assertThat(loadThreads).isNotEmpty();
        }
    }

    @Test
    void idsWithOneHashCodeAreAllLoaded() throws IOException {
        assertThat("Aa").hasSameHashCodeAs("BB");
        try (ShardWriter writer = storage.openWriter(null)) {
            writer.applyRecord(model.createPut("Aa"), ShardWriter.Mode.BACKFILL_ABSENT);
            writer.applyRecord(model.createPut("BB"), ShardWriter.Mode.BACKFILL_ABSENT);
            changeDocument(writer, "BB");
            writer.applyRecord(model.createDelete("Aa"), ShardWriter.Mode.BACKFILL);
            assertCurrentDocuments(writer);
        }
    }

    @Test
    void noSnapshotFollowsAFailedThread() throws IOException {
        failsOutputs = true;
        try (ShardWriter writer = storage.openWriter(null)) {
            writer.applyRecord(model.createPut("loaded"), ShardWriter.Mode.BACKFILL_ABSENT);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(writer::openSnapshot).hasStackTraceContaining("injected failure");
            }
        }
    }

    @Test
    void noSnapshotFollowsAFailedDeferredRecord() throws IOException {
        try (ShardWriter writer = storage.openWriter(null)) {
            writer.applyRecord(model.createPut("loaded"), ShardWriter.Mode.BACKFILL_ABSENT);
            model.createPut("loaded");
            writer.applyRecord(model.createUpdate("loaded", List.of("views")), ShardWriter.Mode.BACKFILL);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(writer::openSnapshot).isInstanceOf(MissingContentException.class);
            }
        }
    }

    @Test
    void closingTheWriterEndsItsThreadsAndKeepsEarlierSnapshots() throws IOException {
        LuceneWriter writer = (LuceneWriter) storage.openWriter(null);
        writer.applyRecord(model.createPut("kept"), ShardWriter.Mode.BACKFILL_ABSENT);
        var expectedDocuments = model.copyDocuments();
        try (Snapshot snapshot = writer.openSnapshot()) {
            for (int i = 0; i < 20_000; i++) {
                writer.applyRecord(model.createPut("loaded-" + i), ShardWriter.Mode.BACKFILL_ABSENT);
            }
            writer.close();
            DocumentModel.assertDocuments(snapshot, expectedDocuments);
        }
        waitUntil(() -> loadThreads.stream().noneMatch(Thread::isAlive));
        assertThat(writer.getPath()).doesNotExist();
    }

    /** Each update needs the content of the put before it. */
    private void changeDocument(ShardWriter writer, String id) throws IOException {
        writer.applyRecord(model.createUpdate(id, List.of("views")), ShardWriter.Mode.BACKFILL_PENDING);
        writer.applyRecord(model.createPut(id), ShardWriter.Mode.BACKFILL);
        writer.applyRecord(model.createUpdate(id, List.of("views")), ShardWriter.Mode.BACKFILL);
    }
}
