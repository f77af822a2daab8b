package dev.tidemark.index.segment;

import dev.tidemark.index.updates.SegmentUpdates;
import dev.tidemark.mapping.StalePoints;
import dev.tidemark.mapping.StoredDocuments;
import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** A segment with the deletions and attribute updates of one tick. It does not own the segment. */
final class TickReader extends FilterLeafReader {
    private final SegmentState state;

    TickReader(SegmentState state) {
        super(state.getContent().getBaseReader());
        this.state = state;
    }

    SegmentState getState() {
        return state;
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        return state.getLiveDocs();
    }

    @Override
    public int numDocs() {
        return state.getLiveCount();
    }

    @Override
    public @Nullable NumericDocValues getNumericDocValues(String fieldName) throws IOException {
        if (!fieldName.equals(StoredDocuments.UPDATE_SEQ_NO_FIELD)) {
            return in.getNumericDocValues(fieldName);
        }
        NumericDocValues stored = in.getNumericDocValues(StoredDocuments.CONTENT_SEQ_NO_FIELD);
        SegmentUpdates updates = state.getUpdates();
        return stored == null || updates == null
                ? stored
                : UpdatedDocValues.overlayNumeric(stored, updates.openSeqNos());
    }

    @Override
    public @Nullable SortedNumericDocValues getSortedNumericDocValues(String fieldName) throws IOException {
        SortedNumericDocValues stored = in.getSortedNumericDocValues(fieldName);
        SegmentUpdates updates = state.getUpdates();
        return stored == null || updates == null || !state.hasUpdates(fieldName)
                ? stored
                : UpdatedDocValues.overlaySortedNumeric(stored, updates.openValues(fieldName));
    }

    @Override
    public @Nullable DocValuesSkipper getDocValuesSkipper(String fieldName) throws IOException {
        return state.hasUpdates(fieldName) ? null : in.getDocValuesSkipper(fieldName);
    }

    @Override
    public @Nullable PointValues getPointValues(String fieldName) throws IOException {
        PointValues stored = in.getPointValues(fieldName);
        return stored == null || !state.hasUpdates(fieldName)
                ? stored
                : new StalePoints(in, stored, state::iterateUpdatedDocuments);
    }

    @Override
    public @Nullable BinaryDocValues getBinaryDocValues(String fieldName) throws IOException {
        BinaryDocValues stored = in.getBinaryDocValues(fieldName);
        SegmentUpdates updates = state.getUpdates();
        return stored == null || updates == null || !fieldName.equals(StoredDocuments.SOURCE_FIELD)
                ? stored
                : UpdatedDocValues.overlaySources(in, stored, updates);
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    @Override
    protected void doClose() {}
}
