package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.mapping.Schema;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.search.aggregation.*;
import dev.tidemark.index.store.*;
import dev.tidemark.rig.workload.ListingGenerator;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/**
 * As ../batch-executor/SearchHarness.java, with the same arguments, but with writes at each tick, with the gateway's
 * reduction, and with and without the aggregation cache. Each round takes the next 2,000 searches of a class.
 */
public final class AggregationHarness {
    /** One of six shards at 30,000 writes/s, with ticks of 50 ms. */
    static final int WRITES_PER_TICK = Integer.getInteger("writesPerTick", 250);

    /** A tenth of the searches of a node that answers 5,000 a second. */
    static final int SEARCHES_PER_TICK = 25;

    final SearchHarness shard = new SearchHarness();
    final ListingGenerator listings = new ListingGenerator(7, 100_000_000);
    final Random random = new Random(1);
    final LuceneNodeStorage node;
    final ShardWriter writer;
    long seqNo;

    AggregationHarness(Path directory) throws Exception {
        node = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.listShards();
        ShardStorage storage = node.openShard(SearchHarness.SHARD, shard.layout, Throwable::printStackTrace);
        Commit base = storage.loadCommits().stream().max(Comparator.comparingLong(Commit::id)).orElseThrow();
        node.setSegmentWarmer((id, segments) -> ShardReadException.readShard(id, () -> {
            shard.cache.warmSegments(id.indexId(), segments);
            return this;
        }));
        writer = storage.openWriter(base);
        seqNo = base.getSeqNo();
    }

    public static void main(String[] arguments) throws Exception {
        Map<String, List<String>> searches = new TreeMap<>();
        for (String line : Files.readAllLines(Path.of(arguments[1]))) {
            String[] parts = line.split("\t");
            if (parts[0].matches(arguments[2])) {
                searches.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
            }
        }
        try {
            new AggregationHarness(Path.of(arguments[0], "index")).measureClasses(searches, Integer.parseInt(arguments[3]));
        } catch (Throwable e) {
            e.printStackTrace();
        }
        System.exit(0);
    }

    record Execution(String name, byte[] body, int cacheIndex) {}

    void measureClasses(Map<String, List<String>> searches, int roundCount) throws Exception {
        AggregationCache[] caches = {new AggregationCache(0), new AggregationCache(Long.getLong("resultMegabytes", 64) << 20)};
        Map<String, long[][]> nanos = new TreeMap<>();
        var threads = ManagementFactory.getThreadMXBean();
        for (int round = 0, count = 0; round < roundCount; round++) {
            List<Execution> order = new ArrayList<>();
            for (String name : searches.keySet()) {
                List<String> bodies = searches.get(name);
                for (int i = 0; i < 2 * Math.min(2000, bodies.size()); i++) {
                    order.add(new Execution(name, bodies.get((round * 2000 + i / 2) % bodies.size()).getBytes(UTF_8), i % 2));
                }
            }
            Collections.shuffle(order, random);
            for (Execution execution : order) {
                if (count++ % (2 * SEARCHES_PER_TICK) == 0) {
                    applyTick();
                }
                long startNanos = threads.getCurrentThreadCpuTime();
                executeSearch(execution.body(), caches[execution.cacheIndex()]);
                nanos.computeIfAbsent(execution.name(), _ -> new long[2][roundCount])[execution.cacheIndex()][round] +=
                        (threads.getCurrentThreadCpuTime() - startNanos) / Math.min(2000, searches.get(execution.name()).size());
            }
        }
        nanos.forEach((name, sums) -> System.out.printf("%-26s uncached %-24s cached %s us%n", name, formatRounds(sums[0]), formatRounds(sums[1])));
    }

    static List<Long> formatRounds(long[] nanos) {
        return Arrays.stream(nanos).skip(Math.max(0, nanos.length - 3)).mapToObj(sum -> sum / 1000).toList();
    }

    void applyTick() throws Exception {
        for (int i = 0; i < WRITES_PER_TICK; i++) {
            long id = (long) Math.pow(random.nextDouble(1, Math.pow(3.3e6, 0.1)), 10);
            seqNo++;
            writer.applyRecord(new DocumentRecord.Put(seqNo, 1, Long.toString(id), seqNo,
                    Json.MAPPER.writeValueAsBytes(listings.createListing(id, (int) seqNo))), ShardWriter.Mode.LIVE);
        }
        LuceneSnapshot previous = shard.snapshot;
        shard.snapshot = (LuceneSnapshot) writer.openSnapshot();
        shard.cachedShard = null;
        if (previous != null) {
            previous.close();
        }
        node.expireVerifiedBlocks();
    }

    void executeSearch(byte[] body, AggregationCache cache) {
        SearchLimits limits = SearchHarness.LIMITS;
        List<ShardView> views = List.of(shard);
        ShardSearchRequest request = new ShardSearchRequest(0, 0, "listings", List.of(SearchHarness.SHARD), body, 0, false);
        try (FetchBudget budget = new FetchBudget(limits, new LargeReadPermits(1)); var _ = shard.cache.openLease();
                var generator = Json.MAPPER.createGenerator(new ReservingOutput(_ -> {}))) {
            List<Segment> segments = Segment.listSegments(views, shard.cache, (_, failure) -> failure.printStackTrace());
            ShardSearchResponse response = Json.BINARY_MAPPER.readValue(Json.BINARY_MAPPER.writeValueAsBytes(
                    new NodeSearch(request, views, segments, limits, new SearchDeadline(shard.loop, limits.timeout()), budget, cache).executeSearch()),
                    ShardSearchResponse.class);
            new AggregationReducer(generator, limits.maxBuckets(), false, _ -> {}).writeAggregations(
                    SearchDefinition.parseSearch(Json.MAPPER.readTree(body), Schema.of(shard.layout), limits, 0).aggregations(), List.of(response.aggregates()));
        }
    }
}
