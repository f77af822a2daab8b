package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.ratis.MemberGuard.LeaderCommit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitLagTrackerTest {
    private final CommitLagTracker tracker = new CommitLagTracker(() -> Duration.ofMillis(400));

    @Test
    void followerThatStaysJustBehindIsCurrent() {
        assertThat(pollCurrent(0, 0, 0)).isTrue();
        for (long millis = 50; millis < 10_000; millis += 50) {
            assertThat(pollCurrent(millis, millis - 100, millis))
                    .as("at %d ms", millis)
                    .isTrue();
        }
    }

    @Test
    void followerIsCurrentOnlyNearTheEndOfItsCatchUp() {
        // It starts 10,000 entries behind, and applies three entries for each that the leader commits.
        for (long millis = 0; millis < 4_000; millis += 50) {
            assertThat(pollCurrent(10_000 + millis, 3 * millis, millis))
                    .as("at %d ms", millis)
                    .isFalse();
        }
        assertThat(pollCurrent(15_000, 15_000, 5_000)).isTrue();
    }

    @Test
    void followerWithoutHeartbeatsStopsBeingCurrent() {
        LeaderCommit last = new LeaderCommit(7, 0);

        assertThat(tracker.pollCurrent(last, 7, Duration.ofSeconds(1).toNanos()))
                .isTrue();
        assertThat(tracker.pollCurrent(last, 7, Duration.ofSeconds(2).toNanos()))
                .isFalse();
    }

    private boolean pollCurrent(long commitIndex, long appliedIndex, long nowMillis) {
        long nowNanos = Duration.ofMillis(nowMillis).toNanos();
        return tracker.pollCurrent(new LeaderCommit(commitIndex, nowNanos), appliedIndex, nowNanos);
    }
}
