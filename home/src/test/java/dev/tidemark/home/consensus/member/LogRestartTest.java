package dev.tidemark.home.consensus.member;

import static dev.tidemark.home.consensus.member.LogCluster.assertRemainsTrue;
import static dev.tidemark.home.consensus.member.LogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.RecoveryOverride;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.MemberStatus.Activity;
import dev.tidemark.home.consensus.member.LogCluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with old and empty disks. */
@Execution(ExecutionMode.CONCURRENT)
class LogRestartTest {
    /** Plain Raft elects one of the two nodes that lack the writes, and loses them. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void waitsForTheOnlyHolderOfAcknowledgedWrites(boolean wiped, boolean hasAckMarkers, @TempDir Path directory)
            throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.hasAckMarkers = hasAckMarkers;
            cluster.startAll();
            cluster.assertConverged();
            String revertedFollower = cluster.listFollowers().get(0);
            String lagging = cluster.listFollowers().get(1);
            cluster.copyDisk(revertedFollower, "backup");
            cluster.isolateNode(lagging);
            cluster.writeValues(100, 8);
            String holder = cluster.listNodes().stream()
                    .map(Node::name)
                    .filter(name -> !name.equals(revertedFollower) && !name.equals(lagging))
                    .findFirst()
                    .orElseThrow();

            cluster.killNode(revertedFollower);
            cluster.killNode(holder);
            cluster.copyDisk("backup", revertedFollower);
            if (wiped) {
                cluster.wipeDisk(revertedFollower);
            }
            cluster.healPartition();
            Node restarted = cluster.startNode(revertedFollower);
            assertRemainsTrue(
                    () -> cluster.findLeader().isEmpty() && !restarted.log().isRecovered());

            cluster.startAll();
            cluster.assertConverged();
        }
    }

    /** The leader's match index for the follower is past the end of the follower's log. */
    @Test
    void repairsAnOldDiskUnderTheSameLeaderAndId(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.assertConverged();
            String follower = cluster.listFollowers().getFirst();
            MemberId id = cluster.getMemberId(follower);
            cluster.copyDisk(follower, "backup");
            cluster.writeValues(500, 600);
            cluster.assertConverged();

            cluster.killNode(follower);
            cluster.copyDisk("backup", follower);
            cluster.startAll();

            assertThat(cluster.getNode(follower).state().listValues()).hasSizeGreaterThan(500);
            assertThat(cluster.getMemberId(follower)).isEqualTo(id);
            cluster.assertConverged();
        }
    }

    /** The leader has purged nothing, so it has no snapshot to offer. */
    @Test
    void replacesAWipedMemberAndItsOldDiskAgain(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.writeValues(100, 8);
            MemberId oldId = cluster.getMemberId("log0");
            cluster.killNode("log0");
            cluster.copyDisk("log0", "backup");
            cluster.wipeDisk("log0");
            cluster.startAll();

            assertThat(cluster.getMemberId("log0")).isNotEqualTo(oldId);
            assertThat(cluster.getNode("log0").state().installCount).isZero();
            cluster.killNode("log1");
            cluster.assertConverged();

            cluster.startAll();
            cluster.killNode("log0");
            cluster.copyDisk("backup", "log0");
            cluster.startAll();
            cluster.killNode("log2");
            cluster.assertConverged();
        }
    }

    @Test
    void neverBootstrapsWhileAMemberIsUnresponsiveOrHoldsAHistory(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.assertConverged();
            cluster.killAll();
            cluster.wipeDisk("log0");
            cluster.wipeDisk("log1");

            cluster.startNode("log0");
            cluster.startNode("log1");
            assertRemainsTrue(() -> cluster.getStatus("log0").identity().group() == null);
            cluster.startNode("log2");
            assertRemainsTrue(() -> cluster.findLeader().isEmpty()
                    && cluster.getStatus("log0").identity().group() == null);

            // The operator restores the lost majority from the survivor's directory.
            cluster.killAll();
            cluster.copyDisk("log2", "log0");
            cluster.copyDisk("log2", "log1");
            cluster.startAll();
            cluster.assertConverged();
        }
    }

    @Test
    void resumesWithoutADeadMemberOnlyWhenForced(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.assertConverged();
            cluster.killNode("log0");
            cluster.killNode("log1");

            cluster.startNode("log1");
            assertRemainsTrue(() -> cluster.getStatus("log1").activity() == Activity.INACTIVE);

            cluster.killNode("log1");
            cluster.settings.put(RecoveryOverride.FORCE_RECOVERY.key(), "true");
            cluster.startNode("log1");
            cluster.assertConverged();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "5, 3", "5, 4"})
    void resumesFromTheAckMarkersOfAMajority(int nodeCount, int restartedCount, @TempDir Path directory)
            throws IOException {
        try (LogCluster cluster = new LogCluster(directory, nodeCount)) {
            cluster.hasAckMarkers = true;
            cluster.startAll();
            cluster.writeValues(100, 8);
            cluster.killAll();
            for (int i = 0; i < restartedCount; i++) {
                cluster.startNode("log" + i);
            }
            cluster.assertConverged();

            String leader = cluster.awaitLeader().name();
            cluster.killNode(leader);
            cluster.startNode(leader);
            cluster.assertConverged();
            cluster.startAll();
            cluster.assertConverged();
        }
    }

    /** The leader's own log was part of the majority for the writes. */
    @Test
    void waitsForTheOnlyHolderAfterTheLeadersDiskIsRolledBack(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.hasAckMarkers = true;
            cluster.startAll();
            cluster.assertConverged();
            for (Node node : cluster.listNodes()) {
                cluster.copyDisk(node.name(), node.name() + "-backup");
            }
            String lagging = cluster.listFollowers().getFirst();
            cluster.isolateNode(lagging);
            cluster.writeValues(100, 8);
            String leader = cluster.awaitLeader().name();
            cluster.killAll();
            cluster.copyDisk(leader + "-backup", leader);
            cluster.startNode(leader);
            cluster.startNode(lagging);
            await().until(() -> cluster.getStatus(leader).activity() != Activity.INACTIVE
                    && cluster.getStatus(lagging).activity() != Activity.INACTIVE);

            assertRemainsTrue(() -> cluster.findLeader().isEmpty());
            cluster.startAll();
            cluster.assertConverged();
        }
    }

    /** The acknowledgement marker on the first machine lacks the writes that the node has acknowledged on the second. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsTheAckMarkerOfAnEarlierMachine(boolean peerWiped, @TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.hasAckMarkers = true;
            cluster.startAll();
            cluster.assertConverged();
            cluster.killNode("log0");
            cluster.copyDisk("log0", "first-disk");
            cluster.copyDisk("log0-ack-marker", "first-ack-marker");
            cluster.wipeDisk("log0-ack-marker");
            cluster.startAll();
            if (peerWiped) {
                cluster.killNode("log1");
                cluster.wipeDisk("log1");
                cluster.startAll();
            }
            cluster.assertConverged();
            cluster.killNode("log1");
            cluster.writeValues(100, 8);
            cluster.killAll();

            cluster.copyDisk("first-disk", "log0");
            cluster.copyDisk("first-ack-marker", "log0-ack-marker");
            cluster.startNode("log0");
            cluster.startNode("log1");
            await().until(() -> cluster.getStatus("log1").activity() != Activity.INACTIVE);
            assertRemainsTrue(() -> cluster.getStatus("log0").activity() == Activity.INACTIVE);

            cluster.startAll();
            cluster.assertConverged();
        }
    }

    @Test
    void restartsUnderANewIdWhileOneOfFiveIsDead(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 5)) {
            cluster.startAll();
            cluster.writeValues(100, 8);
            cluster.killNode("log4");
            for (String name : List.of("log0", "log1")) {
                MemberId oldId = cluster.getMemberId(name);
                cluster.killNode(name);
                cluster.writeValues(100, 8);
                Node restarted = cluster.startNode(name);
                await().until(restarted.log()::isRecovered);
                assertThat(cluster.getMemberId(name)).isNotEqualTo(oldId);
                assertThat(restarted.state().clearCount).isZero();
            }
            cluster.killNode("log2");
            cluster.assertConverged();
            cluster.startAll();
            cluster.assertConverged();
        }
    }

    @Test
    void votesForMembersThatHaveJoinedInItsAbsence(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 5)) {
            cluster.hasAckMarkers = true;
            cluster.startAll();
            cluster.assertConverged();
            cluster.killNode("log0");
            for (String rebooted : List.of("log1", "log2")) {
                cluster.killNode(rebooted);
                cluster.wipeDisk(rebooted + "-ack-marker");
                cluster.startNode(rebooted);
                cluster.assertConverged();
            }
            cluster.killAll();
            for (String name : List.of("log0", "log1", "log2")) {
                cluster.startNode(name);
            }
            cluster.assertConverged();
        }
    }

    @Test
    void excludesADiskOfTheHistoryThatTheOperatorHasAbandoned(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            cluster.assertConverged();
            String survivor = cluster.awaitLeader().name();
            List<String> lostNodes = cluster.getTopology().listLogNodes().stream()
                    .filter(name -> !name.equals(survivor))
                    .toList();
            String returning = lostNodes.getFirst();
            long sharedTerm = cluster.getStatus(survivor).term();
            cluster.killNode(survivor);
            ListStateMachine abandonedState = cluster.getNode(returning).state();
            await().until(() -> {
                abandonedState.requestFlush();
                return abandonedState.getDurablePosition().term() > sharedTerm;
            });
            cluster.killAll();
            cluster.copyDisk(returning, "abandoned");
            for (String name : lostNodes) {
                cluster.copyDisk(survivor, name);
            }
            cluster.startAll();
            cluster.writeValues(10, 8);

            cluster.killNode(returning);
            cluster.copyDisk("abandoned", returning);
            Node excluded = cluster.startNode(returning);
            assertRemainsTrue(() -> !excluded.log().isRecovered());
            await().until(() -> cluster.getStatus(returning).activity() == Activity.INACTIVE);
            assertThat(excluded.state().listValues()).isEqualTo(abandonedState.listValues());
            cluster.killNode(returning);
            cluster.assertConverged();
        }
    }

    /** No node can know of the rollback, and the abandoned history has had more elections than the new one. */
    @Test
    void excludesANewerDiskAfterEveryDiskWasRolledBack(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            List<String> names = cluster.getTopology().listLogNodes();
            cluster.startAll();
            cluster.killAll();
            for (String name : names) {
                cluster.copyDisk(name, name + "-backup");
            }
            cluster.startAll();
            cluster.killAll();
            cluster.startAll();
            long abandonedTerm = cluster.getStatus("log0").term();
            cluster.killAll();
            cluster.copyDisk("log0", "abandoned");
            for (String name : names) {
                cluster.copyDisk(name + "-backup", name);
            }

            cluster.startAll();
            cluster.writeValues(10, 8);
            assertThat(cluster.getStatus("log0").term()).isGreaterThan(abandonedTerm);
            cluster.killAll();
            cluster.copyDisk("abandoned", "log0");
            for (String name : names) {
                cluster.startNode(name);
            }

            cluster.writeValues(10, 8);
            cluster.killNode("log0");
            cluster.assertConverged();
        }
    }

    @Test
    void electsNoLeaderOnADiskFromBeforeTheLastRebootUnlessForced(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.hasAckMarkers = true;
            cluster.startAll();
            cluster.killAll();
            List<String> names = cluster.getTopology().listLogNodes();
            for (String name : names) {
                cluster.copyDisk(name, name + "-backup");
                cluster.wipeDisk(name + "-ack-marker");
            }
            cluster.startAll();
            cluster.killAll();
            for (String name : names) {
                cluster.copyDisk(name + "-backup", name);
                cluster.startNode(name);
            }
            await().until(() ->
                    names.stream().allMatch(name -> cluster.getStatus(name).activity() != Activity.INACTIVE));
            assertRemainsTrue(() -> cluster.findLeader().isEmpty());
            cluster.killAll();
            cluster.settings.put(RecoveryOverride.FORCE_RECOVERY.key(), "true");
            cluster.startAll();
            cluster.assertConverged();
        }
    }
}
