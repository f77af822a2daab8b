package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;

import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** By default, Ratis closes its server after a pause of 60 s. */
class LongPauseIT {
    private static final Duration PAUSE = Duration.ofSeconds(63);

    /** With a second log node dead, writes continue only if the paused one votes again without a restart. */
    @Test
    void keepsALeaderThatWasPausedForOverAMinuteInTheMajority() throws IOException, InterruptedException {
        try (TestCluster cluster =
                TestCluster.start("long-pause", LocalClusterSpec.builder().regionCount(1))) {
            LocalCluster processes = cluster.getProcesses();
            cluster.execute(HOME, "PUT", "/idle", "{}");
            String pausedNode = cluster.findLeader();
            processes.pauseNode(pausedNode);
            try {
                Thread.sleep(PAUSE);
                processes.killNode(cluster.findLeader());
            } finally {
                processes.resumeNode(pausedNode);
            }

            cluster.executeWithRetries(HOME, "PUT", "/idle/_doc/1", "{}");
        }
    }
}
