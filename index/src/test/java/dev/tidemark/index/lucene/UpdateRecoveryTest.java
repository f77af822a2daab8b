package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.MissingContentException;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.index.updates.UpdateTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateRecoveryTest extends UpdatedShardFixture {
    /** {@code recordCount} is the length of the log at the snapshot. */
    private record HeldSnapshot(
            LuceneSnapshot snapshot, Map<String, DocumentModel.Document> documents, int recordCount) {}

    private volatile boolean failsUpdateFiles;

    @Override
    Directory openDirectory(Path directory) throws IOException {
        return new FilterDirectory(super.openDirectory(directory)) {
            @Override
            public IndexOutput createOutput(String name, IOContext context) throws IOException {
                if (failsUpdateFiles && name.startsWith("updates-")) {
                    throw new IOException("No space left on device");
                }
                return in.createOutput(name, context);
            }
        };
    }

    @Test
    void everyHeldTickIsCommittedCopiedReopenedAndReplayed() throws IOException {
        Commit commit = null;
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            List<DocumentRecord> log = new ArrayList<>();
            List<HeldSnapshot> heldSnapshots = applyTicks(commit, log);
            for (HeldSnapshot held : heldSnapshots.reversed()) {
                try (LuceneSnapshot snapshot = held.snapshot()) {
                    commit = copyCommit(writeCommit(snapshot));
                }
                try (Snapshot reopened = storage.openSnapshot(commit);
                        ShardWriter writer = storage.openWriter(commit)) {
                    DocumentModel.assertDocuments(reopened, held.documents());
                    for (DocumentRecord record : log.subList(held.recordCount(), log.size())) {
                        writer.applyRecord(record, ShardWriter.Mode.LIVE);
                    }
                    assertCurrentDocuments(writer);
                }
            }
            model.resetDocuments(heldSnapshots.getFirst().documents());
        }
    }

    /** Checks each snapshot five ticks after it was opened, and returns the last five. */
    private List<HeldSnapshot> applyTicks(@Nullable Commit base, List<DocumentRecord> log) throws IOException {
        List<HeldSnapshot> heldSnapshots = new ArrayList<>();
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(base)) {
            writer.setBufferBytes(SMALL_BUFFER_BYTES);
            for (int tick = 0; tick < 80; tick++) {
                for (int i = 0; i < 100; i++) {
                    log.add(model.createRandomRecord());
                    writer.applyRecord(
                            log.getLast(), tick % 30 == 20 ? ShardWriter.Mode.BACKFILL : ShardWriter.Mode.LIVE);
                }
                heldSnapshots.add(
                        new HeldSnapshot((LuceneSnapshot) writer.openSnapshot(), model.copyDocuments(), log.size()));
                if (heldSnapshots.size() > 5) {
                    HeldSnapshot oldest = heldSnapshots.removeFirst();
                    try (LuceneSnapshot snapshot = oldest.snapshot()) {
                        DocumentModel.assertDocuments(snapshot, oldest.documents());
                        ViewSumIndex.assertSums(snapshot);
                    }
                }
            }
        }
        return heldSnapshots;
    }

    /** Imports the files that a peer would receive, and deletes {@code source}. */
    private Commit copyCommit(Commit source) throws IOException {
        long id = storage.beginImport();
        for (ShardStorage.CommitFile file : storage.listFiles(source.id())) {
            storage.importFile(id, file.name(), 0, storage.readFile(source.id(), file.name(), 0, (int) file.length()));
        }
        storage.deleteCommit(source.id());
        return storage.finishImport(id, source.state());
    }

    @Test
    void pointInTimeKeepsTheUpdatesOfAllSegments() throws IOException {
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            writer.setBufferBytes(SMALL_BUFFER_BYTES);
            applyRandomRecords(writer, 3000, ShardWriter.Mode.LIVE);
            waitForUpdateFile(writer);
            writer.applyRecord(model.createPut("buffered"), ShardWriter.Mode.LIVE);
            writer.applyRecord(model.createUpdate("buffered", List.of("views")), ShardWriter.Mode.LIVE);
            Map<String, DocumentModel.Document> expectedDocuments = model.copyDocuments();
            LuceneSnapshot copy;
            try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot()) {
                copy = node.copySnapshotToDisk(DocumentModel.SHARD, DocumentModel.LAYOUT, snapshot);
            }
            try (copy) {
                for (int tick = 0; tick < 20; tick++) {
                    applyRandomRecords(writer, 200, ShardWriter.Mode.LIVE);
                    assertCurrentDocuments(writer);
                }
                DocumentModel.assertDocuments(copy, expectedDocuments);
            }
        }
    }

    @Test
    void copyOfAPointInTimeHasItsUpdatesInFiles() throws IOException {
        try (ShardWriter writer = storage.openWriter(null)) {
            for (ShardWriter.Mode mode : List.of(ShardWriter.Mode.BACKFILL, ShardWriter.Mode.LIVE)) {
                for (int i = 0; i < 2000; i++) {
                    writer.applyRecord(model.createPut(mode + "-" + i), mode);
                    writer.applyRecord(model.createUpdate(mode + "-" + i, List.of("views")), mode);
                }
                assertCurrentDocuments(writer);
            }
            try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot();
                    LuceneSnapshot copy =
                            node.copySnapshotToDisk(DocumentModel.SHARD, DocumentModel.LAYOUT, snapshot)) {
                assertThat(snapshot.getLeaves())
                        .hasSize(2)
                        .map(LuceneSnapshot::getUpdates)
                        .allMatch(UpdateTables::isSpillable);
                assertThat(copy.getLeaves()).map(LuceneSnapshot::getUpdates).noneMatch(UpdateTables::isSpillable);
                DocumentModel.assertDocuments(copy, model.copyDocuments());
            }
        }
    }

    @Test
    void scrubAndRestartDetectAFlippedByteInEachUpdateFile() throws IOException {
        Commit commit;
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            writer.setBufferBytes(SMALL_BUFFER_BYTES);
            applyRandomRecords(writer, 3000, ShardWriter.Mode.LIVE);
            waitForUpdateFile(writer);
            applyRandomRecords(writer, 20, ShardWriter.Mode.LIVE);
            try (Snapshot snapshot = writer.openSnapshot()) {
                commit = writeCommit(snapshot);
            }
        }
        List<Path> files = listUpdateFiles(path.resolve(DocumentModel.SHARD + "/commit-" + commit.id()));
        assertThat(files).hasSizeGreaterThan(1);
        for (Path file : files) {
            flipMiddleByte(file);
            assertThatThrownBy(() -> storage.scrubCommit(commit.id()))
                    .isInstanceOf(CorruptIndexException.class)
                    .hasMessageContaining(file.getFileName().toString());
            flipMiddleByte(file);
            storage.scrubCommit(commit.id());
        }
        assertThat(storage.loadCommits()).containsExactly(commit);
        flipMiddleByte(files.getFirst());
        assertThat(storage.loadCommits()).isEmpty();
    }

    /** A reopened replica reuses the names of scratch directories, and links the same update files into them. */
    @Test
    void snapshotOfAClosedStorageLeavesTheFilesOfItsSuccessor() throws IOException {
        Commit commit;
        try (ShardWriter writer = storage.openWriter(null)) {
            applyRandomRecords(writer, 500, ShardWriter.Mode.BACKFILL);
            try (Snapshot snapshot = writer.openSnapshot()) {
                commit = writeCommit(snapshot);
            }
        }
        ShardWriter reopenedWriter;
        try (Snapshot retained = storage.openWriter(commit).openSnapshot()) {
            storage.close();
            openStorage();
            reopenedWriter = storage.openWriter(commit);
            DocumentModel.assertDocuments(retained, model.copyDocuments());
        }
        try (Snapshot snapshot = reopenedWriter.openSnapshot()) {
            assertThat(storage.verifyCommit(writeCommit(snapshot).id())).isPositive();
        }
    }

    @Test
    void failedSpillFailsTheWriter() throws IOException {
        try (LuceneWriter writer = (LuceneWriter) storage.openWriter(null)) {
            applyRandomRecords(writer, 3000, ShardWriter.Mode.LIVE);
            writer.applyRecord(model.createPut("flushed"), ShardWriter.Mode.BACKFILL);
            assertCurrentDocuments(writer);
            failsUpdateFiles = true;
            writer.setBufferBytes(SMALL_BUFFER_BYTES);
            assertThatThrownBy(() -> waitForUpdateFile(writer)).hasMessage("No space left on device");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateWithoutItsContentFailsUnlessItsChunkIsOutstanding(boolean hasEarlierContent) throws IOException {
        try (ShardWriter writer = storage.openWriter(null)) {
            if (hasEarlierContent) {
                writer.applyRecord(model.createPut("a"), ShardWriter.Mode.LIVE);
            }
            Map<String, DocumentModel.Document> expectedDocuments = model.copyDocuments();
            model.createPut("a");
            DocumentRecord update = model.createUpdate("a", List.of("views"));
            writer.applyRecord(update, ShardWriter.Mode.BACKFILL_PENDING);
            assertThatThrownBy(() -> writer.applyRecord(update, ShardWriter.Mode.LIVE))
                    .isInstanceOf(MissingContentException.class)
                    .hasMessageContaining("document [a]");
            model.resetDocuments(expectedDocuments);
            assertCurrentDocuments(writer);
        }
    }

    private static void waitForUpdateFile(ShardWriter writer) {
        waitUntil(() -> {
            try (LuceneSnapshot snapshot = (LuceneSnapshot) writer.openSnapshot()) {
                return snapshot.getLeaves().stream()
                        .anyMatch(leaf ->
                                !LuceneSnapshot.getUpdates(leaf).listFileNames().isEmpty());
            }
        });
    }

    private static void flipMiddleByte(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
