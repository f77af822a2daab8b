package dev.tidemark.core.settings;

import dev.tidemark.core.config.Setting;
import dev.tidemark.core.runtime.HeapBudget.Pool;
import java.time.Duration;

/** The settings of search execution. */
public final class SearchSettings {
    /** Search threads per index node; 0 means one per processor. */
    public static final Setting<Integer> THREAD_COUNT = Setting.ofInt("search.threads", 0, 0);

    public static final Setting<Integer> QUEUE_SIZE = Setting.ofInt("search.queue_size", 4_000, 1);

    /** The longest time of a search or lookup, queueing included. A request can only lower it. */
    public static final Setting<Duration> TIMEOUT = Setting.ofDuration("search.timeout", "30s");

    /** Aggregation buckets in one response. */
    public static final Setting<Integer> MAX_BUCKETS = Setting.ofInt("search.max_buckets", 65_535, 1);

    /** Aggregation buckets that one search holds in an index node's memory, before it selects the top ones. */
    public static final Setting<Integer> MAX_COLLECTED_BUCKETS =
            Setting.ofInt("search.max_collected_buckets", 2_000_000, 1);

    /** Bytes of documents and aggregations that one read returns. */
    public static final Setting<Long> MAX_FETCH_BYTES = Setting.ofBytes("search.max_fetch_bytes", "50mb");

    /** The share of the heap for cached responses and aggregations, and the undo sets of access paths. */
    public static final Setting<Double> CACHE_RATIO = Pool.SEARCH_CACHE.createSetting("search.cache_ratio");

    /** The share of the memory outside the heap for access paths. */
    public static final Setting<Double> POSTINGS_CACHE_RATIO = Setting.ofRatio("search.postings_cache_ratio", 0.25);

    /** The share of the memory outside the heap for partitioned vectors. With 0, every {@code knn} query is an exact scan. */
    public static final Setting<Double> VECTOR_CACHE_RATIO = Setting.ofRatio("search.vector_cache_ratio", 0.25);

    private SearchSettings() {}
}
