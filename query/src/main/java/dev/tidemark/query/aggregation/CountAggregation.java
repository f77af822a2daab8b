package dev.tidemark.query.aggregation;

import dev.tidemark.core.JsonObjectReader;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * A {@code value_count} or {@code cardinality} aggregation. Distinct values are counted by their lowest 64-bit hashes:
 * exactly while all fit the sample, and otherwise by the density of the sample. The result does not depend on the order
 * of documents or on which nodes answer.
 */
public final class CountAggregation extends Aggregation {
    /** The standard error is the reciprocal of the square root: 1.6%. */
    private static final int MIN_SAMPLE_SIZE = 4096;

    private static final int MAX_PRECISION_THRESHOLD = 40_000;

    private final String fieldName;
    private final boolean keyword;

    /** The encoded number, or the hash of the term, that a document without a value has. */
    private final @Nullable Long missingValue;

    /** 0 for {@code value_count}. */
    private final int sampleSize;

    CountAggregation(String name, String fieldName, boolean keyword, @Nullable Long missingValue, int sampleSize) {
        super(name);
        this.fieldName = fieldName;
        this.keyword = keyword;
        this.missingValue = missingValue;
        this.sampleSize = sampleSize;
    }

    static int readSampleSize(JsonObjectReader parameters) {
        return Math.clamp(
                parameters.getInt("precision_threshold", 0, 0, Integer.MAX_VALUE) + 1L,
                MIN_SAMPLE_SIZE,
                MAX_PRECISION_THRESHOLD + 1);
    }

    public static long hashTerm(BytesRef term) {
        return StringHelper.murmurhash3_x64_128(term)[0];
    }

    public String getFieldName() {
        return fieldName;
    }

    public boolean isKeyword() {
        return keyword;
    }

    public @Nullable Long getMissingValue() {
        return missingValue;
    }

    public int getSampleSize() {
        return sampleSize;
    }

    @Override
    String getTypeName() {
        return sampleSize == 0 ? "value_count" : "cardinality";
    }

    @Override
    public boolean isCacheable() {
        return false;
    }

    @Override
    @Nullable
    ToDoubleFunction<PartialRows> resolveOrderPath(String path) {
        return path.equals(name) || path.equals(name + ".value") ? partials -> (double) computeCount(partials) : null;
    }

    @Override
    void writeResult(PartialRows partials, AggregationReducer reducer) {
        reducer.generator.writeNumberProperty("value", computeCount(partials));
    }

    private long computeCount(PartialRows partials) {
        if (sampleSize == 0) {
            return partials.sumCounts();
        }
        HashSample sample = new HashSample(sampleSize);
        for (int node = 0; node < partials.rows().length; node++) {
            for (int i = partials.getFirstBucket(node); i < partials.getEndBucket(node); i++) {
                sample.addHash(partials.partials().get(node).keys()[i]);
            }
        }
        return sample.estimateCount();
    }
}
