package dev.tidemark.index.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.mapping.Schema;
import dev.tidemark.core.record.DocumentRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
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

/** The oracle is the segment that Lucene's own {@link IndexWriter} makes of the same documents. */
class MemorySegmentTest {
    private static final int DOCUMENT_COUNT = 400;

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
                    .isEqualTo(describeLuceneSegment(documents.subList(0, documentCount), false));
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
        List<String> expected = describeLuceneSegment(documents.subList(0, 100), false);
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
                true, writer -> writer.addIndexes(segment.openReader().sortForFlush(liveDocs, schema.getIndexSort())));
        assertThat(flushed).isEqualTo(describeLuceneSegment(liveDocuments, true));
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

    private List<String> describeLuceneSegment(List<DocumentRecord.Put> puts, boolean sorted) throws IOException {
        return describeWrittenSegment(sorted, writer -> {
            for (DocumentRecord.Put put : puts) {
                writer.addDocument(schema.createDocument(put));
            }
        });
    }

    private List<String> describeWrittenSegment(boolean sorted, IOConsumer<IndexWriter> write) throws IOException {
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
