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
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;

/** Sums a value over the live documents of a shard. It scans a segment once, and then corrects its totals for the changes since. Thread-safe. */
final class LiveTotals {
    private static final int MAX_ENTRY_COUNT = 1 << 14;

    /** Concurrent searches read different ticks, and totals can be corrected only forward. */
    private static final int MAX_STATE_COUNT = 8;

    private static final int DOCUMENTS_PER_DEADLINE_CHECK = 1 << 14;

    /** Reading a shorter list is cheaper than an entry. */
    private static final int MIN_CACHED_DOC_FREQ = 256;

    private record Key(long lineageId, Summand summand) {}

    private record Totals(long sum, long docCount) {
        Totals addTotals(Totals other, int sign) {
            return new Totals(sum + sign * other.sum, docCount + sign * other.docCount);
        }
    }

    private record Entry(StateKey state, Totals totals) {}

    /** Each list starts with its latest addition. */
    private final Cache<Key, List<Entry>> entries = Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .executor(Runnable::run)
            .build();

    private sealed interface Summand {
        String fieldName();

        /** Sums over {@code docIds}, which ascend. */
        Totals sumDocuments(SegmentState state, IntStream docIds, Runnable deadlineCheck) throws IOException;

        Totals sumLiveDocuments(SegmentState state, Runnable deadlineCheck) throws IOException;
    }

    /** Computes the default pivot of a rank feature as Lucene does, from the mean of the values' bits. */
    float computePivot(List<CachedSegment> segments, String fieldName, Runnable deadlineCheck) throws IOException {
        Totals totals = new Totals(0, 0);
        for (CachedSegment segment : segments) {
            totals = totals.addTotals(getTotals(segment.getState(), new FeatureBits(fieldName), deadlineCheck), 1);
        }
        return totals.docCount() == 0
                ? 1
                : Float.intBitsToFloat((int) (float) ((double) totals.sum() / totals.docCount())
                        << RankFeatureMapping.DROPPED_BIT_COUNT);
    }

    /** {@code docFreq} is that of {@code term} in the segment, with its deleted documents. */
    long countOccurrences(SegmentState state, Term term, int docFreq, Runnable deadlineCheck) throws IOException {
        Summand frequency = new TermFrequency(term);
        return (docFreq < MIN_CACHED_DOC_FREQ
                        ? frequency.sumLiveDocuments(state, deadlineCheck)
                        : getTotals(state, frequency, deadlineCheck))
                .sum();
    }

    private Totals getTotals(SegmentState state, Summand summand, Runnable deadlineCheck) throws IOException {
        Key key = new Key(state.getKey().getLineageId(), summand);
        List<Entry> known = Objects.requireNonNullElse(entries.getIfPresent(key), List.of());
        Totals totals = null;
        for (int i = 0; i < known.size() && totals == null; i++) {
            Difference difference = state.compareWith(known.get(i).state(), summand.fieldName()::equals);
            if (difference instanceof Difference.Unchanged) {
                return known.get(i).totals();
            }
            if (difference instanceof Difference.Changed changes) {
                totals = known.get(i)
                        .totals()
                        .addTotals(
                                summand.sumDocuments(
                                        changes.earlier(), IntStream.of(changes.listDocIds()), deadlineCheck),
                                -1)
                        .addTotals(
                                summand.sumDocuments(state, IntStream.of(changes.updatedDocIds()), deadlineCheck), 1);
            }
        }
        if (totals == null) {
            totals = summand.sumLiveDocuments(state, deadlineCheck);
        }
        entries.put(
                key,
                Stream.concat(Stream.of(new Entry(state.getKey(), totals)), known.stream())
                        .limit(MAX_STATE_COUNT)
                        .toList());
        return totals;
    }

    private record FeatureBits(String fieldName) implements Summand {
        @Override
        public Totals sumDocuments(SegmentState state, IntStream docIds, Runnable deadlineCheck) throws IOException {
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

        @Override
        public Totals sumLiveDocuments(SegmentState state, Runnable deadlineCheck) throws IOException {
            FixedBitSet liveDocs = state.getLiveDocs();
            return sumDocuments(
                    state,
                    IntStream.range(0, state.getContent().getMaxDoc())
                            .filter(docId -> liveDocs == null || liveDocs.get(docId)),
                    deadlineCheck);
        }
    }

    /** The segment has {@code term}. The totals count no documents. */
    private record TermFrequency(Term term) implements Summand {
        @Override
        public String fieldName() {
            return term.field();
        }

        @Override
        public Totals sumDocuments(SegmentState state, IntStream docIds, Runnable deadlineCheck) throws IOException {
            PostingsEnum postings = state.getReader().postings(term, PostingsEnum.FREQS);
            long sum = 0;
            for (int docId : docIds.toArray()) {
                sum += (postings.docID() < docId ? postings.advance(docId) : postings.docID()) == docId
                        ? postings.freq()
                        : 0;
            }
            return new Totals(sum, 0);
        }

        @Override
        public Totals sumLiveDocuments(SegmentState state, Runnable deadlineCheck) throws IOException {
            deadlineCheck.run();
            PostingsEnum postings = state.getReader().postings(term, PostingsEnum.FREQS);
            FixedBitSet liveDocs = state.getLiveDocs();
            long sum = 0;
            for (int docId = postings.nextDoc(); docId != DocIdSetIterator.NO_MORE_DOCS; docId = postings.nextDoc()) {
                sum += liveDocs == null || liveDocs.get(docId) ? postings.freq() : 0;
            }
            return new Totals(sum, 0);
        }
    }
}
