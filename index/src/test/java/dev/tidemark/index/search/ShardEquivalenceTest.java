package dev.tidemark.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.index.paths.AccessPathManager;
import dev.tidemark.index.paths.ForcedPaths;
import dev.tidemark.index.paths.PathKey;
import dev.tidemark.index.search.execution.AccessMethod;
import dev.tidemark.index.search.execution.Workspace;
import dev.tidemark.index.store.ShardWriter;
import dev.tidemark.index.view.ShardView;
import dev.tidemark.testkit.TestSeeds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random searches of replicas under writes, updates, flushes, merges and restarts with a plain Lucene index that is
 * written anew from the same documents. The system properties {@code seed} and {@code seedCount} select other and more runs.
 */
class ShardEquivalenceTest {
    private static final int ID_COUNT = 24_000;
    private static final int ROUND_COUNT = 4;
    private static final int TICKS_PER_ROUND = 6;
    private static final int SEARCHES_PER_ROUND = Integer.getInteger("searchCount", 70);
    private static final long UNLIMITED_BYTES = 1L << 30;

    private final List<ReplicaFixture> replicas = new ArrayList<>();
    private final List<HeldTick> heldTicks = new ArrayList<>();

    /** {@code views} has one element for each replica. */
    private record HeldTick(ShardView reference, List<ShardView> views) {
        void closeViews() {
            reference.close();
            views.forEach(ShardView::close);
        }
    }

    static IntStream listSeeds() {
        return TestSeeds.listSeeds(0, 2);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersAsAPlainIndexDoes(int seed, @TempDir Path directory) throws IOException {
        Random random = new Random(seed);
        RandomListings listings = new RandomListings(random, seed);
        Set<AccessMethod> usedMethods = Workspace.getCurrent().usedMethods;
        usedMethods.clear();
        try {
            addReplica(directory, listings, UNLIMITED_BYTES, UNLIMITED_BYTES, _ -> true);
            addReplica(directory, listings, 0, 0, _ -> true);
            // Its earlier ticks expire at once.
            addReplica(directory, listings, UNLIMITED_BYTES, 0, path -> isForcedAtRandom(path, random));
            runRounds(random, listings);
        } finally {
            heldTicks.forEach(HeldTick::closeViews);
            IOUtils.close(replicas);
        }
        assertThat(replicas).flatExtracting(replica -> replica.failures).isEmpty();
        // TextOperatorTest covers the others.
        assertThat(usedMethods).containsAll(EnumSet.range(AccessMethod.TABLE_SCAN, AccessMethod.COPIED_WORDS));
    }

    /** One keyword is always packed and never grouped, so that its postings lead through the table. */
    private static boolean isForcedAtRandom(PathKey path, Random random) {
        if (path.kind() == PathKey.Kind.COPY_COLUMN) {
            return random.nextInt(6) == 0;
        }
        return path.fieldName().equals("brand") ? path.kind() == PathKey.Kind.FIELD : random.nextBoolean();
    }

    private void addReplica(
            Path directory, RandomListings listings, long maxBytes, long maxUndoBytes, Predicate<PathKey> isForced)
            throws IOException {
        ReplicaFixture replica = new ReplicaFixture(
                directory.resolve("replica" + replicas.size()),
                listings.layout,
                new AccessPathManager.Limits(maxBytes, maxUndoBytes, 1));
        ForcedPaths.forcePaths(
                replica.paths, ReplicaFixture.SHARD.indexId(), RandomListings.PACKED_FIELD_NAMES, isForced);
        ForcedPaths.forceCombinedPaths(
                replica.paths, ReplicaFixture.SHARD.indexId(), RandomSearches.TEXT_FIELD_NAMES, isForced);
        replicas.add(replica);
    }

    private void runRounds(Random random, RandomListings listings) throws IOException {
        RandomFilteredSearches searches = new RandomFilteredSearches(random);
        List<String> aggregatingBodies = new ArrayList<>();
        applyTick(listings.createWrites(ID_COUNT, ID_COUNT, false), ShardWriter.Mode.BACKFILL);
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int tick = 1; tick <= TICKS_PER_ROUND; tick++) {
                boolean flushes = tick < TICKS_PER_ROUND && random.nextBoolean();
                applyTick(
                        listings.createWrites(random.nextInt(flushes ? 3000 : 400), ID_COUNT, round == ROUND_COUNT - 1),
                        flushes ? ShardWriter.Mode.BACKFILL : ShardWriter.Mode.LIVE);
            }
            boolean restarts = round == 1;
            while (heldTicks.size() > (restarts ? 0 : 1)) {
                heldTicks.removeFirst().closeViews();
            }
            List<ShardView> views = new ArrayList<>();
            for (ReplicaFixture replica : replicas) {
                if (restarts) {
                    replica.restartReplica(listings.getSeqNo());
                }
                views.add(replica.openView());
            }
            heldTicks.add(new HeldTick(listings.openReferenceView(), views));
            for (int i = 0; i < SEARCHES_PER_ROUND; i++) {
                // A repeated search takes its aggregations from the cache.
                String body = !aggregatingBodies.isEmpty() && random.nextInt(5) == 0
                        ? aggregatingBodies.get(random.nextInt(aggregatingBodies.size()))
                        : searches.createSearch();
                if (aggregatingBodies.size() < 6 && !body.contains("'aggs': {}") && !aggregatingBodies.contains(body)) {
                    aggregatingBodies.add(body);
                }
                checkSearch(body, heldTicks.get(random.nextInt(heldTicks.size())));
            }
        }
    }

    private void applyTick(List<DocumentRecord> records, ShardWriter.Mode mode) throws IOException {
        for (ReplicaFixture replica : replicas) {
            replica.applyRecords(records, mode);
            replica.openView().close();
            replica.paths.runMaintenance();
        }
    }

    private void checkSearch(String body, HeldTick tick) throws IOException {
        ExhaustiveSearch expected = new ExhaustiveSearch(body, List.of(tick.reference()));
        for (int i = 0; i < replicas.size(); i++) {
            ReplicaFixture replica = replicas.get(i);
            expected.checkResponse(
                    RandomShards.executeSearch(
                            body, List.of(tick.views().get(i)), replica.cache, replica.aggregationCache),
                    "replica " + i);
            replica.paths.runMaintenance();
        }
    }
}
