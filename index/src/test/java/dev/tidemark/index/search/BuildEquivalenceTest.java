package dev.tidemark.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.build.BuildMethod;
import dev.tidemark.index.build.BuildRequest;
import dev.tidemark.index.build.BuildResult;
import dev.tidemark.index.lucene.LuceneNodeStorage;
import dev.tidemark.index.lucene.LuceneSnapshot;
import dev.tidemark.index.lucene.PartitionBuilder;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.search.RandomDefinitions.Definition;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.protocol.shard.ShardSearchResponse;
import dev.tidemark.testkit.TestSeeds;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws a definition, writes and a change of each part of the definition. It compares the shards that the builder derives, before and
 * after further writes, with shards that are loaded directly.
 */
class BuildEquivalenceTest {
    private static final int ID_COUNT = 120;

    private static final List<String> SEARCHES = List.of(
            "{'query': {'match': {'all': 'red chairs'}}}",
            "{'query': {'multi_match': {'query': 'red chairs w7', 'fields': ['title', 'body', 'all', 'tags']}}}",
            "{'query': {'match_phrase': {'body': 'the chair'}}, 'aggs': {'a': {'terms': {'field': 'tags'}}}}",
            "{'query': {'nested': {'path': 'offers', 'query': {'match': {'offers.note': 'red'}}}}}",
            "{'query': {'range': {'price': {'gte': 40}}}, 'sort': ['views'], 'aggs': {'a': {'max': {'field': 'views'}}}}",
            "{'query': {'range': {'views': {'lte': 100}}}, 'aggs': {'a': {'terms': {'field': 'sizes'}}}}",
            "{'query': {'geo_distance': {'distance': '7000km', 'location': '0,0'}}, 'sort': [{'created': 'desc'}]}",
            "{'query': {'bool': {'should': [{'rank_feature': {'field': 'rank'}}, {'exists': {'field': 'sold'}}]}}}");

    private final List<BuiltShardFixture> oldShards = new ArrayList<>();
    private final List<LuceneSnapshot> oldSnapshots = new ArrayList<>();
    private final Set<BuildMethod> usedMethods = EnumSet.noneOf(BuildMethod.class);

    /** As on a node, all generations share it. */
    private final SegmentCache cache = new SegmentCache(ForcedPaths.createManager(0, () -> 0));

    @TempDir
    Path path;

    private LuceneNodeStorage node;
    private Random random;
    private RandomSources sources;
    private int generation;

    static IntStream listSeeds() {
        return TestSeeds.listSeeds(0, 3);
    }

    @BeforeEach
    void openNode() throws IOException {
        node = new LuceneNodeStorage(
                path, IndexMetrics.registerMeters(new SimpleMeterRegistry()), BuildEquivalenceTest::openDirectory);
        node.listShards();
    }

    @AfterEach
    void closeOldShards() throws IOException {
        oldSnapshots.forEach(LuceneSnapshot::close);
        IOUtils.close(oldShards);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void buildsWhatADirectLoadIndexes(int seed) throws IOException {
        random = new Random(seed);
        RandomDefinitions definitions = new RandomDefinitions(random);
        Definition old = loadOldShards(definitions, seed);
        List<String> parts = RandomDefinitions.listParts();
        for (String part : parts) {
            List<String> changedParts = new ArrayList<>(List.of(part));
            while (random.nextInt(4) == 0) {
                changedParts.add(parts.get(random.nextInt(parts.size())));
            }
            Definition next = definitions.changeParts(old.variants(), changedParts);
            try {
                checkRebuild(old.layout(), next.layout());
            } catch (AssertionError | RuntimeException | IOException e) {
                throw new AssertionError("change of " + changedParts + " from " + old + " to " + next, e);
            }
        }
        assertThat(usedMethods)
                .contains(hasUnindexedDocuments() ? BuildMethod.REINDEX_ALL : BuildMethod.REINDEX_FIELDS);
    }

    /** A builder that takes the new definition for the old one omits every affected field. */
    @Test
    void detectsAnOmittedField() throws IOException {
        random = new Random(0);
        sources = new RandomSources(random, ID_COUNT, false);
        Map<String, String> variants = new HashMap<>(Map.of(
                "/mappings/properties/title", "{'type': 'text'}", "/mappings/properties/all", "{'type': 'text'}"));
        Layout old = RandomDefinitions.parseLayout(variants);
        variants.put("/mappings/properties/title", "{'type': 'text', 'copy_to': 'all'}");
        Layout next = RandomDefinitions.parseLayout(variants);
        loadOldShards(old, false);

        checkRebuild(old, next);
        assertThatThrownBy(() -> checkRebuild(next, next))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("all term");
    }

    /** Except for every third seed, the old generation has indexed every document, so that its fields can be copied. */
    private Definition loadOldShards(RandomDefinitions definitions, int seed) throws IOException {
        while (true) {
            Definition definition = definitions.createDefinition();
            sources = new RandomSources(random, ID_COUNT, seed % 2 == 0);
            loadOldShards(definition.layout(), random.nextInt(3) == 0);
            if (seed % 3 == 2 || !hasUnindexedDocuments()) {
                return definition;
            }
            closeOldShards();
            oldSnapshots.clear();
            oldShards.clear();
        }
    }

    /** Each shard gets several segments with deletions and updates, and usually one in memory. */
    private void loadOldShards(Layout layout, boolean hasOldFormats) throws IOException {
        generation++;
        for (int number = 0; number < layout.shardCount(); number++) {
            oldShards.add(new BuiltShardFixture(node, new ShardId(1, generation, number), layout));
        }
        for (int round = 0; round < 4; round++) {
            node.setWritesNewFormats(!hasOldFormats || round > 1);
            List<DocumentRecord> records = sources.createWrites(round == 0 ? 2 * ID_COUNT : ID_COUNT / 2);
            for (BuiltShardFixture shard : oldShards) {
                shard.applyRecords(records, round < 3 ? ShardWriter.Mode.BACKFILL : ShardWriter.Mode.LIVE);
            }
        }
        for (BuiltShardFixture shard : oldShards) {
            oldSnapshots.add(random.nextBoolean() ? shard.openSnapshot() : shard.openCommittedSnapshot());
            try (LuceneSnapshot snapshot = shard.openSnapshot()) {
                SEARCHES.forEach(search -> describeResponse(search, snapshot, shard));
            }
        }
    }

    private boolean hasUnindexedDocuments() throws IOException {
        for (BuiltShardFixture shard : oldShards) {
            if (shard.getWriter().getUnindexedDocumentError() != null) {
                return true;
            }
        }
        return false;
    }

    private void checkRebuild(Layout old, Layout next) throws IOException {
        int number = random.nextInt(next.shardCount());
        boolean links = old.shardCount() == next.shardCount() && random.nextBoolean();
        try (BuiltShardFixture built = new BuiltShardFixture(node, new ShardId(1, ++generation, number), next);
                BuiltShardFixture loaded = new BuiltShardFixture(node, new ShardId(1, ++generation, number), next)) {
            loaded.applyRecords(sources.listDocuments(loaded.range), ShardWriter.Mode.LIVE);
            built.importCommit(target -> {
                BuildResult result = buildShard(old, built, links, target);
                assertThat(result.documentCount())
                        .isEqualTo(sources.listDocuments(built.range).size());
                assertThat(result.unindexedDocumentError() == null)
                        .as("error %s", result.unindexedDocumentError())
                        .isEqualTo(loaded.getWriter().getUnindexedDocumentError() == null);
                checkIndex(target);
            });
            compareShards(built, loaded, !links);
            List<DocumentRecord> records = sources.copySources().createWrites(ID_COUNT / 2);
            ShardWriter.Mode mode = random.nextInt(4) == 0 ? ShardWriter.Mode.BACKFILL : ShardWriter.Mode.LIVE;
            built.applyRecords(records, mode);
            loaded.applyRecords(records, ShardWriter.Mode.LIVE);
            compareShards(built, loaded, false);
        }
    }

    private BuildResult buildShard(Layout old, BuiltShardFixture shard, boolean links, Path target) throws IOException {
        // The smallest buffer yields a run per document, and sorts points in temporary files.
        long bufferBytes = random.nextInt(12) == 0 ? 100 : random.nextBoolean() ? 100 << 10 : 1 << 20;
        PartitionBuilder builder = new PartitionBuilder(node, shard.id, bufferBytes);
        List<Path> partitions = new ArrayList<>();
        for (int number = 0; number < oldShards.size(); number++) {
            long start =
                    Math.max(shard.range.start(), oldShards.get(number).range.start());
            long end = Math.min(shard.range.end(), oldShards.get(number).range.end());
            while (start < end) {
                HashRange range =
                        new HashRange(start, links || random.nextInt(3) > 0 ? end : random.nextLong(start, end));
                BuildRequest request = new BuildRequest(
                        old, shard.layout, range, hasUnindexedDocuments(), true, 1 + random.nextInt(3));
                LuceneSnapshot source = oldSnapshots.get(number);
                partitions.add(Files.createTempDirectory(path, "partition"));
                if (links) {
                    usedMethods.add(builder.estimateLink(source, request).method());
                    builder.linkShard(source, request, partitions.getLast(), _ -> {});
                } else {
                    usedMethods.add(builder.estimateBuild(source, request).method());
                    builder.buildPartition(source, request, partitions.getLast(), _ -> {});
                }
                start = range.end();
            }
        }
        BuildResult result = builder.assemblePartitions(partitions, target);
        IOUtils.rm(partitions.toArray(Path[]::new));
        return result;
    }

    /** Lucene verifies the statistics, the index sort, and the order of terms, doc values and points. */
    private static void checkIndex(Path commit) throws IOException {
        try (Directory directory = openDirectory(commit);
                CheckIndex checker = new CheckIndex(directory)) {
            checker.setFailFast(true);
            checker.setThreadCount(1);
            checker.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_INTEGRITY_CHECKS);
            assertThat(checker.checkIndex().clean).isTrue();
        }
    }

    private void compareShards(BuiltShardFixture built, BuiltShardFixture loaded, boolean includesUpdatedPoints)
            throws IOException {
        try (LuceneSnapshot actual = built.openSnapshot();
                LuceneSnapshot expected = loaded.openSnapshot()) {
            Map<String, List<String>> actualDocuments =
                    IndexedDocuments.describeDocuments(actual.getSearcher().getIndexReader(), includesUpdatedPoints);
            Map<String, List<String>> expectedDocuments =
                    IndexedDocuments.describeDocuments(expected.getSearcher().getIndexReader(), includesUpdatedPoints);
            assertThat(actualDocuments.keySet()).isEqualTo(expectedDocuments.keySet());
            expectedDocuments.forEach(
                    (id, lines) -> assertThat(actualDocuments.get(id)).as(id).isEqualTo(lines));
            for (String search : SEARCHES) {
                assertThat(describeResponse(search, actual, built))
                        .as(search)
                        .isEqualTo(describeResponse(search, expected, loaded));
            }
        }
    }

    /** The hits include their scores. A search of a field that the definition lacks is rejected. */
    private List<Object> describeResponse(String search, LuceneSnapshot snapshot, BuiltShardFixture shard) {
        try {
            ShardSearchResponse response = RandomShards.executeSearch(
                    search,
                    List.of(new RandomShards.View(ReplicaFixture.SHARD, shard.layout, snapshot.getSearcher())),
                    cache,
                    new AggregationCache(0));
            return List.of(
                    response.hitCount(),
                    response.hitJsons().stream()
                            .map(json -> new String(json, UTF_8))
                            .toList(),
                    ExhaustiveSearch.listBuckets(response.aggregates(), 0));
        } catch (ApiException e) {
            return List.of(e.getReason());
        }
    }

    private static Directory openDirectory(Path directory) throws IOException {
        return new MMapDirectory(directory, NoLockFactory.INSTANCE) {
            @Override
            public Path getDirectory() {
                return directory;
            }

            @Override
            public void sync(Collection<String> names) {}

            @Override
            public void syncMetaData() {}
        };
    }
}
