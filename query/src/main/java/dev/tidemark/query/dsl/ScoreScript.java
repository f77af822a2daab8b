package dev.tidemark.query.dsl;

import dev.tidemark.core.ApiException;
import dev.tidemark.mapping.NumericType;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.expressions.Expression;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DoubleValues;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** A compiled score script. {@code variables} has one element for each variable of {@code expression}. */
public record ScoreScript(Expression expression, List<Variable> variables) implements ValueFunction {
    sealed interface Variable {}

    record QueryScore() implements Variable {}

    record Constant(double value) implements Variable {}

    /** The lowest value of a field, or 0 if the document has none. */
    record FieldValue(String fieldName, NumericType type) implements Variable {}

    record ValueCount(String fieldName) implements Variable {}

    /** 1 if the document has no value, else 0. */
    record EmptyFlag(String fieldName) implements Variable {}

    /** The encoded values of one field in one segment. Doc ids never decrease. */
    public interface FieldValues {
        int countValues(int docId) throws IOException;

        /** Requires a positive result of {@link #countValues} for {@code docId}. */
        long readMinValue(int docId);
    }

    private interface VariableReader {
        double readValue() throws IOException;
    }

    @Override
    public boolean needsQueryScore() {
        return variables.contains(new QueryScore());
    }

    @Override
    public @Nullable String findFieldName() {
        return null;
    }

    @Override
    public double computeValue(long encoded) {
        throw new UnsupportedOperationException("a script has no single field");
    }

    @Override
    public double computeMissingValue() {
        throw new UnsupportedOperationException("a script has no single field");
    }

    @Override
    public double computeMaxValue(long minEncoded, long maxEncoded) {
        return Double.POSITIVE_INFINITY;
    }

    @Override
    public SegmentValues openSegment(LeafReader reader) throws IOException {
        return bindFields(fieldName -> openDocValues(reader, fieldName));
    }

    public SegmentValues bindFields(IOFunction<String, FieldValues> fieldOpener) throws IOException {
        return new Evaluator(this, fieldOpener);
    }

    public static FieldValues openDocValues(LeafReader reader, String fieldName) throws IOException {
        SortedNumericDocValues values = DocValues.getSortedNumeric(reader, fieldName);
        return new FieldValues() {
            private int currentDocId = -1;
            private int valueCount;
            private long minValue;

            @Override
            public int countValues(int docId) throws IOException {
                if (docId != currentDocId) {
                    currentDocId = docId;
                    valueCount = values.advanceExact(docId) ? values.docValueCount() : 0;
                    minValue = valueCount == 0 ? 0 : values.nextValue();
                }
                return valueCount;
            }

            @Override
            public long readMinValue(int docId) {
                return minValue;
            }
        };
    }

    private static final class Evaluator implements SegmentValues {
        private final Expression expression;
        private final DoubleValues[] arguments;
        private int currentDocId;
        private float currentQueryScore;

        Evaluator(ScoreScript script, IOFunction<String, FieldValues> fieldOpener) throws IOException {
            expression = script.expression();
            arguments = new DoubleValues[script.variables().size()];
            for (int i = 0; i < arguments.length; i++) {
                VariableReader reader = openVariable(script.variables().get(i), fieldOpener);
                arguments[i] = new DoubleValues() {
                    @Override
                    public double doubleValue() throws IOException {
                        return reader.readValue();
                    }

                    @Override
                    public boolean advanceExact(int docId) {
                        return true;
                    }
                };
            }
        }

        private VariableReader openVariable(Variable variable, IOFunction<String, FieldValues> fieldOpener)
                throws IOException {
            return switch (variable) {
                case QueryScore _ -> () -> currentQueryScore;
                case Constant constant -> constant::value;
                case FieldValue(String fieldName, NumericType type) -> {
                    FieldValues values = fieldOpener.apply(fieldName);
                    yield () -> values.countValues(currentDocId) == 0
                            ? 0
                            : type.decodeDouble(values.readMinValue(currentDocId));
                }
                case ValueCount(String fieldName) -> {
                    FieldValues values = fieldOpener.apply(fieldName);
                    yield () -> values.countValues(currentDocId);
                }
                case EmptyFlag(String fieldName) -> {
                    FieldValues values = fieldOpener.apply(fieldName);
                    yield () -> values.countValues(currentDocId) == 0 ? 1 : 0;
                }
            };
        }

        @Override
        public double computeValue(int docId, float queryScore) throws IOException {
            currentDocId = docId;
            currentQueryScore = queryScore;
            double result = expression.evaluate(arguments);
            if (!(result >= 0)) {
                throw ApiException.illegalArgument(
                        "the script of [script_score] must return a number that is not negative, got [" + result + "]");
            }
            return result;
        }
    }
}
