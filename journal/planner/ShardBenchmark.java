package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.Settings;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.protocol.shard.*;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.rig.workload.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Measures the CPU time of searches on one node's shards, from parsing to serializing, under the standard writes. It reuses
 * no response. Arguments: {@code load|marketplace/mix|marketplace/unique|mix|CLASS/mix|FILE.jsonl} and a directory.
 */
public final class ShardBenchmark {
    static final int LISTING_COUNT = Integer.getInteger("listingCount", 3_000_000);
    static final int SHARD_COUNT = Integer.getInteger("shardCount", 1);
    static final int THREAD_COUNT = Integer.getInteger("threadCount", 1);
    static final String BODY_PREFIX = Optional.ofNullable(Integer.getInteger("totalHitLimit")).map(limit -> "{\"track_total_hits\":" + limit + ",").orElse("{");
    static final ListingGenerator LISTINGS = new ListingGenerator(7, LISTING_COUNT);
    static final SearchLimits LIMITS = SearchLimits.readLimits(Settings.DEFAULTS);
    static final Layout LAYOUT = Layouts.parseLayout(
            Json.MAPPER.readTree(new ListingIndex("listings").createIndexRequest(Integer.getInteger("indexShardCount", SHARD_COUNT), 0, Map.of()).body()), null, Settings.DEFAULTS);
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    record Request(String className, byte[] body) {}

    final ThreadEventLoop loop = new ThreadEventLoop("loop");
    final Executor searchThreads = Executors.newCachedThreadPool();
    final LuceneNodeStorage storage;
    final SearchNode node;
    final List<WrittenShard> shards = new ArrayList<>();

    ShardBenchmark(Path directory) throws Exception {
        storage = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        storage.listShards();
        node = new SearchNode(storage);
        for (int number = 0; number < SHARD_COUNT; number++) {
            shards.add(new WrittenShard(storage, number));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        // As on a node whose files are in the page cache.
        IntStream.range(0, 20).forEach(_ -> PageLoader.observeDiskReads(OptionalLong.of(0)));
        ShardBenchmark benchmark = new ShardBenchmark(Path.of(arguments[1]));
        System.out.println("opened after " + ManagementFactory.getRuntimeMXBean().getUptime() + " ms");
        boolean loads = arguments[0].equals("load");
        List<Thread> writers = benchmark.shards.stream()
                .map(shard -> Thread.ofPlatform().name("writer").start(() -> shard.runWrites(loads)))
                .toList();
        for (Thread writer : loads ? writers : List.<Thread>of()) {
            writer.join();
        }
        Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(benchmark.storage::expireVerifiedBlocks, 0, 10, TimeUnit.MILLISECONDS);
        for (String source : loads ? new String[0] : arguments[0].split(",")) {
            benchmark.measureSource(source);
        }
        System.exit(0);
    }

    /** Each pass has other requests. The measured passes have the same ones in every run. */
    void measureSource(String source) throws Exception {
        SearchGenerator generator = new SearchGenerator(LISTINGS);
        long endNanos = System.nanoTime() + Integer.getInteger("warmUpSeconds", 40) * 1_000_000_000L;
        for (int seed = 1000; System.nanoTime() < endNanos; seed++) {
            measureConcurrently(createRequests(source, generator, seed, 1000));
            if (seed < 1005) {
                node.accelerateWarmUp();
            }
        }
        Map<String, List<Long>> microsByClass = new TreeMap<>();
        Thread.ofPlatform().name("measured").start(() -> {
            for (int seed = 0; seed < Integer.getInteger("passCount", 3); seed++) {
                measureConcurrently(createRequests(source, generator, seed, Integer.getInteger("requestCount", 8000))).forEach((name, nanos) ->
                        microsByClass.computeIfAbsent(name, _ -> new ArrayList<>()).add(Math.round(nanos.getAverage() / 1000)));
            }
        }).join();
        System.out.println(source + ", segments " + shards.getFirst().listSegmentSizes() + ", CPU µs per pass:");
        microsByClass.forEach((name, micros) -> System.out.printf("%-20s %s%n", name, micros));
        printSizes();
    }

    /** Counts the files of the writers, which include the results of running merges. */
    void printSizes() throws Exception {
        Map<String, Long> bytesByType = new TreeMap<>();
        for (WrittenShard shard : shards) {
            for (java.io.File scratch : new java.io.File(storage.describeShard(shard.shardId)).listFiles((_, name) -> name.startsWith("scratch"))) {
                for (java.io.File file : scratch.listFiles()) {
                    bytesByType.merge(file.getName().replaceAll(".*[.]|-.*", ""), file.length(), Long::sum);
                    bytesByType.merge("ALL_FILES", file.length(), Long::sum);
                }
            }
        }
        System.gc();
        bytesByType.put("HEAP", ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
        bytesByType.put("PATHS", node.getPathBytes());
        bytesByType.replaceAll((_, byteCount) -> byteCount / LISTING_COUNT);
        bytesByType.values().removeIf(byteCount -> byteCount == 0);
        System.out.println("bytes per listing " + bytesByType);
    }

    /** Divides {@code requests} among as many threads as the property threadCount says. */
    Map<String, LongSummaryStatistics> measureConcurrently(List<Request> requests) {
        List<CompletableFuture<Map<String, LongSummaryStatistics>>> parts = IntStream.range(1, THREAD_COUNT)
                .mapToObj(i -> requests.subList(requests.size() * i / THREAD_COUNT, requests.size() * (i + 1) / THREAD_COUNT))
                .map(part -> CompletableFuture.supplyAsync(() -> measurePass(part), searchThreads))
                .toList();
        Map<String, LongSummaryStatistics> nanosByClass = measurePass(requests.subList(0, requests.size() / THREAD_COUNT));
        parts.forEach(part -> part.join().forEach((name, nanos) -> nanosByClass.computeIfAbsent(name, _ -> new LongSummaryStatistics()).combine(nanos)));
        return nanosByClass;
    }

    Map<String, LongSummaryStatistics> measurePass(List<Request> requests) {
        Map<String, LongSummaryStatistics> nanosByClass = new HashMap<>();
        for (Request request : requests) {
            List<ShardView> views = shards.stream().map(WrittenShard::acquireView).toList();
            long startNanos = THREADS.getCurrentThreadCpuTime();
            try (FetchBudget budget = new FetchBudget(LIMITS, new LargeReadPermits(1))) {
                Json.BINARY_MAPPER.writeValueAsBytes(node.executeSearch(
                        new ShardSearchRequest(0, 0, "listings", List.of(), request.body(), 0, false), views, new SearchDeadline(loop, LIMITS.timeout()), budget));
                long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
                for (String name : List.of(request.className(), "ALL")) {
                    nanosByClass.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(nanos);
                }
            } catch (ApiException _) {
                nanosByClass.computeIfAbsent(request.className() + " REFUSED", _ -> new LongSummaryStatistics());
            }
            views.forEach(ShardView::close);
        }
        return nanosByClass;
    }

    static List<Request> createRequests(String source, SearchGenerator generator, int seed, int count) {
        SplittableRandom random = new SplittableRandom(seed);
        if (!source.endsWith(".jsonl")) {
            SearchMix mix = SearchMix.parseName(source);
            return IntStream.range(0, count).mapToObj(_ -> generator.createQuery(mix, random))
                    .map(query -> new Request(query.kind().getLabel(), (BODY_PREFIX + query.toJson().substring(1)).getBytes(UTF_8))).toList();
        }
        List<JsonNode> templates = Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(Path.of(source)).readAll();
        return IntStream.range(0, count).mapToObj(i -> fillTemplate(templates.get(i % templates.size()), random.nextInt(LISTING_COUNT))).toList();
    }

    static Request fillTemplate(JsonNode template, int id) {
        Listing listing = LISTINGS.createListing(id, 0);
        String[] words = listing.title().split(" ");
        return new Request(template.get("name").asString(), template.get("body").toString()
                .replace("$WORD1", words[0]).replace("$WORD2", words[1]).replace("$WORD3", words[2]).replace("$PREFIX", words[1].substring(0, 3))
                .replace("$TYPO", words[0].substring(0, words[0].length() - 1) + "x").replace("$BRAND", listing.brand())
                .replace("$CATEGORY", listing.category()).replace("$SELLER", listing.seller()).replace("$ID", "" + id)
                .replace("$LOCATION", listing.location().lat() + "," + listing.location().lon())
                .replace("$PRICE", "" + listing.price()).replace("$HIGHER_PRICE", "" + listing.price() * 11 / 10).getBytes(UTF_8));
    }
}
