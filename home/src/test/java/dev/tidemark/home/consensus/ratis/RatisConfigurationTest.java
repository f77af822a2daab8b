package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.retry.RetryPolicy;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.junit.jupiter.api.Test;

/** The Ratis defaults that are unsafe or slow, as Ratis reads them back. */
class RatisConfigurationTest {
    private final RaftProperties properties = RatisConfiguration.createProperties(
            new NodeSpec("log0", "home", List.of(Role.LOG), "127.0.0.1", 9300, 9400, 0, Map.of()),
            Settings.DEFAULTS,
            Path.of("data").toAbsolutePath());

    @Test
    void usesOnlyTheNodesAddressAndDirectory() {
        assertThat(GrpcConfigKeys.Server.host(properties)).isEqualTo("127.0.0.1");
        assertThat(RaftServerConfigKeys.storageDir(properties))
                .containsExactly(
                        Path.of("data").toAbsolutePath().toFile(),
                        Path.of("data/unused").toAbsolutePath().toFile());
    }

    @Test
    void retriesAFollowerWithoutLongBackoffOrLimit() {
        RetryPolicy policy = RetryPolicy.parse(RaftServerConfigKeys.Log.Appender.retryPolicy(properties), "policy");
        for (int attemptCount : new int[] {1, 50, 1_000_000_000}) {
            RetryPolicy.Action action = policy.handleAttemptFailure(() -> attemptCount);
            assertThat(action.shouldRetry()).isTrue();
            assertThat(action.getSleepTime().toLong(TimeUnit.MILLISECONDS)).isLessThanOrEqualTo(150);
        }
    }

    @Test
    void staysOpenAfterALongPauseAndCampaignsSoonAfterLosingItsMajority() {
        assertThat(RaftServerConfigKeys.closeThreshold(properties).toLong(TimeUnit.DAYS))
                .isGreaterThan(365);
        assertThat(RaftServerConfigKeys.LeaderElection.leaderStepDownWaitTime(properties)
                        .toLong(TimeUnit.MILLISECONDS))
                .isLessThan(1000);
    }
}
