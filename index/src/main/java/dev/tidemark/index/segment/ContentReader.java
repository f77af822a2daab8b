package dev.tidemark.index.segment;

import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** A segment without its deletions, and without the structures that can hold an attribute. It does not own the segment. */
final class ContentReader extends FilterLeafReader {
    ContentReader(LeafReader segment) {
        super(segment);
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        return null;
    }

    @Override
    public int numDocs() {
        return maxDoc();
    }

    @Override
    public SortedNumericDocValues getSortedNumericDocValues(String fieldName) {
        throw createAccessError(fieldName);
    }

    @Override
    public DocValuesSkipper getDocValuesSkipper(String fieldName) {
        throw createAccessError(fieldName);
    }

    @Override
    public PointValues getPointValues(String fieldName) {
        throw createAccessError(fieldName);
    }

    private static UnsupportedOperationException createAccessError(String fieldName) {
        return new UnsupportedOperationException(
                "the values of field [" + fieldName + "] can change at every tick; read them from a SegmentState");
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
