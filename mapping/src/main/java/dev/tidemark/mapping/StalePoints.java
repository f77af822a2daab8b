package dev.tidemark.mapping;

import java.io.IOException;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.IOSupplier;

/**
 * The points of an attribute with updates. Their counts still hold, but their values do not, so traversing them throws
 * instead of returning outdated matches. A query may take its candidates from the stored points and the updated documents.
 */
public final class StalePoints extends PointValues {
    private final LeafReader storedSegment;
    private final PointValues storedPoints;
    private final IOSupplier<DocIdSetIterator> updatedDocuments;

    public StalePoints(
            LeafReader storedSegment, PointValues storedPoints, IOSupplier<DocIdSetIterator> updatedDocuments) {
        this.storedSegment = storedSegment;
        this.storedPoints = storedPoints;
        this.updatedDocuments = updatedDocuments;
    }

    /** Returns the segment as it was indexed. */
    public LeafReader getStoredSegment() {
        return storedSegment;
    }

    /** Returns at least the documents whose stored point is outdated. */
    public DocIdSetIterator iterateUpdatedDocuments() throws IOException {
        return updatedDocuments.get();
    }

    @Override
    public PointTree getPointTree() {
        throw new UnsupportedOperationException("attribute updates have outdated these points of " + storedSegment);
    }

    @Override
    public byte[] getMinPackedValue() {
        return LongPoint.pack(Long.MIN_VALUE).bytes;
    }

    @Override
    public byte[] getMaxPackedValue() {
        return LongPoint.pack(Long.MAX_VALUE).bytes;
    }

    @Override
    public int getNumDimensions() {
        return 1;
    }

    @Override
    public int getNumIndexDimensions() {
        return 1;
    }

    @Override
    public int getBytesPerDimension() {
        return Long.BYTES;
    }

    @Override
    public long size() {
        return storedPoints.size();
    }

    @Override
    public int getDocCount() {
        return storedPoints.getDocCount();
    }
}
