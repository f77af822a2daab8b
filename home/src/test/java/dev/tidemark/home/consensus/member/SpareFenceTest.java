package dev.tidemark.home.consensus.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.EpochCause;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Settings;
import dev.tidemark.home.consensus.MemberStatus;
import dev.tidemark.home.consensus.member.LogCluster.Node;
import dev.tidemark.transport.Lane;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a move of home there and back, the old disks list the sender of the fence. */
class SpareFenceTest {
    private static final History.Epoch FIRST_EPOCH = new History.Epoch(1, 1, EpochCause.ELECTION);

    @Test
    void fencesAGroupThatKnowsTheLeaderOnlyIfItIsTheRolledBackOne(@TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 1)) {
            cluster.startAll();
            Node node = cluster.awaitLeader();
            History own = createRollback(2, 10, 2_000);
            node.context()
                    .membership()
                    .observeHomeCatalog(
                            Catalog.create(2_001, own, cluster.getTopology(), List.of(), Settings.DEFAULTS));

            assertThat(List.of(
                            new History(List.of(FIRST_EPOCH)),
                            createRollback(3, 9, 1_000),
                            createRollback(3, 10, 3_000)))
                    .allMatch(history -> sendFence(cluster, history) == MemberStatus.Activity.LEADING);
            assertThat(sendFence(cluster, createRollback(3, 10, 1_000))).isEqualTo(MemberStatus.Activity.INACTIVE);
        }
    }

    private static History createRollback(long epochId, long firstSeqNo, long lastSkippedSeqNo) {
        return new History(List.of(FIRST_EPOCH, new History.Epoch(epochId, firstSeqNo, EpochCause.POSSIBLE_ROLLBACK)))
                .appendSkippedRange(new History.SkippedRange(firstSeqNo, lastSkippedSeqNo));
    }

    private static MemberStatus.Activity sendFence(LogCluster cluster, History history) {
        var endpoint = cluster.getNode("log0").context().endpoint();
        var fence = new SpareFence(cluster.getStatus("log0").identity(), 1, 0, history);
        endpoint.send(endpoint.getAddress(), Lane.CONTROL, fence);
        return cluster.getStatus("log0").activity();
    }
}
