package dev.tidemark.channel.readpoint;

import static dev.tidemark.channel.readpoint.ReplicaStatus.Phase.BACKFILLING;
import static dev.tidemark.channel.readpoint.ReplicaStatus.Phase.STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionProtocol.ReplicaReport;
import dev.tidemark.channel.readpoint.WaitPolicy.RegionMode;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.settings.LivenessTimeouts;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CandidateSelectorTest {
    private static final long POINT = 3;
    private static final long CUTOVER = 20;

    /** The position of a catalog at which no tick is known. */
    private static final long INTERMEDIATE_SEQ_NO = 105;

    private final Simulation simulation = new Simulation(0);
    private final ReplicaTable table = new ReplicaTable(simulation.createLoop());
    private Tick registerTick = Tick.ZERO;
    private Tick point = createTick(POINT);
    private LongFunction<Optional<Catalog>> catalogs = this::findCatalog;
    private boolean hasOtherIndex;
    private boolean catchingUp;

    @Test
    void selectsTheNewestTickThatAllCurrentReplicasHold() {
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4, 5, 6), createReplica(1, 1, STREAMING, 0, 3, 4, 6));
        report("index-2", createReplica(1, 0, STREAMING, 0, 3, 4, 5));
        assertThat(selectTickNumber(10)).contains(4L);
        assertThat(selectTickNumber(POINT)).isEmpty();
    }

    @Test
    void stopsWaitingForAReplicaThatIsBehind() {
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4));
        report("index-2", createReplica(1, 0, STREAMING, 0, 3));
        assertThat(selectTickNumber(10)).isEmpty();
        simulation.runFor(ReplicaTable.MAX_REPLICA_DELAY.plusMillis(1));
        assertThat(selectTickNumber(10)).contains(4L);
    }

    @Test
    void passesOneLateReplicaOnceTwoOthersHoldTheTick() {
        report("index-1", createReplica(1, 0, STREAMING, 0, 3));
        simulation.runFor(ReplicaTable.MAX_REPLICA_DELAY);
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4, 5));
        report("index-2", createReplica(1, 0, STREAMING, 0, 3, 4));
        report("index-3", createReplica(1, 0, STREAMING, 0, 3));
        assertThat(selectTickNumber(10)).isEmpty();

        simulation.runFor(ReplicaTable.LATE_REPLICA_DELAY);
        assertThat(selectTickNumber(10)).contains(4L);
        assertThat(createSelector().acceptsProposal(createTick(4))).isTrue();
        assertThat(table.listPassedReplicas(createTick(4)))
                .containsExactly(new LaggingReplica("index-3", new ShardId(1, 1, 0)));

        simulation.runFor(ReplicaTable.MAX_REPLICA_DELAY);
        assertThat(table.listPassedReplicas(createTick(4))).isEmpty();
    }

    @Test
    void waitsForOneOfTwoLateReplicas() {
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4));
        report("index-2", createReplica(1, 0, STREAMING, 0, 3, 4));
        report("index-3", createReplica(1, 0, STREAMING, 0, 3));
        report("index-4", createReplica(1, 0, STREAMING, 0, 3));
        simulation.runFor(ReplicaTable.LATE_REPLICA_DELAY);
        assertThat(selectTickNumber(10)).isEmpty();

        report("index-4", createReplica(1, 0, STREAMING, 0, 3, 4));
        assertThat(selectTickNumber(10)).contains(4L);
    }

    @Test
    void waitsForALateReplicaWhileOneOfTwoHoldersHasFailed() {
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4));
        report("index-2", createReplica(1, 0, ReplicaStatus.Phase.FAILED, 0, 3, 4));
        report("index-3", createReplica(1, 0, STREAMING, 0, 3));
        simulation.runFor(ReplicaTable.LATE_REPLICA_DELAY);

        assertThat(selectTickNumber(10)).isEmpty();
    }

    @Test
    void waitsAgainOnlyForAReplicaThatHasKeptUp() {
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4));
        report("index-2", createReplica(1, 0, STREAMING, 0, 3));
        simulation.runFor(ReplicaTable.MAX_REPLICA_DELAY.plusMillis(1));
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4, 5));
        report("index-2", createReplica(1, 0, STREAMING, 0, 3, 4));
        assertThat(selectTickNumber(10)).contains(5L);

        report("index-2", createReplica(1, 0, STREAMING, 0, 3, 4, 5));
        simulation.runFor(ReplicaTable.REJOIN_DELAY);
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4, 5, 6));
        report("index-2", createReplica(1, 0, STREAMING, 0, 3, 4, 5));
        assertThat(selectTickNumber(10)).contains(5L);
    }

    @Test
    void waitsForALiveShardButNotForADeadOne() {
        report("index-2", createReplica(1, 1, STREAMING, 0, 3));
        simulation.runFor(LivenessTimeouts.INDEX_NODE_TIMEOUT.minusMillis(1));
        report("index-1", createReplica(1, 0, STREAMING, 0, 3, 4));
        assertThat(selectTickNumber(10)).isEmpty();
        simulation.runFor(Duration.ofMillis(2));
        assertThat(selectTickNumber(10)).contains(4L);
    }

    @Test
    void passesACutoverOnlyWhenEveryNewShardHoldsTheTick() {
        ReplicaStatus oldShard = createReplica(1, 0, STREAMING, 0, 19, 20);
        ReplicaStatus newShard = createReplica(2, 0, STREAMING, 0, 19, 20);
        report("index-1", oldShard, newShard);
        assertThat(selectTickNumber(30)).contains(19L);
        report("index-1", oldShard, newShard, createReplica(2, 1, STREAMING, 0, 20));
        assertThat(selectTickNumber(30)).contains(CUTOVER);
    }

    @Test
    void goesOnWithoutADeadShardOnceTheRegisterHasPassedItsCutover() {
        report("index-1", createReplica(2, 0, STREAMING, 0, 20, 21));
        assertThat(selectTickNumber(30)).isEmpty();
        registerTick = createTick(CUTOVER);
        assertThat(selectTickNumber(30)).contains(21L);
    }

    @Test
    void endsACatchUpOnlyWhenTwoReplicasHaveFinished() {
        catalogs = seqNo -> findCatalog(seqNo).filter(_ -> seqNo == 1);
        report("index-1", createReplica(1, 0, STREAMING, 9, 3, 9, 10));
        report("index-2", createReplica(1, 0, BACKFILLING, 0, 3));
        simulation.runFor(ReplicaTable.MAX_REPLICA_DELAY.plusMillis(1));
        assertThat(selectTickNumber(10)).isEmpty();
        report("index-2", createReplica(1, 0, STREAMING, 9, 3, 9, 10));
        assertThat(selectTickNumber(10)).contains(10L);
    }

    @Test
    void endsACatchUpWithoutAReplicaThatHasMovedElsewhere() {
        catalogs = seqNo -> findCatalog(seqNo).filter(_ -> seqNo == 1);
        report("index-1", createReplica(1, 0, STREAMING, 9, 3, 9, 10));
        report("former-holder", createReplica(1, 0, BACKFILLING, 0, 3));
        simulation.runFor(ReplicaTable.MAX_REPLICA_DELAY.plusMillis(1));
        assertThat(selectTickNumber(10)).contains(10L);
    }

    @Test
    void passesACutoverForAnotherIndexOnlyIfNoLiveNodeCompletesTheShard() {
        reportOtherIndex(19, 20, 21);
        ReplicaStatus oldShard = createReplica(1, 0, STREAMING, 0, 19, 20, 21);
        ReplicaStatus newShard = createReplica(2, 0, STREAMING, 0, 19, 20, 21);
        report("index-1", oldShard, newShard, createReplica(2, 1, BACKFILLING, 0));
        assertThat(selectTickNumber(30)).contains(19L);

        report("index-1", oldShard, newShard, createReplica(2, 1, ReplicaStatus.Phase.FAILED, 0));
        assertThat(selectTickNumber(30)).contains(21L);
    }

    @Test
    void waitsForAShardThatReplaysOnlyNearThePointOrIfNoOtherIndexCanAdvance() {
        point = createTick(65);
        report("index-1", createReplica(2, 0, STREAMING, 0, 65, 66), createReplica(2, 1, STREAMING, 0, 24));
        assertThat(selectTickNumber(68)).isEmpty();

        reportOtherIndex(65, 66);
        assertThat(selectTickNumber(68)).contains(66L);

        report("index-1", createReplica(2, 0, STREAMING, 0, 65, 66), createReplica(2, 1, STREAMING, 0, 25));
        assertThat(selectTickNumber(68)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 40", "2, 40", "5, 100", "10, 200", "100, 200"})
    void waitsForAShardThatIsUpToTwoSecondsBehind(int ticksPer100Millis, int awaitedTickCount) {
        for (int step = 0; step <= 30; step++) {
            simulation.runFor(Duration.ofMillis(100));
            point = createTick(1_000 + step * ticksPer100Millis);
            table.observePoint(point);
        }
        long number = point.number();
        reportOtherIndex(number, number + 1);
        ReplicaStatus current = createReplica(2, 0, STREAMING, 0, number, number + 1);

        report("index-1", current, createReplica(2, 1, STREAMING, 0, number - awaitedTickCount - 1));
        assertThat(selectTickNumber(number + 1)).contains(number + 1);

        report("index-1", current, createReplica(2, 1, STREAMING, 0, number - awaitedTickCount));
        assertThat(selectTickNumber(number + 1)).isEmpty();
    }

    @Test
    void doesNotEndACatchUpWhileAShardOfAnotherIndexOpens() {
        catchingUp = true;
        point = createTick(CUTOVER);
        reportOtherIndex(CUTOVER, 5_000);
        report(
                "index-1",
                createReplica(2, 0, ReplicaStatus.Phase.OPENING, 0),
                createReplica(2, 1, ReplicaStatus.Phase.OPENING, 0));

        assertThat(selectTickNumber(5_000)).isEmpty();
    }

    @Test
    void waitsDuringACatchUpForASilentNodeUntilTheReturnTimeout() {
        catchingUp = true;
        report("index-1", createReplica(1, 0, BACKFILLING, 0, POINT), createReplica(1, 1, BACKFILLING, 0, POINT));
        assertWaitsForReturnTimeout(() -> {});
    }

    @Test
    void waitsDuringACatchUpForAFailedReplicaUntilTheReturnTimeout() {
        catchingUp = true;
        assertWaitsForReturnTimeout(() -> SimulatedRegion.INDEX_NODES.forEach(node -> report(
                node,
                createReplica(1, 0, ReplicaStatus.Phase.FAILED, 0),
                createReplica(1, 1, STREAMING, 0, POINT, 9))));
    }

    @Test
    void waitsDuringACatchUpForAReplayFarBehindThePointUntilTheTimeout() {
        catchingUp = true;
        point = createTick(100);
        for (long second = 0; second <= WaitPolicy.RESTART_TIMEOUT.toSeconds(); second++) {
            assertThat(selectTickNumber(101)).isEmpty();
            simulation.runFor(Duration.ofSeconds(1));
            reportOtherIndex(100, 101);
            SimulatedRegion.INDEX_NODES.forEach(
                    node -> report(node, createReplica(2, 0, STREAMING, 0, 30), createReplica(2, 1, STREAMING, 0, 30)));
            table.observePoint(point);
        }

        assertThat(selectTickNumber(101)).contains(101L);
    }

    @Test
    void waitsDuringACatchUpForANodeThatStartsButNotForAnEmptyDisk() {
        catchingUp = true;
        reportOtherIndex(POINT, 9);
        SimulatedRegion.INDEX_NODES.forEach(this::report);
        assertThat(selectTickNumber(10)).isEmpty();

        SimulatedRegion.INDEX_NODES.forEach(
                node -> report(node, createReplica(1, 0, BACKFILLING, 0), createReplica(1, 1, BACKFILLING, 0)));
        assertThat(selectTickNumber(10)).contains(9L);
    }

    @Test
    void doesNotWaitDuringACatchUpForABackfillOfAShardThatThePointHasPassed() {
        catchingUp = true;
        reportOtherIndex(POINT, 9);
        SimulatedRegion.INDEX_NODES.forEach(
                node -> report(node, createReplica(1, 0, BACKFILLING, 0, 1), createReplica(1, 1, BACKFILLING, 0, 1)));
        assertThat(selectTickNumber(10)).contains(9L);
    }

    @Test
    void acceptsAProposalUnlessAReportedShardLacksIt() {
        catchingUp = true;
        assertThat(createSelector().acceptsProposal(createTick(9))).isTrue();
        report("index-1", createReplica(1, 0, STREAMING, 0, POINT, 4));
        assertThat(createSelector().acceptsProposal(createTick(9))).isFalse();
    }

    @Test
    void passesAFailedShardThatHoldsThePointOnlyForAnotherIndex() {
        report(
                "index-1",
                createReplica(1, 0, ReplicaStatus.Phase.FAILED, 0, POINT),
                createReplica(1, 1, STREAMING, 0, POINT, 4));
        assertThat(selectTickNumber(10)).isEmpty();
        reportOtherIndex(POINT, 4);
        assertThat(selectTickNumber(10)).contains(4L);
    }

    @Test
    void passesTheDeletionOfAnIndexAlthoughEveryOtherIndexIsLost() {
        Optional<Catalog> afterDeletion = findCatalog(1);
        reportOtherIndex(POINT);
        catalogs = seqNo -> seqNo == 1 ? findCatalog(1) : afterDeletion;
        assertThat(selectTickNumber(CUTOVER)).contains(CUTOVER);
    }

    @Test
    void passesTheDeletionOfAnIndexAlthoughEveryOtherIndexHasAFullDisk() {
        report(
                "index-1",
                createReplica(1, 0, ReplicaStatus.Phase.FAILED, 0, POINT),
                createReplica(1, 1, ReplicaStatus.Phase.FAILED, 0, POINT));
        Optional<Catalog> afterDeletion = findCatalog(1);
        reportOtherIndex(POINT);
        catalogs = seqNo -> seqNo == 1 ? findCatalog(1) : afterDeletion;
        assertThat(selectTickNumber(CUTOVER)).contains(CUTOVER);
    }

    @Test
    void passesACutoverToALostShardForADeletionOnlyIfTheCutoverIsKnownToPrecedeIt() {
        Optional<Catalog> deletionOnly = findCatalog(1);
        Optional<Catalog> both = findCatalog(2);
        reportOtherIndex(POINT);
        Map<Long, Optional<Catalog>> known = new HashMap<>(Map.of(1L, findCatalog(1)));
        catalogs = seqNo -> known.getOrDefault(seqNo, both);

        known.put(INTERMEDIATE_SEQ_NO, Optional.empty());
        assertThat(selectTickNumber(CUTOVER))
                .as("first tick of a catalog after a gap")
                .isEmpty();
        assertThat(selectTickNumber(CUTOVER + 1)).as("later tick after a gap").isEmpty();
        known.put(INTERMEDIATE_SEQ_NO, deletionOnly);
        assertThat(selectTickNumber(CUTOVER)).as("deletion first").isEmpty();
        known.put(INTERMEDIATE_SEQ_NO, findCatalog(2));
        assertThat(selectTickNumber(CUTOVER)).as("cutover first").contains(CUTOVER);
    }

    @Test
    void doesNotPassTheDeletionOfAnIndexBeforeAnyReplicaHasReported() {
        Optional<Catalog> afterDeletion = findCatalog(1);
        hasOtherIndex = true;
        catalogs = seqNo -> seqNo == 1 ? findCatalog(1) : afterDeletion;
        assertThat(selectTickNumber(CUTOVER)).isEmpty();
    }

    @Test
    void keepsTheLogOnlyForAMinuteForANodeThatReportsButIsNotLive() {
        List<String> nodes = List.of("index-1");
        ReplicaStatus replica =
                new ReplicaStatus(SimulatedRegion.SHARD, STREAMING, List.of(point), 30, 20, 0, 0, 0, null);
        report("index-1", replica);
        for (long expectedSeqNo : List.of(20L, Long.MAX_VALUE)) {
            simulation.runFor(Duration.ofSeconds(40));
            table.addReport("index-1", new ReplicaReport(0, 0, false, ServedPosition.NONE, List.of(replica), 0, null));
            table.discardExpiredEntries();
            assertThat(table.getMinRetainedSeqNo(nodes)).isEqualTo(expectedSeqNo);
        }
    }

    private void assertWaitsForReturnTimeout(Runnable reporter) {
        Duration interval = Duration.ofMillis(500);
        for (long remaining = WaitPolicy.RESTART_TIMEOUT.dividedBy(interval); remaining >= 0; remaining--) {
            reporter.run();
            reportOtherIndex(POINT, 9);
            table.discardExpiredEntries();
            assertThat(selectTickNumber(10)).isEqualTo(remaining > 0 ? Optional.empty() : Optional.of(9L));
            simulation.runFor(interval);
        }
    }

    @Test
    void startsARegionAtARolledBackGenerationOnlyWithEveryShard() {
        point = Tick.ZERO;
        IndexMetadata index = SimulatedRegion.createIndex(1, 2);
        IndexMetadata rolledBack = new IndexMetadata(
                index.id(),
                index.name(),
                List.of(index.generations().getFirst().withPublicNumber(3)),
                index.activeGenerations(),
                null);
        Catalog catalog =
                Catalog.create(1, History.EMPTY, new Topology("us", List.of()), List.of(rolledBack), Settings.DEFAULTS);
        catalogs = seqNo -> Optional.of(catalog).filter(_ -> seqNo > 0);
        report("former-holder", createReplica(1, 0, STREAMING, 0, 4));
        assertThat(selectTickNumber(10)).isEmpty();

        report("index-1", createReplica(1, 1, STREAMING, 0, 4));
        assertThat(selectTickNumber(10)).contains(4L);
    }

    @ParameterizedTest
    @CsvSource({"us, 3, 0, false", "eu, 3, 0, true", "us, 0, 0, true", "us, 3, 199, true", "us, 20, 0, true"})
    void keepsOnlyTheOwnPointOfARemoteRegionDuringAWriteHold(
            String homeRegion, long pointNumber, long reseedSeqNo, boolean advances) {
        point = pointNumber == 0 ? Tick.ZERO : createTick(pointNumber);
        Catalog served = findCatalog(1).orElseThrow().withTopology(new Topology(homeRegion, List.of()));
        Catalog released = served.withSeqNo(10 * CUTOVER - 1).withHistory(History.EMPTY.withReseedSeqNo(reseedSeqNo));
        Map<Long, Catalog> catalogsBySeqNo =
                new HashMap<>(Map.of(1L, served, released.seqNo(), released.withWriteHold(WriteHold.WITHOUT_BACKUP)));
        catalogs = seqNo -> Optional.ofNullable(catalogsBySeqNo.get(seqNo));
        report("index-1", createReplica(1, 0, STREAMING, 0, 21), createReplica(1, 1, STREAMING, 0, 21));

        assertThat(selectTickNumber(21).isPresent()).isEqualTo(advances);
        assertThat(createSelector().acceptsProposal(createTick(21))).isEqualTo(advances);

        catalogsBySeqNo.put(released.seqNo(), released);
        assertThat(selectTickNumber(21)).contains(21L);
    }

    @Test
    void passesARestoredIndexWhoseReplicaKeepsOpening() {
        hasOtherIndex = true;
        long restoreSeqNo = createTick(CUTOVER).catalogSeqNo();
        Catalog served = findCatalog(1).orElseThrow();
        IndexMetadata template = SimulatedRegion.createIndex(2, 1);
        Generation generation = template.getTargetGeneration();
        IndexMetadata restored = template.withRestore(template.name(), restoreSeqNo)
                .withGenerations(
                        List.of(new Generation(
                                2, restoreSeqNo, generation.layout(), generation.source(), generation.placement())),
                        template.activeGenerations(),
                        null);
        Map<Long, Catalog> catalogsBySeqNo = Map.of(
                1L,
                served.withIndexes(List.of(served.getIndex("other"))),
                restoreSeqNo,
                served.replaceIndex(restored, restoreSeqNo));
        catalogs = seqNo -> Optional.ofNullable(catalogsBySeqNo.get(seqNo));
        reportOtherIndex(POINT, 21);
        report("index-1", createReplica(2, 0, ReplicaStatus.Phase.OPENING, 0));
        report("index-2", createReplica(2, 0, ReplicaStatus.Phase.BACKFILLING, 0));

        assertThat(selectTickNumber(21)).contains(21L);
        assertThat(createSelector().acceptsProposal(createTick(21))).isTrue();
    }

    /** No node restores a replica of a generation that the latest catalog lacks. */
    @Test
    void endsACatchUpWithoutASecondCopyOfAGenerationThatHasEnded() {
        reportOtherIndex(POINT, 9);
        report("index-1", createReplica(1, 0, STREAMING, 8, 3, 9), createReplica(1, 1, STREAMING, 8, 3, 9));
        report("index-2", createReplica(1, 0, BACKFILLING, 0, 3));
        simulation.runFor(ReplicaTable.MAX_REPLICA_DELAY.plusMillis(1));

        assertThat(selectTickNumber(CUTOVER)).contains(9L);
    }

    @ParameterizedTest
    @CsvSource({"OPENING, false", "STREAMING, false", "OPENING, true"})
    void passesANewIndexWhoseOnlyReplicaHoldsNoTickUnlessTheRegionCatchesUp(
            ReplicaStatus.Phase phase, boolean isCatchingUp) {
        hasOtherIndex = true;
        catchingUp = isCatchingUp;
        Catalog served = findCatalog(1).orElseThrow();
        long creationSeqNo = createTick(CUTOVER).catalogSeqNo();
        IndexMetadata template = SimulatedRegion.createIndex(1, 1);
        IndexMetadata created =
                new IndexMetadata(creationSeqNo, "new", template.generations(), template.activeGenerations(), null);
        Map<Long, Catalog> catalogsBySeqNo = Map.of(
                1L,
                served.withIndexes(List.of(served.getIndex("other"))),
                creationSeqNo,
                served.withSeqNo(creationSeqNo).withIndexes(List.of(served.getIndex("other"), created)));
        catalogs = seqNo -> Optional.ofNullable(catalogsBySeqNo.get(seqNo));
        Duration interval = Duration.ofMillis(500);
        for (long remaining = ReplicaTable.FIRST_TICK_TIMEOUT.dividedBy(interval); remaining >= 0; remaining--) {
            reportOtherIndex(POINT, 21);
            report(
                    "index-1",
                    new ReplicaStatus(new ShardId(creationSeqNo, 1, 0), phase, List.of(), 0, 0, 0, 0, 0, null));
            assertThat(selectTickNumber(21).isPresent()).isEqualTo(remaining == 0 && !isCatchingUp);
            simulation.runFor(interval);
        }
    }

    private void reportOtherIndex(long... tickNumbers) {
        hasOtherIndex = true;
        List<Tick> ticks = createReplica(1, 0, STREAMING, 0, tickNumbers).heldTicks();
        report("other-holder", new ReplicaStatus(new ShardId(2, 1, 0), STREAMING, ticks, 0, 0, 0, 0, 0, null));
    }

    private Optional<Long> selectTickNumber(long syncedTickNumber) {
        return createSelector().selectCandidate(createTick(syncedTickNumber)).map(Tick::number);
    }

    private CandidateSelector createSelector() {
        NavigableMap<Long, Catalog> knownCatalogs = new TreeMap<>();
        for (long seqNo : List.of(1L, INTERMEDIATE_SEQ_NO, createTick(CUTOVER).catalogSeqNo())) {
            catalogs.apply(seqNo).ifPresent(catalog -> knownCatalogs.put(seqNo, catalog));
        }
        return new CandidateSelector(
                SimulatedRegion.REGION,
                table,
                knownCatalogs,
                point,
                registerTick,
                catchingUp ? RegionMode.LONG_CATCH_UP : RegionMode.FRESH);
    }

    private void report(String node, ReplicaStatus... replicas) {
        table.addReport(node, new ReplicaReport(0, 0, true, ServedPosition.NONE, List.of(replicas), 0, null));
    }

    private Optional<Catalog> findCatalog(long seqNo) {
        IndexMetadata index = SimulatedRegion.createIndex(seqNo == 1 ? 1 : 2, 2);
        IndexMetadata template = SimulatedRegion.createIndex(1, 1);
        IndexMetadata other = new IndexMetadata(2, "other", template.generations(), template.activeGenerations(), null);
        return Optional.of(Catalog.create(
                seqNo,
                History.EMPTY,
                new Topology("us", List.of()),
                hasOtherIndex ? List.of(index, other) : List.of(index),
                Settings.DEFAULTS));
    }

    private static Tick createTick(long number) {
        return new Tick(10 * number, number, number < CUTOVER ? 1 : 10 * CUTOVER - 1);
    }

    private static ReplicaStatus createReplica(
            int generation, int shardNumber, ReplicaStatus.Phase phase, long exactFromTickNumber, long... tickNumbers) {
        List<Tick> ticks = LongStream.of(tickNumbers)
                .mapToObj(CandidateSelectorTest::createTick)
                .toList();
        return new ReplicaStatus(
                new ShardId(1, generation, shardNumber), phase, ticks, 0, 0, 10 * exactFromTickNumber, 0, 0, null);
    }
}
