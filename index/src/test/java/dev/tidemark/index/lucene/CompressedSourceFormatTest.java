package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdDictDecompress;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class CompressedSourceFormatTest {
    private static final int DOC_COUNT = 3000;
    private static final Sort REVERSE_ORDER =
            new Sort(new SortField(StoredDocuments.CONTENT_SEQ_NO_FIELD, SortField.Type.LONG, true));

    private final Random random = new Random(1);
    private final List<byte[]> sources = new ArrayList<>();

    @TempDir
    private Path path;

    private static MergeCodec createCodec() {
        return new MergeCodec(() -> false, new CompressedSourceFormat(1000));
    }

    /** Merges compressed and uncompressed segments, and returns the file of the sources. */
    private Path writeIndex(Directory directory, int firstSourceWordCount) throws IOException {
        IndexWriterConfig config = new IndexWriterConfig()
                .setCodec(createCodec())
                .setIndexSort(REVERSE_ORDER)
                .setMaxBufferedDocs(1400);
        try (IndexWriter writer = new IndexWriter(directory, config)) {
            for (int i = 0; i < DOC_COUNT; i++) {
                sources.add(Json.MAPPER.writeValueAsBytes(Map.of(
                        "words",
                        random.ints(i == 0 ? firstSourceWordCount : i % 90, 0, 50)
                                .mapToObj(word -> "word" + word)
                                .toList())));
                writer.addDocument(
                        StoredDocuments.createUnindexedDocument(new Put(i, 1, "id" + i, 1, sources.getLast())));
            }
            writer.forceMerge(1);
        }
        return path.resolve(Arrays.stream(directory.listAll())
                .filter(name -> name.matches(".*TidemarkSource1.*dvd"))
                .findFirst()
                .orElseThrow());
    }

    private void assertSources(Directory directory) throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            StoredDocuments documents =
                    new StoredDocuments(reader.leaves().getFirst().reader());
            for (int docId = 0; docId < DOC_COUNT; docId++) {
                assertThat(documents.readPut(docId, 1).source()).isEqualTo(sources.get(DOC_COUNT - 1 - docId));
            }
        }
    }

    @Test
    void restoresEverySourceIncludingOneTooLargeToCompress() throws IOException {
        try (Directory directory = new FileNamingDirectory(path)) {
            long compressedBytes = Files.size(writeIndex(directory, 200_000)) - sources.getFirst().length;

            assertSources(directory);
            assertThat(compressedBytes)
                    .isBetween(
                            0L,
                            sources.stream()
                                            .skip(1)
                                            .mapToLong(source -> source.length)
                                            .sum()
                                    / 2);
        }
    }

    @Test
    void mergesKeepTheDictionaryOfTheirMainInputEightTimes() throws IOException {
        IndexWriterConfig config =
                new IndexWriterConfig().setCodec(createCodec()).setIndexSort(REVERSE_ORDER);
        List<String> dictionaries = new ArrayList<>();
        try (Directory directory = new FileNamingDirectory(path)) {
            writeIndex(directory, 1);
            try (IndexWriter writer = new IndexWriter(directory, config)) {
                for (int mergeIndex = 0; mergeIndex < 10; mergeIndex++) {
                    dictionaries.add(SegmentInfos.readLatestCommit(directory)
                            .info(0)
                            .info
                            .getAttribute("TidemarkSource.dictionary"));
                    // The other input is alternately uncompressed, and compressed with its own dictionary.
                    for (int i = 0; i < DOC_COUNT; i += mergeIndex % 2 == 0 ? 7 : 3) {
                        sources.set(i, Json.MAPPER.writeValueAsBytes(Map.of("replacement", random.nextLong())));
                        writer.updateDocument(
                                StoredDocuments.createIdTerm("id" + i),
                                StoredDocuments.createUnindexedDocument(new Put(i, 1, "id" + i, 1, sources.get(i))));
                    }
                    writer.forceMerge(1);
                    writer.commit();
                    assertSources(directory);
                }
            }
        }
        assertThat(dictionaries.subList(0, 9)).containsOnly(dictionaries.getFirst());
        assertThat(dictionaries.getLast()).isNotNull().isNotEqualTo(dictionaries.getFirst());
    }

    @Test
    void mergeUnderTheNewClusterVersionKeepsEverySource() throws IOException {
        IndexWriterConfig config = new IndexWriterConfig()
                .setCodec(new MergeCodec(() -> true, null))
                .setIndexSort(REVERSE_ORDER);
        try (Directory directory = new FileNamingDirectory(path)) {
            Path oldFile = writeIndex(directory, 1);
            try (IndexWriter writer = new IndexWriter(directory, config)) {
                writer.updateDocument(
                        StoredDocuments.createIdTerm("id0"),
                        StoredDocuments.createUnindexedDocument(new Put(0, 1, "id0", 1, sources.getFirst())));
                writer.forceMerge(1);
            }
            assertThat(oldFile).doesNotExist();
            assertSources(directory);
        }
    }

    @Test
    void reportsAFlippedBitWithoutBlockChecksums() throws IOException {
        try (Directory directory = new FileNamingDirectory(path)) {
            Path file = writeIndex(directory, 1);
            byte[] original = Files.readAllBytes(file);
            int detectedCount = 0;
            for (int i = 0; i < 40; i++) {
                byte[] corrupt = original.clone();
                corrupt[random.nextInt(100, original.length * 9 / 10)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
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

    @Test
    void compressesWithoutADictionaryIfNoneCanBeTrained() throws IOException {
        byte[] dictionary = SourceCompressor.trainDictionary(DocValues.emptyBinary(), 1);
        BytesRef value = new BytesRef("value");
        try (SourceCompressor compressor = new SourceCompressor(dictionary);
                ZstdDictDecompress loaded = new ZstdDictDecompress(dictionary)) {
            assertThat(SourceCompressor.decompressValue(compressor.compressValue(value), loaded, new BytesRef()))
                    .isEqualTo(value);
        }
    }

    @Test
    void isSelectedByTheCodecSetting() {
        Map.of("best_compression", true, "zstd", true, "default", false).forEach((codec, expected) -> {
            JsonNode body = Json.MAPPER.valueToTree(Map.of("settings", Map.of("index.codec", codec)));
            assertThat(Schema.of(Layouts.parseLayout(body, null, Settings.DEFAULTS))
                            .compressesSources())
                    .isEqualTo(expected);
        });
    }
}
