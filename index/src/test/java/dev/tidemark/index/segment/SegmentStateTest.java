package dev.tidemark.index.segment;

import static dev.tidemark.index.segment.UpdatedSegment.DOC_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentStateTest {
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

    private static long readPrice(SegmentState state, int docId) throws IOException {
        SortedNumericDocValues values = state.getReader().getSortedNumericDocValues("price");
        assertThat(values.advanceExact(docId)).isTrue();
        return values.nextValue();
    }

    @Test
    void differenceHasTheEarlierValuesOfUpdatedAndDeletedDocuments() throws IOException {
        segment.updateDocument(9, 90, 9);
        segment.updateDocument(4, 40, 4);
        SegmentState earlier = segment.openState();
        segment.updateDocument(9, 91, 9);
        segment.updateDocument(7, 70, 7);
        segment.updateDocument(5, 5, 50);
        segment.deleteDocument(8);
        segment.openState();
        segment.updateDocument(9, 92, 9);
        segment.updateDocument(2, 20, 2);
        segment.updateDocument(3, 30, 3);
        segment.deleteDocument(7);
        segment.deleteDocument(3);
        segment.deleteDocument(4);
        SegmentState later = segment.openState();

        Difference.Changed changes = (Difference.Changed) later.compareWith(earlier.getKey(), "price"::equals);

        assertThat(changes.deletedDocIds()).containsExactly(3, 4, 7, 8);
        assertThat(changes.updatedDocIds()).containsExactly(2, 9);
        List<Long> prices = new ArrayList<>();
        for (int docId : changes.listDocIds()) {
            prices.add(readPrice(changes.earlier(), docId));
        }
        assertThat(prices).containsExactly(2L, 3L, 40L, 7L, 8L, 90L);
        assertThat(earlier.compareWith(later.getKey(), "price"::equals)).isInstanceOf(Difference.Unknown.class);
    }

    @Test
    void updatesOfOneFieldNeitherChangeNorEvictThoseOfAnother() throws IOException {
        segment.updateDocument(0, 1, 0);
        SegmentState repriced = segment.openState();
        for (int docId = 1; docId < DOC_COUNT; docId++) {
            segment.updateDocument(docId, docId, -1);
        }
        SegmentState viewed = segment.openState();

        assertThat(viewed.compareWith(repriced.getKey(), "price"::equals)).isInstanceOf(Difference.Unchanged.class);
        assertThat(repriced.compareWith(viewed.getKey(), "price"::equals)).isInstanceOf(Difference.Unchanged.class);
        assertThat(viewed.compareWith(initial.getKey(), "price"::equals)).isInstanceOf(Difference.Changed.class);
        assertThat(viewed.compareWith(repriced.getKey(), "views"::equals)).isInstanceOf(Difference.Unknown.class);
        assertThat(repriced.compareWith(initial.getKey(), StoredDocuments.UPDATE_SEQ_NO_FIELD::equals))
                .isInstanceOf(Difference.Unknown.class);
    }

    @Test
    void logKeepsOnlyTheNewestDeletions() throws IOException {
        int stepCount = DOC_COUNT / 32;
        for (int deletedCount = 0; deletedCount < 5 * stepCount; deletedCount += stepCount) {
            int[] expectedDocIds =
                    IntStream.range(deletedCount, deletedCount + stepCount).toArray();
            for (int docId : expectedDocIds) {
                segment.deleteDocument(docId);
            }
            int[] docIds = new int[stepCount];
            assertThat(segment.openState().readDeletions(deletedCount, docIds)).isTrue();
            assertThat(docIds).isEqualTo(expectedDocIds);
        }
        SegmentState last = segment.openState();
        assertThat(last.readDeletions(0, new int[DOC_COUNT])).isFalse();
        assertThat(last.compareWith(initial.getKey(), _ -> false)).isInstanceOf(Difference.Unknown.class);
    }

    @Test
    void contentHasNoDeletionsAndRefusesAttributes() throws IOException {
        segment.deleteDocument(1);
        LeafReader content = segment.openState().getContent().getReader();

        assertThat(content.getLiveDocs()).isNull();
        assertThatThrownBy(() -> content.getSortedNumericDocValues("price")).hasMessageContaining("[price]");
        assertThatThrownBy(() -> content.getPointValues("price")).hasMessageContaining("[price]");
    }
}
