package dev.tidemark.home.consensus.member;

import static dev.tidemark.home.consensus.member.LogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.settings.ConsensusSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogElectionTest {
    /** The short timeout of {@code log0} stands for a node that is nearer to the others than {@code log2}. */
    @Test
    void electsTheOnlyPossibleWinnerDespiteThePreVotesOfANodeWithoutAMajority(@TempDir Path directory)
            throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 5)) {
            cluster.settings.put(ConsensusSettings.ELECTION_TIMEOUT.key(), "300ms");
            cluster.startNode("log0");
            cluster.settings.put(ConsensusSettings.ELECTION_TIMEOUT.key(), "1s");
            List<String> outdatedNodes = List.of("log3", "log4");
            for (String node : List.of("log1", "log2", "log3", "log4")) {
                cluster.startNode(node);
            }
            assertThat(cluster.bootstrapGroup("log0", true)).isEqualTo(200);
            cluster.startAll();
            outdatedNodes.forEach(cluster::isolateNode);
            cluster.writeValues(10, 8);
            cluster.isolateNode("log2");
            cluster.killNode("log1");
            await().until(() -> cluster.findLeader().isEmpty());

            outdatedNodes.forEach(node -> cluster.cutLink("log0", node));
            cluster.reconnectNode("log2");
            outdatedNodes.forEach(cluster::reconnectNode);

            assertThat(cluster.awaitLeader().name()).isEqualTo("log2");
            cluster.writeValues(10, 8);
        }
    }
}
