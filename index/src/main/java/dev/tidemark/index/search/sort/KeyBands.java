package dev.tidemark.index.search.sort;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.paths.FieldCodec;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.rows.BlockDirectory;
import dev.tidemark.index.rows.OrderedCopy;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.query.dsl.ColumnQuery;
import dev.tidemark.query.dsl.NumericRange;
import java.util.function.LongSupplier;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Divides a segment into disjoint ranges of its first sort key, the best first, each of which is a few blocks of an ordered copy. A
 * search ends with the band that has its last hit. Keys are those of {@link HitSelector}. Not thread-safe.
 */
public final class KeyBands {
    private final SortColumn.Numeric sort;
    private final String columnName;
    private final CachedSegment segment;
    private final Column column;
    private final OrderedCopy.@Nullable Version copy;
    private final LongSupplier threshold;

    /** The documents whose value has a higher key are in finished bands, do not match, or precede {@code search_after}. */
    private long bestKey;

    /** A band: the keys from {@code worstKey} up to those of the finished bands. */
    public record Band(Query filter, long worstKey) {}

    KeyBands(
            SortColumn.Numeric sort,
            String columnName,
            CachedSegment segment,
            Column column,
            OrderedCopy.@Nullable Version copy,
            long bestKey,
            LongSupplier threshold) {
        this.sort = sort;
        this.columnName = columnName;
        this.segment = segment;
        this.column = column;
        this.copy = copy;
        this.bestKey = bestKey;
        this.threshold = threshold;
    }

    /** Skips the keys that are too high for any match of {@code lead}. Returns an estimate of the slots whose keys it admits. */
    public double restrictKeys(Matcher lead) {
        NumericRange range = lead.findRequiredRange(columnName);
        bestKey = Math.min(bestKey, convertKey(sort.descending() ? range.highest() : range.lowest()));
        return copy == null
                ? segment.getMaxDoc()
                : OrderedCopy.BLOCK_SIZE
                        * Math.max(
                                1.0,
                                1.0
                                        + findPosition(copy.directory(), range.highest(), true)
                                        - findPosition(copy.directory(), range.lowest(), false));
    }

    /** Returns the position of the first, or the {@code last}, block that can have {@code value}. */
    private int findPosition(BlockDirectory directory, long value, boolean last) {
        FieldCodec codec = column.getCodec();
        long code = codec.encodeValue(Math.clamp(value, codec.getMinimum(), codec.getMaximum()));
        return directory.findPosition(codec.getOrderKey(code), last ? segment.getMaxDoc() : 0);
    }

    public void addCredit(double savedNanos) {
        segment.addCredit(new PathKey(PathKey.Kind.ORDERED, columnName), (long) savedNanos);
    }

    /** Returns the next band, of about {@code slotCount} slots; null without a copy, or if it would reach the copy's end. */
    public @Nullable Band findNextBand(double slotCount) {
        if (copy == null) {
            return null;
        }
        FieldCodec codec = column.getCodec();
        BlockDirectory directory = copy.directory();
        long position = findPosition(directory, convertKey(bestKey), sort.descending());
        int blockCount = (int) Math.min(directory.getBlockCount(), slotCount / OrderedCopy.BLOCK_SIZE);
        long endPosition = sort.descending() ? position - blockCount : position + blockCount + 1;
        if (endPosition <= 0 || endPosition >= directory.getBlockCount()) {
            return null;
        }
        long endKey = convertKey(codec.getLowerBound(directory.getMinCode((int) endPosition)));
        long worstKey = Math.min(bestKey, Math.max(endKey, threshold.getAsLong()));
        return worstKey == Long.MIN_VALUE ? null : new Band(createFilter(worstKey, bestKey), worstKey);
    }

    /** Records that {@code band} has been searched, and returns whether any other document can be among the hits. */
    public boolean finishBand(Band band) {
        bestKey = band.worstKey() - 1;
        return threshold.getAsLong()
                <= (column.isDense() ? bestKey : Math.max(bestKey, convertKey(sort.missingValue())));
    }

    /** Returns a filter of the documents outside the finished bands, of which there is at least one. */
    public Query createRemainderFilter() {
        return new BooleanQuery.Builder()
                .add(MatchAllDocsQuery.INSTANCE, BooleanClause.Occur.FILTER)
                .add(createFilter(bestKey + 1, Long.MAX_VALUE), BooleanClause.Occur.MUST_NOT)
                .build();
    }

    private Query createFilter(long lowestKey, long highestKey) {
        long first = convertKey(lowestKey);
        long second = convertKey(highestKey);
        return new ColumnQuery(new NumericRange(columnName, Math.min(first, second), Math.max(first, second)), false);
    }

    /** Converts a key to its value, or a value to its key. */
    private long convertKey(long key) {
        return sort.descending() ? key : ~key;
    }
}
