package dev.tidemark.index.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.postings.MappedPostingsFormat;
import dev.tidemark.index.postings.MappedTerms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares unions and intersections of lists of all densities with bit sets, in a segment that is wider than a {@link WindowBitSet}. */
class TermMatcherTest {
    private static final int DOC_COUNT = WindowBitSet.MAX_WIDTH + 70_000;
    private static final List<Integer> DOCS_PER_POSTING = List.of(5, 20, 40, 150, 200, 600, 3000, 40_000);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Workspace workspace = Workspace.getCurrent();
    private final List<BitSet> documentsByTerm = new ArrayList<>();

    private record Clause(Matcher matcher, BitSet expected) {}

    @Test
    void leadsAndTestsAsBitSetsDo(@TempDir Path path) throws IOException {
        workspace.startSearch(() -> {}, _ -> {});
        for (int spacing : DOCS_PER_POSTING) {
            documentsByTerm.add(createDocuments(spacing, 0));
            // Consecutive documents make buckets that are longer than a vector.
            documentsByTerm.add(createDocuments(spacing, 5));
        }
        try (Directory directory = new MMapDirectory(path);
                DirectoryReader reader = writeIndex(directory)) {
            MappedTerms terms =
                    (MappedTerms) reader.leaves().getFirst().reader().terms("text");
            for (int i = 0; i < 150; i++) {
                checkLead(createClause(terms, 2));
                checkTest(createClause(terms, 2));
            }
        }
    }

    private void checkLead(Clause clause) throws IOException {
        IntStream.Builder matches = IntStream.builder();
        int[] docIds = new int[Workspace.BATCH_SIZE];
        for (int from = 0, to; from < DOC_COUNT; from = to) {
            int maxCount = Workspace.BATCH_SIZE >> (3 * random.nextInt(3));
            to = Math.min(DOC_COUNT, clause.matcher().findWindowEnd(from, maxCount));
            Arrays.stream(docIds, 0, clause.matcher().readMatches(from, to, docIds))
                    .forEach(matches);
        }
        assertThat(matches.build().toArray())
                .isEqualTo(clause.expected().stream().toArray());
    }

    private void checkTest(Clause clause) throws IOException {
        IntStream.Builder matches = IntStream.builder();
        int[] candidates = documentsByTerm.get(random.nextInt(documentsByTerm.size())).stream()
                .toArray();
        for (int start = 0; start < candidates.length; start += Workspace.BATCH_SIZE) {
            int[] docIds = Arrays.copyOfRange(candidates, start, start + Workspace.BATCH_SIZE);
            int count = clause.matcher().retainMatches(docIds, Math.min(docIds.length, candidates.length - start));
            Arrays.stream(docIds, 0, count).forEach(matches);
        }
        assertThat(matches.build().toArray())
                .isEqualTo(
                        Arrays.stream(candidates).filter(clause.expected()::get).toArray());
    }

    private Clause createClause(MappedTerms terms, int maxDepth) throws IOException {
        if (maxDepth == 0 || random.nextInt(4) == 0) {
            int term = random.nextInt(documentsByTerm.size());
            BytesRef[] texts = {new BytesRef("w" + term)};
            return new Clause(
                    new TermMatcher(workspace, MappedTerms.findPostings(new MappedTerms[] {terms}, texts)[0]),
                    (BitSet) documentsByTerm.get(term).clone());
        }
        Clause first = createClause(terms, maxDepth - 1);
        if (random.nextBoolean()) {
            Clause second = createClause(terms, maxDepth - 1);
            first.expected().and(second.expected());
            return new Clause(
                    ConjunctionMatcher.intersectMatchers(first.matcher(), second.matcher()), first.expected());
        }
        List<Matcher> matchers = new ArrayList<>(List.of(first.matcher()));
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            Clause next = createClause(terms, maxDepth - 1);
            first.expected().or(next.expected());
            matchers.add(next.matcher());
        }
        return new Clause(DisjunctionMatcher.uniteMatchers(matchers), first.expected());
    }

    private BitSet createDocuments(int spacing, int runCount) {
        BitSet documents = new BitSet();
        random.ints(DOC_COUNT / spacing, 0, DOC_COUNT).forEach(documents::set);
        random.ints(runCount, 0, DOC_COUNT - 100).forEach(start -> documents.set(start, start + 100));
        return documents;
    }

    private DirectoryReader writeIndex(Directory directory) throws IOException {
        PostingsFormat format = new MappedPostingsFormat();
        IndexWriterConfig config = new IndexWriterConfig()
                .setUseCompoundFile(false)
                .setRAMBufferSizeMB(128)
                .setCodec(new Lucene104Codec() {
                    @Override
                    public PostingsFormat getPostingsFormatForField(String field) {
                        return format;
                    }
                });
        try (IndexWriter writer = new IndexWriter(directory, config)) {
            for (int docId = 0; docId < DOC_COUNT; docId++) {
                List<Field> fields = new ArrayList<>();
                for (int term = 0; term < documentsByTerm.size(); term++) {
                    if (documentsByTerm.get(term).get(docId)) {
                        fields.add(new StringField("text", "w" + term, Field.Store.NO));
                    }
                }
                writer.addDocument(fields);
            }
        }
        return DirectoryReader.open(directory);
    }
}
