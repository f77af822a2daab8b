package dev.tidemark.index.search.aggregation;

import dev.tidemark.index.search.cache.HeapColumn;
import dev.tidemark.index.search.execution.DocRange;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts a date histogram's buckets in a segment that is sorted by the date. Each bucket is then a run of doc ids, or
 * several where the clocks change, so its count is that of the run's live bits.
 */
final class DateRuns {
    /** Finding the end of a run costs about as much as reading the dates of this many documents. */
    private static final int MIN_MEAN_RUN_LENGTH = 32;

    private static final long MILLIS_PER_CLOCK_CHANGE = Duration.ofDays(180).toMillis();

    private DateRuns() {}

    /** Returns null unless {@code column} has long runs. A key can occur several times in the result. */
    static @Nullable SegmentResult countLiveDocuments(DocRange range, HeapColumn column, DateRounding rounding) {
        long[] bounds = column.getBounds(range.start(), range.end());
        double runCount =
                ((double) bounds[1] - bounds[0]) / Math.min(rounding.intervalMillis(), MILLIS_PER_CLOCK_CHANGE) + 1;
        if (!column.isMonotonic()
                || !LongStream.of(bounds[0], bounds[1], rounding.intervalMillis(), rounding.offsetMillis())
                        .allMatch(DateRounding::canRound)
                || range.end() - range.start() < MIN_MEAN_RUN_LENGTH * runCount) {
            return null;
        }
        long[] liveWords = range.segment().getLiveWords();
        FixedBitSet liveDocs = liveWords == null
                ? null
                : new FixedBitSet(liveWords, range.segment().getMaxDoc());
        LongArrayList keys = new LongArrayList();
        LongArrayList counts = new LongArrayList();
        for (long firstMillis = bounds[0]; firstMillis <= bounds[1]; ) {
            long lastMillis = rounding.findRunEnd(firstMillis) - 1;
            int[] run = Objects.requireNonNull(column.findInterval(firstMillis, lastMillis, true));
            int start = Math.max(run[0], range.start());
            int end = Math.min(run[1], range.end());
            int count = start >= end ? 0 : liveDocs == null ? end - start : liveDocs.cardinality(start, end);
            if (count > 0) {
                keys.add(rounding.roundDown(firstMillis));
                counts.add(count);
            }
            firstMillis = lastMillis + 1;
        }
        return new SegmentResult(
                null,
                new CompactLongs(keys.buffer, keys.size()),
                new CompactLongs(counts.buffer, counts.size()),
                new double[0],
                List.of());
    }
}
