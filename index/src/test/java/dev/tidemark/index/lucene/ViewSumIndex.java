package dev.tidemark.index.lucene;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.index.segment.DerivedIndex;
import dev.tidemark.index.segment.DocumentUpdate;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.TickChanges;
import dev.tidemark.index.store.Snapshot;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;

/** A derived index with the sum of {@code views} over a segment's live documents, which it maintains from the changes alone. */
final class ViewSumIndex implements DerivedIndex.Factory<Long> {
    private static final DerivedIndex.Key<Long> KEY = new DerivedIndex.Key<>(Long.class);

    final AtomicInteger openCount = new AtomicInteger();

    @Override
    public DerivedIndex.Key<Long> getKey() {
        return KEY;
    }

    @Override
    public DerivedIndex<Long> buildIndex(ShardId shard, SegmentState initialState) throws IOException {
        long[] views = readLiveViews(initialState.getReader());
        openCount.incrementAndGet();
        return new DerivedIndex<>() {
            @Override
            public Long applyChanges(SegmentState state, TickChanges changes) {
                for (DocumentUpdate update : changes.updates()) {
                    for (DocumentUpdate.ValueChange value : update.values()) {
                        views[update.docId()] +=
                                value.fieldName().equals("views") ? value.newValue() - value.oldValue() : 0;
                    }
                }
                for (int docId : changes.deletedDocIds()) {
                    views[docId] = 0;
                }
                return Arrays.stream(views).sum();
            }

            @Override
            public void close() {
                openCount.decrementAndGet();
            }
        };
    }

    static void assertSums(Snapshot snapshot) throws IOException {
        for (LeafReader leaf : ((LuceneSnapshot) snapshot).getLeaves()) {
            SegmentState state = SegmentState.resolveState(leaf);
            if (!state.getContent().isInMemory()) {
                assertThat(state.findVersion(KEY))
                        .isEqualTo(Arrays.stream(readLiveViews(leaf)).sum());
            }
        }
    }

    private static long[] readLiveViews(LeafReader leaf) throws IOException {
        long[] views = new long[leaf.maxDoc()];
        SortedNumericDocValues values = DocValues.getSortedNumeric(leaf, "views");
        while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            if (leaf.getLiveDocs() == null || leaf.getLiveDocs().get(values.docID())) {
                views[values.docID()] = values.nextValue();
            }
        }
        return views;
    }
}
