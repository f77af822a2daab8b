package dev.tidemark.home.consensus.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.TermSkip;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupBootstrapTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyNodesCreateAGroupOnlyOnRequest(boolean firstHistory, @TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startNode("log0");
            cluster.startNode("log1");
            assertThat(cluster.sendBootstrap("log0", firstHistory)).isEqualTo(503);
            cluster.startNode("log2");
            assertThat(cluster.sendBootstrap("log1", firstHistory)).isEqualTo(400);
            LogCluster.assertRemainsTrue(
                    () -> !cluster.getStatus("log0").identity().hasHistory());

            assertThat(cluster.bootstrapGroup("log0", firstHistory)).isEqualTo(200);

            assertThat(TermSkip.isSkip(
                            0, cluster.getStatus(cluster.awaitLeader().name()).term()))
                    .isEqualTo(!firstHistory);
            assertThat(cluster.bootstrapGroup("log0", firstHistory)).isEqualTo(409);
            assertThat(cluster.listNodes())
                    .allMatch(node -> node.context().membership().getVersions().isFounder());
        }
    }
}
