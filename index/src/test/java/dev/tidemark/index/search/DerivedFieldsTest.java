package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.CopyLeases;
import dev.tidemark.index.paths.DerivedFields;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.search.aggregation.AggregationCache;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.SegmentCache;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares searches through {@link DerivedFields} with a plain Lucene index, before and after updates. */
class DerivedFieldsTest {
    private static final int ID_COUNT = 12_000;
    private static final int SEARCH_COUNT = Integer.getInteger("searchCount", 80);
    private static final List<String> DERIVED_NAMES = List.of(
            DerivedFields.getTermHashName("seller"),
            DerivedFields.getMinimumName("sizes"),
            DerivedFields.getMaximumName("sizes"),
            DerivedFields.getTermBitsName("tags", 0),
            DerivedFields.getTermBitsName("tags", 1),
            DerivedFields.getTermBitsName("tags", 2));

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersAsAPlainIndexDoes(boolean expiresTicks, @TempDir Path directory) throws IOException {
        RandomListings listings = new RandomListings(random, expiresTicks ? 1 : 0);
        listings.enableVariedArrays();
        try (ReplicaFixture replica = new ReplicaFixture(
                directory, listings.layout, new AccessPathManager.Limits(1 << 30, expiresTicks ? 0 : 1 << 30, 1))) {
            List<String> names = Stream.concat(DERIVED_NAMES.stream(), Stream.of("brand", "views"))
                    .toList();
            ForcedPaths.forcePaths(replica.paths, ReplicaFixture.SHARD.indexId(), names, _ -> true);
            replica.applyRecords(listings.createWrites(ID_COUNT, 1_000_000, true), ShardWriter.Mode.BACKFILL);
            try (ShardView earlier = replica.openView();
                    ShardView earlierReference = listings.openReferenceView()) {
                replica.paths.runMaintenance();
                assertDerivedColumns(replica, earlier);
                replica.applyRecords(listings.createChanges(3000), ShardWriter.Mode.LIVE);
                try (ShardView later = replica.openView();
                        ShardView laterReference = listings.openReferenceView()) {
                    replica.paths.runMaintenance();
                    assertDerivedColumns(replica, later);
                    assertEqualSamples(replica, later, laterReference);
                    for (int i = 0; i < SEARCH_COUNT; i++) {
                        String body = createSearch();
                        new ExhaustiveSearch(body, List.of(i % 3 == 0 ? earlierReference : laterReference))
                                .checkResponse(
                                        RandomShards.executeSearch(
                                                body,
                                                List.of(i % 3 == 0 ? earlier : later),
                                                replica.cache,
                                                replica.aggregationCache),
                                        "search " + i);
                    }
                }
            }
            assertThat(replica.failures).isEmpty();
        }
    }

    /** Checks the largest segment, because a background merge can move it behind the memory segment. */
    private static void assertDerivedColumns(ReplicaFixture replica, ShardView view) {
        CachedSegment segment = RandomShards.listSegments(List.of(view), replica.cache).stream()
                .map(searchedSegment -> searchedSegment.data())
                .max(Comparator.comparingInt(CachedSegment::getMaxDoc))
                .orElseThrow();
        try (CopyLeases.Lease _ = replica.cache.openLease()) {
            assertThat(DERIVED_NAMES).allMatch(name -> segment.findColumn(name) != null);
        }
    }

    private static void assertEqualSamples(ReplicaFixture replica, ShardView view, ShardView reference) {
        SegmentCache disabledCache = new SegmentCache(ForcedPaths.createDisabledManager());
        for (String option : List.of("'precision_threshold': 1", "'precision_threshold': 40000, 'missing': 'none'")) {
            String body = "{'aggs': {'a': {'cardinality': {'field': 'seller', %s}}}}".formatted(option);
            assertThat(listHashes(body, view, replica.cache))
                    .hasSizeGreaterThan(4000)
                    .isEqualTo(listHashes(body, reference, disabledCache));
        }
    }

    private static long[] listHashes(String body, ShardView view, SegmentCache cache) {
        return Arrays.stream(RandomShards.executeSearch(body, List.of(view), cache, new AggregationCache(0))
                        .aggregates()
                        .getFirst()
                        .keys())
                .sorted()
                .toArray();
    }

    private String createSearch() {
        String sort = "{'sizes': {'order': '%s', 'mode': '%s', 'missing': %s}}"
                .formatted(
                        pickText("asc", "desc"),
                        pickText("min", "max", "avg"),
                        pickText("'_last'", "'_last'", "'_first'", "3"));
        String aggregation = pickText(
                "",
                "",
                "'a': {'terms': {'field': 'tags', 'size': 200}}",
                "'a': {'terms': {'field': 'tags', 'missing': 't7'}}",
                "'a': {'terms': {'field': 'brand'}, 'aggs': {'b': {'terms': {'field': 'tags'}}}}",
                "'a': {'terms': {'field': 'tags'}, 'aggs': {'b': {'terms': {'field': 'tags'}}}}");
        return """
                {'query': {'bool': {'filter': [%s, %s], 'must_not': [%s]}}, 'sort': [%s], 'size': %s,
                 'track_total_hits': %s, 'aggs': {%s}}""".formatted(
                        createFilter(),
                        pickText("{'match_all': {}}", createFilter()),
                        pickText("", "", createFilter()),
                        pickText(sort, sort, "'views'"),
                        pickText("0", "5", "50"),
                        pickText("true", "false", "100"),
                        aggregation);
    }

    private String createFilter() {
        int size = random.nextInt(8) == 0 ? random.nextInt(-5, 6) * 1000 : random.nextInt(-12, 12);
        return pickText(
                "{'range': {'sizes': {'gte': %d}}}".formatted(size),
                "{'range': {'sizes': {'lte': %d}}}".formatted(size),
                "{'range': {'sizes': {'gte': %d, 'lte': %d}}}".formatted(size, size + random.nextInt(6)),
                "{'terms': {'sizes': [%d, %d]}}".formatted(size, random.nextInt(-12, 12)),
                "{'exists': {'field': '%s'}}".formatted(pickText("sizes", "tags", "brand", "views")),
                "{'term': {'brand': 'b%d'}}".formatted(random.nextInt(3)));
    }

    private String pickText(String... texts) {
        return texts[random.nextInt(texts.length)];
    }
}
