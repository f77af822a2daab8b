package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.CopyLeases;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.rows.RowTable;
import dev.tidemark.index.search.cache.CachedSegment;
import dev.tidemark.index.search.cache.LiveSearcher;
import dev.tidemark.index.search.execution.AccessMethod;
import dev.tidemark.index.search.execution.DocRange;
import dev.tidemark.index.search.execution.Matcher;
import dev.tidemark.index.search.execution.Plan;
import dev.tidemark.index.search.execution.QueryPlanner;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.query.dsl.ColumnQuery;
import dev.tidemark.query.dsl.NumericRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowPlanningTest {
    private final RandomListings listings = new RandomListings(new Random(1), 0);

    @Test
    void findsABooleanInItsGroupedCopy(@TempDir Path directory) throws IOException {
        try (ReplicaFixture replica = createReplica(directory);
                ShardView view = replica.openView();
                ShardView reference = listings.openReferenceView()) {
            forcePaths(replica, List.of("sold"));
            String body = "{'query': {'bool': {'filter': {'term': {'sold': true}}}}, 'sort': ['views']}";
            ExhaustiveSearch expected = new ExhaustiveSearch(body, List.of(reference));
            Workspace.getCurrent().usedMethods.clear();

            expected.checkResponse(
                    RandomShards.executeSearch(body, List.of(view), replica.cache, replica.aggregationCache),
                    "grouped");

            assertThat(Workspace.getCurrent().usedMethods).contains(AccessMethod.GROUP_SCAN);
        }
    }

    @Test
    void intersectsClausesThatWereOpenedBeforeAndAfterANewLayout(@TempDir Path directory) throws IOException {
        try (ReplicaFixture replica = createReplica(directory);
                ShardView view = replica.openView();
                CopyLeases.Lease _ = replica.cache.openLease()) {
            forcePaths(replica, List.of("views"));
            CachedSegment segment = RandomShards.listSegments(List.of(view), replica.cache)
                    .getFirst()
                    .data();
            DocRange range = new DocRange(segment, 0, Workspace.BATCH_SIZE);
            Workspace.getCurrent().startSearch(() -> {}, _ -> {});
            QueryPlanner planner = new QueryPlanner(new LiveSearcher(view.getSearcher(), segment.getShard(), () -> {}));
            Plan views = planner.createPlan(new ColumnQuery(new NumericRange("views", 5, 100), false), false);
            Plan sizes = planner.createPlan(new ColumnQuery(new NumericRange("sizes", 0, 5), false), false);
            RowTable.Version earlierRows =
                    Objects.requireNonNull(segment.findPaths()).getRows();
            Matcher earlier = Objects.requireNonNull(views.openMatcher(range, 0, 0));

            forcePaths(replica, List.of("sizes"));

            assertThat(Objects.requireNonNull(segment.findPaths()).getRows()).isNotEqualTo(earlierRows);
            Matcher later = Objects.requireNonNull(views.openMatcher(range, 0, 0));
            assertThat(listMatches(sizes, earlier, range)).isNotEmpty().isEqualTo(listMatches(sizes, later, range));
        }
    }

    @Test
    void estimatesTwoRangesOfAFieldAsTheirIntersection(@TempDir Path directory) throws IOException {
        try (ReplicaFixture replica = createReplica(directory);
                ShardView view = replica.openView();
                CopyLeases.Lease _ = replica.cache.openLease()) {
            forcePaths(replica, List.of("views"));
            CachedSegment segment = RandomShards.listSegments(List.of(view), replica.cache)
                    .getFirst()
                    .data();
            DocRange range = DocRange.ofSegment(segment);
            Workspace.getCurrent().startSearch(() -> {}, _ -> {});
            QueryPlanner planner = new QueryPlanner(new LiveSearcher(view.getSearcher(), segment.getShard(), () -> {}));
            NumericRange intersection = new NumericRange("views", 30, 40);
            Plan both = planner.createPlan(
                    HitSearch.addFilter(
                            new ColumnQuery(new NumericRange("views", 1, 40), false),
                            new ColumnQuery(new NumericRange("views", 30, 2000), false)),
                    false);
            Matcher expected = Objects.requireNonNull(planner.createPlan(new ColumnQuery(intersection, false), false)
                    .openMatcher(range, range.end(), 0));

            Matcher actual = Objects.requireNonNull(both.openMatcher(range, range.end(), 0));

            assertThat(actual.findRequiredRange("views")).isEqualTo(intersection);
            assertThat(actual.estimateMatchCount(range)).isEqualTo(expected.estimateMatchCount(range));
        }
    }

    private ReplicaFixture createReplica(Path directory) throws IOException {
        ReplicaFixture replica =
                new ReplicaFixture(directory, listings.layout, new AccessPathManager.Limits(1 << 30, 1 << 30, 1));
        replica.applyRecords(listings.createWrites(5000, 1_000_000, false), ShardWriter.Mode.BACKFILL);
        forcePaths(replica, List.of("views"));
        return replica;
    }

    /** A copy is built after its table. */
    private static void forcePaths(ReplicaFixture replica, List<String> fieldNames) {
        ForcedPaths.forcePaths(replica.paths, ReplicaFixture.SHARD.indexId(), fieldNames, _ -> true);
        replica.paths.runMaintenance();
    }

    private static int[] listMatches(Plan filter, Matcher lead, DocRange range) throws IOException {
        int[] docIds = IntStream.range(range.start(), range.end()).toArray();
        return Arrays.copyOf(
                docIds,
                Objects.requireNonNull(filter.filterMatcher(lead, range, 0)).retainMatches(docIds, docIds.length));
    }
}
