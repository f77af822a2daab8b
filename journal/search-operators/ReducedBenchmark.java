package dev.tidemark.index.search;

import static dev.tidemark.index.search.ShardBenchmark.*;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.Json;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.paths.AccessPathManager.PathCredit;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.protocol.shard.*;
import dev.tidemark.rig.workload.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/** Times the sample of ReducedListings on reduced shards. Arguments: the output prefix, and the shards' directories. */
public final class ReducedBenchmark {
    static final ThreadEventLoop LOOP = new ThreadEventLoop("loop");
    static final List<SearchQuery> QUERIES = ReducedListings.createSample(5, 3000);
    static final List<ShardView> VIEWS = new ArrayList<>();
    static SearchNode node;
    static int checksum;

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> { failure.printStackTrace(); Runtime.getRuntime().halt(1); });
        for (int i = 0; i < 20; i++) PageLoader.observeDiskReads(OptionalLong.of(0));
        for (int i = 1; i < arguments.length; i++) {
            LuceneNodeStorage storage = new LuceneNodeStorage(Path.of(arguments[i]), IndexMetrics.registerMeters(new SimpleMeterRegistry()));
            storage.listShards();
            if (node == null) node = new SearchNode(storage); else storage.addDerivedIndex(node.paths);
            Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(storage::expireVerifiedBlocks, 0, 10, TimeUnit.MILLISECONDS);
            VIEWS.add(new WrittenShard(storage, 0).acquireView());
        }
        Path credits = Path.of(System.getProperty("credits"));
        if (Files.exists(credits)) {
            node.paths.addCredits(List.of(Json.MAPPER.readValue(credits, PathCredit[].class)));
        }
        for (int round = 0; round < (Files.exists(credits) ? 1 : 5); round++) {
            runPass(null);
            if (!Files.exists(credits)) node.accelerateWarmUp();
            awaitBuilds();
        }
        if (!Files.exists(credits)) Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(credits, node.paths.listCredits());
        for (int round = 0; round < Integer.getInteger("warmUpPassCount", 6); round++) runPass(null);
        awaitBuilds();
        System.out.println("paths " + (node.getPathBytes() >> 20) + " MB after " + java.lang.management.ManagementFactory.getRuntimeMXBean().getUptime() / 1000 + " s");
        try (PrintWriter output = new PrintWriter(arguments[0] + ".csv")) {
            for (int round = 0; round < 3; round++) System.out.println(runPass(output));
        }
        System.out.println("checksum of the counts, first hits and buckets: " + checksum);
        Runtime.getRuntime().halt(0);
    }

    static void awaitBuilds() throws Exception {
        Thread.sleep(600);
        while (Thread.getAllStackTraces().values().stream().anyMatch(stack -> Arrays.toString(stack).contains("BuildRunner.runBuild("))) Thread.sleep(300);
    }

    /** Returns the mean CPU microseconds of each class. */
    static Map<String, Long> runPass(PrintWriter output) {
        Map<String, LongSummaryStatistics> nanosByKind = new TreeMap<>();
        for (int i = 0; i < QUERIES.size(); i++) {
            SearchQuery query = QUERIES.get(i);
            byte[] body = (Boolean.getBoolean("rewrites") ? rewriteSearch(query.toJson(), i) : query.toJson()).getBytes(UTF_8);
            long startNanos = THREADS.getCurrentThreadCpuTime();
            try (FetchBudget budget = new FetchBudget(LIMITS, new LargeReadPermits(1))) {
                ShardSearchResponse response = node.executeSearch(new ShardSearchRequest(0, 0, "listings", List.of(), body, 0, false), VIEWS, new SearchDeadline(LOOP, LIMITS.timeout()), budget);
                Json.BINARY_MAPPER.writeValueAsBytes(response);
                long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
                for (String name : List.of(query.kind().getLabel(), "ALL")) nanosByKind.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(nanos);
                if (output != null) {
                    String result = (response.hitCountExact() ? response.hitCount() : -1) + "\t" + Arrays.deepHashCode(response.hitKeys().stream().limit(4).toArray()) + "/" + formatBuckets(response.aggregates()).hashCode();
                    checksum = 31 * checksum + result.hashCode();
                    output.println(i + "\t" + query.kind().getLabel() + "\t" + nanos / 1000 + "\t" + result + "\t" + query.toJson());
                }
            }
        }
        Map<String, Long> micros = new TreeMap<>();
        nanosByKind.forEach((name, nanos) -> micros.put(name, Math.round(nanos.getAverage() / 1000)));
        return micros;
    }

    /** Returns a search of one of six shapes that the mix lacks. */
    static String rewriteSearch(String json, int number) {
        return switch (number % 6) {
            case 0 -> json.replace("\"title^3\",", "");
            case 1 -> json.replaceFirst("(best|cross)_fields", "most_fields");
            case 2 -> json.replace("\"type\":", "\"tie_breaker\":0.3,\"type\":");
            case 3 -> json.replace("title^3", "title");
            case 4 -> json.replace("\"must\":", "\"should\":");
            default -> json.replaceFirst("\\{", "{\"track_total_hits\":true,").replace("\"field\":\"brand\"}", "\"field\":\"brand\"},\"aggs\":{\"highest\":{\"max\":{\"field\":\"price\"}}}");
        };
    }

    static String formatBuckets(List<dev.tidemark.query.aggregation.PartialAggregate> aggregates) {
        StringBuilder text = new StringBuilder();
        for (var aggregate : aggregates) {
            TreeSet<String> buckets = new TreeSet<>();
            for (int i = 0; aggregate.statistics().length == 0 && i < aggregate.counts().length; i++) buckets.add((aggregate.terms() == null ? aggregate.keys()[i] : aggregate.terms().getTerm(i)) + "=" + aggregate.counts()[i]);
            text.append(buckets).append(formatBuckets(aggregate.children()));
        }
        return text.toString();
    }
}
