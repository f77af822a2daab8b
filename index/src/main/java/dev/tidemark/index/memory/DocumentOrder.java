package dev.tidemark.index.memory;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** Maps between the doc ids of a reader and those of its segment, which are in order of arrival. Immutable. */
final class DocumentOrder {
    private final int docCount;
    private final @Nullable Sort sort;
    private final int[] segmentDocIds;
    private final int[] readerDocIds;

    private DocumentOrder(int docCount, @Nullable Sort sort, int[] segmentDocIds, int[] readerDocIds) {
        this.docCount = docCount;
        this.sort = sort;
        this.segmentDocIds = segmentDocIds;
        this.readerDocIds = readerDocIds;
    }

    static DocumentOrder createArrivalOrder(int docCount) {
        return new DocumentOrder(docCount, null, new int[0], new int[0]);
    }

    /** Returns the {@code liveDocs} of {@code reader}, which is in order of arrival, in the order of {@code sort}. */
    static DocumentOrder createSortedOrder(LeafReader reader, @Nullable Bits liveDocs, Sort sort) throws IOException {
        Comparator<Integer> comparator = (_, _) -> 0;
        for (SortField field : sort.getSort()) {
            comparator =
                    comparator.thenComparing(field.getIndexSorter().getDocComparator(reader, reader.maxDoc())::compare);
        }
        int[] segmentDocIds = IntStream.range(0, reader.maxDoc())
                .filter(docId -> liveDocs == null || liveDocs.get(docId))
                .boxed()
                .sorted(comparator)
                .mapToInt(Integer::intValue)
                .toArray();
        return createOrder(segmentDocIds, reader.maxDoc(), sort);
    }

    /** Returns the {@code segmentDocIds} among {@code maxDoc} documents, in that order. */
    static DocumentOrder createOrder(int[] segmentDocIds, int maxDoc, Sort sort) {
        int[] readerDocIds = new int[maxDoc];
        Arrays.fill(readerDocIds, -1);
        for (int docId = 0; docId < segmentDocIds.length; docId++) {
            readerDocIds[segmentDocIds[docId]] = docId;
        }
        return new DocumentOrder(segmentDocIds.length, sort, segmentDocIds, readerDocIds);
    }

    int getDocCount() {
        return docCount;
    }

    @Nullable
    Sort getSort() {
        return sort;
    }

    /** Returns whether the reader omits a document of the segment. */
    boolean hasGaps() {
        return docCount < readerDocIds.length;
    }

    boolean isSorted() {
        return sort != null;
    }

    int getSegmentDocId(int readerDocId) {
        return sort == null ? readerDocId : segmentDocIds[readerDocId];
    }

    /** Returns -1 for a document that the reader omits. */
    int getReaderDocId(int segmentDocId) {
        return sort == null ? segmentDocId : readerDocIds[segmentDocId];
    }
}
