package dev.tidemark.index.search.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.postings.MixedPostingsCodec;
import dev.tidemark.query.dsl.ShardSearcher.SimilarTerm;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.StringHelper;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermExpansionsTest {
    private static final List<String> CHARACTERS = List.of("a", "b", "c", "d", "é", "я", "中", "😀");

    private final Random random = new Random(1);

    @Test
    void retainsNoneOfManyCountedTerms(@TempDir Path directory) throws IOException {
        try (IndexWriter writer = new IndexWriter(new MMapDirectory(directory), new IndexWriterConfig())) {
            writer.addDocument(List.of(new StringField("word", "999", Field.Store.NO)));
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                IndexSearcher base = new IndexSearcher(reader);
                SegmentCache cache = new SegmentCache(ForcedPaths.createDisabledManager());
                LiveSearcher searcher =
                        new LiveSearcher(base, new CachedShard(cache, 1, base, _ -> false, _ -> {}), () -> {});
                List<Term> terms = new ArrayList<>();
                for (int number = 0; number < 1000; number++) {
                    terms.add(new Term("word", Integer.toString(number)));
                }
                WeakReference<Term> reference = new WeakReference<>(terms.getFirst());

                assertThat(searcher.countLiveDocuments(terms)).startsWith(0).endsWith(0, 1);
                terms.clear();

                Awaitility.await().until(() -> {
                    System.gc();
                    return reference.get() == null;
                });
                assertThat(searcher.countLiveDocuments(List.of(new Term("word", "999"))))
                        .containsExactly(1);
            }
        }
    }

    @Test
    void findsTheTermsThatLuceneFinds(@TempDir Path directory) throws IOException {
        Set<Term> terms = new TreeSet<>();
        try (IndexWriter writer = new IndexWriter(
                new MMapDirectory(directory),
                new IndexWriterConfig().setCodec(new MixedPostingsCodec()).setMaxBufferedDocs(600))) {
            for (int i = 0; i < 3000; i++) {
                Term term = createTerm();
                terms.add(term);
                writer.addDocument(List.of(new StringField(term.field(), term.bytes(), Field.Store.NO)));
            }
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                IndexSearcher base = new IndexSearcher(reader);
                SegmentCache cache = new SegmentCache(ForcedPaths.createDisabledManager());
                LiveSearcher searcher =
                        new LiveSearcher(base, new CachedShard(cache, 1, base, _ -> false, _ -> {}), () -> {});
                for (int i = 0; i < 200; i++) {
                    Term term = createTerm();
                    checkSimilarTerms(searcher, term);
                    assertThat(TermExpansions.listCompletions(searcher, term, 50))
                            .isEqualTo(terms.stream()
                                    .filter(other -> StringHelper.startsWith(other.bytes(), term.bytes()))
                                    .limit(50)
                                    .toList());
                }
            }
        }
    }

    private void checkSimilarTerms(LiveSearcher searcher, Term term) throws IOException {
        int editCount = 1 + random.nextInt(2);
        int prefixLength = random.nextInt(3);
        boolean transpositions = random.nextBoolean();
        FuzzyTermsEnum cursor = new FuzzyTermsEnum(
                MultiTerms.getTerms(searcher.getIndexReader(), term.field()),
                term,
                editCount,
                prefixLength,
                transpositions);
        List<SimilarTerm> expected = new ArrayList<>();
        while (cursor.next() != null) {
            expected.add(new SimilarTerm(new Term(term.field(), cursor.term()), cursor.getBoost()));
        }
        expected.sort(Comparator.comparingDouble(SimilarTerm::similarity).reversed());
        assertThat(TermExpansions.listSimilarTerms(searcher, term, editCount, prefixLength, transpositions))
                .as("%s within %d edits", term, editCount)
                .isEqualTo(expected);
    }

    private Term createTerm() {
        return new Term(
                "title",
                random.ints(1 + random.nextInt(7), 0, CHARACTERS.size())
                        .mapToObj(CHARACTERS::get)
                        .collect(Collectors.joining()));
    }
}
