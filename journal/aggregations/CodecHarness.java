package dev.tidemark.index.search;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.*;
import dev.tidemark.core.record.DocumentRecord.Put;
import dev.tidemark.index.lucene.*;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.*;
import dev.tidemark.rig.workload.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/** Loads one shard per codec into a directory, and searches them in turns. Further arguments: a file of searches, and a listing count. */
public final class CodecHarness {
    public static void main(String[] arguments) throws Exception {
        Map<String, SearchHarness> shards = new TreeMap<>();
        loadShard(Path.of(arguments[0], "warm-up"), "default", 100_000);
        for (String codec : List.of("default", "best_compression")) {
            shards.put(codec, loadShard(Path.of(arguments[0], codec), codec, Integer.parseInt(arguments[2])));
        }
        var threads = ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 6; round++) {
            for (String mix : List.of("standard", "marketplace")) {
                List<byte[]> bodies = Files.readAllLines(Path.of(arguments[1])).stream()
                        .filter(line -> line.startsWith(mix)).map(line -> line.split("\t")[1].getBytes()).toList();
                shards.forEach((codec, shard) -> {
                    long startNanos = threads.getCurrentThreadCpuTime();
                    bodies.forEach(shard::executeSearch);
                    System.out.printf("%s %s %d us; ", mix, codec, (threads.getCurrentThreadCpuTime() - startNanos) / 1000 / bodies.size());
                });
            }
            System.out.println();
        }
        System.exit(0);
    }

    static SearchHarness loadShard(Path directory, String codec, int listingCount) throws Exception {
        var definition = Json.MAPPER.readTree(new ListingIndex("listings").createIndexRequest(1, 0, Map.of("codec", codec)).body());
        LuceneNodeStorage node = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        ShardStorage storage = node.openShard(SearchHarness.SHARD, Layouts.parseLayout(definition, null, Settings.DEFAULTS), Throwable::printStackTrace);
        storage.loadCommits();
        ShardWriter writer = storage.openWriter(null);
        ListingGenerator listings = new ListingGenerator(7, 100_000_000);
        var startCpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
        for (int id = 0; id < listingCount; id++) {
            writer.applyRecord(new Put(id + 2, 1, "" + id, 1, Json.MAPPER.writeValueAsBytes(listings.createListing(id, 0))), ShardWriter.Mode.LIVE);
            if (id % 2000 == 0) {
                writer.openSnapshot().close();
            }
        }
        for (int idleCount = 0; idleCount < 15; Thread.sleep(200)) {
            writer.openSnapshot().close();
            idleCount = Thread.getAllStackTraces().keySet().stream().anyMatch(thread -> thread.getName().contains("Merge")) ? 0 : idleCount + 1;
        }
        SearchHarness shard = new SearchHarness();
        shard.snapshot = (LuceneSnapshot) writer.openSnapshot();
        try (var files = Files.walk(directory)) {
            System.out.printf("%s: %d us and %d bytes per listing, segments %s%n", codec,
                    ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(startCpu).toNanos() / 1000 / listingCount,
                    files.filter(file -> file.getFileName().toString().startsWith("_")).mapToLong(file -> file.toFile().length()).sum() / listingCount,
                    shard.getSearcher().getLeafContexts().stream().map(leaf -> leaf.reader().maxDoc()).toList());
        }
        return shard;
    }
}
