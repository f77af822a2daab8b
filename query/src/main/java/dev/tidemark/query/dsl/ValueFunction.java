package dev.tidemark.query.dsl;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.jspecify.annotations.Nullable;

/** A function of a document's doc values, in a {@code function_score}. Its results are not negative. */
public interface ValueFunction {
    /** Evaluates the function for ascending doc ids of one segment. */
    interface SegmentValues {
        double computeValue(int docId, float queryScore) throws IOException;
    }

    /** Returns the field whose numeric doc values are the argument. If null, only {@link #openSegment} evaluates. */
    @Nullable
    String findFieldName();

    /** Returns the result for a document whose only doc value is {@code encoded}. */
    double computeValue(long encoded);

    /** Returns the result for a document without a value, or throws an {@link ApiException}. */
    double computeMissingValue();

    /** Returns an upper bound of {@link #computeValue} in an inclusive range; infinity if none is known. */
    double computeMaxValue(long minEncoded, long maxEncoded);

    /** Returns whether {@link SegmentValues} reads the score of the inner query. */
    default boolean needsQueryScore() {
        return false;
    }

    /** Returns the result for the current document of {@code values}, which has several. */
    default double computeMultiValue(SortedNumericDocValues values) throws IOException {
        return computeValue(values.nextValue());
    }

    default SegmentValues openSegment(LeafReader reader) throws IOException {
        SortedNumericDocValues values = DocValues.getSortedNumeric(reader, findFieldName());
        return (docId, _) -> {
            if (!values.advanceExact(docId)) {
                return computeMissingValue();
            }
            return values.docValueCount() == 1 ? computeValue(values.nextValue()) : computeMultiValue(values);
        };
    }
}
