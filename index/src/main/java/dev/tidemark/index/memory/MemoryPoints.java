package dev.tidemark.index.memory;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitUtil;

/** The points of one field, as a tree of a single leaf. Each point is packed into 8 bytes. Thread-safe. */
final class MemoryPoints extends PointValues {
    private final LongColumn.View column;
    private final AtomicReference<SortedPoints> sortedPoints;
    private final DocumentOrder order;
    private final int dimensionCount;
    private final byte[] minimum;
    private final byte[] maximum;

    MemoryPoints(MemoryField.View field, DocumentOrder order) {
        this.order = order;
        column = field.points();
        sortedPoints = field.sortedPoints();
        dimensionCount = field.info().getPointDimensionCount();
        minimum = field.minimumPoint();
        maximum = field.maximumPoint();
    }

    @Override
    public PointTree getPointTree() {
        return new SingleLeafTree();
    }

    @Override
    public byte[] getMinPackedValue() {
        return minimum.clone();
    }

    @Override
    public byte[] getMaxPackedValue() {
        return maximum.clone();
    }

    @Override
    public int getNumDimensions() {
        return dimensionCount;
    }

    @Override
    public int getNumIndexDimensions() {
        return dimensionCount;
    }

    @Override
    public int getBytesPerDimension() {
        return Long.BYTES / dimensionCount;
    }

    @Override
    public long size() {
        return column.getValueCount();
    }

    @Override
    public int getDocCount() {
        return column.docCount();
    }

    private final class SingleLeafTree implements PointTree {
        @Override
        public PointTree clone() {
            return new SingleLeafTree();
        }

        @Override
        public boolean moveToChild() {
            return false;
        }

        @Override
        public boolean moveToSibling() {
            return false;
        }

        @Override
        public boolean moveToParent() {
            return false;
        }

        @Override
        public byte[] getMinPackedValue() {
            return minimum;
        }

        @Override
        public byte[] getMaxPackedValue() {
            return maximum;
        }

        @Override
        public long size() {
            return MemoryPoints.this.size();
        }

        @Override
        public void visitDocIDs(IntersectVisitor visitor) throws IOException {
            visitor.grow((int) size());
            ColumnCursor cursor = new ColumnCursor(column, order);
            while (cursor.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                for (int index = 0; index < cursor.docValueCount(); index++) {
                    visitor.visit(cursor.docID());
                }
            }
        }

        @Override
        public void visitDocValues(IntersectVisitor visitor) throws IOException {
            visitor.grow((int) size());
            byte[] point = new byte[Long.BYTES];
            // A flush sorts the points itself.
            if (dimensionCount == 1 && !order.isSorted()) {
                SortedPoints sorted = SortedPoints.sortColumn(column, sortedPoints);
                for (int index = 0; index < sorted.keys.length; index++) {
                    if (sorted.docIds[index] < column.endDocId()) {
                        BitUtil.VH_LE_LONG.set(point, 0, Long.reverseBytes(sorted.keys[index]));
                        visitor.visit(sorted.docIds[index], point);
                    }
                }
                return;
            }
            ColumnCursor cursor = new ColumnCursor(column, order);
            while (cursor.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                for (int index = 0; index < cursor.docValueCount(); index++) {
                    BitUtil.VH_LE_LONG.set(point, 0, cursor.getValue(index));
                    visitor.visit(cursor.docID(), point);
                }
            }
        }
    }
}
