package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplyTimeoutTest {
    @ParameterizedTest
    @CsvSource({"true, 20", "false, 5"})
    void growsOnlyWhileAFollowerAnswersOnNewConnectionsWithoutCatchingUp(boolean answers, int expectedSeconds) {
        ReplyTimeout timeout = new ReplyTimeout();
        for (long nowNanos = 10; nowNanos <= 30; nowNanos += 10) {
            timeout.observeFollower(7, answers ? nowNanos - 1 : 1);
            timeout.recordReset(100, nowNanos);
        }
        assertThat(timeout.getTimeout()).hasSeconds(expectedSeconds);

        timeout.observeFollower(100, 40);
        assertThat(timeout.getTimeout()).hasSeconds(5);
    }
}
