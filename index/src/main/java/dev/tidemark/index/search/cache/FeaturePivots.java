package dev.tidemark.index.search.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.index.segment.Difference;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.index.segment.StateKey;
import dev.tidemark.mapping.RankFeatureMapping;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.FixedBitSet;

/**
 * Computes the default pivot of a rank feature as Lucene does, from the mean of the values' bits, but over live documents only. It scans a
 * segment once, and then corrects its totals for the changes since. Thread-safe.
 */
final class FeaturePivots {
    private static final int MAX_ENTRY_COUNT = 4096;

    /** Concurrent searches read different ticks, and totals can be corrected only forward. */
    private static final int MAX_STATE_COUNT = 8;

    private static final int DOCUMENTS_PER_DEADLINE_CHECK = 1 << 14;

    private record Key(long lineageId, String fieldName) {}

    private record Totals(long bitSum, long docCount) {
        Totals addTotals(Totals other, int sign) {
            return new Totals(bitSum + sign * other.bitSum, docCount + sign * other.docCount);
        }
    }

    private record Entry(StateKey state, Totals totals) {}

    /** Each list starts with its latest addition. */
    private final Cache<Key, List<Entry>> entries = Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .executor(Runnable::run)
            .build();

    float computePivot(List<CachedSegment> segments, String fieldName, Runnable deadlineCheck) throws IOException {
        Totals sum = new Totals(0, 0);
        for (CachedSegment segment : segments) {
            sum = sum.addTotals(getTotals(segment.getState(), fieldName, deadlineCheck), 1);
        }
        return sum.docCount() == 0
                ? 1
                : Float.intBitsToFloat(
                        (int) (float) ((double) sum.bitSum() / sum.docCount()) << RankFeatureMapping.DROPPED_BIT_COUNT);
    }

    private Totals getTotals(SegmentState state, String fieldName, Runnable deadlineCheck) throws IOException {
        Key key = new Key(state.getKey().getLineageId(), fieldName);
        List<Entry> known = Objects.requireNonNullElse(entries.getIfPresent(key), List.of());
        Totals totals = null;
        for (int i = 0; i < known.size() && totals == null; i++) {
            Difference difference = state.compareWith(known.get(i).state(), fieldName::equals);
            if (difference instanceof Difference.Unchanged) {
                return known.get(i).totals();
            }
            if (difference instanceof Difference.Changed changes) {
                totals = known.get(i)
                        .totals()
                        .addTotals(
                                sumValues(
                                        changes.earlier(),
                                        fieldName,
                                        IntStream.of(changes.listDocIds()),
                                        deadlineCheck),
                                -1)
                        .addTotals(
                                sumValues(state, fieldName, IntStream.of(changes.updatedDocIds()), deadlineCheck), 1);
            }
        }
        if (totals == null) {
            FixedBitSet liveDocs = state.getLiveDocs();
            totals = sumValues(
                    state,
                    fieldName,
                    IntStream.range(0, state.getContent().getMaxDoc())
                            .filter(docId -> liveDocs == null || liveDocs.get(docId)),
                    deadlineCheck);
        }
        entries.put(
                key,
                Stream.concat(Stream.of(new Entry(state.getKey(), totals)), known.stream())
                        .limit(MAX_STATE_COUNT)
                        .toList());
        return totals;
    }

    private static Totals sumValues(SegmentState state, String fieldName, IntStream docIds, Runnable deadlineCheck)
            throws IOException {
        SortedNumericDocValues values = DocValues.getSortedNumeric(state.getReader(), fieldName);
        long bitSum = 0;
        long docCount = 0;
        PrimitiveIterator.OfInt iterator = docIds.iterator();
        for (int i = 0; iterator.hasNext(); i++) {
            if (i % DOCUMENTS_PER_DEADLINE_CHECK == 0) {
                deadlineCheck.run();
            }
            if (values.advanceExact(iterator.nextInt())) {
                bitSum += values.nextValue() >>> RankFeatureMapping.DROPPED_BIT_COUNT;
                docCount++;
            }
        }
        return new Totals(bitSum, docCount);
    }
}
