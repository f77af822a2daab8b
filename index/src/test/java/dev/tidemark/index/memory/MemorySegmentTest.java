package dev.tidemark.index.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The oracle is the segment that Lucene's own {@link IndexWriter} makes of the same documents. */
class MemorySegmentTest {
    private static final int DOCUMENT_COUNT = 400;

    /** Only the words of the first custom analyzer can be cached. */
    private static final String LANGUAGE_DEFINITION = """
            {'settings': {'analysis': {
              'filter': {'short': {'type': 'length', 'max': 19}, 'kept': {'type': 'keyword_marker', 'keywords': ['running']},
                'both': {'type': 'asciifolding', 'preserve_original': true}, 'turkish': {'type': 'lowercase', 'language': 'turkish'}},
              'analyzer': {
                'stemming': {'tokenizer': 'standard',
                  'filter': ['lowercase', 'elision', 'apostrophe', 'asciifolding', 'stop', 'short', 'kept', 'stemmer', 'kstem']},
                'cased': {'tokenizer': 'standard', 'filter': ['stop', 'lowercase']},
                'dotless': {'tokenizer': 'standard', 'filter': ['turkish']},
                'preserving': {'tokenizer': 'standard', 'filter': ['lowercase', 'both']},
                'unique': {'tokenizer': 'standard', 'filter': ['lowercase', 'unique']}}}},
             'mappings': {'properties': {'text': {'type': 'text', 'analyzer': 'ANALYZER'}}}}""";

    /** Combining marks, joiners, emoji, ideographs, and letters whose lower case is ASCII. */
    private static final List<String> OTHER_WORDS = List.of(
            "Größe",
            "l’été",
            "the",
            "it’s",
            "•",
            "\u0301a",
            "\u0E31\u0E01",
            "\u200D\uD83D\uDE00",
            "\uD83C\uDDE9",
            "1\uFE0F\u20E3",
            "東京",
            "カタ",
            "\u200Cb",
            "\u212Aelvin",
            "İyi",
            "x\u00A0y",
            "",
            "a run of plain words that is long enough for a span of the");

    private final Schema schema = Schema.of(RandomDocuments.LAYOUT);
    private final RandomDocuments generator = new RandomDocuments(new Random(1));
    private final List<DocumentRecord.Put> documents = IntStream.rangeClosed(1, DOCUMENT_COUNT)
            .mapToObj(seqNo -> generator.createPut(seqNo, "id-" + seqNo))
            .toList();
    private final MemorySegment segment = new MemorySegment(schema.getAnalyzer());

    @Test
    void readerEqualsLuceneSegmentOfItsPrefixWhateverIsAppendedLater() throws IOException {
        List<MemoryReader> readers = new ArrayList<>();
        for (DocumentRecord.Put document : documents) {
            segment.addDocument(schema.createDocument(document));
            readers.add(segment.openReader());
        }
        // In this order a reader extends the sorted terms of an older reader, and also reduces those of a newer one.
        for (int documentCount : new int[] {1, 40, DOCUMENT_COUNT, 2, 150}) {
            assertThat(ReaderDump.describeReader(readers.get(documentCount - 1)))
                    .isEqualTo(describeLuceneSegment(schema, documents.subList(0, documentCount), false));
        }
    }

    /** Lucene merges the query's values with the points, which it expects in ascending order. */
    @Test
    void setQueryMatchesTheSameDocumentsAsItsValues() throws IOException {
        addDocuments(documents);
        IndexSearcher searcher = new IndexSearcher(segment.openReader());
        int expectedCount = searcher.count(LongPoint.newRangeQuery("number", -3, 0));
        assertThat(searcher.count(LongPoint.newSetQuery("number", -3, -2, -1, 0)))
                .isEqualTo(expectedCount)
                .isPositive();
    }

    @Test
    void readerIsUnaffectedByConcurrentAppends() throws IOException {
        addDocuments(documents.subList(0, 100));
        MemoryReader reader = segment.openReader();
        List<String> expected = describeLuceneSegment(schema, documents.subList(0, 100), false);
        CompletableFuture<Void> appends = CompletableFuture.runAsync(() -> {
            for (int round = 0; round < 30; round++) {
                addDocuments(documents);
            }
        });
        do {
            assertThat(ReaderDump.describeReader(reader)).isEqualTo(expected);
        } while (!appends.isDone());
        appends.join();
    }

    @Test
    void flushEqualsSortedLuceneSegmentOfTheLiveDocuments() throws IOException {
        addDocuments(documents);
        FixedBitSet liveDocs = new FixedBitSet(DOCUMENT_COUNT);
        List<DocumentRecord.Put> liveDocuments = new ArrayList<>();
        for (int docId = 0; docId < DOCUMENT_COUNT; docId += 1 + docId % 3) {
            liveDocs.set(docId);
            liveDocuments.add(documents.get(docId));
        }
        List<String> flushed = describeWrittenSegment(
                schema,
                true,
                writer -> writer.addIndexes(segment.openReader()
                        .sortForFlush(liveDocs, schema.getIndexSort())
                        .reader()));
        assertThat(flushed).isEqualTo(describeLuceneSegment(schema, liveDocuments, true));
    }

    @Test
    void flushOnlySegmentsThatShareVocabulariesEqualLuceneSegments() throws IOException {
        Vocabularies vocabularies = new Vocabularies();
        for (List<DocumentRecord.Put> puts :
                List.of(documents.subList(0, 300), documents.subList(300, 303), documents)) {
            assertThat(describeFlushOnlySegment(schema, vocabularies, puts))
                    .isEqualTo(describeLuceneSegment(schema, puts.subList(1, puts.size()), true));
        }
    }

    @Test
    void occurrencesThatSpanPagesEqualThoseOfLucene() throws IOException {
        List<DocumentRecord.Put> puts = IntStream.range(1, 12)
                .mapToObj(seqNo -> createPut(seqNo, "english", "w" + seqNo + " the runs b c".repeat(40_000)))
                .toList();
        assertThat(describeFlushOnlySegment(schema, new Vocabularies(), puts)
                        .equals(describeLuceneSegment(schema, puts.subList(1, puts.size()), true)))
                .isTrue();
    }

    /** The words have every length around the size of a slot, and include stop words, elisions and capitals. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "stemming",
                "cased",
                "dotless",
                "preserving",
                "unique",
                "standard",
                "simple",
                "arabic",
                "armenian",
                "basque",
                "bengali",
                "brazilian",
                "bulgarian",
                "catalan",
                "cjk",
                "czech",
                "danish",
                "dutch",
                "english",
                "estonian",
                "finnish",
                "french",
                "galician",
                "german",
                "greek",
                "hindi",
                "hungarian",
                "indonesian",
                "irish",
                "italian",
                "latvian",
                "lithuanian",
                "norwegian",
                "persian",
                "portuguese",
                "romanian",
                "russian",
                "serbian",
                "sorani",
                "spanish",
                "swedish",
                "thai",
                "turkish"
            })
    void cachedWordsHaveTheTermsOfTheAnalyzer(String analyzer) throws IOException {
        Schema language = Schema.of(Layouts.parseLayout(
                Json.MAPPER.readTree(
                        LANGUAGE_DEFINITION.replace("ANALYZER", analyzer).replace('\'', '"')),
                null,
                Settings.DEFAULTS));
        String text =
                "The Seller's BIKE'S l'avion L'AVION dell'Arte d'or nAthair tAI h-uile ILIK Istanbul'da und de LA 3.14 1,000 a_b U.S.A. Running RUNNING running Haeuser og en"
                        + IntStream.rangeClosed(1, 20)
                                .mapToObj(length -> " " + "internationalizations".substring(0, length) + " "
                                        + "x".repeat(length) + "ing")
                                .collect(Collectors.joining());
        List<DocumentRecord.Put> puts = List.of(
                createPut(1, "text", "omitted"),
                createPut(2, "text", List.of(text + " the", "", "the " + text)),
                createPut(
                        3,
                        "text",
                        List.of(text.repeat(3), createMixedText(), createMixedText() + " " + "é".repeat(300))));
        assertThat(describeFlushOnlySegment(language, new Vocabularies(), puts))
                .isEqualTo(describeLuceneSegment(language, puts.subList(1, 3), true));
        MemorySegment searchable = new MemorySegment(language.getAnalyzer());
        for (DocumentRecord.Put put : puts) {
            searchable.addDocument(language.createDocument(put));
        }
        assertThat(ReaderDump.describeReader(searchable.openReader()))
                .isEqualTo(describeLuceneSegment(language, puts, false));
    }

    private static String createMixedText() {
        return new Random(1)
                .ints(600, 0, OTHER_WORDS.size() + 4)
                .mapToObj(index -> OTHER_WORDS.get(Math.min(index, OTHER_WORDS.size() - 1)))
                .collect(Collectors.joining(" "));
    }

    private static DocumentRecord.Put createPut(long seqNo, String fieldName, Object value) {
        return new DocumentRecord.Put(
                seqNo,
                RandomDocuments.INDEX_ID,
                "id-" + seqNo,
                1,
                Json.MAPPER.writeValueAsBytes(Map.of(fieldName, value)));
    }

    /** Omits the first of {@code puts} from the flush. */
    private static List<String> describeFlushOnlySegment(
            Schema schema, Vocabularies vocabularies, List<DocumentRecord.Put> puts) throws IOException {
        try (SpillFile spillFile = new SpillFile(new ByteBuffersDirectory())) {
            MemorySegment flushOnly = new MemorySegment(schema.getAnalyzer(), vocabularies, spillFile);
            for (DocumentRecord.Put put : puts) {
                flushOnly.addDocument(schema.createDocument(put));
            }
            FixedBitSet liveDocs = new FixedBitSet(puts.size());
            liveDocs.set(1, puts.size());
            return describeWrittenSegment(
                    schema,
                    true,
                    writer -> writer.addIndexes(flushOnly
                            .openReader()
                            .sortForFlush(liveDocs, schema.getIndexSort())
                            .reader()));
        }
    }

    private void addDocuments(List<DocumentRecord.Put> puts) {
        try {
            for (DocumentRecord.Put put : puts) {
                segment.addDocument(schema.createDocument(put));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> describeLuceneSegment(Schema schema, List<DocumentRecord.Put> puts, boolean sorted)
            throws IOException {
        return describeWrittenSegment(schema, sorted, writer -> {
            for (DocumentRecord.Put put : puts) {
                writer.addDocument(schema.createDocument(put));
            }
        });
    }

    private static List<String> describeWrittenSegment(Schema schema, boolean sorted, IOConsumer<IndexWriter> write)
            throws IOException {
        IndexWriterConfig config = new IndexWriterConfig(schema.getAnalyzer());
        if (sorted) {
            config.setIndexSort(schema.getIndexSort());
        }
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            write.accept(writer);
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                assertThat(reader.leaves()).hasSize(1);
                return ReaderDump.describeReader(reader.leaves().getFirst().reader());
            }
        }
    }
}
