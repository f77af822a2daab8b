package dev.tidemark.index.lucene;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.*;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.*;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.rig.workload.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.*;
import java.lang.management.*;
import java.nio.file.*;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.databind.node.ObjectNode;

/** The layouts, shard directories and counters that the harnesses share. The source shard is shard 0 of 3. */
public final class Fixture {
    public static final Path ROOT = Path.of(System.getProperty("workDirectory"));
    public static final int INDEX_LISTING_COUNT = Integer.getInteger("indexListingCount", 7_200_000);
    public static final ListingGenerator LISTINGS = new ListingGenerator(7, INDEX_LISTING_COUNT);
    public static final ShardId SHARD = new ShardId(1, 1, 0);
    public static final HashRange SOURCE_RANGE = HashRange.ofShard(0, 3);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    public static final boolean SHOP = Boolean.getBoolean("shop");
    static final String SHOP_DEFINITION = """
        {'settings': {'number_of_shards': 3}, 'mappings': {'properties': {
          'title': {'type': 'text', 'copy_to': 'all'}, 'description': {'type': 'text'}, 'all': {'type': 'text', 'analyzer': 'english', 'index_options': 'freqs'},
          'sku': {'type': 'keyword'}, 'tags': {'type': 'keyword', 'copy_to': 'all'}, 'price': {'type': 'integer'}, 'sizes': {'type': 'short'}, 'active': {'type': 'boolean'},
          'embedding': {'type': 'knn_vector', 'dimension': 16},
          'offers': {'type': 'nested', 'properties': {'shop': {'type': 'keyword'}, 'note': {'type': 'text'}, 'cost': {'type': 'float'}}}}}}""";
    static final List<String> TITLES = SHOP ? readTitles() : null;

    /** The property titles names a CSV file with the columns id, title, price and category. */
    static List<String> readTitles() {
        try {
            return Files.readAllLines(Path.of(System.getProperty("titles"))).stream().skip(1).map(line -> line.replaceAll("^\\d+,\"?|\"?,[^,]*,[^,]*$", "")).toList();
        } catch (IOException e) { throw new UncheckedIOException(e); }
    }

    public static Object createSource(long id, int revision) {
        if (Boolean.getBoolean("quotes")) {
            ObjectNode listing = Json.MAPPER.valueToTree(LISTINGS.createListing(id, revision));
            return listing.put("description", listing.get("description").asString().replaceAll("((\\S+ ){30})", "$1it’s "));
        }
        if (!SHOP) return LISTINGS.createListing(id, revision);
        SplittableRandom random = new SplittableRandom(id * 31 + revision);
        java.util.function.Supplier<String> title = () -> TITLES.get(random.nextInt(TITLES.size()));
        ObjectNode source = Json.MAPPER.createObjectNode().put("title", title.get()).put("sku", Long.toString(random.nextLong(1L << 50), 36))
                .put("price", random.nextInt(5000)).put("active", random.nextBoolean());
        for (int i = random.nextInt(2, 16); i > 0; i--) source.withArrayProperty("description").add(title.get() + (i % 4 == 0 ? " model " + Integer.toString(random.nextInt(1 << random.nextInt(8, 26)), 36) : ""));
        for (int i = random.nextInt(5); i > 0; i--) source.withArrayProperty("tags").add(title.get().split(" ")[0]);
        for (int i = random.nextInt(4); i > 0; i--) source.withArrayProperty("sizes").add(random.nextInt(50));
        for (int i = 0; i < 16; i++) source.withArrayProperty("embedding").add(random.nextInt(-999, 1000) / 1000.0);
        for (int i = random.nextInt(3); i > 0; i--) source.withArrayProperty("offers").addObject().put("shop", "s" + random.nextInt(20000)).put("note", title.get()).put("cost", random.nextInt(9999) / 10.0);
        return source;
    }

    public record OpenShard(LuceneNodeStorage node, ShardStorage storage, Commit commit) {}

    /** {@code name} is standard, description (english analyzer), title (english analyzer) keyword (the new field title.raw), sort (by price) or custom (a custom analyzer for description). */
    public static Layout createLayout(String name) {
        ObjectNode body = (ObjectNode) Json.MAPPER.readTree(SHOP ? SHOP_DEFINITION.replace('\'', '"').getBytes() : new ListingIndex("listings").createIndexRequest(3, 0, Map.of()).body());
        switch (name) {
            case "standard" -> {}
            case "custom" -> {
                body.withObject("/settings/analysis/analyzer/stemming").put("tokenizer", "standard").putArray("filter").add("lowercase").add("asciifolding").add("stop").add("stemmer");
                body.withObject("/mappings/properties/description").put("analyzer", "stemming");
            }
            case "sort" -> body.withObject("/settings").put("sort.field", "price").put("sort.order", "asc");
            case "description", "title" -> body.withObject("/mappings/properties/" + name).put("analyzer", "english");
            case "keyword" -> body.withObject("/mappings/properties/title/fields/raw").put("type", "keyword");
            default -> throw new IllegalArgumentException("unknown layout name [" + name + "]");
        }
        return Layouts.parseLayout(body, null, Settings.DEFAULTS);
    }

    /** Parses "NUMBER/SHARD_COUNT". */
    public static HashRange parseRange(String text) {
        String[] parts = text.split("/");
        return HashRange.ofShard(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }

    public static LuceneNodeStorage openNode(String name) throws IOException {
        // As on a node whose files are in the page cache.
        for (int i = 0; i < 20; i++) PageLoader.observeDiskReads(OptionalLong.of(0));
        LuceneNodeStorage node = new LuceneNodeStorage(ROOT.resolve(name), IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.listShards();
        return node;
    }

    public static OpenShard openShard(LuceneNodeStorage node, Layout layout) throws IOException {
        ShardStorage storage = node.openShard(SHARD, layout, Throwable::printStackTrace);
        return new OpenShard(node, storage, storage.loadCommits().stream().max(Comparator.comparingLong(Commit::id)).orElse(null));
    }

    /** Sets the limits of a node with {@code coreCount} cores, independently of this process's CPU affinity. */
    public static void setCoreCount(LuceneNodeStorage node, int coreCount) {
        node.setBackfillLimits(BackfillLimits.createLimits(node.getBackfillLimits().heapBytes(), coreCount));
    }

    public static ShardState createState(long seqNo) {
        return new ShardState(new Tick(seqNo, 1, 1), History.EMPTY, 0, null, null);
    }

    public static List<String> listSegmentSizes(LuceneSnapshot snapshot) {
        return snapshot.getLeaves().stream().map(leaf -> leaf.numDocs() / 1000 + "/" + leaf.maxDoc() / 1000 + "k").toList();
    }

    public static long getThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    /** Returns the process's user and kernel CPU time, less that of the JIT compiler. Requires -XX:-UseDynamicNumberOfCompilerThreads. */
    public static long getProcessCpuNanos() throws IOException {
        long nanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
        for (File task : new File("/proc/self/task").listFiles()) {
            try {
                if (Files.readString(task.toPath().resolve("comm")).contains("Compiler")) {
                    nanos -= Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
                }
            } catch (IOException threadEnded) {
                // The thread's time stays in the process total.
            }
        }
        return nanos;
    }

    /** Returns the bytes passed to write system calls. */
    public static long getWrittenBytes() throws IOException {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
    }

    /** Returns the size of each inode below {@code directory}, so that hard links count once. */
    public static Map<Object, Long> listInodeSizes(File directory) {
        Map<Object, Long> sizes = new HashMap<>();
        for (File child : Objects.requireNonNullElse(directory.listFiles(), new File[0])) {
            try {
                BasicFileAttributes attributes = Files.readAttributes(child.toPath(), BasicFileAttributes.class);
                if (attributes.isDirectory()) sizes.putAll(listInodeSizes(child));
                else sizes.put(attributes.fileKey(), attributes.size());
            } catch (IOException fileDeleted) {
                // A merge has deleted the file.
            }
        }
        return sizes;
    }

    /** Measures CPU time, written bytes, and the peak size of the files in a directory that are not hard links into the source shard. */
    public static final class CostMeter {
        private final long startNanos = System.nanoTime(), startCpuNanos = getProcessCpuNanos(), startBytes = getWrittenBytes();
        private final AtomicLong peakBytes = new AtomicLong();
        private final Set<Object> sourceInodes;
        private final Path directory;
        public volatile boolean stopped;

        public CostMeter(String name, String... sourceNames) throws IOException {
            directory = ROOT.resolve(name);
            sourceInodes = new HashSet<>();
            for (String sourceName : sourceNames) sourceInodes.addAll(listInodeSizes(ROOT.resolve(sourceName).toFile()).keySet());
            Thread.ofPlatform().daemon().start(() -> {
                while (!stopped) {
                    measureNewBytes();
                    java.util.concurrent.locks.LockSupport.parkNanos(250_000_000);
                }
            });
        }

        private long measureNewBytes() {
            Map<Object, Long> sizes = listInodeSizes(directory.toFile());
            sizes.keySet().removeAll(sourceInodes);
            long byteCount = sizes.values().stream().mapToLong(Long::longValue).sum();
            peakBytes.accumulateAndGet(byteCount, Math::max);
            return byteCount;
        }

        public void printCosts(String label, long documentCount) throws IOException {
            long currentBytes = measureNewBytes();
            System.out.printf("RESULT %s: %d documents, %.1f s, %.1f us, bytes %d written, %d peak, %d final%n", label, documentCount,
                    (System.nanoTime() - startNanos) / 1e9, (getProcessCpuNanos() - startCpuNanos) / 1e3 / documentCount,
                    (getWrittenBytes() - startBytes) / documentCount, peakBytes.get() / documentCount, currentBytes / documentCount);
        }
    }
}
