package dev.tidemark.index.lucene;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.*;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.mapping.Layouts;
import dev.tidemark.core.record.*;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.*;
import dev.tidemark.rig.workload.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;
import org.apache.lucene.util.IOUtils;

/**
 * Arguments: seconds, ballast MB, backfill count, and the ticks for which a snapshot is held. Two shards take 5,000 puts/s
 * each. The ballast replaces the search cache, and 300 MB/s of short-lived arrays replace the searches.
 */
public class HeapLoad {
    static volatile Object garbage;

    public static void main(String[] args) throws Exception {
        Path data = Files.createTempDirectory("heap-load");
        byte[][] ballast = new byte[Integer.parseInt(args[1]) / 4][(4 << 20) - 64];
        var generator = new ListingGenerator(1, 1_000_000);
        byte[][] sources = IntStream.range(0, 50_000).mapToObj(id -> Json.MAPPER.writeValueAsBytes(generator.createListing(id, 0))).toArray(byte[][]::new);
        var body = ListingIndex.createRebuildBody(1, null, "home");
        body.remove("source");
        Layout layout = Layouts.parseLayout(body, null, Settings.DEFAULTS);
        var node = new LuceneNodeStorage(data, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.listShards();
        for (int shard = 0; shard < 2 + Integer.parseInt(args[2]); shard++) {
            ShardStorage storage = node.openShard(new ShardId(1, 1, shard), layout, Throwable::printStackTrace);
            storage.loadCommits();
            ShardWriter writer = storage.openWriter(null);
            boolean live = shard < 2;
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    var random = new SplittableRandom();
                    var held = new ArrayDeque<Snapshot>();
                    for (long seqNo = 1, dueMillis = System.currentTimeMillis(); ; dueMillis += 100) {
                        for (int count = 0; count < (live ? 500 : 800); count++, seqNo++) {
                            writer.applyRecord(
                                    new DocumentRecord.Put(seqNo, 1, "" + (live ? random.nextInt(300_000) : seqNo), 1,
                                            live ? sources[random.nextInt(sources.length)] : Json.MAPPER.writeValueAsBytes(generator.createListing(seqNo, 0))),
                                    live ? ShardWriter.Mode.LIVE : ShardWriter.Mode.BACKFILL_ABSENT);
                        }
                        if (live) {
                            held.add(writer.openSnapshot());
                            if (held.size() > Integer.parseInt(args[3])) held.remove().close();
                            for (int count = 0; count < 1_000; count++) garbage = new byte[15_000];
                        }
                        Thread.sleep(Math.max(0, dueMillis - System.currentTimeMillis()));
                    }
                } catch (Exception e) {
                    e.printStackTrace();
                }
            });
        }
        Thread.sleep(1000L * Integer.parseInt(args[0]));
        garbage = ballast;
        System.out.println(data);
        Runtime.getRuntime().halt(0);
    }
}
