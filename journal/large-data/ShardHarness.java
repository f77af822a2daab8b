package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Harness.*;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.Layouts;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.ShardViews;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.search.ShardSearchRequest;
import dev.tidemark.index.search.ShardSearchService;
import dev.tidemark.index.store.Commit;
import dev.tidemark.index.store.ShardState;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.transport.Endpoint;
import dev.tidemark.transport.RoleContext;
import dev.tidemark.rig.workload.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.search.IndexSearcher;

/** One shard with the node's storage and search service. Arguments: a directory, then steps such as {@code load=3000000}. */
public final class ShardHarness implements ShardViews {
    /** One of 16 shards at 30,000 writes/s. */
    static final int WRITES_PER_TICK = 188;
    static final ShardId SHARD = new ShardId(1, 1, 0);

    record View(ShardId getShard, Layout getLayout, LuceneSnapshot snapshot) implements ShardView {
        public IndexSearcher getSearcher() {
            return snapshot.getSearcher();
        }

        public void close() {
            snapshot.close();
        }
    }

    final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    final Layout layout = Layouts.parseLayout(
            Json.MAPPER.readTree(new ListingIndex("listings").createIndexRequest(1, 0, Map.of()).body()), null, Settings.DEFAULTS);
    final ExecutorService generator = Executors.newSingleThreadExecutor(Thread.ofPlatform().name("harness-writes").factory());
    final ExecutorService committer = Executors.newSingleThreadExecutor(Thread.ofPlatform().name("commit").factory());
    final Queue<Long> openNanos = new ConcurrentLinkedQueue<>();
    final Path directory;
    final WriteMix mix;
    final LuceneNodeStorage node;
    final ShardSearchService searchService;
    final ShardStorage storage;
    final ShardWriter writer;
    volatile LuceneSnapshot snapshot;
    volatile double peakGigabytes;
    volatile long lastExpiryNanos;
    Future<Commit> commit;
    long seqNo, tickCount;

    ShardHarness(Path root) throws Exception {
        directory = root.resolve("index");
        mix = new WriteMix(root.resolve("mix"));
        node = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(metrics));
        node.listShards();
        Endpoint endpoint = (Endpoint) Proxy.newProxyInstance(
                Endpoint.class.getClassLoader(), new Class<?>[] {Endpoint.class}, (_, _, _) -> null);
        Settings settings = new Settings(Map.of("search.cache_ratio", System.getProperty("cacheRatio", "0.35")));
        searchService = ShardSearchService.start(
                new RoleContext(null, null, settings, endpoint, new ThreadEventLoop("loop"), new Random(), metrics), this);
        node.setSegmentWarmer(searchService::warmSegments);
        if (Boolean.getBoolean("cold")) {
            evictFiles(directory);
        }
        long startNanos = System.nanoTime();
        storage = node.openShard(SHARD, layout, Harness::haltProcess);
        Commit base = storage.loadCommits().stream().max(Comparator.comparingLong(Commit::id)).orElse(null);
        long verifiedNanos = System.nanoTime();
        writer = storage.openWriter(base);
        snapshot = (LuceneSnapshot) writer.openSnapshot();
        printResult("restart: %,d listings, cold %s, verify %.1f s, open %.1f s", snapshot.getDocumentCount(),
                Boolean.getBoolean("cold"), (verifiedNanos - startNanos) / 1e9, (System.nanoTime() - verifiedNanos) / 1e9);
        commit = CompletableFuture.completedFuture(base);
        seqNo = base == null ? 1 : base.getSeqNo();
        startLoop("harness-disk", () -> {
            peakGigabytes = Math.max(peakGigabytes, measureDiskGigabytes(directory));
            if (peakGigabytes > MAX_DISK_GIGABYTES) {
                throw new IllegalStateException("the shard takes " + peakGigabytes + " GB, over maxDiskGigabytes");
            }
            node.expireVerifiedBlocks();
            Thread.sleep(1000);
        });
    }

    public static void main(String[] arguments) throws Exception {
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
        ShardHarness harness = new ShardHarness(Path.of(arguments[0]));
        for (String step : List.of(arguments).subList(1, arguments.length)) {
            int value = Integer.parseInt(step.split("=")[1]);
            switch (step.split("=")[0]) {
                case "load" -> harness.measureWrites(value - harness.mix.getLiveCount(), true);
                case "write" -> harness.measureWrites(value, false);
                case "search" -> harness.measureSearches(value);
                default -> throw new IllegalArgumentException(step);
            }
        }
        harness.commit.get();
        harness.startCommit().get();
        Runtime.getRuntime().halt(0);
    }

    /** Applies ticks back to back, and then waits for the merges. */
    void measureWrites(int count, boolean load) throws Exception {
        peakGigabytes = 0;
        openNanos.clear();
        Usage start = Usage.readUsage();
        int tickSize = load ? 2000 : WRITES_PER_TICK;
        Deque<Future<List<DocumentRecord>>> ticks = new ArrayDeque<>();
        for (int remaining = count / tickSize; remaining > 0 || !ticks.isEmpty(); remaining--) {
            if (remaining > 0) {
                ticks.add(generator.submit(() -> createRecords(tickSize, load)));
            }
            if (ticks.size() > 8 || remaining <= 0) {
                applyTick(ticks.remove().get());
            }
        }
        double applySeconds = Usage.readUsage().getSecondsSince(start);
        while (Thread.getAllStackTraces().keySet().stream().anyMatch(thread -> thread.getName().contains("Merge"))) {
            Thread.sleep(200);
        }
        Usage end = Usage.readUsage();
        printResult("%s %,d: %.0f + %.0f s, CPU %.0f us each (apply thread %.0f, commit %.1f, GC %.1f), written %.0f B each, open %s",
                load ? "load" : "write", count, applySeconds, end.getSecondsSince(start) - applySeconds,
                end.sumProductSince(start, 0) / count, end.sumSince(start, 0, "java") / count,
                end.sumSince(start, 0, "commit") / count,
                (end.sumSince(start, 0, "G1") + end.sumSince(start, 0, "GC")) / count,
                end.sumProductSince(start, 2) / count, formatPercentiles(openNanos));
        printState();
    }

    /** Searches back to back on two threads, beside writes in real time. */
    void measureSearches(int seconds) throws Exception {
        SearchGenerator queries = new SearchGenerator(LISTINGS);
        List<SearchMix> phases = List.of(SearchMix.STANDARD, SearchMix.STANDARD, SearchMix.STANDARD, SearchMix.UNIQUE);
        for (SearchMix phase : phases) {
            openNanos.clear();
            Queue<Long> latencies = new ConcurrentLinkedQueue<>(), cpuNanos = new ConcurrentLinkedQueue<>();
            long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
            Runnable searcher = () -> {
                var threads = java.lang.management.ManagementFactory.getThreadMXBean();
                SplittableRandom random = new SplittableRandom();
                while (System.nanoTime() < endNanos) {
                    byte[] body = queries.createQuery(phase, random).toJson().getBytes(UTF_8);
                    long startNanos = System.nanoTime(), startCpuNanos = threads.getCurrentThreadCpuTime();
                    try (ShardView view = acquireView(SHARD, 0).orElseThrow()) {
                        searchService.warmUpSearch(new ShardSearchRequest(0, 0, "listings", List.of(SHARD), body, 0, false), view);
                    }
                    cpuNanos.add(threads.getCurrentThreadCpuTime() - startCpuNanos);
                    latencies.add(System.nanoTime() - startNanos);
                }
            };
            Usage start = Usage.readUsage();
            List<Thread> searchers = List.of(Thread.ofPlatform().start(searcher), Thread.ofPlatform().start(searcher));
            for (long tickNanos = System.nanoTime(); tickNanos < endNanos; tickNanos += 100_000_000) {
                LockSupport.parkNanos(tickNanos - System.nanoTime());
                applyTick(generator.submit(() -> createRecords(WRITES_PER_TICK, false)).get());
            }
            for (Thread thread : searchers) {
                thread.join();
            }
            printResult("search %s: %d, CPU %.0f us each, %s; cache %.0f MB, built in %.1f s; open %s", phase.name(), latencies.size(),
                    cpuNanos.stream().mapToLong(Long::longValue).average().orElse(0) / 1e3, formatPercentiles(latencies),
                    getCacheMegabytes(), Usage.readUsage().sumSince(start, 0, "search-cache") / 1e6, formatPercentiles(openNanos));
        }
        printState();
    }

    void printState() {
        var reader = snapshot.getSearcher().getIndexReader();
        if (reader.numDocs() != mix.getLiveCount()) {
            throw new IllegalStateException("expected " + mix.getLiveCount() + " documents, got " + reader.numDocs());
        }
        printResult("  %,d listings, %.1f%% deleted, %d segments, heap %d MB (cache %.0f), disk %.2f GB, peak %.2f", reader.numDocs(),
                100.0 * reader.numDeletedDocs() / reader.maxDoc(), reader.leaves().size(), measureHeapMegabytes(),
                getCacheMegabytes(), measureDiskGigabytes(directory), peakGigabytes);
    }

    double getCacheMegabytes() {
        return metrics.get("tidemark.search.cache.bytes").gauge().value() / 1e6;
    }

    /** Returns the last record of each id, as a replica's step does. */
    List<DocumentRecord> createRecords(int count, boolean load) {
        Map<Integer, DocumentRecord> records = new LinkedHashMap<>();
        for (Write write : load ? java.util.stream.Stream.generate(mix::createLoadWrite).limit(count).toList() : mix.createWrites(count)) {
            String id = Integer.toString(write.slot());
            records.put(write.slot(), write.kind() == Write.Kind.DELETE
                    ? new DocumentRecord.Delete(++seqNo, 1, id, write.revision() + 1)
                    : new DocumentRecord.Put(++seqNo, 1, id, write.revision() + 1,
                            createSource(write, load && Boolean.getBoolean("shortDescriptions"))));
        }
        return List.copyOf(records.values());
    }

    static byte[] createSource(Write write, boolean shortened) {
        Listing listing = LISTINGS.createListing(write.slot(), write.revision());
        String source = Json.MAPPER.writeValueAsString(listing);
        return (shortened ? source.replace(listing.description(), listing.description().substring(0, 20)) : source).getBytes(UTF_8);
    }

    void applyTick(List<DocumentRecord> records) throws Exception {
        for (DocumentRecord record : records) {
            writer.applyRecord(record, ShardWriter.Mode.LIVE);
        }
        long startNanos = System.nanoTime();
        LuceneSnapshot previous = snapshot;
        snapshot = (LuceneSnapshot) writer.openSnapshot();
        openNanos.add(System.nanoTime() - startNanos);
        previous.close();
        if (++tickCount % 50 == 0 && commit.isDone()) {
            commit = startCommit();
        }
    }

    Future<Commit> startCommit() throws Exception {
        Commit previous = commit.get();
        LuceneSnapshot committed = snapshot;
        committed.tryAcquire();
        ShardState state = new ShardState(new Tick(seqNo, tickCount, 1), History.EMPTY, 0, null, null);
        return committer.submit(() -> {
            try (committed) {
                Commit next = storage.writeCommit(committed, state, null);
                if (previous != null) {
                    storage.deleteCommit(previous.id());
                }
                return next;
            }
        });
    }

    public Optional<ShardView> acquireView(ShardId shard, long watermark) {
        if (System.nanoTime() - lastExpiryNanos >= 10_000_000) {
            node.expireVerifiedBlocks();
            lastExpiryNanos = System.nanoTime();
        }
        while (true) {
            LuceneSnapshot current = snapshot;
            if (current.tryAcquire()) {
                return Optional.of(new View(SHARD, layout, current));
            }
        }
    }

    public void failReplica(ShardId shard, Throwable cause) {
        haltProcess(cause);
    }

    public void verifyReplica(ShardId shard) {
        haltProcess(new IllegalStateException("a read of shard " + shard + " has failed"));
    }
}
