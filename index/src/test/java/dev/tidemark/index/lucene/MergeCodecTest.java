package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.memory.RandomDocuments;
import dev.tidemark.index.search.cache.FieldLengthFile;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeScheduler;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.packed.PackedInts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The oracle is the default codec, which must write the same files. */
class MergeCodecTest {
    private final Schema schema = Schema.of(RandomDocuments.LAYOUT);
    private MergeScheduler scheduler = new SerialMergeScheduler();

    @TempDir
    private Path path;

    @ParameterizedTest
    @CsvSource({"1, 300, 3", "2, 1, 1000", "12, 20, 2", "4, 1200, 5"})
    void mergeWritesTheSameBytesAsLucene(int segmentCount, int segmentDocCount, int deletionInterval)
            throws IOException {
        Map<String, String> expected =
                mergeSegments(Codec.getDefault(), segmentCount, segmentDocCount, deletionInterval);
        assertThat(mergeSegments(new MergeCodec(() -> false), segmentCount, segmentDocCount, deletionInterval))
                .containsKeys("doc", "pos", "tim")
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"12, 20, 2", "3, 300, 5"})
    void mergeCopiesTheLengthsOfItsInputs(int segmentCount, int segmentDocCount, int deletionInterval)
            throws IOException {
        scheduler = new ConcurrentMergeScheduler() {
            @Override
            protected void doMerge(MergeSource source, MergePolicy.OneMerge merge) throws IOException {
                MergeScope.runMerge(merge, () -> super.doMerge(source, merge));
            }
        };
        assertThat(mergeSegments(new MergeCodec(() -> true), segmentCount, segmentDocCount, deletionInterval))
                .containsKeys("doc", "mpl");
    }

    @Test
    void writesASegmentWhileTheClusterVersionRises() throws IOException {
        AtomicInteger fieldCount = new AtomicInteger();
        IndexWriterConfig config =
                new IndexWriterConfig().setCodec(new MergeCodec(() -> fieldCount.incrementAndGet() > 1));
        try (IndexWriter writer = new IndexWriter(new MMapDirectory(path), config)) {
            for (int segmentCount = 0; segmentCount < 2; segmentCount++) {
                writer.addDocument(List.of(
                        new TextField("first", "a", Field.Store.NO), new TextField("second", "b", Field.Store.NO)));
                writer.flush();
            }
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                assertThat(reader.leaves())
                        .map(leaf -> MergeCodec.hasOldPostings(leaf.reader().getFieldInfos()))
                        .containsExactly(true, false);
            }
        }
    }

    /** With a {@link MergeCodec}, it also compares the stored lengths with the postings. */
    private Map<String, String> mergeSegments(Codec codec, int segmentCount, int segmentDocCount, int deletionInterval)
            throws IOException {
        RandomDocuments generator = new RandomDocuments(new Random(1));
        IndexWriterConfig config = new IndexWriterConfig(schema.getAnalyzer())
                .setCodec(codec)
                .setIndexSort(schema.getIndexSort())
                .setMergePolicy(NoMergePolicy.INSTANCE)
                .setMergeScheduler(scheduler);
        Directory directory = new MMapDirectory(Files.createTempDirectory(path, "index"));
        try (IndexWriter writer = new IndexWriter(directory, config)) {
            for (int seqNo = 1; seqNo <= segmentCount * segmentDocCount; seqNo++) {
                DocumentRecord.Put put =
                        seqNo % 100 == 7 ? createLongDocument(seqNo) : generator.createPut(seqNo, "id-" + seqNo);
                writer.addDocument(schema.createDocument(put));
                if (seqNo % segmentDocCount == 0) {
                    writer.flush();
                }
            }
            for (int seqNo = deletionInterval; seqNo <= segmentCount * segmentDocCount; seqNo += deletionInterval) {
                writer.deleteDocuments(StoredDocuments.createIdTerm("id-" + seqNo));
            }
            writer.commit();
            LogDocMergePolicy policy = new LogDocMergePolicy();
            policy.setMergeFactor(100);
            policy.setNoCFSRatio(0);
            config.setMergePolicy(policy);
            writer.forceMerge(1);
        }
        if (codec instanceof MergeCodec) {
            checkStoredLengths(directory);
        }
        return readFiles(directory);
    }

    private static void checkStoredLengths(Directory directory) throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            LeafReader segment = reader.leaves().getFirst().reader();
            long[] expected = new long[segment.maxDoc()];
            for (TermsEnum terms = segment.terms("text").iterator(); terms.next() != null; ) {
                for (PostingsEnum postings = terms.postings(null); postings.nextDoc() != PostingsEnum.NO_MORE_DOCS; ) {
                    expected[postings.docID()] += postings.freq();
                }
            }
            PackedInts.Reader stored = FieldLengthFile.readFields(new SegmentContent(segment).findSegmentInfo())
                    .get("text");
            assertThat(IntStream.range(0, expected.length)
                            .mapToLong(stored::get)
                            .toArray())
                    .isEqualTo(expected);
        }
    }

    /** Its positions fill a batch, and its terms share their first eight bytes. */
    private static DocumentRecord.Put createLongDocument(int seqNo) {
        String source = "{\"text\": \"" + "the ".repeat(3000) + "commonprefix" + seqNo + " commonpr\"}";
        return new DocumentRecord.Put(
                seqNo, RandomDocuments.INDEX_ID, "id-" + seqNo, 1, source.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the postings files by extension, without the random segment id and the checksum that covers it. */
    private static Map<String, String> readFiles(Directory directory) throws IOException {
        SegmentInfo segment = SegmentInfos.readLatestCommit(directory).info(0).info;
        Map<String, String> files = new TreeMap<>();
        for (String name : segment.files()) {
            try (IndexInput input = directory.openInput(name, IOContext.READONCE)) {
                byte[] bytes = new byte[(int) input.length() - CodecUtil.footerLength()];
                input.readBytes(bytes, 0, bytes.length);
                if (name.contains(segment.getCodec().getName()) || name.endsWith(".mpl")) {
                    files.put(
                            name.substring(name.indexOf('.') + 1),
                            HexFormat.of()
                                    .formatHex(bytes)
                                    .replace(HexFormat.of().formatHex(segment.getId()), ""));
                }
            }
        }
        return files;
    }
}
