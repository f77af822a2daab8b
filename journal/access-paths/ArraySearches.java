package dev.tidemark.index.search;

import java.util.OptionalLong;
import dev.tidemark.index.view.SnapshotView;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.Json;
import java.util.Map;
import java.nio.file.Path;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.lucene.PageLoader;
import dev.tidemark.index.view.ShardView;
import java.util.Random;
import dev.tidemark.core.catalog.Layout;
import java.util.stream.IntStream;
import dev.tidemark.core.runtime.ThreadEventLoop;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.mapping.Layouts;
import java.util.TreeMap;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import java.util.List;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.store.ShardWriter;
import java.nio.charset.StandardCharsets;

/** Times searches on multi-valued fields, which have no paths. Compile it with ../planner. Its argument is an empty directory. */
public final class ArraySearches {
    private static final Map<String, String> SEARCHES = new TreeMap<>(Map.of(
            "range", "{'query': {'range': {'sizes': {'gte': $N, 'lte': $N}}}}",
            "term and range", "{'query': {'bool': {'filter': [{'term': {'brand': 'b$N'}}, {'range': {'sizes': {'gte': 50}}}]}}}",
            "two terms", "{'query': {'bool': {'filter': [{'term': {'brand': 'b$N'}}, {'term': {'tags': 't7'}}]}}}",
            "sort", "{'query': {'term': {'brand': 'b$N'}}, 'sort': ['sizes']}",
            "facet", "{'query': {'term': {'brand': 'b$N'}}, 'min_score': 0, 'aggs': {'tags': {'terms': {'field': 'tags'}}}}",
            "distance", "{'query': {'geo_distance': {'distance': '50km', 'stores': '45.$N,5'}}}"));

    public static void main(String[] arguments) throws Exception {
        Layout layout = Layouts.parseLayout(Json.MAPPER.readTree("""
                {"settings": {"number_of_shards": 1}, "mappings": {"properties": {"brand": {"type": "keyword"},
                  "tags": {"type": "keyword"}, "sizes": {"type": "long"}, "stores": {"type": "geo_point"}}}}"""), null, Settings.DEFAULTS);
        LuceneNodeStorage storage = new LuceneNodeStorage(Path.of(arguments[0]), IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        SearchNode node = new SearchNode(storage);
        ShardId shard = new ShardId(1, 1, 0);
        ShardStorage shardStorage = storage.openShard(shard, layout, Throwable::printStackTrace);
        shardStorage.loadCommits();
        ShardWriter writer = shardStorage.openWriter(null);
        Random random = new Random(1);
        for (int seqNo = 1; seqNo <= 300_000; seqNo++) {
            String source = "{'brand': 'b%d', 'tags': ['t%d', 't%d'], 'sizes': [%d, %d], 'stores': ['4%d.%d,%d.%d', '4%d.%d,%d.%d']}"
                    .formatted(IntStream.concat(random.ints(5, 0, 100), random.ints(8, 0, 10)).boxed().toArray());
            writer.applyRecord(new DocumentRecord.Put(seqNo, 1, "id" + seqNo, 1, encodeJson(source)), ShardWriter.Mode.BACKFILL_ABSENT);
        }
        List<ShardView> views = List.of(new SnapshotView(shard, layout, (LuceneSnapshot) writer.openSnapshot(), Runnable::run));
        for (int i = 0; i < 20; i++) {
            PageLoader.observeDiskReads(OptionalLong.of(0));
        }
        ThreadEventLoop loop = new ThreadEventLoop("loop");
        Map<String, Long> microsByName = new TreeMap<>();
        for (int pass = 0; pass < 5; pass++) {
            SEARCHES.forEach((name, template) -> {
                long startNanos = ShardBenchmark.THREADS.getCurrentThreadCpuTime();
                for (int i = 0; i < 1000; i++) {
                    try (FetchBudget budget = new FetchBudget(ShardBenchmark.LIMITS, new LargeReadPermits(1))) {
                        byte[] body = encodeJson(template.replace("$N", "" + i % 100));
                        node.executeSearch(new ShardSearchRequest(0, 0, "items", List.of(), body, 0, false), views,
                                new SearchDeadline(loop, ShardBenchmark.LIMITS.timeout()), budget);
                    }
                }
                microsByName.merge(name, (ShardBenchmark.THREADS.getCurrentThreadCpuTime() - startNanos) / 1_000_000, Math::min);
            });
        }
        System.out.println("CPU µs per search, in " + views.getFirst().getSearcher().getLeafContexts().size() + " segments: " + microsByName);
        System.exit(0);
    }

    private static byte[] encodeJson(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
