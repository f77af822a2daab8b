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
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockChecksumsTest {
    private static final int WORD_COUNT = 10;
    private static final int FLIPS_PER_FILE = 25;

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
