package dev.tidemark.mapping;

import dev.tidemark.core.JsonObjectReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/** A {@code knn_vector} field. Its binary doc value has the little-endian floats, normalized under {@code cosinesimil}. */
public final class VectorMapping extends FieldMapping {
    static final String TYPE_NAME = "knn_vector";

    private static final int MAX_DIMENSION = 16_000;

    /** Keeps the products and square distances of any two vectors finite as floats. */
    private static final double MAX_NORM = 1e18;

    private final int dimension;
    private final VectorSpace space;

    VectorMapping(String name, JsonObjectReader parameters) {
        super(name, TYPE_NAME);
        parameters.getNode("dimension");
        dimension = parameters.getInt("dimension", 1, 1, MAX_DIMENSION);
        parameters.getChoice("data_type", "float");
        VectorSpace fieldSpace = findSpace(parameters);
        VectorSpace methodSpace = readMethod(name, parameters.findNode("method"));
        if (fieldSpace != null && methodSpace != null && fieldSpace != methodSpace) {
            throw parameters.createError("has a [space_type] that differs from that of its [method]");
        }
        space = fieldSpace != null ? fieldSpace : Objects.requireNonNullElse(methodSpace, VectorSpace.L2);
    }

    /** Returns the method's {@code space_type}. Its other parameters tune only the recall of OpenSearch's engines. */
    private static @Nullable VectorSpace readMethod(String fieldName, @Nullable JsonNode method) {
        if (method == null) {
            return null;
        }
        JsonObjectReader reader = new JsonObjectReader(method, fieldName + ".method", MappingParser.ERROR_TYPE);
        reader.getChoice("name", "hnsw");
        reader.getChoice("engine", "lucene", "faiss", "nmslib");
        reader.listProperties("parameters");
        VectorSpace methodSpace = findSpace(reader);
        reader.rejectUnreadKeys();
        return methodSpace;
    }

    private static @Nullable VectorSpace findSpace(JsonObjectReader reader) {
        return reader.findNode("space_type") == null
                ? null
                : VectorSpace.valueOf(reader.getChoice("space_type", "l2", "cosinesimil", "innerproduct")
                        .toUpperCase(Locale.ROOT));
    }

    public int getDimension() {
        return dimension;
    }

    public VectorSpace getSpace() {
        return space;
    }

    @Override
    public String findOnlyQueryType() {
        return "knn";
    }

    /** Consumes the value at the current token, and returns it as it is stored. Throws {@link IllegalArgumentException} if it is invalid. */
    public float[] parseVector(JsonParser parser) {
        if (parser.currentToken() != JsonToken.START_ARRAY) {
            parser.skipChildren();
            throw createShapeError();
        }
        float[] vector = new float[dimension];
        int elementCount = 0;
        for (; parser.nextToken() != JsonToken.END_ARRAY; elementCount++) {
            if (elementCount < dimension) {
                vector[elementCount] = parser.currentToken().isNumeric() ? (float) parser.getDoubleValue() : Float.NaN;
            }
            parser.skipChildren();
        }
        if (elementCount != dimension) {
            throw new IllegalArgumentException(
                    "the vector has " + elementCount + " elements, but [dimension] is " + dimension);
        }
        space.normalizeVector(vector, computeCheckedNorm(vector));
        return vector;
    }

    private double computeCheckedNorm(float[] vector) {
        double squareNorm = 0;
        for (int i = 0; i < dimension; i++) {
            if (!Float.isFinite(vector[i])) {
                throw new IllegalArgumentException("element " + i + " of the vector is not a finite float");
            }
            squareNorm += (double) vector[i] * vector[i];
        }
        double norm = Math.sqrt(squareNorm);
        if (norm > MAX_NORM) {
            throw new IllegalArgumentException("the vector has the norm " + norm + "; the maximum is " + MAX_NORM);
        }
        if (norm == 0 && space == VectorSpace.COSINESIMIL) {
            throw new IllegalArgumentException("[space_type: cosinesimil] does not support a zero vector");
        }
        return norm;
    }

    private IllegalArgumentException createShapeError() {
        return new IllegalArgumentException("expected an array of " + dimension + " numbers");
    }

    /** Only {@code copy_to} or a parent field passes a scalar. */
    @Override
    void addValue(@Nullable String text, boolean quoted, @Nullable Consumer<IndexableField> document) {
        if (text != null) {
            throw createShapeError();
        }
    }

    void addVector(JsonParser parser, @Nullable Consumer<IndexableField> document) {
        float[] vector = parseVector(parser);
        if (document != null) {
            byte[] bytes = new byte[dimension * Float.BYTES];
            ByteBuffer.wrap(bytes)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asFloatBuffer()
                    .put(vector);
            document.accept(new BinaryDocValuesField(getName(), new BytesRef(bytes)));
        }
    }

    public static void decodeVector(BytesRef docValue, float[] vector) {
        ByteBuffer.wrap(docValue.bytes, docValue.offset, docValue.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(vector);
    }
}
