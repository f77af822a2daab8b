package dev.tidemark.index.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.Tick;
import dev.tidemark.index.copy.CopyProtocol.CommitDescription;
import dev.tidemark.index.copy.CopyProtocol.DescribeCommitRequest;
import dev.tidemark.index.copy.CopyProtocol.FileChunkRequest;
import dev.tidemark.index.store.Commit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Each way of restoring a replica uses the cheapest source, and keeps the read point available. */
class RecoveryTest extends RecoveryFixture {
    @Test
    void wipedNodeCopiesFromItsPeer() throws IOException {
        region.crashNode("a");
        region.startNode("a", region.createDisk());
        region.awaitConvergence();
        assertThat(region.homeRequests).isEmpty();
        assertThat(region.processes.get("a").metrics().copiedBytes().count()).isPositive();
    }

    @Test
    void shardWithoutAnyReplicaIsRestoredFromHome() throws IOException {
        region.crashNode("a");
        region.crashNode("b");
        region.startNode("a", region.createDisk());
        region.startNode("b", region.createDisk());
        region.awaitConvergence();
        assertThat(region.homeRequests).isNotEmpty();
    }

    @Test
    void replicasThatLackTheContentOfAnUpdateAreRestoredFromHome() {
        region.processes.values().forEach(process -> process.storage().faulty = true);
        region.home.putDocument("lost", "word");
        long putSeqNo = region.home.getSeqNo();
        DocumentRecord substitute = new DocumentRecord.Delete(putSeqNo, ModelHome.INDEX_ID, "lost", putSeqNo);
        region.home.batchesByLastSeqNo.put(putSeqNo, Batch.encodeRecords(List.of(substitute)));
        assertThat(region.home.tryUpdateViews("lost", 1)).isTrue();
        region.awaitConvergence();
        assertThat(region.homeRequests).isNotEmpty();
    }

    @Test
    void powerLossOfTheRegionReopensAPointThatIsFarBehindTheStream() throws IOException {
        region.simulation.runFor(Duration.ofMillis(700));
        region.relay.pointFrozen = true;
        region.simulation.runFor(Duration.ofSeconds(5));
        region.relay.connected = false;
        restartReplicas();
        region.awaitCondition("both hold the point", () -> region.relay.countHolders(SHARD, region.relay.point) == 2);
    }

    @Test
    void pointThatTheReplicasHavePassedIsReopenedByReplay() {
        region.relay.pointFrozen = true;
        region.simulation.runFor(Duration.ofSeconds(5));
        Tick releasedTick = region.home.ticks.tailMap(region.relay.point.seqNo(), false).values().stream()
                .filter(tick -> region.relay.countHolders(SHARD, tick) == 0)
                .findFirst()
                .orElseThrow();
        region.relay.point = releasedTick;
        region.awaitCondition("both hold the point", () -> region.relay.countHolders(SHARD, releasedTick) == 2);
    }

    @Test
    void catchUpServesTheOldPointAcrossARestartAndCopiesOnlyChanges() throws IOException {
        region.relay.connected = false;
        region.simulation.runFor(Duration.ofSeconds(3));
        Tick oldPoint = region.relay.point;
        region.relay.pointFrozen = true;
        region.relay.reconnectPastRetention();
        region.awaitCondition("the catch-up has begun", () -> !region.homeRequests.isEmpty());
        restartReplicas();
        region.awaitCondition("both hold the old point", () -> region.relay.countHolders(SHARD, oldPoint) == 2);
        region.awaitCondition(
                "both have caught up",
                () -> region.listStatuses().stream().allMatch(status -> status.exactFromSeqNo() > oldPoint.seqNo()));
        restartReplicas();
        region.awaitCondition("both still hold it", () -> region.relay.countHolders(SHARD, oldPoint) == 2);
        region.relay.pointFrozen = false;
        region.awaitConvergence();
        assertThat(region.homeRequests).allMatch(request -> request.sinceSeqNo() >= oldPoint.seqNo());
    }

    @Test
    void servesTheOldPointAfterARestartWithoutTheDefinitionOfALaterCommit() throws IOException {
        Tick oldPoint = catchUpAndEndGeneration();
        restartReplicas();
        region.awaitCondition("both hold the old point", () -> region.relay.countHolders(SHARD, oldPoint) == 2);
        region.simulation.runFor(Duration.ofSeconds(15));
        assertThat(region.relay.countHolders(SHARD, oldPoint)).isEqualTo(2);

        region.relay.pointFrozen = false;
        region.awaitConvergence();
    }

    @Test
    void opensALaterCommitOnceThePointHasItsDefinition() throws IOException {
        Tick oldPoint = catchUpAndEndGeneration();
        region.startNode("a", region.crashNode("a"));
        region.simulation.runFor(Duration.ofSeconds(15));
        assertThat(region.relay.countHolders(SHARD, oldPoint)).isEqualTo(2);

        Tick laterPoint =
                region.relay.statusesByNode.get("b").get(SHARD).heldTicks().get(1);
        region.relay.point = laterPoint;
        region.awaitCondition("both hold the later point", () -> region.relay.countHolders(SHARD, laterPoint) == 2);
    }

    /** Returns the point, which precedes a gap with a change of the definition. The latest catalog then lacks generation 1. */
    private Tick catchUpAndEndGeneration() {
        region.relay.connected = false;
        region.simulation.runFor(Duration.ofSeconds(3));
        Tick oldPoint = region.relay.point;
        region.relay.pointFrozen = true;
        region.home.changeDefinition();
        region.relay.reconnectPastRetention();
        region.awaitCondition(
                "both have caught up",
                () -> region.listStatuses().stream().allMatch(status -> status.exactFromSeqNo() > oldPoint.seqNo()));
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "keyword");
        region.awaitCondition(
                "the cutover", () -> region.home.getIndex().generations().size() == 1);
        region.simulation.runFor(Duration.ofSeconds(1));
        return oldPoint;
    }

    @Test
    void diskOfAnotherHistoryIsNeverServed() throws IOException {
        Path foreignDisk = region.crashNode("a");
        region.close();
        region = new SimulatedRegion(8, root.resolve("other"), PLACEMENT);
        region.startNode("b", region.createDisk());
        region.simulation.runFor(Duration.ofSeconds(1));
        region.startNode("a", foreignDisk);
        region.simulation.runFor(Duration.ofSeconds(5));
        region.awaitConvergence();
    }

    @Test
    void movedReplicaServesUntilItsNewHolderIsCurrentAndIsThenDeleted() {
        region.home.moveReplicas(List.of(List.of("b", "c")));
        region.awaitCondition("deletion under load", () -> {
            assertThat(region.relay.countHolders(SHARD, region.relay.point)).isPositive();
            return region.relay.statusesByNode.get("a").isEmpty();
        });
        assertThat(region.relay.statusesByNode.get("c").get(SHARD).heldTicks()).isNotEmpty();
    }

    @Test
    void nodeWithAnOutdatedViewKeepsTheFilesOfAMovedReplica() {
        region.home.moveReplicas(List.of(List.of("b")));
        region.awaitCondition(
                "the replica is withdrawn",
                () -> region.relay.statusesByNode.get("a").isEmpty());
        region.isolatedNodes.add("a");
        region.home.moveReplicas(PLACEMENT);
        region.simulation.runFor(Duration.ofSeconds(5));
        assertThat(region.countStoredShards()).isEqualTo(2);

        region.isolatedNodes.clear();
        region.awaitConvergence();
    }

    @Test
    void movedReplicaCatchesUpWhileItsNewHolderIsDown() throws IOException {
        region.crashNode("c");
        region.home.moveReplicas(List.of(List.of("c")));
        region.simulation.runFor(Duration.ofSeconds(1));
        region.relay.connected = false;
        region.simulation.runFor(Duration.ofSeconds(1));
        region.relay.reconnectPastRetention();
        long gapEndSeqNo = region.home.getSeqNo();
        region.awaitCondition("the point has passed the gap", () -> region.relay.point.seqNo() >= gapEndSeqNo);
    }

    @Test
    void replicaThatWaitsAtAGapBeforeThePointDoesNotCountAsFollowing() throws IOException {
        Path disk = region.crashNode("a");
        region.relay.statusesByNode.remove("a");
        region.simulation.runFor(Duration.ofSeconds(4));
        region.relay.gapDeferred = true;
        region.startNode("a", disk);
        region.simulation.runFor(Duration.ofSeconds(1));
        assertThat(region.relay.statusesByNode.get("a").get(SHARD).getState())
                .isEqualTo(ReplicaStatus.State.BACKFILLING);

        region.relay.gapDeferred = false;
        region.awaitConvergence();
    }

    @Test
    void restoredReplicaRefusesTheFilesOfACommitThatItsPredecessorDescribed() throws IOException {
        region.writing = false;
        List<CommitDescription> descriptions = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            region.crashNode("a");
            region.startNode("a", region.createDisk());
            region.simulation.runFor(Duration.ofSeconds(3));
            descriptions.add(
                    region.callNode("a", new DescribeCommitRequest(SHARD, true)).join());
        }
        Commit commit = descriptions.getLast().commit();
        String name = descriptions.getLast().files().getFirst().name();
        assertThat(descriptions)
                .map(description -> region.callNode(
                                "a", new FileChunkRequest(SHARD, description.openingId(), commit.id(), name, 0, 1))
                        .state())
                .containsExactly(Future.State.FAILED, Future.State.SUCCESS);
    }

    @Test
    void replayFloorOfAnIdleShardAdvances() {
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(2));
        region.home.moveReplicas(PLACEMENT);
        region.awaitCondition(
                "floor at the head",
                () -> region.listStatuses().stream()
                        .allMatch(status -> status.minRetainedSeqNo() == region.home.getSeqNo()));
    }

    /** Only a task on the live executor opens a reader. */
    @Test
    void idleShardSubmitsNoTaskAtMostTicks() {
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(5));
        region.liveTaskCount = 0;
        int tickCount = 160;
        for (int i = 0; i < tickCount; i++) {
            region.home.appendTick();
            region.simulation.runFor(Duration.ofMillis(100));
            assertThat(region.relay.countHolders(SHARD, region.relay.getLatestTick()))
                    .isEqualTo(2);
        }
        assertThat(region.liveTaskCount / 2).as("tasks per replica").isBetween(1, tickCount / 4);
    }

    private void restartReplicas() throws IOException {
        Path firstDisk = region.crashNode("a");
        Path secondDisk = region.crashNode("b");
        region.startNode("a", firstDisk);
        region.startNode("b", secondDisk);
    }
}
