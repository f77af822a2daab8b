package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.build.BuildRequest;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.lucene.PartitionBuilder;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node searches two generations. A linked segment has the id of the old one, but other terms and values in the changed fields. */
class LinkedSegmentSearchTest {
    private static final int DOCUMENT_COUNT = 2_000;
    private static final Layout OLD_LAYOUT = parseLayout("standard", "double");
    private static final Layout NEW_LAYOUT = parseLayout("english", "long");

    private final AccessPathManager paths = ForcedPaths.createManager(1 << 30, () -> 0);
    private final SegmentCache cache = new SegmentCache(paths);

    private LuceneNodeStorage node;
    private BuiltShardFixture oldShard;
    private BuiltShardFixture newShard;

    @BeforeEach
    void loadOldShard(@TempDir Path directory) throws IOException {
        node = new LuceneNodeStorage(directory, IndexMetrics.registerMeters(new SimpleMeterRegistry()));
        node.addDerivedIndex(paths);
        node.listShards();
        ForcedPaths.forcePaths(paths, 1, List.of("price"), _ -> true);
        ForcedPaths.forceCombinedPaths(paths, 1, List.of("title"), _ -> true);
        oldShard = new BuiltShardFixture(node, new ShardId(1, 1, 0), OLD_LAYOUT);
        newShard = new BuiltShardFixture(node, new ShardId(1, 2, 0), NEW_LAYOUT);
        oldShard.applyRecords(
                IntStream.range(0, DOCUMENT_COUNT)
                        .mapToObj(LinkedSegmentSearchTest::createPut)
                        .toList(),
                ShardWriter.Mode.BACKFILL);
    }

    @AfterEach
    void closeShards() throws IOException {
        IOUtils.close(oldShard, newShard);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scoresTheNewGenerationByItsOwnFieldLengths(boolean linksFiles) throws IOException {
        String body = "{'query': {'match': {'title': 'chair'}}}";
        try (LuceneSnapshot oldSnapshot = oldShard.openSnapshot()) {
            cache.warmLengths(oldSnapshot.getSearcher().getLeafContexts().stream()
                    .map(leaf -> leaf.reader())
                    .toList());
            buildNewShard(linksFiles);
            newShard.applyRecords(
                    IntStream.range(0, DOCUMENT_COUNT / 10)
                            .mapToObj(number ->
                                    new DocumentRecord.Delete(DOCUMENT_COUNT + 1 + number, 1, "id" + number, 2))
                            .toList(),
                    ShardWriter.Mode.LIVE);
            try (LuceneSnapshot newSnapshot = newShard.openSnapshot()) {
                assertUncachedResponse(body, newShard, newSnapshot);
            }
        }
    }

    /** A point in time of the old generation has no paths of its own at first, and so has a reader of a commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheOwnValuesOfAFrozenSegment(boolean linksFiles) throws IOException {
        try (LuceneSnapshot oldSnapshot = oldShard.openCommittedSnapshot()) {
            buildNewShard(linksFiles);
            assertUncachedResponse(
                    "{'query': {'range': {'price': {'gte': 50}}}, 'aggs': {'a': {'max': {'field': 'price'}}}}",
                    oldShard,
                    oldSnapshot);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheOwnPostingsOfAFrozenSegment(boolean linksFiles) throws IOException {
        try (LuceneSnapshot oldSnapshot = oldShard.openCommittedSnapshot()) {
            buildNewShard(linksFiles);
            assertUncachedResponse("{'query': {'match': {'title': 'w17'}}}", oldShard, oldSnapshot);
        }
    }

    private void buildNewShard(boolean linksFiles) throws IOException {
        PartitionBuilder builder = new PartitionBuilder(node, newShard.id);
        BuildRequest request = new BuildRequest(OLD_LAYOUT, NEW_LAYOUT, newShard.range, false, false, 1);
        try (LuceneSnapshot source = oldShard.openCommittedSnapshot()) {
            newShard.importCommit(commit -> {
                if (linksFiles) {
                    builder.linkShard(source, request, commit, _ -> {});
                } else {
                    builder.buildPartition(source, request, commit, _ -> {});
                }
            });
        }
        newShard.openSnapshot().close();
        for (int round = 0; round < 10; round++) {
            paths.runMaintenance();
        }
    }

    private void assertUncachedResponse(String body, BuiltShardFixture shard, LuceneSnapshot snapshot) {
        List<ShardView> views = List.of(new RandomShards.View(shard.id, shard.layout, snapshot.getSearcher()));
        ShardSearchResponse expected = RandomShards.executeSearch(
                body, views, new SegmentCache(ForcedPaths.createDisabledManager()), new AggregationCache(0));
        ShardSearchResponse actual = RandomShards.executeSearch(body, views, cache, new AggregationCache(0));

        assertThat(expected.hitCount()).isPositive();
        assertThat(formatResponse(actual)).isEqualTo(formatResponse(expected));
    }

    private static String formatResponse(ShardSearchResponse response) {
        return response.hitCount() + " hits, " + ExhaustiveSearch.listBuckets(response.aggregates(), 0)
                + response.hitJsons().stream()
                        .map(json -> new String(json, UTF_8))
                        .toList();
    }

    private static DocumentRecord.Put createPut(int number) {
        String source = "{\"title\": \"%schair w%d\", \"brand\": \"b\", \"price\": %d.5}"
                .formatted("the ".repeat(1 + number % 5), number % 40, number % 100);
        return new DocumentRecord.Put(number + 1, 1, "id" + number, 1, source.getBytes(UTF_8));
    }

    private static Layout parseLayout(String analyzer, String priceType) {
        String definition = """
                {"settings": {"number_of_shards": 1}, "mappings": {"properties": {"brand": {"type": "keyword"},
                    "title": {"type": "text", "analyzer": "%s"}, "price": {"type": "%s"}}}}""".formatted(analyzer, priceType);
        return Layouts.parseLayout(Json.MAPPER.readTree(definition), null, Settings.DEFAULTS);
    }
}
