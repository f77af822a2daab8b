package dev.tidemark.index.postings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.codecs.lucene104.Lucene104PostingsFormat;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MappedPostingsFormatTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 64, 65, 3000, 160_000})
    void matchesLuceneAfterFlushesDeletionsAndMerges(int docCount) throws IOException {
        try (DirectoryReader actual = writeRandomIndex(new MappedPostingsFormat(), docCount);
                DirectoryReader expected = writeRandomIndex(new Lucene104PostingsFormat(), docCount)) {
            for (String field : List.of("positions", "frequencies", "docs")) {
                assertEqualField(getLeaf(actual), getLeaf(expected), field);
            }
            SplittableRandom random = new SplittableRandom(1);
            for (int i = 0; i < 100; i++) {
                for (Query query : List.of(
                        new TermQuery(new Term("positions", sampleWord(random))),
                        new TermQuery(new Term("docs", sampleWord(random))),
                        new PrefixQuery(new Term("frequencies", sampleWord(random))),
                        new PhraseQuery(i % 3, "positions", sampleWord(random), sampleWord(random)))) {
                    assertThat(formatHits(actual, query)).isEqualTo(formatHits(expected, query));
                }
            }
            try (CheckIndex check = new CheckIndex(actual.directory())) {
                check.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS);
                check.setFailFast(true);
                assertThat(check.checkIndex().clean).isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 100_000})
    void readsTheHighestDocIdsAtOffsetsAbove32Bits(int docFreq) throws IOException {
        int maxDoc = IndexWriter.MAX_DOCS;
        int[] expected = IntStream.range(0, docFreq)
                .map(index -> maxDoc - 1 - (docFreq - 1 - index) * (maxDoc / docFreq))
                .toArray();
        DocIdLayout layout = DocIdLayout.selectLayout(docFreq, maxDoc);
        ByteBuffersDataOutput bytes = new ByteBuffersDataOutput();
        BitWriter output = new BitWriter(new ByteBuffersIndexOutput(bytes, "list", "list"));
        layout.writeList(index -> expected[index], output);
        assertThat(output.alignToByte()).isEqualTo(layout.getTotalBytes());
        output.finishOutput();
        long offset = (1L << Integer.SIZE) + 1;
        try (Arena arena = Arena.ofConfined();
                FileChannel sparseFile = FileChannel.open(
                        directory.resolve("sparse"),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE)) {
            MemorySegment memory = sparseFile.map(FileChannel.MapMode.READ_WRITE, 0, offset + bytes.size(), arena);
            memory.asSlice(offset).copyFrom(MemorySegment.ofArray(bytes.toArrayCopy()));
            assertEqualDocIds(layout.openList(memory, offset, RangeVerifier.VERIFIED), expected, maxDoc);
        }
    }

    @Test
    void findsTermsWhoseHashSlotsCollide() throws IOException {
        int termCount = 3 * FieldHeader.MAX_PROBE_COUNT * FieldHeader.SLOTS_PER_BUCKET;
        FieldHeader table = new FieldHeader(0, termCount, 0, 0, 0, 0, 0);
        List<String> words = IntStream.iterate(0, number -> number + 1)
                .mapToObj(Integer::toString)
                .filter(word -> table.computeBucketOffset(FieldHeader.hashTerm(new BytesRef(word))) == 0)
                .limit(termCount + 1L)
                .toList();
        try (IndexWriter writer = openWriter(new MappedPostingsFormat())) {
            writer.addDocument(
                    List.of(new TextField("text", String.join(" ", words.subList(0, termCount)), Field.Store.NO)));
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                TermsEnum terms = getLeaf(reader).terms("text").iterator();
                for (int index = 0; index <= termCount; index++) {
                    assertThat(terms.seekExact(new BytesRef(words.get(index)))).isEqualTo(index < termCount);
                }
            }
        }
    }

    @Test
    void rejectsAFieldWithOffsets() throws IOException {
        try (IndexWriter writer = openWriter(new MappedPostingsFormat())) {
            writer.addDocument(
                    List.of(createField("text", "a", IndexOptions.DOCS_AND_FREQS_AND_POSITIONS_AND_OFFSETS)));
            assertThatThrownBy(writer::flush).hasMessageContaining("field [text] has offsets");
        }
    }

    private static void assertEqualField(LeafReader actual, LeafReader expected, String field) throws IOException {
        TermsEnum expectedTerms = expected.terms(field).iterator();
        MappedTermsEnum terms = (MappedTermsEnum) actual.terms(field).iterator();
        assertThat(actual.terms(field).size()).isEqualTo(expected.terms(field).size());
        for (BytesRef term = expectedTerms.next(); term != null; term = expectedTerms.next()) {
            assertThat(terms.seekExact(term)).isTrue();
            for (int maxSkip : new int[] {0, 20, 5000}) {
                assertThat(traceCursor(terms, maxSkip)).isEqualTo(traceCursor(expectedTerms, maxSkip));
            }
            MappedPostings postings = terms.openPostings();
            PostingsEnum cursor = expectedTerms.postings(null, PostingsEnum.FREQS);
            NumericDocValues norms = expected.getNormValues(field);
            int[] docIds = new int[expectedTerms.docFreq()];
            int[] impacts = new int[docIds.length];
            for (int index = 0; index < docIds.length; index++) {
                docIds[index] = cursor.nextDoc();
                int norm = norms != null && norms.advanceExact(docIds[index]) ? (int) norms.longValue() & 0xFF : 1;
                impacts[index] = MappedPostings.encodeImpact(cursor.freq(), norm);
            }
            assertEqualDocIds(postings.getDocIds(), docIds, actual.maxDoc());
            for (int index = 0; index < impacts.length; index++) {
                assertEquals(impacts[index], postings.readImpact(index));
                assertTrue(isUpperBound(postings.getMaxImpact(), impacts[index]));
                assertTrue(isUpperBound(postings.readMaxImpact(index / MappedPostings.BLOCK_SIZE), impacts[index]));
            }
        }
    }

    private static boolean isUpperBound(int bound, int impact) {
        return MappedPostings.decodeFrequency(bound) >= MappedPostings.decodeFrequency(impact)
                && MappedPostings.decodeNorm(bound) <= MappedPostings.decodeNorm(impact);
    }

    private static void assertEqualDocIds(DocIdList list, int[] expected, int maxDoc) throws IOException {
        SplittableRandom random = new SplittableRandom(expected.length);
        int fromIndex = random.nextInt(expected.length);
        int[] suffix = new int[expected.length - fromIndex];
        list.readDocIds(fromIndex, suffix.length, random.nextInt(expected[fromIndex] + 1), suffix);
        assertThat(suffix).isEqualTo(Arrays.copyOfRange(expected, fromIndex, expected.length));

        // One probe has the same low 16 bits in the previous chunk.
        int[] probes = Arrays.stream(expected)
                .flatMap(docId -> IntStream.of(docId, docId - 1, docId + 1, docId - 65_536, random.nextInt(maxDoc)))
                .filter(docId -> docId >= 0 && docId < maxDoc)
                .toArray();
        int[] results = Arrays.stream(probes)
                .map(docId -> Arrays.binarySearch(expected, docId))
                .toArray();
        int[] indexes = new int[probes.length];
        list.findIndexes(probes, probes.length, 0, maxDoc - 1, indexes);
        assertThat(indexes)
                .isEqualTo(Arrays.stream(results)
                        .map(result -> Math.max(-1, result))
                        .toArray());
        for (int i = 0; i < probes.length; i++) {
            assertEquals(results[i] < 0 ? ~results[i] : results[i], list.countPostingsBefore(probes[i]));
        }
        assertThat(list.countPostingsBefore(PostingsEnum.NO_MORE_DOCS)).isEqualTo(expected.length);
    }

    /** Returns what a cursor reads. With a positive {@code maxSkip}, it skips random documents and positions. */
    private static List<Integer> traceCursor(TermsEnum term, int maxSkip) throws IOException {
        SplittableRandom random = new SplittableRandom(term.docFreq());
        PostingsEnum cursor = term.postings(null, PostingsEnum.POSITIONS);
        List<Integer> values = new ArrayList<>();
        while (true) {
            boolean skips = maxSkip > 0 && random.nextBoolean();
            int docId = skips ? cursor.advance(cursor.docID() + 1 + random.nextInt(maxSkip)) : cursor.nextDoc();
            if (docId == PostingsEnum.NO_MORE_DOCS) {
                return values;
            }
            values.addAll(List.of(docId, cursor.freq()));
            for (int count = skips ? random.nextInt(cursor.freq() + 1) : cursor.freq(); count > 0; count--) {
                values.add(cursor.nextPosition());
            }
        }
    }

    private static String formatHits(DirectoryReader reader, Query query) throws IOException {
        return Arrays.toString(new IndexSearcher(reader).search(query, 10).scoreDocs);
    }

    /** The text has rare and frequent words, words that cluster in the index sort, and frequencies above a byte. */
    private DirectoryReader writeRandomIndex(PostingsFormat format, int docCount) throws IOException {
        SplittableRandom random = new SplittableRandom(docCount);
        try (IndexWriter writer = openWriter(format)) {
            for (int number = 0; number < docCount; number++) {
                long sortKey = random.nextLong();
                StringBuilder text = new StringBuilder("all cluster" + (sortKey >> 59) + " tiny" + (sortKey >> 53));
                for (int count = random.nextInt(8); count > 0; count--) {
                    text.repeat(" " + sampleWord(random), random.nextInt(2000) == 0 ? random.nextInt(3000) : 1);
                }
                writer.addDocument(List.of(
                        new NumericDocValuesField("sort", sortKey),
                        createField("empty", "", IndexOptions.DOCS),
                        createField("docs", text.toString(), IndexOptions.DOCS),
                        createField("frequencies", text.toString(), IndexOptions.DOCS_AND_FREQS),
                        createField("positions", text.toString(), IndexOptions.DOCS_AND_FREQS_AND_POSITIONS)));
                if (number % 1000 == 999) {
                    writer.deleteDocuments(new Term("docs", "w" + random.nextInt(100, 2000)));
                }
            }
            writer.forceMerge(1);
            writer.commit();
            return DirectoryReader.open(writer.getDirectory());
        }
    }

    private static String sampleWord(SplittableRandom random) {
        return "w" + (int) Math.pow(30_000, random.nextDouble());
    }

    private static Field createField(String name, String text, IndexOptions options) {
        FieldType type = new FieldType();
        type.setIndexOptions(options);
        type.setOmitNorms(options == IndexOptions.DOCS);
        return new Field(name, text, type);
    }

    private static LeafReader getLeaf(DirectoryReader reader) {
        return reader.leaves().getFirst().reader();
    }

    private IndexWriter openWriter(PostingsFormat format) throws IOException {
        IndexWriterConfig config = new IndexWriterConfig(new WhitespaceAnalyzer())
                .setIndexSort(new Sort(new SortField("sort", SortField.Type.LONG)))
                .setMaxBufferedDocs(2000)
                .setMergeScheduler(new SerialMergeScheduler())
                .setCodec(new Lucene104Codec() {
                    @Override
                    public PostingsFormat getPostingsFormatForField(String field) {
                        return format;
                    }
                });
        return new IndexWriter(new MMapDirectory(directory.resolve(format.getName())), config);
    }
}
