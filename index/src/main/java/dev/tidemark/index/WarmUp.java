package dev.tidemark.index;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.ShardStorage;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.index.view.SnapshotView;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Indexes and searches a temporary shard, so that the first real refresh and search do not wait for class loading. The
 * shard is on disk: an in-memory directory would add its input classes to the type profiles of every read.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final ShardId SHARD = new ShardId(1, 1, 0);
    private static final int REFRESH_COUNT = 3;
    private static final int DOCUMENTS_PER_REFRESH = 200;
    private static final String DEFINITION = """
            {"settings": {"number_of_shards": 1, "index.sort.field": "date", "index.sort.order": "desc"},
             "mappings": {"properties": {"text": {"type": "text"}, "keyword": {"type": "keyword"},
               "number": {"type": "long"}, "date": {"type": "date"}, "point": {"type": "geo_point"}}}}""";
    private static final List<String> SEARCHES = List.of("""
            {"query": {"bool": {"must": {"match": {"text": {"query": "warm up", "operator": "and"}}},
              "filter": [{"term": {"keyword": "k1"}}, {"range": {"number": {"gte": 10}}}]}}}""", """
            {"query": {"match": {"text": "warm 7"}}, "sort": [{"date": "desc"}]}""", """
            {"query": {"range": {"date": {"gte": 10}}}, "sort": [{"number": "asc"}]}""", """
            {"query": {"match": {"text": "up"}}, "aggs": {"keywords": {"terms": {"field": "keyword"}}}}""");

    private WarmUp() {}

    /** Uses and deletes {@code directory}. A failure, such as a full disk or a timeout after a pause, only ends the warm-up. */
    static void warmUpNode(Path directory, BiConsumer<ShardSearchRequest, ShardView> searcher) {
        long startNanos = System.nanoTime();
        Layout layout = Layouts.parseLayout(Json.MAPPER.readTree(DEFINITION), null, Settings.DEFAULTS);
        LuceneNodeStorage node =
                new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        try {
            try (ShardStorage storage = node.openShard(SHARD, layout, _ -> {})) {
                storage.loadCommits();
                exerciseShard(storage, layout, searcher);
            }
            IOUtils.rm(directory);
            LOG.info("The warm-up took {} ms", (System.nanoTime() - startNanos) / 1_000_000);
        } catch (IOException | RuntimeException | InternalError e) {
            LOG.warn("The warm-up in {} has failed: {}", directory, e.toString());
        }
    }

    private static void exerciseShard(
            ShardStorage storage, Layout layout, BiConsumer<ShardSearchRequest, ShardView> searcher)
            throws IOException {
        try (ShardWriter writer = storage.openWriter(null)) {
            for (int seqNo = 1; seqNo <= REFRESH_COUNT * DOCUMENTS_PER_REFRESH; seqNo++) {
                byte[] source = """
            {"text": "warm up %1$d", "keyword": "k%2$d", "number": %1$d, "date": %1$d, "point": {"lat": 1, "lon": 2}}""".formatted(seqNo, seqNo % 3).getBytes(StandardCharsets.UTF_8);
                // The ids repeat, so that later refreshes apply deletions.
                String id = Integer.toString(seqNo % (DOCUMENTS_PER_REFRESH * 2));
                writer.applyRecord(
                        new DocumentRecord.Put(seqNo, SHARD.indexId(), id, seqNo, source), ShardWriter.Mode.LIVE);
                if (seqNo % DOCUMENTS_PER_REFRESH == 0) {
                    searchSnapshot(
                            new SnapshotView(SHARD, layout, (LuceneSnapshot) writer.openSnapshot(), Runnable::run),
                            searcher);
                }
            }
        }
    }

    private static void searchSnapshot(ShardView view, BiConsumer<ShardSearchRequest, ShardView> searcher) {
        try (view) {
            for (String search : SEARCHES) {
                byte[] body = search.getBytes(StandardCharsets.UTF_8);
                searcher.accept(new ShardSearchRequest(0, 0, "warm-up", List.of(SHARD), body, 0, false), view);
            }
        }
    }
}
