package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.paths.Column;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.query.aggregation.DateHistogramAggregation;
import dev.tidemark.query.aggregation.DateRounding;
import dev.tidemark.query.aggregation.NumericValues;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts a date histogram's buckets in a segment that is sorted by the date. Each bucket is then a run of doc ids, or
 * several where the clocks change, so its count is that of the run's live bits. Not thread-safe.
 */
final class DateRuns {
    /** Finding the end of a run costs about as much as reading the dates of this many documents. */
    private static final int MIN_MEAN_RUN_LENGTH = 32;

    private final NumericValues input;
    private final DateRounding rounding;

    /** The runs that earlier segments have had, by their exclusive end in milliseconds. */
    private final TreeMap<Long, Run> runsByEnd = new TreeMap<>();

    private record Run(long firstMillis, long endMillis, long key) {}

    DateRuns(NumericValues input, DateRounding rounding) {
        this.input = input;
        this.rounding = rounding;
    }

    /** Returns null unless {@code range} has long runs. A key can occur several times in the result. */
    @Nullable
    SegmentResult countLiveDocuments(DocRange range) throws IOException {
        Column column = ValueReader.openReader(input, range.segment()).getColumn();
        if (column == null || !column.isMonotonic()) {
            return null;
        }
        int docCount = range.end() - range.start();
        long first = column.readValue(range.start(), 0);
        long last = column.readValue(range.end() - 1, 0);
        double runCount = Math.abs((double) last - first) / rounding.intervalMillis() + 1;
        if (!DateRounding.isWithinSafeRange(first)
                || !DateRounding.isWithinSafeRange(last)
                || docCount < MIN_MEAN_RUN_LENGTH * runCount) {
            return null;
        }
        // A rank is a document's position in the range by ascending date.
        boolean rising = first < last;
        IntToLongFunction datesByRank =
                rank -> column.readValue(rising ? range.start() + rank : range.end() - 1 - rank, 0);
        long[] liveWords = range.segment().getLiveWords();
        FixedBitSet liveDocs = liveWords == null
                ? null
                : new FixedBitSet(liveWords, range.segment().getMaxDoc());
        LongArrayList keys = new LongArrayList();
        LongArrayList counts = new LongArrayList();
        for (int rank = 0, length = MIN_MEAN_RUN_LENGTH; rank < docCount; rank += length) {
            Run run = findRun(datesByRank.applyAsLong(rank));
            length = findEndRank(datesByRank, rank, length, docCount, run.endMillis()) - rank;
            int start = rising ? range.start() + rank : range.end() - rank - length;
            int count = liveDocs == null ? length : liveDocs.cardinality(start, start + length);
            if (count > 0) {
                keys.add(run.key());
                counts.add(count);
            }
        }
        return new SegmentResult(
                null,
                new CompactLongs(keys.buffer, keys.size()),
                new CompactLongs(counts.buffer, counts.size()),
                new double[0],
                List.of());
    }

    private Run findRun(long millis) {
        Map.Entry<Long, Run> next = runsByEnd.higherEntry(millis);
        if (next != null && next.getValue().firstMillis() <= millis) {
            return next.getValue();
        }
        Run run = new Run(millis, rounding.findRunEnd(millis), rounding.roundDown(millis));
        runsByEnd.put(run.endMillis(), run);
        return run;
    }

    /** Returns the first rank after {@code firstRank} whose date is at least {@code endMillis}, or {@code docCount}. */
    private static int findEndRank(
            IntToLongFunction datesByRank, int firstRank, int expectedLength, int docCount, long endMillis) {
        int low = firstRank + 1;
        int high = (int) Math.min(docCount, (long) low + expectedLength);
        while (high < docCount && datesByRank.applyAsLong(high) < endMillis) {
            low = high + 1;
            high = (int) Math.min(docCount, 2L * high - firstRank);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (datesByRank.applyAsLong(middle) < endMillis) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns null if the buckets of {@code histogram} need more than a count of each run of dates. */
    static @Nullable DateRuns createRuns(DateHistogramAggregation histogram) {
        return histogram.getChildren().isEmpty() && !histogram.hasHardBounds()
                ? new DateRuns(histogram.getInput(), histogram.getRounding())
                : null;
    }
}
