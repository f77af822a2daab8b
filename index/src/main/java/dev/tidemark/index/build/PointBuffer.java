package dev.tidemark.index.build;

import dev.tidemark.index.runtime.YieldCounter;
import java.io.IOException;
import org.apache.lucene.codecs.MutablePointTree;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/** Points of 8 bytes on the heap, which Lucene's writer sorts in place. */
final class PointBuffer extends MutablePointTree {
    private final long[] points;
    private final YieldCounter yields = new YieldCounter();
    private final int[] docIds;
    private long[] savedPoints = new long[0];
    private int[] savedDocIds = new int[0];
    private int count;

    PointBuffer(int pointCount, PointColumn.Scan scan) throws IOException {
        points = new long[pointCount];
        docIds = new int[pointCount];
        scan.visitPoints((docId, point) -> {
            points[count] = point;
            docIds[count++] = docId;
        });
    }

    @Override
    public void getValue(int index, BytesRef value) {
        value.bytes = value.bytes.length == Long.BYTES ? value.bytes : new byte[Long.BYTES];
        value.offset = 0;
        value.length = Long.BYTES;
        BitUtil.VH_LE_LONG.set(value.bytes, 0, Long.reverseBytes(points[index]));
    }

    @Override
    public byte getByteAt(int index, int byteIndex) {
        return (byte) (points[index] >>> ((Long.BYTES - 1 - byteIndex) * Byte.SIZE));
    }

    @Override
    public int getDocID(int index) {
        return docIds[index];
    }

    @Override
    public long size() {
        return count;
    }

    @Override
    public void swap(int left, int right) {
        yields.countStep();
        long point = points[left];
        points[left] = points[right];
        points[right] = point;
        int docId = docIds[left];
        docIds[left] = docIds[right];
        docIds[right] = docId;
    }

    @Override
    public void save(int source, int target) {
        if (savedPoints.length == 0) {
            savedPoints = new long[count];
            savedDocIds = new int[count];
        }
        yields.countStep();
        savedPoints[target] = points[source];
        savedDocIds[target] = docIds[source];
    }

    @Override
    public void restore(int start, int end) {
        if (savedPoints.length > 0) {
            System.arraycopy(savedPoints, start, points, start, end - start);
            System.arraycopy(savedDocIds, start, docIds, start, end - start);
        }
    }

    @Override
    public void visitDocValues(PointValues.IntersectVisitor visitor) throws IOException {
        BytesRef value = new BytesRef();
        for (int index = 0; index < count; index++) {
            getValue(index, value);
            visitor.visit(docIds[index], value.bytes);
        }
    }
}
