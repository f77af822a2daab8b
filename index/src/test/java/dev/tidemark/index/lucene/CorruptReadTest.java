package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.resources.WorkClass;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.store.ShardWriter.Mode;
import dev.tidemark.index.store.Snapshot;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Test;

/** A bit that changes after its file was opened reaches neither an answer nor a new segment. */
class CorruptReadTest extends UpdatedShardFixture {
    @Test
    void unverifiedReadOfASourceVerifiesItsUpdateFile() throws IOException {
        ShardWriter writer = storage.openWriter(null);
        writer.applyRecord(model.createPut("a"), Mode.BACKFILL);
        writer.openSnapshot().close();
        writer.applyRecord(model.createUpdate("a", List.of("views")), Mode.LIVE);
        Snapshot committed;
        try (Snapshot snapshot = writer.openSnapshot()) {
            committed = storage.openSnapshot(writeCommit(snapshot));
        }
        try (committed) {
            flipBit(findFile("commit-.*/updates-.*"), -1);
            node.expireVerifiedBlocks();
            LeafReader leaf = ((LuceneSnapshot) committed).getLeaves().getFirst();

            assertThatThrownBy(() -> BlockChecksums.readUnverified(() -> new StoredDocuments(leaf).readContent(0, 1)))
                    .hasStackTraceContaining("checksum mismatch in the block")
                    .hasStackTraceContaining("updates-");
        }
    }

    @Test
    void taskOfAWriterTrustsNoBlockBeyondTheInterval() throws IOException {
        ShardWriter writer = storage.openWriter(null);
        writer.applyRecord(model.createPut("a"), Mode.BACKFILL);
        writer.openSnapshot().close();
        for (Path file : listFiles("scratch-.*/_.*")) {
            flipBit(file, -1);
        }
        node.setVerificationInterval(Duration.ZERO);

        assertThatThrownBy(() -> node.getResources()
                        .runTask(
                                WorkClass.APPLY,
                                DocumentModel.SHARD,
                                () -> writer.applyRecord(model.createDelete("a"), Mode.LIVE)))
                .hasStackTraceContaining("checksum mismatch in the block");
    }

    @Test
    void verifiesBufferedRecordsAsItReadsThem() throws IOException {
        ShardWriter writer = storage.openWriter(null);
        for (int i = 0; i < 200; i++) {
            writer.applyRecord(model.createPut("id-" + i), Mode.LIVE);
        }
        Path file;
        try (Snapshot snapshot = writer.openSnapshot()) {
            writeCommit(snapshot);
            file = findFile("commit-.*/" + BufferedRecordFile.NAME);
        }

        try (Directory directory = node.openDirectory(file.getParent())) {
            assertThatThrownBy(() -> BufferedRecordFile.readRecords(directory, 1, put -> {
                        if (put.id().equals("id-0")) {
                            flipBit(file, -20);
                            node.expireVerifiedBlocks();
                        }
                    }))
                    .isInstanceOf(CorruptIndexException.class);
        }
    }

    private Path findFile(String pattern) throws IOException {
        List<Path> files = listFiles(pattern);
        assertThat(files).hasSize(1);
        return files.getFirst();
    }

    private List<Path> listFiles(String pattern) throws IOException {
        try (Stream<Path> files = Files.walk(path)) {
            return files.filter(file -> file.toString().matches(".*/" + pattern))
                    .toList();
        }
    }

    /** Writes in place, since the file is mapped. */
    private static void flipBit(Path path, long offsetFromEnd) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(file.length() + offsetFromEnd);
            int value = file.read();
            file.seek(file.length() + offsetFromEnd);
            file.write(value ^ 1);
        }
    }
}
