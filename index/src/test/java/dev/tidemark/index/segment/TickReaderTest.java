package dev.tidemark.index.segment;

import static dev.tidemark.index.segment.UpdatedSegment.DOC_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.core.record.ExternalVersion;
import dev.tidemark.mapping.StoredDocuments;
import dev.tidemark.query.dsl.ColumnQuery;
import dev.tidemark.query.dsl.NumericRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TickReaderTest {
    private UpdatedSegment segment;
    private SegmentState initial;

    @BeforeEach
    void openSegment(@TempDir Path directory) throws IOException {
        segment = new UpdatedSegment(directory);
        initial = segment.openState();
    }

    @AfterEach
    void closeSegment() {
        segment.close();
    }

    /** The first ticks update few documents, whose queries gather candidates, and the last ones most of them. */
    @Test
    void queriesMatchTheValuesOfTheirTick() throws IOException {
        Random random = new Random(1);
        List<SegmentState> states = new ArrayList<>(List.of(initial));
        List<long[]> pricesByTick =
                new ArrayList<>(List.of(LongStream.range(0, DOC_COUNT).toArray()));
        for (int updateCount = 1; updateCount < 2 * DOC_COUNT; updateCount *= 10) {
            long[] prices = pricesByTick.getLast().clone();
            for (int docId : random.ints(updateCount, 0, DOC_COUNT).toArray()) {
                prices[docId] = random.nextLong(-DOC_COUNT, 2L * DOC_COUNT);
                segment.updateDocument(docId, prices[docId], docId);
            }
            states.add(segment.openState());
            pricesByTick.add(prices);
        }
        for (int tick = 0; tick < states.size(); tick++) {
            IndexSearcher searcher = new IndexSearcher(states.get(tick).getReader());
            assertThat(searcher.count(new FieldExistsQuery("price"))).isEqualTo(DOC_COUNT);
            assertMatches(searcher, new NumericRange("price", 0, DOC_COUNT), pricesByTick.get(tick));
            for (int i = 0; i < 15; i++) {
                long lowest = random.nextLong(-DOC_COUNT, 2L * DOC_COUNT);
                assertMatches(searcher, new NumericRange("price", lowest, lowest + (1L << i)), pricesByTick.get(tick));
            }
        }
    }

    private static void assertMatches(IndexSearcher searcher, NumericRange range, long[] prices) throws IOException {
        int[] expectedDocIds = IntStream.range(0, DOC_COUNT)
                .filter(docId -> range.containsValue(prices[docId]))
                .toArray();
        for (Query query : List.of(
                new ColumnQuery(range, true),
                SortedNumericDocValuesField.newSlowRangeQuery("price", range.lowest(), range.highest()))) {
            assertThat(Stream.of(searcher.search(query, DOC_COUNT).scoreDocs)
                            .mapToInt(hit -> hit.doc)
                            .toArray())
                    .as("%s", query)
                    .isEqualTo(expectedDocIds);
            assertThat(searcher.count(query)).as("%s", query).isEqualTo(expectedDocIds.length);
        }
    }

    @Test
    void outdatedPointsThrowInsteadOfMatching() throws IOException {
        segment.updateDocument(1, 100, 1);
        IndexSearcher searcher = new IndexSearcher(segment.openState().getReader());

        assertThatThrownBy(() -> searcher.count(LongPoint.newExactQuery("price", 1)))
                .isInstanceOf(UnsupportedOperationException.class);
    }

    @Test
    void updatedDocumentHasItsNewSourceVersionsAndBothPositions() throws IOException {
        long seqNo = segment.updateDocument(1, -100, 1);

        assertThat(new StoredDocuments(segment.openState().getReader()).readPut(1, 1))
                .usingRecursiveComparison()
                .isEqualTo(
                        new Put(seqNo, 1, "1", seqNo, ExternalVersion.NONE, 2, UpdatedSegment.renderSource(-100, 1)));
        assertThat(new StoredDocuments(initial.getReader()).readPut(1, 1))
                .usingRecursiveComparison()
                .isEqualTo(new Put(2, 1, "1", 1, UpdatedSegment.renderSource(1, 1)));
    }

    @Test
    void patchDoesNotHideACorruptSource() throws IOException {
        segment.updateDocument(1, 100, 1);
        SegmentState state = segment.openState();
        LeafReader content = state.getContent().getReader();
        BinaryDocValues corrupt = new FilterBinaryDocValues(content.getBinaryDocValues(StoredDocuments.SOURCE_FIELD)) {
            @Override
            public BytesRef binaryValue() throws IOException {
                BytesRef value = BytesRef.deepCopyOf(in.binaryValue());
                value.bytes[value.length - 12] ^= 1;
                return value;
            }
        };
        BinaryDocValues sources = UpdatedDocValues.overlaySources(content, corrupt, state.getUpdates());

        assertThatThrownBy(() -> new StoredDocuments(content).readContent(sources, 1, 2))
                .isInstanceOf(CorruptIndexException.class);
    }
}
