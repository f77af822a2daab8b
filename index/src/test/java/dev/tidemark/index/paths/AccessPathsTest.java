package dev.tidemark.index.paths;

import static dev.tidemark.index.paths.PathAssertions.assertColumn;
import static dev.tidemark.index.paths.PathAssertions.assertVersion;
import static dev.tidemark.index.paths.UpdatedSegment.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tidemark.core.runtime.FileDisk;
import dev.tidemark.index.paths.AccessPathManager.PathCredit;
import dev.tidemark.index.paths.PathKey.Kind;
import dev.tidemark.index.paths.UpdatedSegment.Tick;
import dev.tidemark.index.segment.SegmentContent;
import dev.tidemark.index.segment.SegmentState;
import dev.tidemark.mapping.StoredDocuments;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessPathsTest {
    private static final long UNLIMITED_BYTES = 1L << 40;
    private static final PathKey BY_PRICE = new PathKey(Kind.ORDERED, "price");
    private static final PathKey BY_BRAND = new PathKey(Kind.GROUPED, "brand");
    private static final List<String> FIELD_NAMES = List.of(
            "price",
            "views",
            "wide",
            "bumped",
            "brand",
            "location",
            "sizes",
            "absent",
            StoredDocuments.UPDATE_SEQ_NO_FIELD);

    private final AtomicLong nanoTime = new AtomicLong();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final List<UpdatedSegment> segments = new ArrayList<>();
    private AccessPathManager manager = createManager(UNLIMITED_BYTES, UNLIMITED_BYTES, Runnable::run);

    @AfterEach
    void assertAllMemoryIsFreed() throws IOException {
        IOUtils.close(segments);
        advanceSeconds(1);
        advanceSeconds(60);
        assertThat(failures).isEmpty();
        assertThat(manager.getUsedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void keepsEveryTickExactAfterLaterOnes(long seed) throws IOException {
        UpdatedSegment segment = openSegment(1, seed);
        for (long i = 1; i < seed; i++) {
            segment.publishRandomTick(100);
        }
        forceAllPaths(1);
        List<Tick> ticks = new ArrayList<>(List.of(segment.getTick()));
        for (int i = 0; i < 8; i++) {
            ticks.add(segment.publishRandomTick(1 << (2 * i % 14)));
        }
        for (Tick tick : ticks) {
            PathVersion version = findVersion(tick);
            assertThat(Arrays.asList(
                            version.findOrderedCopy("price"),
                            version.findOrderedCopy("wide"),
                            version.findGroupedCopy("brand"),
                            version.findGroupedCopy("location")))
                    .doesNotContainNull();
            assertThat(version.findColumn("sizes")).isNull();
            assertVersion(version, tick);
        }
        assertThat(getHandle(ticks.getFirst()).getTickDistance()).isBetween(7L, 8L);
    }

    @Test
    void buildsOnlyThePathsThatSearchesPayFor() throws IOException {
        UpdatedSegment segment = openSegment(1, 1);
        Tick tick = segment.getTick();
        advanceSeconds(1);
        assertThat(manager.getUsedBytes()).isZero();

        useColumn(tick, "price");
        assertThat(findVersion(tick).findColumn("price")).isNotNull();
        assertThat(findVersion(tick).findColumn("brand")).isNull();
        manager.addCredits(List.of(new PathCredit(1, BY_BRAND, ROW_COUNT), new PathCredit(2, BY_BRAND, 1e12)));
        assertThat(findVersion(tick).findGroupedCopy("brand")).isNull();

        // A smaller credit is sampled at random.
        getHandle(tick).addCredit(BY_BRAND, 1 << 20);
        advanceSeconds(1);
        assertThat(findVersion(tick).findGroupedCopy("brand")).isNotNull();
        assertThat(findVersion(openSegment(1, 2).getTick()).findGroupedCopy("brand"))
                .as("of a new segment")
                .isNotNull();

        advanceSeconds(3600);
        assertThat(findVersion(tick).findGroupedCopy("brand"))
                .as("unused, without writes")
                .isNotNull();
        tick = segment.publishRandomTick(1000);
        advanceSeconds(1);
        assertThat(findVersion(tick).findGroupedCopy("brand"))
                .as("unused, with writes")
                .isNull();
    }

    @Test
    void buildsOnlyTheTableBeforeServingAfterARestart(@TempDir Path directory) throws IOException {
        manager.addCredits(List.of(new PathCredit(1, BY_PRICE, 1e9)));
        new AccessProfileFile(new FileDisk(directory), manager).saveCredits();
        manager = createManager(UNLIMITED_BYTES, UNLIMITED_BYTES, Runnable::run);
        new AccessProfileFile(new FileDisk(directory), manager).loadCredits();

        Tick tick = openSegment(1, 1).getTick();
        assertThat(findVersion(tick).findColumn("price")).isNotNull();
        assertThat(findVersion(tick).findOrderedCopy("price")).isNull();
        advanceSeconds(1);
        assertThat(findVersion(tick).findOrderedCopy("price")).isNotNull();
    }

    @Test
    void ignoresACorruptProfile(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("access-profile"), "not a state file");
        new AccessProfileFile(new FileDisk(directory), manager).loadCredits();
        assertThat(manager.listCredits()).isEmpty();
    }

    @Test
    void repacksFieldsThatWereAddedSeparately() throws IOException {
        Tick tick = openSegment(1, 1).getTick();
        List.of("price", "brand", "views").forEach(fieldName -> useColumn(tick, fieldName));
        assertThat(findVersion(tick).getRows().columns()).hasSize(1);
        assertThat(findVersion(tick).findColumn("views")).isNotNull();
        assertVersion(findVersion(tick), tick);
    }

    @Test
    void movesAWriteHeavyFieldToItsOwnWord() throws IOException {
        UpdatedSegment segment = openSegment(1, 1);
        manager.addCredits(List.of(
                new PathCredit(1, new PathKey(Kind.FIELD, "price"), 1e9),
                new PathCredit(1, new PathKey(Kind.FIELD, "views"), 1e8)));
        assertThat(findVersion(segment.getTick()).findCodec("views").getField().columnIndex())
                .isZero();
        for (int docId = 0; docId < ROW_COUNT; docId++) {
            segment.updateValue(docId, "views", 2);
        }
        Tick tick = segment.publishTick();
        advanceSeconds(1);
        assertThat(findVersion(tick).findCodec("views").getField().columnIndex())
                .isOne();
        assertVersion(findVersion(tick), tick);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, ROW_COUNT})
    void widensAFieldWithManyOutliers(int outlierCount) throws IOException {
        UpdatedSegment segment = openSegment(1, 1);
        forceAllPaths(1);
        for (int docId = 0; docId < outlierCount; docId++) {
            segment.updateValue(docId, "views", (1L << 40) + docId % 1000);
        }
        Tick tick = segment.publishTick();
        assertVersion(findVersion(tick), tick);
        assertThat(findVersion(tick).findOrderedCopy("views") == null).isEqualTo(outlierCount == ROW_COUNT);

        advanceSeconds(1);
        tick = segment.publishRandomTick(100);
        assertThat(findVersion(tick).findCodec("views").isOutlier(1L << 40)).isFalse();
        assertThat(findVersion(tick).findOrderedCopy("views")).isNotNull();
        assertVersion(findVersion(tick), tick);
    }

    @ParameterizedTest
    @ValueSource(longs = {10_000, UNLIMITED_BYTES})
    void givesAnExpiredStateItsOwnPaths(long maxUndoBytes) throws IOException {
        manager = createManager(UNLIMITED_BYTES, maxUndoBytes, Runnable::run);
        UpdatedSegment segment = openSegment(1, 1);
        forceAllPaths(1);
        Tick pinned = segment.getTick();
        for (int i = maxUndoBytes == UNLIMITED_BYTES ? AccessPaths.MAX_TICK_DISTANCE : 100; i >= 0; i--) {
            segment.updateValue(i, "views", 1);
            segment.publishTick();
        }
        assertThat(findVersion(pinned)).isNull();
        assertThat(findColumn(pinned, "views")).isNull();
        assertColumn(findColumn(pinned, "price"), pinned, "price");

        useColumn(pinned, "views");
        assertThat(findVersion(pinned)).as("after searches within one second").isNull();
        advanceSeconds(1);
        long liveBytes = manager.getUsedBytes();
        useColumn(pinned, "views");
        assertColumn(findVersion(pinned).findColumn("views"), pinned, "views");
        advanceSeconds(1);
        advanceSeconds(60);
        assertThat(manager.getUsedBytes()).isEqualTo(liveBytes);
    }

    @Test
    void buildsPathsForAPointInTimeAfterItsSegmentIsReplaced() throws IOException {
        UpdatedSegment segment = openSegment(1, 1);
        Tick pinned = segment.getTick();
        segment.publishClosedState();
        for (int second = 0; second < 5; second++) {
            useColumn(pinned, "price");
        }
        assertThat(findVersion(pinned)).isNotNull();
        assertColumn(findVersion(pinned).findColumn("price"), pinned, "price");
    }

    @Test
    void retainsNoFrozenState() throws IOException {
        WeakReference<SegmentState> reference =
                freezeNewState(openSegment(1, 1).getTick().state().getContent());
        System.gc();
        assertThat(reference.get()).isNull();
    }

    private WeakReference<SegmentState> freezeNewState(SegmentContent content) {
        SegmentState state = SegmentState.createInitial(content, null, ROW_COUNT, null);
        manager.getHandle(1, state, failures::add);
        return new WeakReference<>(state);
    }

    @Test
    void removesATableWhoseOnlyFieldOutgrowsALong() throws IOException {
        UpdatedSegment segment = openSegment(1, 1);
        useColumn(segment.getTick(), "views");
        for (int docId = 0; docId < 2000; docId++) {
            segment.updateValue(docId, "views", docId % 2 == 0 ? Long.MIN_VALUE : Long.MAX_VALUE);
        }
        Tick tick = segment.publishTick();
        assertVersion(findVersion(tick), tick);
        advanceSeconds(1);
        assertThat(findVersion(tick)).isNull();
    }

    @Test
    void refusesAReadWithoutALease() throws IOException {
        UpdatedSegment segment = openSegment(1, 1);
        forceAllPaths(1);
        PathHandle handle = getHandle(segment.getTick());
        manager.openLease().close();

        assertThatIllegalStateException().isThrownBy(handle::findVersion).withMessageContaining("without a lease");
    }

    @Test
    void freesMemoryOnlyAfterTheSearchesThatFoundIt() throws IOException {
        UpdatedSegment segment = openSegment(1, 1);
        forceAllPaths(1);
        CopyLeases.Lease earlierLease = manager.openLease();
        PathVersion version = findVersion(segment.getTick());
        segment.close();
        try (CopyLeases.Lease _ = manager.openLease()) {
            assertThat(findVersion(segment.getTick())).isNull();
            assertVersion(version, segment.getTick());
            assertThat(manager.getUsedBytes()).isPositive();
            earlierLease.close();
            assertThat(manager.getUsedBytes()).isZero();
            assertThatIllegalStateException()
                    .isThrownBy(() -> version.findColumn("price").readValue(0, 0));
        }
    }

    @Test
    void evictsACopyOnlyForOneWithTwiceItsCredit() throws IOException {
        // Both tables, one copy, and the temporary arrays of a build.
        manager = createManager(42L * ROW_COUNT, UNLIMITED_BYTES, Runnable::run);
        UpdatedSegment first = openSegment(1, 1);
        UpdatedSegment second = openSegment(2, 2);
        Tick newest = first.publishRandomTick(10);
        assertThat(Arrays.asList(findVersion(newest), findVersion(second.getTick())))
                .containsOnlyNulls();
        manager.addCredits(List.of(new PathCredit(1, BY_BRAND, 1e9)));
        manager.addCredits(List.of(new PathCredit(2, BY_BRAND, 1.9e9)));
        advanceSeconds(1);
        advanceSeconds(1);
        assertThat(findVersion(newest).findGroupedCopy("brand")).isNotNull();
        assertThat(findVersion(second.getTick()).findGroupedCopy("brand")).isNull();

        Tick earlier = newest;
        newest = first.publishRandomTick(10);
        manager.addCredits(List.of(new PathCredit(2, BY_BRAND, 0.2e9)));
        assertThat(findVersion(newest).findGroupedCopy("brand")).isNull();
        assertThat(findVersion(earlier).findGroupedCopy("brand"))
                .as("in the grace period")
                .isNotNull();
        assertVersion(findVersion(earlier), earlier);
        advanceSeconds(1);
        assertThat(findVersion(earlier)).isNull();
        assertThat(findVersion(second.getTick()).findGroupedCopy("brand")).isNotNull();
    }

    @Test
    void evictsTheTableOfAnUnsearchedSegmentForASearchedOne() throws IOException {
        manager = createManager(14L * ROW_COUNT, UNLIMITED_BYTES, Runnable::run);
        manager.addCredits(List.of(new PathCredit(1, new PathKey(Kind.FIELD, "price"), 1e9)));
        openSegment(1, 1);
        assertThat(manager.getUsedBytes()).isPositive();
        Tick searched = openSegment(1, 2).getTick();
        assertThat(findVersion(searched)).isNull();
        advanceSeconds(1);
        advanceSeconds(1);
        assertThat(findVersion(searched)).isNotNull();
    }

    @Test
    void staysExactWhileBuildsEvictionsAndExpiryRaceWithReaders() throws Exception {
        long maxBytes = 200L * ROW_COUNT;
        MeterRegistry metrics = new SimpleMeterRegistry();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            manager = createManager(maxBytes, 1 << 20, threads);
            manager.registerMeters(metrics);
            UpdatedSegment segment = openSegment(1, 1);
            List<Tick> heldTicks = new CopyOnWriteArrayList<>(Collections.nCopies(4, segment.getTick()));
            AtomicInteger checkedCount = new AtomicInteger();
            AtomicBoolean stopped = new AtomicBoolean();
            List<Future<?>> readers = Stream.<Future<?>>generate(() -> threads.submit(() -> {
                        while (!stopped.get()) {
                            checkedCount.addAndGet(
                                    checkTick(heldTicks.get(
                                                    ThreadLocalRandom.current().nextInt(4)))
                                            ? 1
                                            : 0);
                        }
                    }))
                    .limit(2)
                    .toList();
            Random random = new Random(1);
            try {
                for (int i = 1;
                        readers.stream().noneMatch(Future::isDone)
                                && (checkedCount.get() < 150
                                        || metrics.get("tidemark.search.paths.evictions")
                                                        .functionCounter()
                                                        .count()
                                                < 20);
                        i++) {
                    assertThat(i).as("ticks until enough evictions").isLessThan(50_000);
                    heldTicks.set(Math.min(3, Integer.numberOfTrailingZeros(i) / 2), segment.publishRandomTick(20));
                    if (i % 16 == 0) {
                        PathKey copy = random.nextInt(4) == 0
                                ? BY_BRAND
                                : new PathKey(Kind.ORDERED, FIELD_NAMES.get(random.nextInt(6)));
                        // After ten half-lives, the new credit outranks all earlier ones.
                        nanoTime.addAndGet(Duration.ofMinutes(100).toNanos());
                        findVersion(segment.getTick());
                        manager.addCredits(List.of(new PathCredit(1, copy, 1e30)));
                    }
                    assertThat(manager.getUsedBytes()).isLessThanOrEqualTo(maxBytes);
                }
            } finally {
                stopped.set(true);
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
    }

    /** Returns whether the tick has a version. */
    private boolean checkTick(Tick tick) {
        try (CopyLeases.Lease _ = manager.openLease()) {
            PathVersion version = findVersion(tick);
            if (version != null) {
                assertVersion(version, tick);
            }
            return version != null;
        }
    }

    private AccessPathManager createManager(long maxBytes, long maxUndoBytes, Executor buildExecutor) {
        return new AccessPathManager(
                new AccessPathManager.Limits(maxBytes, maxUndoBytes),
                buildExecutor,
                nanoTime::get,
                (_, failure) -> failures.add(failure));
    }

    private UpdatedSegment openSegment(long indexId, long seed) throws IOException {
        segments.add(new UpdatedSegment(manager, indexId, seed));
        return segments.getLast();
    }

    private void forceAllPaths(long indexId) {
        ForcedPaths.forcePaths(
                manager,
                indexId,
                FIELD_NAMES,
                path -> path.kind() != Kind.GROUPED
                        || List.of("brand", "location").contains(path.fieldName()));
    }

    private Column findColumn(Tick tick, String fieldName) {
        try (CopyLeases.Lease _ = manager.openLease()) {
            return getHandle(tick).findColumn(tick.state(), fieldName);
        }
    }

    private void useColumn(Tick tick, String fieldName) {
        for (int i = 0; i < 100_000; i++) {
            findColumn(tick, fieldName);
        }
        advanceSeconds(1);
    }

    private PathHandle getHandle(Tick tick) {
        return manager.getHandle(1, tick.state(), failures::add);
    }

    private PathVersion findVersion(Tick tick) {
        try (CopyLeases.Lease _ = manager.openLease()) {
            return getHandle(tick).findVersion();
        }
    }

    private void advanceSeconds(long seconds) {
        nanoTime.addAndGet(Duration.ofSeconds(seconds).toNanos());
        manager.runMaintenance();
    }
}
