package dev.tidemark.index.search;

import dev.tidemark.index.search.aggregation.AggregationCache;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.Layouts;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.search.cache.*;
import dev.tidemark.index.store.*;
import dev.tidemark.rig.workload.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.function.Supplier;

/**
 * Measures one thread's CPU per search, by class, on a shard that ../large-data/ShardHarness.java has stored. Arguments:
 * that directory, a file from SearchFile.java, a pattern of class names, and a number of rounds.
 */
public final class SearchHarness implements ShardView {
    static final ShardId SHARD = new ShardId(1, 1, 0);
    static final SearchLimits LIMITS = SearchLimits.readLimits(Settings.DEFAULTS);

    /** Nearly a full buffer. A flush would start merges. */
    static final int UNFLUSHED_WRITE_COUNT = 20_000;

    /** The searches of one tick of 50 ms, on a node that answers 1,600 a second. */
    static final int SEARCHES_PER_TICK = 80;

    final Layout layout = Layouts.parseLayout(
            Json.MAPPER.readTree(new ListingIndex("listings").createIndexRequest(1, 0, Map.of()).body()), null, Settings.DEFAULTS);
    final ThreadEventLoop loop = new ThreadEventLoop("loop");
    final SegmentCache cache = new SegmentCache(700L << 20, Long.getLong("nativeMegabytes", 3500) << 20, Runnable::run, () -> 0);
    final AggregationCache aggregationCache = new AggregationCache(Long.getLong("resultMegabytes", 0) << 20);
    LuceneSnapshot snapshot;
    CachedShard cachedShard;
    int searchCount;

    public static void main(String[] arguments) throws Exception {
        Map<String, List<byte[]>> searches = new LinkedHashMap<>();
        for (String line : Files.readAllLines(Path.of(arguments[1]))) {
            String[] parts = line.split("\t");
            if (parts[0].matches(arguments[2])) {
                searches.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1].getBytes(UTF_8));
            }
        }
        try {
            SearchHarness harness = new SearchHarness();
            harness.openShard(Path.of(arguments[0], "index"));
            harness.measureClasses(searches, Integer.parseInt(arguments[3]));
        } catch (Throwable e) {
            e.printStackTrace();
        }
        System.exit(0);
    }

    public static java.util.function.Consumer<byte[]> openSearcher(Path directory) throws Exception {
        SearchHarness harness = new SearchHarness();
        harness.openShard(directory);
        return harness::executeSearch;
    }

    void openShard(Path directory) throws Exception {
        LuceneNodeStorage node = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.listShards();
        ShardStorage storage = node.openShard(SHARD, layout, Throwable::printStackTrace);
        Commit base = storage.loadCommits().stream().max(Comparator.comparingLong(Commit::id)).orElseThrow();
        ShardWriter writer = storage.openWriter(base);
        ListingGenerator listings = new ListingGenerator(7, 100_000_000);
        Random random = new Random(1);
        for (int i = 1; i <= UNFLUSHED_WRITE_COUNT; i++) {
            long id = i % 6 == 0 ? 101_000_000 + i : (long) Math.pow(random.nextDouble(1, Math.pow(3.3e6, 0.1)), 10);
            writer.applyRecord(new DocumentRecord.Put(base.getSeqNo() + i, 1, Long.toString(id), 1_000_000 + i,
                    Json.MAPPER.writeValueAsBytes(listings.createListing(id, 1_000_000 + i))), ShardWriter.Mode.LIVE);
        }
        snapshot = (LuceneSnapshot) writer.openSnapshot();
        // Most rounds are too short to trigger these copies.
        for (CachedSegment segment : new CachedShard(cache, 1, getSearcher(), _ -> {}).getSegments().reversed()) {
            for (int i = 0; i < 2000; i++) {
                segment.findPostings("title");
                segment.findPostings("description");
            }
        }
        System.out.println("segments: " + getSearcher().getLeafContexts().stream().map(leaf -> leaf.reader().maxDoc()).toList());
    }

    /** The classes take turns, so that each finds the processor's caches as it would in the mix. */
    void measureClasses(Map<String, List<byte[]>> searches, int roundCount) {
        List<Map.Entry<String, byte[]>> order = new ArrayList<>();
        Map<String, long[]> nanos = new LinkedHashMap<>();
        searches.forEach((name, bodies) -> {
            bodies.forEach(body -> order.add(Map.entry(name, body)));
            nanos.put(name, new long[roundCount]);
        });
        Collections.shuffle(order, new Random(1));
        var threads = ManagementFactory.getThreadMXBean();
        long[] totals = new long[roundCount];
        for (int round = 0; round < roundCount; round++) {
            for (Map.Entry<String, byte[]> search : order) {
                long startNanos = threads.getCurrentThreadCpuTime();
                executeSearch(search.getValue());
                long cpuNanos = threads.getCurrentThreadCpuTime() - startNanos;
                nanos.get(search.getKey())[round] += cpuNanos;
                totals[round] += cpuNanos;
            }
        }
        nanos.forEach((name, sums) -> printRounds(name, sums, searches.get(name).size()));
        printRounds("all", totals, order.size());
        System.out.printf("cache: %d MB of heap, %d MB outside%n", cache.getUsedHeapBytes() >> 20, cache.getUsedNativeBytes() >> 20);
    }

    static void printRounds(String name, long[] nanos, int count) {
        System.out.printf("%-32s %s us%n", name, Arrays.stream(nanos).skip(Math.max(0, nanos.length - 3)).mapToObj(sum -> sum / count / 1000).toList());
    }

    void executeSearch(byte[] body) {
        cachedShard = searchCount++ % SEARCHES_PER_TICK == 0 ? null : cachedShard;
        List<ShardView> views = List.of(this);
        ShardSearchRequest request = new ShardSearchRequest(0, 0, "listings", List.of(SHARD), body, 0, false);
        try (FetchBudget budget = new FetchBudget(LIMITS, new LargeReadPermits(1))) {
            List<Segment> segments = Segment.listSegments(views, cache, (_, failure) -> failure.printStackTrace());
            Json.BINARY_MAPPER.writeValueAsBytes(
                    new NodeSearch(request, views, segments, LIMITS, new SearchDeadline(loop, LIMITS.timeout()), budget, aggregationCache).executeSearch());
        }
    }

    public ShardId getShard() {
        return SHARD;
    }

    public Layout getLayout() {
        return layout;
    }

    public org.apache.lucene.search.IndexSearcher getSearcher() {
        return snapshot.getSearcher();
    }

    public CachedShard getCachedShard(Supplier<CachedShard> factory) {
        return cachedShard = cachedShard == null ? factory.get() : cachedShard;
    }

    public void close() {}
}
