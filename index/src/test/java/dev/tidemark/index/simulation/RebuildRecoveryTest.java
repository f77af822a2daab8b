package dev.tidemark.index.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.backfill.BackfillRequest;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.copy.CopyProtocol.DescribeCommitRequest;
import dev.tidemark.index.replica.ReplicaManager;
import dev.tidemark.index.store.DiskPressure;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas of a new generation complete it despite crashes, lost peers and full disks. */
class RebuildRecoveryTest extends RecoveryFixture {
    @Test
    void localRebuildSendsNoRequestHomeAndDeletesTheOldGeneration() {
        region.home.beginRebuild(Generation.Source.LOCAL, region.createPlacement(3), "keyword");
        region.awaitCondition(
                "cutover", () -> region.home.getIndex().generations().size() == 1);
        region.awaitConvergence();
        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void localRebuildReadsAMovedReplicaWhoseSuccessorIsDown() throws IOException {
        region.crashNode("c");
        region.home.moveReplicas(List.of(List.of("c")));
        region.home.beginRebuild(Generation.Source.LOCAL, PLACEMENT, "keyword");
        region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void rebuildFromHomeRunsOnOneReplicaAndResumesAfterACrash() throws IOException {
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitCondition("progress", () -> getTargetStatus("a").documentsDone() > 120);
        assertThat(region.processes.get("b").metrics().backfilledDocuments().count())
                .isZero();
        region.writing = false;
        region.home.appendTickIfNeeded();
        region.simulation.runFor(Duration.ofMillis(50));
        region.relay.connected = false;
        region.simulation.runFor(Duration.ofSeconds(3));
        region.crashNode("b");
        region.startNode("a", region.crashNode("a"));
        region.homeRequests.clear();
        region.relay.connected = true;
        region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
        assertThat(region.homeRequests).isNotEmpty().map(BackfillRequest::range).allMatch(range -> range.start() > 0);
    }

    @ParameterizedTest
    @EnumSource(Generation.Source.class)
    void gapDuringABackfillScansTheCopiedRangesAgainFromHome(Generation.Source source) throws IOException {
        region.crashNode("b");
        region.home.beginRebuild(source, PLACEMENT, "text");
        region.awaitCondition("progress", () -> getTargetStatus("a").documentsDone() > 60);
        region.relay.connected = false;
        Path disk = region.crashNode("a");
        region.simulation.runFor(Duration.ofSeconds(3));
        region.relay.reconnectPastRetention();
        region.startNode("a", disk);
        region.awaitCondition("rescan", () -> getTargetStatus("a").documentsDone() > 150);
        region.relay.connected = false;
        region.simulation.runFor(Duration.ofSeconds(3));
        region.relay.reconnectPastRetention();
        region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
        assertThat(region.homeRequests).anyMatch(request -> request.sinceSeqNo() > 0);
    }

    @Test
    void secondReplicaCopiesFilesWhileTheFirstRunsItsBackfill() {
        region.cutsOver = false;
        Counter copiedBytes = region.processes.get("b").metrics().copiedBytes();
        double initialBytes = copiedBytes.count();
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitCondition("a prefetch", () -> copiedBytes.count() > initialBytes);
        assertThat(getTargetStatus("a").exactFromSeqNo()).isZero();
        region.cutsOver = true;
        region.awaitCondition(
                "cutover", () -> region.home.getIndex().generations().size() == 1);
        region.awaitConvergence();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOW_SPACE", "CRITICAL"})
    void rebuildYieldsANearlyFullDiskToTheActiveGeneration(DiskPressure pressure) {
        region.home.beginRebuild(Generation.Source.LOCAL, PLACEMENT, "text");
        region.awaitCondition("progress", () -> getTargetStatus("a").documentsDone() > 60);
        region.processes.values().forEach(process -> process.storage().pressure = pressure);
        region.simulation.runFor(Duration.ofSeconds(1));
        ReplicaStatus paused = getTargetStatus("a");
        assertThat(paused.documentsDone() == 0).isEqualTo(pressure == DiskPressure.CRITICAL);
        long pointSeqNo = region.relay.point.seqNo();
        region.simulation.runFor(Duration.ofSeconds(5));
        assertThat(getTargetStatus("a").appliedSeqNo()).isEqualTo(paused.appliedSeqNo());
        assertThat(getTargetStatus("a").documentsDone()).isEqualTo(paused.documentsDone());
        assertThat(region.relay.point.seqNo()).isGreaterThan(pointSeqNo);
        region.processes.values().forEach(process -> process.storage().pressure = DiskPressure.NONE);
        region.awaitCondition(
                "cutover", () -> region.home.getIndex().generations().size() == 1);
        region.awaitConvergence();
    }

    @Test
    void replicaThatFillsTheDiskTwiceWaitsForMoreSpace() {
        region.home.beginRebuild(Generation.Source.LOCAL, List.of(List.of("a")), "text");
        VolatileStorage storage = region.processes.get("a").storage();
        for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
            region.awaitCondition("progress", () -> getTargetStatus("a").documentsDone() > 0);
            storage.pressure = DiskPressure.CRITICAL;
            region.awaitCondition("eviction", () -> getTargetStatus("a").documentsDone() == 0);
            storage.pressure = DiskPressure.NONE;
        }

        region.simulation.runFor(Duration.ofSeconds(5));
        assertThat(getTargetStatus("a").isOutOfSpace()).isTrue();

        storage.freeBytes *= 2;
        region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
    }

    @Test
    void builtShardIsRestoredAfterTwoShortPeaksOfDiskUsage() {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.HOME, List.of(List.of("a")), "text");
        VolatileStorage storage = region.processes.get("a").storage();
        for (int peakCount = 0; peakCount < 2; peakCount++) {
            region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
            storage.pressure = DiskPressure.CRITICAL;
            region.simulation.runFor(Duration.ofSeconds(1));
            storage.pressure = DiskPressure.NONE;
        }

        region.awaitCondition("restore", () -> getTargetStatus("a").exactFromSeqNo() > 0);
    }

    @Test
    void peerTakesOverABackfillThatStaysPaused() {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.LOCAL, PLACEMENT, "text");
        region.awaitCondition("progress", () -> getTargetStatus("a").documentsDone() > 60);
        region.writing = false;
        region.home.appendTickIfNeeded();
        region.processes.get("a").storage().pressure = DiskPressure.LOW_SPACE;

        region.simulation.runFor(Duration.ofSeconds(290));
        assertThat(getTargetStatus("a").documentsDone()).isGreaterThan(60);
        region.simulation.runFor(Duration.ofSeconds(12));

        assertThat(getTargetStatus("a").isOutOfSpace()).isTrue();
        region.awaitCondition("takeover", () -> getTargetStatus("b").exactFromSeqNo() > 0);
    }

    @Test
    void localRebuildSendsNoRequestHomeAfterAPausePastRetention() {
        rebuildYieldsANearlyFullDiskToTheActiveGeneration(DiskPressure.LOW_SPACE);

        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void localRebuildSendsNoRequestHomeAfterAPauseWithinRetention() {
        region.relay.retainedPositionCount = 10_000;
        rebuildYieldsANearlyFullDiskToTheActiveGeneration(DiskPressure.LOW_SPACE);
        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void localBackfillThatIsTakenBackFromAPeerSendsNoRequestHome() throws IOException {
        region.cutsOver = false;
        region.relay.retainedPositionCount = 10_000;
        region.home.beginRebuild(Generation.Source.LOCAL, List.of(List.of("c", "b")), "text");
        region.processes.get("b").storage().pressure = DiskPressure.LOW_SPACE;
        region.awaitCondition("progress", () -> getTargetStatus("c").documentsDone() > 150);
        region.processes.get("c").storage().pressure = DiskPressure.LOW_SPACE;
        region.relay.liveNodes.remove("c");
        region.simulation.runFor(Duration.ofSeconds(1));
        region.processes.get("b").storage().pressure = DiskPressure.NONE;
        region.awaitCondition("takeover", () -> getTargetStatus("b").documentsDone() > 0);

        // Node b yields to the last report of node c, whose commit it cannot fetch.
        region.crashNode("c");
        region.relay.liveNodes.add("c");
        region.simulation.runFor(Duration.ofSeconds(1));
        region.relay.liveNodes.remove("c");
        region.awaitCondition("completion", () -> getTargetStatus("b").exactFromSeqNo() > 0);

        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void pausedCopyReleasesItsFilesIfTheDiskStaysLowOnSpace() throws IOException {
        beginRebuildWithPausedShard();
        VolatileStorage storage = region.processes.get("b").storage();
        String directory = storage.describeShard(getTargetStatus("b").shard());
        storage.pressure = DiskPressure.LOW_SPACE;
        region.processes.get("c").storage().pressure = DiskPressure.NONE;

        region.simulation.runFor(Duration.ofSeconds(75));

        assertThat(storage.listCommitFiles()).isNotEmpty().noneMatch(file -> file.startsWith(directory));
        storage.pressure = DiskPressure.NONE;
        region.awaitConvergence();
    }

    @Test
    void copyOnlyTakesFilesUntilEveryShardIsBuiltAndKeepsThemInAPause() throws IOException {
        beginRebuildWithPausedShard();
        assertThat(getTargetStatus("b").appliedSeqNo()).isZero();

        VolatileStorage storage = region.processes.get("b").storage();
        storage.pressure = DiskPressure.LOW_SPACE;
        region.processes.get("c").storage().pressure = DiskPressure.NONE;
        region.simulation.runFor(Duration.ofSeconds(4));
        assertThat(storage.listCommitFiles())
                .anyMatch(file -> file.startsWith(
                        storage.describeShard(getTargetStatus("b").shard())));
        storage.pressure = DiskPressure.NONE;
        region.awaitCondition(
                "cutover", () -> region.home.getIndex().generations().size() == 1);
        region.awaitConvergence();
    }

    @Test
    void backfillThatYieldsToALaggingPeerCopiesItsCommit() throws IOException {
        region.crashNode("b");
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
        region.home.cutOver();
        region.simulation.runFor(Duration.ofSeconds(1));
        // 12 s of writes, which exceeds the timeout for a peer's replay.
        region.relay.lagsByNode.put("a", 840L);
        region.simulation.runFor(Duration.ofSeconds(15));
        region.cutsOver = false;
        region.startNode("b", region.createDisk());
        region.awaitCondition(
                "a second backfill",
                () -> region.processes.get("b").metrics().backfilledDocuments().count() > 0);
        region.simulation.runFor(Duration.ofSeconds(9));
        assertThat(getTargetStatus("b").getState()).isEqualTo(ReplicaStatus.State.FOLLOWING);
        assertThat(region.processes.get("b").metrics().copiedBytes().count()).isPositive();
    }

    @Test
    void copyKeepsItsFilesWhileItsPeerRestarts() throws IOException {
        beginRebuildWithPausedShard();
        VolatileStorage storage = region.processes.get("b").storage();
        String directory = storage.describeShard(getTargetStatus("b").shard());
        Path disk = region.crashNode("a");
        region.homeRequests.clear();
        // The next prefetch, which has only links to the files of this commit, is cancelled.
        List<Path> copiedFiles = storage.listCommitFiles().stream()
                .filter(file -> file.startsWith(directory) && Files.exists(file.resolveSibling("commit.state")))
                .toList();
        region.simulation.runFor(Duration.ofSeconds(8));
        assertThat(copiedFiles).isNotEmpty().isSubsetOf(storage.listCommitFiles());
        assertThat(region.processes.get("b").metrics().backfilledDocuments().count())
                .isZero();
        region.startNode("a", disk);
        region.processes.get("c").storage().pressure = DiskPressure.NONE;
        region.awaitConvergence();
        // The relay has trimmed the log past both commits. Either node may fill that gap, but neither may start over.
        assertThat(region.homeRequests)
                .filteredOn(request ->
                        HashRange.ofShard(0, 2).contains(request.range().start()))
                .allMatch(request -> request.sinceSeqNo() > 0);
    }

    @Test
    void copyRunsTheBackfillIfItsPeerStaysDown() throws IOException {
        beginRebuildWithPausedShard();
        region.crashNode("a");
        region.awaitCondition("takeover", () -> getTargetStatus("b").exactFromSeqNo() > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void builtShardSurvivesTheLossOfItsBuilderInTheFilesOfACopy(boolean restartsCopy) throws IOException {
        beginRebuildWithPausedShard();
        region.crashNode("a");
        region.homeRequests.clear();
        if (restartsCopy) {
            region.startNode("b", region.crashNode("b"));
        }
        region.startNode("a", region.createDisk());
        region.awaitCondition("takeover", () -> getTargetStatus("b").exactFromSeqNo() > 0);
        region.processes.get("c").storage().pressure = DiskPressure.NONE;
        region.awaitConvergence();
        assertThat(region.homeRequests)
                .noneMatch(request -> request.sinceSeqNo() == 0
                        && HashRange.ofShard(0, 2).contains(request.range().start()));
    }

    @Test
    void emptyReplicaWaitsForAPeerThatDefersOpeningTheBuiltShard() throws IOException {
        beginRebuildWithPausedShard();
        // The serving replica of b stays behind the point, so b defers the new generation after its restart.
        region.relay.lagsByNode.put("b", 840L);
        region.simulation.runFor(Duration.ofSeconds(2));
        region.startNode("b", region.crashNode("b"));
        region.homeRequests.clear();
        CompletableFuture<Void> discarded = region.processes
                .get("a")
                .manager()
                .discardReplica(getTargetStatus("a").shard());
        region.simulation.runFor(Duration.ofSeconds(20));
        assertThat(discarded).isCompleted();
        assertThat(getTargetStatus("b").documentsDone()).isZero();

        region.relay.lagsByNode.clear();
        region.awaitCondition("the copy", () -> getTargetStatus("a").documentsDone() > 0);
        assertThat(region.homeRequests)
                .noneMatch(request -> request.sinceSeqNo() == 0
                        && HashRange.ofShard(0, 2).contains(request.range().start()));
    }

    @Test
    void copyContinuesTheBackfillFromTheCommitOfItsLostPeer() throws IOException {
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitCondition("progress", () -> getTargetStatus("a").documentsDone() > 150);
        region.processes.get("a").storage().pressure = DiskPressure.LOW_SPACE;
        region.simulation.runFor(Duration.ofSeconds(15));
        region.crashNode("a");
        region.homeRequests.clear();
        region.awaitCondition("takeover", () -> getTargetStatus("b").exactFromSeqNo() > 0);
        assertThat(region.homeRequests)
                .isNotEmpty()
                .allMatch(request -> request.range().start() > 0 || request.sinceSeqNo() > 0);
    }

    @Test
    void emptyReplicaOfARebuildCopiesALaggingPeerWithoutABackfill() throws IOException {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
        region.relay.lagsByNode.put("a", 840L);
        region.simulation.runFor(Duration.ofSeconds(15));
        region.homeRequests.clear();
        CompletableFuture<Void> discarded = region.processes
                .get("b")
                .manager()
                .discardReplica(getTargetStatus("b").shard());
        region.awaitCondition(
                "the copy", () -> discarded.isDone() && getTargetStatus("b").exactFromSeqNo() > 0);
        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void builtShardIsDeletedFromAnAlmostFullDiskAndRestoredLater() {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.LOCAL, PLACEMENT, "text");
        region.awaitCondition("completion", () -> getTargetStatus("b").exactFromSeqNo() > 0);
        region.processes.get("a").storage().pressure = DiskPressure.CRITICAL;
        region.awaitCondition("deletion", () -> region.countStoredShards() == 3);
        region.simulation.runFor(Duration.ofSeconds(2));
        assertThat(region.relay.statusesByNode.get("a")).containsOnlyKeys(SHARD);

        region.processes.get("a").storage().pressure = DiskPressure.NONE;
        region.cutsOver = true;
        region.awaitConvergence();
    }

    @Test
    void cutoverInFlightKeepsTheFilesThatAnAlmostFullDiskWouldDelete() {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitCondition("completion", () -> getTargetStatus("b").exactFromSeqNo() > 0);
        region.homeRequests.clear();
        region.processes.values().forEach(process -> process.storage().pressure = DiskPressure.CRITICAL);
        region.simulation.runFor(Duration.ofSeconds(3));
        region.home.cutOver();
        region.awaitConvergence();
        assertThat(region.homeRequests).noneMatch(request -> request.sinceSeqNo() == 0);
    }

    @Test
    void restartsWithABackfillResultThatWasKeptForAPeer() throws IOException {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
        // This peer never ends its lease.
        region.callNode("a", new DescribeCommitRequest(getTargetStatus("a").shard(), true))
                .join();
        region.relay.pointFrozen = true;
        region.awaitCondition("the copy", () -> getTargetStatus("b").exactFromSeqNo() > 0);
        region.relay.pointFrozen = false;
        region.simulation.runFor(Duration.ofSeconds(3));
        List<Path> disks = Stream.generate(region::createDisk).limit(8).toList();
        for (Path disk : disks) {
            region.processes.get("a").storage().copyAfterPowerLoss(disk);
        }
        // The order in which the commits are opened and retired differs between the restarts.
        for (Path disk : disks) {
            region.crashNode("a");
            region.startNode("a", disk);
            region.simulation.runFor(Duration.ofMillis(400));
        }
        region.cutsOver = true;
        region.awaitConvergence();
    }

    @Test
    void peerBuildsTheShardOfANodeWhoseServingReplicaCannotRecover() throws IOException {
        region.cutsOver = false;
        region.crashNode("a");
        region.startNode("a", region.createDisk());
        region.processes.get("a").storage().outOfInodes = true;
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");

        region.simulation.runFor(Duration.ofSeconds(40));

        assertThat(getTargetStatus("b").exactFromSeqNo()).isPositive();
    }

    @Test
    void peerTakesOverTheBackfillOfADeadReplica() throws IOException {
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitCondition("progress", () -> getTargetStatus("a").documentsDone() > 0);
        region.crashNode("a");
        region.awaitCondition("takeover", () -> getTargetStatus("b").exactFromSeqNo() > 0);
    }

    @Test
    void documentThatTheMappingRejectsIsStoredAndNamed() {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.LOCAL, PLACEMENT, "long");
        region.awaitCondition("completion", () -> getTargetStatus("b").exactFromSeqNo() > 0);
        assertThat(getTargetStatus("b").rebuildError()).containsPattern("document \\[id\\d+\\]");

        ReplicaStatus status = getTargetStatus("b");
        ReplicaManager manager = region.processes.get("b").manager();
        manager.acquireTick(status.shard(), status.getNewestHeldSeqNo())
                .orElseThrow()
                .held()
                .close();
        assertThat(manager.acquireSearchableTick(status.shard(), status.getNewestHeldSeqNo()))
                .isEmpty();
    }

    @Test
    void errorOfADeletedDocumentWithholdsNoPreviewOnceAnotherRegionHasSwitched() {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.LOCAL, PLACEMENT, "long");
        region.awaitCondition("completion", () -> getTargetStatus("b").exactFromSeqNo() > 0);
        region.writing = false;
        region.home
                .listRecords(new HashRange(0, HashRange.HASH_COUNT), region.home.getSeqNo())
                .forEach(record -> region.home.deleteDocument(record.id()));
        region.home.cutOverOtherRegion();
        long cutoverSeqNo = region.home.getSeqNo();
        region.awaitCondition("the read point", () -> region.relay.point.seqNo() >= cutoverSeqNo);
        region.simulation.runFor(Duration.ofSeconds(1));

        ReplicaStatus status = getTargetStatus("b");
        assertThat(status.rebuildError()).isNotNull();
        assertThat(region.processes
                        .get("b")
                        .manager()
                        .acquireSearchableTick(status.shard(), status.getNewestHeldSeqNo()))
                .hasValueSatisfying(acquired -> acquired.held().close());
    }

    /** A small shard has Lucene files only after a backfill or a flush, and before that only its buffered records. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flippedByteIsFoundAndHealedFromThePeer(boolean rebuilt) throws IOException {
        if (rebuilt) {
            region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "keyword");
            region.awaitConvergence();
        }
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(3));
        SimulatedRegion.NodeProcess process = region.processes.get("a");
        double copiedBytes = process.metrics().copiedBytes().count();
        process.storage().faulty = true;
        for (Path file : process.storage().listCommitFiles()) {
            if (file.toString().endsWith(".dvd") || (!rebuilt && file.endsWith("buffered.records"))) {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.write(ByteBuffer.wrap(new byte[] {0x55, 0x56}), channel.size() / 2);
                }
            }
        }
        region.awaitCondition(
                "failure", () -> process.metrics().replicaFailures().count() > 0);
        region.awaitConvergence();
        assertThat(process.metrics().copiedBytes().count()).isGreaterThan(copiedBytes);
    }

    /** Leaves shard 0 built on node a and prefetched by node b, and the backfill of shard 1 paused on node c. */
    private void beginRebuildWithPausedShard() {
        region.home.beginRebuild(Generation.Source.HOME, List.of(List.of("a", "b"), List.of("c", "a")), "text");
        ShardId otherShard = new ShardId(ModelHome.INDEX_ID, 2, 1);
        region.awaitCondition(
                "progress",
                () -> region.relay.statusesByNode.get("c").values().stream()
                        .anyMatch(status -> status.shard().equals(otherShard) && status.documentsDone() > 0));
        region.processes.get("c").storage().pressure = DiskPressure.LOW_SPACE;
        region.awaitCondition("completion", () -> getTargetStatus("a").exactFromSeqNo() > 0);
        region.simulation.runFor(Duration.ofSeconds(8));
    }

    private ReplicaStatus getTargetStatus(String node) {
        return region.getTargetStatus(node);
    }
}
