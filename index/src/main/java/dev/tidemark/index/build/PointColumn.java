package dev.tidemark.index.build;

import dev.tidemark.index.merge.DocIdMap;
import java.io.IOException;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitUtil;

/** The 8-byte points of one field of a {@link Selection}, for Lucene's writer alone. */
final class PointColumn extends PointValues {
    /** A point takes 24 bytes of heap while it is sorted, and a thread has several buffers. */
    private static final int BUFFER_BYTES_PER_POINT = 4;

    /** A point's bytes are those of its doc value, big-endian, with the sign bit of each dimension inverted. */
    private static final long[] SIGN_BITS_BY_DIMENSION_COUNT = {0, Long.MIN_VALUE, 0x8000_0000_8000_0000L};

    /** Receives points as their big-endian bytes. */
    interface Visitor {
        void visitPoint(int docId, long point) throws IOException;
    }

    /** Passes every point to a visitor, in any order. */
    interface Scan {
        void visitPoints(Visitor visitor) throws IOException;
    }

    private final FieldInfo field;
    private final PointTree tree;

    /** Lucene sorts the points in temporary files if they would take several times {@code maxBufferBytes}. */
    private PointColumn(FieldInfo field, long pointCount, Scan scan, long maxBufferBytes) throws IOException {
        this.field = field;
        tree = pointCount <= maxBufferBytes / BUFFER_BYTES_PER_POINT
                ? new PointBuffer((int) pointCount, scan)
                : new ScannedTree(pointCount, scan);
    }

    /** Returns whether the doc values have the same values. Unlike the points, they include the attribute updates. */
    static boolean isDerivable(FieldInfo field) {
        return field.getDocValuesType() == DocValuesType.SORTED_NUMERIC;
    }

    static PointColumn fromDocValues(FieldInfo field, NumberColumn column, long maxBufferBytes) throws IOException {
        long signBits = SIGN_BITS_BY_DIMENSION_COUNT[field.getPointDimensionCount()];
        Scan scan = visitor -> {
            SortedNumericDocValues values = column.openValues();
            while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                for (int remainingCount = values.docValueCount(); remainingCount > 0; remainingCount--) {
                    visitor.visitPoint(values.docID(), values.nextValue() ^ signBits);
                }
            }
        };
        return new PointColumn(field, column.getValueCount(), scan, maxBufferBytes);
    }

    static PointColumn fromTrees(FieldInfo field, Selection selection, long maxBufferBytes) throws IOException {
        Scan scan = visitor -> {
            for (int index = 0; index < selection.getInputs().size(); index++) {
                LeafReader input = selection.getInputs().get(index);
                PointValues points = input.getPointValues(field.name);
                if (points != null) {
                    points.intersect(
                            new SelectingVisitor(selection.getDocIdMaps().get(index), visitor));
                }
            }
        };
        long[] pointCount = {0};
        scan.visitPoints((_, _) -> pointCount[0]++);
        return new PointColumn(field, pointCount[0], scan, maxBufferBytes);
    }

    PointsReader createReader() {
        return new PointsReader() {
            @Override
            public PointValues getValues(String fieldName) {
                return PointColumn.this;
            }

            @Override
            public void checkIntegrity() {}

            @Override
            public void close() {}
        };
    }

    @Override
    public PointTree getPointTree() {
        return tree;
    }

    @Override
    public long size() {
        return tree.size();
    }

    @Override
    public int getNumDimensions() {
        return field.getPointDimensionCount();
    }

    @Override
    public int getNumIndexDimensions() {
        return field.getPointIndexDimensionCount();
    }

    @Override
    public int getBytesPerDimension() {
        return field.getPointNumBytes();
    }

    @Override
    public byte[] getMinPackedValue() {
        throw createStatisticsError();
    }

    @Override
    public byte[] getMaxPackedValue() {
        throw createStatisticsError();
    }

    @Override
    public int getDocCount() {
        throw createStatisticsError();
    }

    private static UnsupportedOperationException createStatisticsError() {
        return new UnsupportedOperationException("the writer of the points computes their statistics");
    }

    private record SelectingVisitor(DocIdMap docIdMap, Visitor target) implements IntersectVisitor {
        @Override
        public Relation compare(byte[] minimum, byte[] maximum) {
            return Relation.CELL_CROSSES_QUERY;
        }

        @Override
        public void visit(int docId) {
            throw new IllegalStateException("doc id " + docId + " is visited without its point");
        }

        @Override
        public void visit(int docId, byte[] point) throws IOException {
            if (docIdMap.isSelected(docId)) {
                target.visitPoint(
                        docIdMap.getNewDocId(docId), Long.reverseBytes((long) BitUtil.VH_LE_LONG.get(point, 0)));
            }
        }
    }

    /** A tree of one leaf. */
    private record ScannedTree(long size, Scan scan) implements PointTree {
        @Override
        public void visitDocValues(IntersectVisitor visitor) throws IOException {
            byte[] bytes = new byte[Long.BYTES];
            scan.visitPoints((docId, point) -> {
                BitUtil.VH_LE_LONG.set(bytes, 0, Long.reverseBytes(point));
                visitor.visit(docId, bytes);
            });
        }

        @Override
        public void visitDocIDs(IntersectVisitor visitor) throws IOException {
            scan.visitPoints((docId, _) -> visitor.visit(docId));
        }

        @Override
        public PointTree clone() {
            return this;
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
            throw createStatisticsError();
        }

        @Override
        public byte[] getMaxPackedValue() {
            throw createStatisticsError();
        }
    }
}
