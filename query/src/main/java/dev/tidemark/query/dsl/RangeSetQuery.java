package dev.tidemark.query.dsl;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Matches the documents with a numeric doc value in any of several ranges. It counts as one clause. */
final class RangeSetQuery extends Query {
    private final String fieldName;

    /** The inclusive lower bounds, ascending. */
    private final long[] lowerBounds;

    /** For each index, the highest inclusive upper bound of the ranges up to that index. */
    private final long[] upperBounds;

    /** Takes one or more ranges of the same field. */
    RangeSetQuery(List<NumericRange> ranges) {
        List<NumericRange> sorted = ranges.stream()
                .sorted(Comparator.comparingLong(NumericRange::lowest))
                .toList();
        fieldName = sorted.getFirst().fieldName();
        lowerBounds = sorted.stream().mapToLong(NumericRange::lowest).toArray();
        upperBounds = sorted.stream().mapToLong(NumericRange::highest).toArray();
        for (int i = 1; i < upperBounds.length; i++) {
            upperBounds[i] = Math.max(upperBounds[i - 1], upperBounds[i]);
        }
    }

    NumericRange getEnclosingRange() {
        return new NumericRange(fieldName, lowerBounds[0], upperBounds[upperBounds.length - 1]);
    }

    boolean containsValue(long value) {
        int low = 0;
        int high = lowerBounds.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (lowerBounds[middle] <= value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low > 0 && value <= upperBounds[low - 1];
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
        return new ConstantScoreWeight(this, boost) {
            @Override
            public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
                TwoPhaseIterator matches = createIterator(DocValues.getSortedNumeric(leaf.reader(), fieldName));
                return new DefaultScorerSupplier(new ConstantScoreScorer(score(), scoreMode, matches));
            }

            @Override
            public boolean isCacheable(LeafReaderContext leaf) {
                return false;
            }
        };
    }

    private TwoPhaseIterator createIterator(SortedNumericDocValues values) {
        return new TwoPhaseIterator(values) {
            @Override
            public boolean matches() throws IOException {
                for (int i = 0; i < values.docValueCount(); i++) {
                    if (containsValue(values.nextValue())) {
                        return true;
                    }
                }
                return false;
            }

            @Override
            public float matchCost() {
                return Integer.SIZE - Integer.numberOfLeadingZeros(lowerBounds.length);
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return fieldName + ":(" + lowerBounds.length + " ranges)";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RangeSetQuery query
                && fieldName.equals(query.fieldName)
                && Arrays.equals(lowerBounds, query.lowerBounds)
                && Arrays.equals(upperBounds, query.upperBounds);
    }

    @Override
    public int hashCode() {
        return Objects.hash(fieldName, Arrays.hashCode(lowerBounds), Arrays.hashCode(upperBounds));
    }
}
