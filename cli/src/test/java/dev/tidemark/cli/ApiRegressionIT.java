package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;

import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;

/** Runs the cases of the fixed bugs that need no fault, all on one cluster. Each case names its bug in journal/bugs. */
class ApiRegressionIT {
    private static TestCluster cluster;
    private static RestTarget admin;

    @BeforeAll
    static void startCluster() throws IOException {
        // No case depends on failure detection, which these settings make tolerant of a loaded machine.
        cluster = TestCluster.start(
                "api-regression",
                LocalClusterSpec.builder()
                        .regionCount(1)
                        .enableSecurity()
                        .javaOptions(
                                "-Dio.netty.leakDetection.level=simple", "-Dio.netty.leakDetection.samplingInterval=1")
                        .setting("timer_scale", "5")
                        .setting("raft.election_timeout", "2s"));
        admin = cluster.getTarget(HOME);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Nested
    class Searches extends SearchCases {
        Searches() {
            super(admin);
        }
    }

    @Nested
    class FlushedSegments extends FlushedSegmentCases {
        FlushedSegments() {
            super(admin);
        }
    }

    @Nested
    class Writes extends WriteCases {
        Writes() {
            super(admin);
        }
    }

    @Nested
    class HiddenFields extends HiddenFieldCases {
        HiddenFields() {
            super(admin, cluster.openTargetWithRole("write"), cluster.openTargetWithRole("read"));
        }
    }
}
