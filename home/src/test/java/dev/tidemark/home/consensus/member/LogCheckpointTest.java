package dev.tidemark.home.consensus.member;

import static dev.tidemark.home.consensus.member.LogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.settings.ConsensusSettings;
import dev.tidemark.home.consensus.MemberId;
import dev.tidemark.home.consensus.member.LogCluster.Node;
import java.io.IOException;
import java.nio.file.Path;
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

    private static Node isolateFollowerBeyondRetention(LogCluster cluster) throws IOException {
        cluster.settings.put(ConsensusSettings.RETENTION_BYTES.key(), "32kb");
        cluster.settings.put(ConsensusSettings.MAX_RETENTION_BYTES.key(), "32kb");
        cluster.startAll();
        cluster.assertConverged();
        String lagging = cluster.listFollowers().getFirst();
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
