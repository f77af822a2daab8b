package dev.tidemark.home.consensus.member;

import static dev.tidemark.home.consensus.member.LogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.settings.ConsensusSettings;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.member.LogCluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Log purge, and the copy of a checkpoint to a node that needs purged entries. */
@Execution(ExecutionMode.CONCURRENT)
class LogCheckpointTest {
    @Test
    void copiesACheckpointToALaggingAndToAWipedNode(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.settings.put(ConsensusSettings.RETENTION_BYTES.key(), "128kb");
            cluster.settings.put(ConsensusSettings.MAX_RETENTION_BYTES.key(), "256kb");
            cluster.startAll();
            cluster.assertConverged();
            String lagging = cluster.listFollowers().get(0);
            String other = cluster.listFollowers().get(1);
            cluster.killNode(lagging);
            cluster.writeValues(1000, 1000);
            for (Node node : cluster.listNodes()) {
                await().ignoreExceptions()
                        .until(() -> cluster.listLogFiles(node.name(), "log_.*").size() <= 12);
            }

            cluster.startAll();
            cluster.assertConverged();
            assertThat(cluster.getNode(lagging).state().installCount).isOne();

            cluster.killNode(other);
            cluster.wipeDisk(other);
            cluster.startAll();
            cluster.assertConverged();
            assertThat(cluster.getNode(other).state().installCount).isOne();
            for (Node node : cluster.listNodes()) {
                await().ignoreExceptions()
                        .until(() -> cluster.listLogFiles(node.name(), "large").isEmpty());
            }

            cluster.killAll();
            cluster.startAll();
            cluster.assertConverged();
        }
    }

    @Test
    void copiesFromAFollowerIfTheCheckpointOfTheLeaderIsCorrupt(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            Node lagging = isolateFollowerBeyondRetention(cluster);
            cluster.awaitLeader().state().corruptsCheckpoints = true;
            cluster.healPartition();
            cluster.assertConverged();
            assertThat(lagging.state().installCount).isPositive();
            assertThat(lagging.state().violations).isEmpty();
        }
    }

    @Test
    void deletesAnObsoleteStateThatLeavesNoRoomForTheCheckpoint(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            Node lagging = isolateFollowerBeyondRetention(cluster);
            MemberId id = cluster.getMemberId(lagging.name());
            lagging.state().storedBytes = Long.MAX_VALUE / 2;
            cluster.healPartition();
            cluster.assertConverged();
            assertThat(lagging.state().clearCount).isOne();
            assertThat(cluster.getMemberId(lagging.name())).isEqualTo(id);
        }
    }

    @Test
    void copiesOneCheckpointFromAnotherRegionAlthoughTheCopyOutlastsTheRetention(@TempDir Path directory)
            throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3, Map.of("log2", "eu"))) {
            Node lagging = isolateBeyondRetention(cluster, () -> "log2");
            lagging.state().beforeVerification = () -> {
                lagging.state().beforeVerification = () -> {};
                // Each step is smaller than the retention, so the source still has it when the spool asks.
                for (int step = 0; step < 40; step++) {
                    cluster.writeValues(5, 1000);
                    LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                }
            };

            cluster.healPartition();
            await().until(lagging.log()::isRecovered);
            cluster.assertConverged();

            assertThat(lagging.state().installCount).isOne();
            assertThat(cluster.listLogFiles("log2", ".*entries")).isEmpty();
        }
    }

    @Test
    void copiesTheCheckpointOfAFollowerInItsOwnRegion(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3, Map.of("log1", "eu", "log2", "eu"))) {
            Node lagging = isolateBeyondRetention(cluster, () -> "log2");
            await().until(() -> cluster.awaitLeader().name().equals("log0")
                    && cluster.getNode("log1").log().isRecovered());

            cluster.healPartition();
            cluster.assertConverged();

            assertThat(lagging.state().installCount).isOne();
            assertThat(cluster.getNode("log0").state().checkpointCount).isZero();
        }
    }

    private static Node isolateFollowerBeyondRetention(LogCluster cluster) throws IOException {
        return isolateBeyondRetention(cluster, () -> cluster.listFollowers().getFirst());
    }

    private static Node isolateBeyondRetention(LogCluster cluster, Supplier<String> nodeSelector) throws IOException {
        cluster.settings.put(ConsensusSettings.RETENTION_BYTES.key(), "32kb");
        cluster.settings.put(ConsensusSettings.MAX_RETENTION_BYTES.key(), "32kb");
        cluster.startAll();
        cluster.assertConverged();
        String lagging = nodeSelector.get();
        cluster.killNode(lagging);
        cluster.writeValues(200, 1000);
        for (Node node : cluster.listNodes()) {
            await().ignoreExceptions()
                    .until(() -> cluster.listLogFiles(node.name(), "log_.*").size() <= 8);
        }
        cluster.isolateNode(lagging);
        return cluster.startNode(lagging);
    }
}
