package dev.tidemark.index.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceFormatTest {
    private static final int DOC_COUNT = 3000;

    private final Random random = new Random(1);
    private final byte[][] sources = new byte[DOC_COUNT][];

    @TempDir
    private Path path;

    private Directory directory;

    @BeforeEach
    void openDirectory() throws IOException {
        directory = new MMapDirectory(path);
    }

    @AfterEach
    void closeDirectory() throws IOException {
        directory.close();
    }

    @Test
    void keepsATableUntilTheVocabularyChanges() throws IOException {
        writeDocuments(1, _ -> createText("word"));
        TokenTable table = readTable();
        writeDocuments(3, _ -> createText("word"));
        assertThat(readTable()).isSameAs(table);
        writeDocuments(2, _ -> createText("größe"));
        assertThat(readTable()).isNotEqualTo(table);
        assertThat(Files.size(findFile()))
                .isLessThan(Arrays.stream(sources)
                                .mapToLong(source -> source.length)
                                .sum()
                        / 2);
    }

    @Test
    void restoresArbitraryBytesOfAnyLength() throws IOException {
        byte[] alphabet = {0, 0, 0, ' ', '!', -1, -96};
        writeDocuments(1, id -> {
            byte[] source = new byte[id < 2 ? 200_000 : id % 300];
            random.nextBytes(source);
            for (int i = 0; id % 5 > 0 && i < source.length; i++) {
                source[i] = alphabet[random.nextInt(id % alphabet.length + 1)];
            }
            return source;
        });
        assertThat(readTable().getSlots()).hasSizeGreaterThan(1000 * TokenTable.SLOT_BYTES);
    }

    @Test
    void reportsAFlippedBitInAValueOrOffsetWithoutBlockChecksums() throws IOException {
        writeDocuments(1, _ -> createText("word"));
        byte[] original = Files.readAllBytes(findFile());
        int endOffset = original.length - readTable().getSlots().length - 100;
        int detectedCount = 0;
        for (int i = 0; i < 60; i++) {
            byte[] corrupt = original.clone();
            corrupt[random.nextInt(i % 2 == 0 ? 100 : endOffset - DOC_COUNT, endOffset)] ^=
                    (byte) (1 << random.nextInt(Byte.SIZE));
            Files.write(findFile(), corrupt);
            try {
                assertSources();
            } catch (CorruptIndexException _) {
                detectedCount++;
            }
        }
        assertThat(detectedCount).isEqualTo(60);
    }

    @Test
    void copiesEncodedValuesInAnyOrder() throws IOException {
        writeDocuments(1, _ -> createText("word"));
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            SegmentReader input = (SegmentReader) reader.leaves().getFirst().reader();
            SegmentWriteState state = new SegmentWriteState(
                    null,
                    directory,
                    input.getSegmentInfo().info,
                    input.getFieldInfos(),
                    null,
                    IOContext.DEFAULT,
                    "copy");

            new SourceFormat(200_000)
                    .copyValues(
                            state,
                            List.of(() -> input.getBinaryDocValues(StoredDocuments.SOURCE_FIELD)),
                            new int[] {DOC_COUNT},
                            _ -> 0,
                            docId -> DOC_COUNT - 1 - docId);

            try (SourceReader copy = new SourceReader(
                    new SegmentReadState(directory, state.segmentInfo, state.fieldInfos, IOContext.DEFAULT, "copy"))) {
                SourceReader.Values values = (SourceReader.Values) copy.getBinary(null);
                assertThat(values.getSelection().table()).isSameAs(readTable());
                for (int id = 0; id < DOC_COUNT; id++) {
                    assertThat(new StoredDocuments(input)
                                    .readContent(values, id, id)
                                    .source())
                            .isEqualTo(new BytesRef(sources[id]));
                }
            }
        }
    }

    private byte[] createText(String prefix) {
        return random.ints(80, 0, 200)
                .mapToObj(word -> prefix + word)
                .collect(Collectors.joining(" "))
                .getBytes(UTF_8);
    }

    /** Replaces one document in {@code idStep}, merges compressed and raw segments, and checks all sources. */
    private void writeDocuments(int idStep, IntFunction<byte[]> sourceFactory) throws IOException {
        SourceFormat format = new SourceFormat(200_000);
        IndexWriterConfig config = new IndexWriterConfig()
                .setCodec(new Lucene104Codec() {
                    @Override
                    public DocValuesFormat getDocValuesFormatForField(String field) {
                        return field.equals(StoredDocuments.SOURCE_FIELD)
                                ? format
                                : super.getDocValuesFormatForField(field);
                    }
                })
                .setIndexSort(new Sort(new SortField(StoredDocuments.CONTENT_SEQ_NO_FIELD, SortField.Type.LONG, true)))
                .setMaxBufferedDocs(1400);
        try (IndexWriter writer = new IndexWriter(directory, config)) {
            for (int id = 0; id < DOC_COUNT; id += idStep) {
                sources[id] = sourceFactory.apply(id);
                writer.updateDocument(
                        StoredDocuments.createIdTerm("id" + id),
                        StoredDocuments.createUnindexedDocument(new Put(id, 1, "id" + id, 1, sources[id])));
            }
            writer.forceMerge(1);
        }
        assertSources();
    }

    private void assertSources() throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            StoredDocuments documents =
                    new StoredDocuments(reader.leaves().getFirst().reader());
            for (int id = 0; id < DOC_COUNT; id++) {
                assertThat(documents.readPut(DOC_COUNT - 1 - id, 1).source()).isEqualTo(sources[id]);
            }
        }
    }

    private TokenTable readTable() throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            return ((SourceReader.Values)
                            reader.leaves().getFirst().reader().getBinaryDocValues(StoredDocuments.SOURCE_FIELD))
                    .getSelection()
                    .table();
        }
    }

    private Path findFile() throws IOException {
        return path.resolve(Arrays.stream(directory.listAll())
                .filter(name -> name.endsWith(SourceFormat.EXTENSION))
                .findFirst()
                .orElseThrow());
    }
}
