package dev.tidemark.index.vector;

import dev.tidemark.mapping.VectorMapping;
import java.io.IOException;
import java.util.SplittableRandom;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.DocIdSetIterator;

/**
 * The input of a build: the stored vectors of {@code field} in a segment, also those of deleted documents.
 *
 * @param yieldPoint runs before each vector is read, and throws to cancel the build
 */
record VectorSource(LeafReader reader, VectorMapping field, Runnable yieldPoint) {
    interface VectorConsumer {
        /** The next call overwrites {@code vector}. */
        void acceptVector(int docId, float[] vector);
    }

    int countVectors() throws IOException {
        BinaryDocValues values = DocValues.getBinary(reader, field.getName());
        int vectorCount = 0;
        while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            yieldPoint.run();
            vectorCount++;
        }
        return vectorCount;
    }

    void visitVectors(VectorConsumer consumer) throws IOException {
        visitSample(1, new SplittableRandom(0), consumer);
    }

    /** Visits a random one of each {@code stride} consecutive vectors. A fixed offset could coincide with a period of the data. */
    void visitSample(int stride, SplittableRandom random, VectorConsumer consumer) throws IOException {
        BinaryDocValues values = DocValues.getBinary(reader, field.getName());
        float[] vector = new float[field.getDimension()];
        int sampledOffset = 0;
        for (int ordinal = 0; values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; ordinal++) {
            int offset = ordinal % stride;
            sampledOffset = offset == 0 ? random.nextInt(stride) : sampledOffset;
            if (offset == sampledOffset) {
                yieldPoint.run();
                VectorMapping.decodeVector(values.binaryValue(), vector);
                consumer.acceptVector(values.docID(), vector);
            }
        }
    }
}
