package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads one segment that release 0.5.0 has written in the format of 0.3.0, with the sources of {@link #createSource}. */
class CompressedSourceFormatTest {
    private static final Path ARCHIVE = Path.of("src", "test", "resources", "compressed-sources.zip");
    private static final int DOC_COUNT = 600;
    private static final Sort REVERSE_ORDER =
            new Sort(new SortField(StoredDocuments.CONTENT_SEQ_NO_FIELD, SortField.Type.LONG, true));

    @TempDir
    private Path path;

    @BeforeEach
    void extractArchive() throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE);
                Stream<Path> files = Files.list(archive.getPath("/"))) {
            for (Path file : files.toList()) {
                Files.copy(file, path.resolve(file.getFileName().toString()));
            }
        }
    }

    @Test
    void restoresEverySourceIncludingOneTooLargeToCompress() throws IOException {
        try (Directory directory = new FileNamingDirectory(path)) {
            assertSources(directory);
        }
    }

    @Test
    void mergeIntoTheCurrentFormatKeepsEverySource() throws IOException {
        IndexWriterConfig config =
                new IndexWriterConfig().setCodec(new MergeCodec(() -> true)).setIndexSort(REVERSE_ORDER);
        try (Directory directory = new FileNamingDirectory(path)) {
            Path oldFile = findSourceFile(directory);
            try (IndexWriter writer = new IndexWriter(directory, config)) {
                writer.updateDocument(
                        StoredDocuments.createIdTerm("id0"),
                        StoredDocuments.createUnindexedDocument(new Put(0, 1, "id0", 1, createSource(0))));
                writer.forceMerge(1);
            }
            assertThat(oldFile).doesNotExist();
            assertSources(directory);
        }
    }

    @Test
    void reportsAFlippedBitWithoutBlockChecksums() throws IOException {
        Random random = new Random(1);
        try (Directory directory = new FileNamingDirectory(path)) {
            Path file = findSourceFile(directory);
            byte[] original = Files.readAllBytes(file);
            int compressedBytes = original.length - createSource(0).length;
            int detectedCount = 0;
            for (int i = 0; i < 40; i++) {
                byte[] corrupt = original.clone();
                corrupt[random.nextInt(100, compressedBytes * 9 / 10)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                Files.write(file, corrupt);
                try {
                    assertSources(directory);
                } catch (CorruptIndexException _) {
                    detectedCount++;
                }
            }
            assertThat(detectedCount).isGreaterThan(30);
        }
    }

    /** The source of document 0 has over 1 MiB. */
    static byte[] createSource(int number) {
        Object words = number == 0
                ? "word ".repeat(250_000)
                : new Random(number)
                        .ints(number % 90, 0, 50)
                        .mapToObj(word -> "word" + word)
                        .toList();
        return Json.MAPPER.writeValueAsBytes(Map.of("words", words));
    }

    private Path findSourceFile(Directory directory) throws IOException {
        return path.resolve(Arrays.stream(directory.listAll())
                .filter(name -> name.matches(".*TidemarkSource1.*dvd"))
                .findFirst()
                .orElseThrow());
    }

    private static void assertSources(Directory directory) throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            StoredDocuments documents =
                    new StoredDocuments(reader.leaves().getFirst().reader());
            for (int docId = 0; docId < DOC_COUNT; docId++) {
                assertThat(documents.readPut(docId, 1).source()).isEqualTo(createSource(DOC_COUNT - 1 - docId));
            }
        }
    }
}
