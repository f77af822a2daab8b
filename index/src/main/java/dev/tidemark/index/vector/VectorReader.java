package dev.tidemark.index.vector;

import dev.tidemark.mapping.VectorMapping;
import dev.tidemark.mapping.VectorSpace;
import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/** Reads the stored vectors of one field in one segment, by ascending doc id. Not thread-safe. */
public final class VectorReader {
    private final BinaryDocValues values;
    private final VectorSpace space;
    private final float[] vector;

    public VectorReader(LeafReader reader, VectorMapping field) throws IOException {
        values = DocValues.getBinary(reader, field.getName());
        space = field.getSpace();
        vector = new float[field.getDimension()];
    }

    /** Returns null if the document has no vector. The next call overwrites the result. */
    public float @Nullable [] readVector(int docId) throws IOException {
        if (!values.advanceExact(docId)) {
            return null;
        }
        VectorMapping.decodeVector(values.binaryValue(), vector);
        return vector;
    }

    /**
     * Returns the similarity, which orders as the score does: the inner product, or else half the negated square distance. A document
     * without a vector has negative infinity.
     */
    public float computeSimilarity(int docId, float[] query) throws IOException {
        if (readVector(docId) == null) {
            return Float.NEGATIVE_INFINITY;
        }
        return computeSimilarity(space == VectorSpace.INNERPRODUCT, query, vector);
    }

    /** As {@link #computeSimilarity(int, float[])} for the last vector read, but independent of the processor and the JIT compiler. */
    public float computeExactSimilarity(float[] query) {
        double sum = 0;
        for (int i = 0; i < vector.length; i++) {
            double difference = (double) query[i] - vector[i];
            sum += space == VectorSpace.INNERPRODUCT ? (double) query[i] * vector[i] : -difference * difference / 2;
        }
        return (float) sum;
    }

    static float computeSimilarity(boolean innerProduct, float[] query, float[] vector) {
        return innerProduct ? VectorUtil.dotProduct(query, vector) : -VectorUtil.squareDistance(query, vector) / 2;
    }
}
