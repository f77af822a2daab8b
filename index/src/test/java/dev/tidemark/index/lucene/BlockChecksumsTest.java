package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockChecksumsTest {
    private static final int WORD_COUNT = 10;
    private static final int FLIPS_PER_FILE = 25;
    private static final long SCRUB_STEP_BYTES = 9_973;

    private final Random random = new Random(1);
    private final AtomicInteger epoch = new AtomicInteger();

    @TempDir
    private Path path;

    private Directory directory;

    @BeforeEach
    void createIndex() throws IOException {
        directory = new VerifyingDirectory(new FileNamingDirectory(path), epoch);
        try (IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig().setUseCompoundFile(false))) {
            for (int i = 0; i < 5000; i++) {
                String text = String.join(
                        " ",
                        random.ints(1 + random.nextInt(8), 0, WORD_COUNT)
                                .mapToObj(word -> "w" + word)
                                .toList());
                writer.addDocument(List.of(
                        new TextField("text", text, Field.Store.NO),
                        new LongField("price", random.nextInt(1_000_000), Field.Store.NO)));
            }
        }
    }

    @AfterEach
    void closeDirectory() throws IOException {
        directory.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"segments_1", "_0.si"})
    void verifiesTheListOfSegmentsBeforeParsingIt(String name) throws IOException {
        byte[] maxStringLength = {-1, -1, -1, -1, 7};
        byte[] original = Files.readAllBytes(path.resolve(name));
        for (int offset = 0; offset + maxStringLength.length <= original.length; offset++) {
            byte[] corrupt = original.clone();
            System.arraycopy(maxStringLength, 0, corrupt, offset, maxStringLength.length);
            Files.write(path.resolve(name), corrupt);
            if (!Arrays.equals(corrupt, original)) {
                assertThatThrownBy(() -> CommitFiles.listSegmentFiles(SegmentInfos.readLatestCommit(directory)))
                        .isInstanceOf(CorruptIndexException.class)
                        .hasMessageContaining(name)
                        .satisfies(failure ->
                                assertThat(Throwables.getStackTrace(failure)).doesNotContain("OutOfMemoryError"));
            }
        }
    }

    @Test
    void searchAfterAByteFlipIsCorrectOrNamesTheFile() throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            List<String> expectedResults = executeSearches(reader);
            List<String> detectedExtensions = new ArrayList<>();
            for (String name : directory.listAll()) {
                for (int i = 0; i < FLIPS_PER_FILE; i++) {
                    long offset = random.nextLong(Files.size(path.resolve(name)));
                    flipBit(name, offset);
                    epoch.incrementAndGet();
                    try {
                        assertThat(executeSearches(reader).equals(expectedResults))
                                .as("equal results after a flip at %d of %s", offset, name)
                                .isTrue();
                    } catch (CorruptIndexException | RuntimeException e) {
                        assertThat(e instanceof RuntimeException ? e.getCause() : e)
                                .isInstanceOf(CorruptIndexException.class);
                        assertThat(e).hasMessageContaining(path.resolve(name).toString());
                        detectedExtensions.add(name.substring(name.lastIndexOf('.') + 1));
                    }
                    flipBit(name, offset);
                }
            }
            assertThat(detectedExtensions).contains("doc", "pos", "tim", "tip", "kdd", "dvd", "nvd");
        }
    }

    @Test
    void refusesToOpenAFileWithAFlippedByte() throws IOException {
        for (String name : directory.listAll()) {
            flipBit(name, random.nextLong(Files.size(path.resolve(name))));
            assertThatThrownBy(() -> directory.openInput(name, IOContext.DEFAULT))
                    .isInstanceOf(CorruptIndexException.class)
                    .hasMessageContaining(name);
        }
    }

    @Test
    void scrubsInStepsAndFindsAFlipInEachFile() throws IOException {
        BufferedRecordFile.writeRecords(directory, List.of());
        long totalBytes = CommitFiles.verifyFiles(directory, CommitFiles.listFiles(directory));
        List<String> names = CommitFiles.listFiles(directory);
        long checksummedBytes = totalBytes - (long) names.size() * Long.BYTES;
        CommitScrubber scrubber = new CommitScrubber(SCRUB_STEP_BYTES);
        assertThat(scrubRound(scrubber)).isEqualTo(checksummedBytes);
        assertThat(scrubRound(scrubber)).isEqualTo(checksummedBytes);
        for (String name : names) {
            long offset = Files.size(path.resolve(name)) / 2;
            flipBit(name, offset);
            assertThatThrownBy(() -> scrubRound(new CommitScrubber(SCRUB_STEP_BYTES)))
                    .hasMessageContaining(name);
            flipBit(name, offset);
        }
    }

    @Test
    void loadsTheBlocksOfRandomReadsOnly() throws IOException {
        Files.write(path.resolve("blocks"), new byte[100 * 4096 - 1]);
        try (Directory files = new FileNamingDirectory(path);
                IndexInput input = files.openInput("blocks", IOContext.DEFAULT)) {
            PageLoader loader = new PageLoader(input, 12, 100);
            // Discards the probes of other tests.
            PageLoader.observeDiskReads(OptionalLong.of(Long.MAX_VALUE));
            for (int i = 0; i <= 20; i++) {
                PageLoader.observeDiskReads(OptionalLong.of(4096L * i));
            }
            boolean loadsWithoutDiskReads = loader.loadBlocks(90, 91, 0);
            PageLoader.observeDiskReads(OptionalLong.of(1 << 20));
            assertThat(loadsWithoutDiskReads).isFalse();
            assertThat(loader.loadBlocks(98, 100, 0)).isTrue();
            assertThat(loader.loadBlocks(99, 100, 64)).isFalse();
            assertThat(loader.loadBlocks(98, 100, 128)).isTrue();
            assertThat(loader.loadBlocks(100, 100, 128)).isFalse();
            for (int block = 0; block < 90; block++) {
                assertThat(loader.loadBlocks(block, block + 1, 128)).isEqualTo(block < 16);
            }
            // The file is cached, so every probe hits. Two samples without reads make each read a probe.
            PageLoader.observeDiskReads(OptionalLong.of(2 << 20));
            PageLoader.observeDiskReads(OptionalLong.of(3 << 20));
            for (int i = 0; i < 20_000; i++) {
                loader.loadBlocks(0, 1, 128);
            }
            assertThat(loader.loadBlocks(50, 51, 512)).isFalse();
            PageLoader.observeDiskReads(OptionalLong.of(11 << 20));
            assertThat(loader.loadBlocks(50, 51, 512)).isTrue();
        }
    }

    /** Returns the bytes read up to the first step that is not full. */
    private long scrubRound(CommitScrubber scrubber) throws IOException {
        long totalBytes = 0;
        long stepBytes;
        do {
            stepBytes = scrubber.verifyNextFiles(directory);
            assertThat(stepBytes).isLessThanOrEqualTo(SCRUB_STEP_BYTES);
            totalBytes += stepBytes;
        } while (stepBytes == SCRUB_STEP_BYTES);
        return totalBytes;
    }

    private static List<String> executeSearches(DirectoryReader reader) throws IOException {
        IndexSearcher searcher = new IndexSearcher(reader);
        searcher.setQueryCache(null);
        Sort byPrice = new Sort(LongField.newSortField("price", false, SortedNumericSelector.Type.MIN));
        List<String> results = new ArrayList<>();
        for (int word = 0; word < WORD_COUNT; word += 3) {
            Query term = new TermQuery(new Term("text", "w" + word));
            Query range = LongField.newRangeQuery("price", word * 100_000L, (word + 2) * 100_000L);
            for (Query query : List.of(term, range, new PhraseQuery("text", "w" + word, "w1"))) {
                results.add(Arrays.toString(searcher.search(query, 100).scoreDocs));
                results.add(Arrays.toString(searcher.search(query, 100, byPrice).scoreDocs));
            }
        }
        return results;
    }

    private void flipBit(String name, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.resolve(name).toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ 0x10);
        }
    }
}
