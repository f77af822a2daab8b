package dev.tidemark.index.search.aggregation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.index.segment.StateKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/**
 * The exact aggregation results of repeated searches in single segments. A segment never gains a document, so a result
 * follows the ticks by subtracting the deleted and updated matches, and adding the updated ones again. Thread-safe.
 */
public final class AggregationCache {
    /** Longer searches are not cached. */
    private static final int MAX_TEXT_LENGTH = 16 << 10;

    /** Storing a result has a cost, and under writes a rarely repeated search finds it too old to use. */
    private static final int RECENT_HASH_COUNT = 1 << 11;

    private static final int ENTRY_OVERHEAD_BYTES = 512;
    private static final Duration RETENTION = Duration.ofMinutes(1);

    private final LongAdder hitCount = new LongAdder();
    private final Cache<Key, Entry> entries;

    /** The hashes of recent searches, indexed by their low bits. A race only changes which searches are cached. */
    private final int[] recentHashes;

    /**
     * Everything besides the segment that a result depends on.
     *
     * @param text the JSON of the query and the aggregations
     * @param queries the query and the aggregations' filters; empty unless they have dates that depend on the time
     */
    record Search(String text, List<Query> queries, List<Long> numberingIds) {
        long getHeapBytes() {
            return 2L * text.length()
                    + queries.stream().mapToLong(RamUsageEstimator::sizeOf).sum();
        }
    }

    record Key(Search search, long lineageId) {}

    /**
     * The results of all states from {@code firstState} to {@code lastState}.
     *
     * @param results null if caching them saves nothing
     * @param previous the results before {@code firstState}, for searches that still read an older tick
     */
    record Entry(
            StateKey firstState,
            StateKey lastState,
            int matchCount,
            @Nullable List<SegmentResult> results,
            @Nullable Entry previous) {
        Entry createSuccessor(StateKey state, int newMatchCount, List<SegmentResult> newResults) {
            return new Entry(
                    state,
                    state,
                    newMatchCount,
                    newResults,
                    new Entry(firstState, lastState, matchCount, results, null));
        }

        /** {@code fieldFilter} selects the attributes that the results depend on. */
        boolean coversState(StateKey state, Predicate<String> fieldFilter) {
            return state.isBefore(firstState)
                    ? state.countChanges(firstState, fieldFilter) == 0
                    : !lastState.isBefore(state) || state.countChanges(lastState, fieldFilter) == 0;
        }

        long getHeapBytes() {
            return ENTRY_OVERHEAD_BYTES
                    + (results == null ? 0 : SegmentResult.sumHeapBytes(results))
                    + (previous == null ? 0 : previous.getHeapBytes());
        }
    }

    public AggregationCache(long maxBytes) {
        recentHashes = new int[maxBytes == 0 ? 0 : RECENT_HASH_COUNT];
        entries = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .weigher((Key key, Entry entry) ->
                        Math.clamp(key.search().getHeapBytes() + entry.getHeapBytes(), 0, Integer.MAX_VALUE))
                .expireAfterAccess(RETENTION)
                .executor(Runnable::run)
                .build();
    }

    /** Returns how often a segment has been answered from the cache. */
    public long getHitCount() {
        return hitCount.sum();
    }

    void countHit() {
        hitCount.increment();
    }

    /** Notes an execution of {@code search}, and returns whether it is a repetition whose results should be cached. */
    boolean admitSearch(Search search) {
        if (recentHashes.length == 0 || search.text().length() > MAX_TEXT_LENGTH) {
            return false;
        }
        int hash = search.hashCode();
        int index = BitMixer.mix32(hash) & (RECENT_HASH_COUNT - 1);
        boolean repeated = recentHashes[index] == hash;
        recentHashes[index] = hash;
        return repeated;
    }

    @Nullable
    Entry findEntry(Key key) {
        return entries.getIfPresent(key);
    }

    /** Stores {@code entry}, unless there is one of a newer tick. */
    void putEntry(Key key, Entry entry) {
        entries.asMap()
                .merge(key, entry, (stored, added) -> added.lastState().isBefore(stored.lastState()) ? stored : added);
    }
}
