package dev.tidemark.home.consensus.member;

import static dev.tidemark.home.consensus.member.LogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.MemberStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogCatchUpTest {
    private static final int ENTRY_BYTES = 50_000;
    private static final int BATCH_ENTRY_COUNT = 500;
    private static final int BATCH_COUNT = 3;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsABacklogOnceOverASlowLink(boolean killsLeader, @TempDir Path directory) throws IOException {
        try (LogCluster cluster = new LogCluster(directory, 3)) {
            cluster.startAll();
            String leader = cluster.awaitLeader().name();
            String follower = cluster.listFollowers().getFirst();
            cluster.killNode(follower);
            for (int i = 0; i < BATCH_COUNT; i++) {
                cluster.writeValues(BATCH_ENTRY_COUNT, ENTRY_BYTES);
            }
            cluster.getProxy(follower).limitRate(25_000_000);

            cluster.startNode(follower);
            await().until(() -> cluster.getStatus(follower).activity() != MemberStatus.Activity.INACTIVE);
            if (killsLeader) {
                cluster.killNode(leader);
            }
            cluster.assertConverged();

            // An election during the writes makes the cluster repeat a batch.
            long backlogBytes = (long) ENTRY_BYTES
                    * cluster.getNode(follower).state().listValues().size();
            assertThat(cluster.getProxy(follower).getByteCount()).isLessThan(backlogBytes * 5 / 4);
        }
    }
}
