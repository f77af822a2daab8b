package dev.tidemark.index.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvationTimerTest {
    private static final long TIMEOUT_SECONDS = StarvationTimer.TIMEOUT.toSeconds();

    private final StarvationTimer timer = new StarvationTimer();

    @Test
    void expiresOnceTheMissingShareAddsUpToTheTimeout() {
        recordSeconds(2 * TIMEOUT_SECONDS - 1, 1, 0.5);
        assertThat(timer.hasExpired()).isFalse();
        recordSeconds(1, 1, 0.5);
        assertThat(timer.hasExpired()).isTrue();
    }

    @Test
    void neverExpiresWhileTheWorkGetsItsShareBetweenDelays() {
        recordSeconds(10 * TIMEOUT_SECONDS, 0.9, 1.2);
        assertThat(timer.hasExpired()).isFalse();
    }

    @Test
    void staysExpiredUntilSearchesAreNoLongerDelayed() {
        recordSeconds(TIMEOUT_SECONDS, 1, 0);
        recordSeconds(TIMEOUT_SECONDS, 1, 4);
        assertThat(timer.hasExpired()).isTrue();
        recordSeconds(1, 0.1, 1);
        assertThat(timer.hasExpired()).isFalse();
    }

    private void recordSeconds(long secondCount, double delayedRatio, double shareRatio) {
        for (long i = 0; i < secondCount; i++) {
            timer.recordInterval(1, delayedRatio, shareRatio);
        }
    }
}
