package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The storage of one shard that receives the records of a {@link DocumentModel}. */
abstract class UpdatedShardFixture {
    /** A flush every few dozen puts, and a spill every hundred updates or so. */
    static final long SMALL_BUFFER_BYTES = 100 << 10;

    final DocumentModel model = new DocumentModel(1, 1500);
    final ViewSumIndex viewSums = new ViewSumIndex();
    final List<Throwable> failures = new CopyOnWriteArrayList<>();

    @TempDir
    Path path;

    LuceneNodeStorage node;
    ShardStorage storage;

    @BeforeEach
    void openStorage() throws IOException {
        node = new LuceneNodeStorage(path, IndexMetrics.registerMeters(new SimpleMeterRegistry()), this::openDirectory);
        node.addDerivedIndex(viewSums);
        storage = node.openShard(DocumentModel.SHARD, DocumentModel.LAYOUT, failures::add);
        storage.loadCommits();
    }

    @AfterEach
    void closeStorage() {
        storage.close();
        assertThat(failures).isEmpty();
        assertThat(viewSums.openCount).hasValue(0);
    }

    Directory openDirectory(Path directory) throws IOException {
        return new FileNamingDirectory(directory);
    }

    void applyRandomRecords(ShardWriter writer, int recordCount, ShardWriter.Mode mode) throws IOException {
        for (int i = 0; i < recordCount; i++) {
            writer.applyRecord(model.createRandomRecord(), mode);
        }
    }

    void assertCurrentDocuments(ShardWriter writer) throws IOException {
        try (Snapshot snapshot = writer.openSnapshot()) {
            DocumentModel.assertDocuments(snapshot, model.copyDocuments());
            ViewSumIndex.assertSums(snapshot);
        }
    }

    Commit writeCommit(Snapshot snapshot) throws IOException {
        return storage.writeCommit(snapshot, new ShardState(new Tick(1, 1, 0), History.EMPTY, 0, null, null), null);
    }

    static List<Path> listUpdateFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().startsWith("updates-"))
                    .toList();
        }
    }

    static void waitUntil(Callable<Boolean> condition) {
        await().pollInSameThread()
                .pollInterval(Duration.ofMillis(2))
                .atMost(Duration.ofMinutes(1))
                .until(condition);
    }
}
