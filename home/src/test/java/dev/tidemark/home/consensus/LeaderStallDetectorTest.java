package dev.tidemark.home.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.LeaderStallDetector.Progress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class LeaderStallDetectorTest {
    private final LeaderStallDetector detector = new LeaderStallDetector(Duration.ofMillis(400));
    private long nowNanos;

    @Test
    void reportsAHungDiskAndWaitsLongerInTheNextTerm() {
        assertThat(pollUntilStall(_ -> new Progress(1, 5, 5, List.of(9L, 8L), 3)))
                .contains("its disk has completed no sync for 1600 ms");
        assertThat(pollUntilStall(_ -> new Progress(3, 5, 5, List.of(9L, 8L), 3)))
                .contains("its disk has completed no sync for 3200 ms");
    }

    @Test
    void reportsAHungDiskLaterIfANeededFollowerLags() {
        assertThat(pollUntilStall(_ -> new Progress(1, 5, 5, List.of(9L, 1L), 3)))
                .contains("it has completed no append for 4800 ms");
    }

    @Test
    void reportsEntriesThatReachNoFollower() {
        assertThat(pollUntilStall(poll -> new Progress(1, 6 + poll, 5, List.of(5L, 5L), 3)))
                .contains("it has completed no append for 4800 ms");
    }

    @Test
    void ignoresAnIdleLeaderAndACatchUp() {
        assertThat(pollUntilStall(_ -> new Progress(1, 5, 5, List.of(5L, 5L), 3)))
                .isEmpty();
        assertThat(pollUntilStall(poll -> new Progress(1, 9001, 9000, List.of(poll, 0L), 3)))
                .isEmpty();
    }

    @Test
    void keepsALeaderWithoutWhichNoMajorityRemains() {
        assertThat(pollUntilStall(_ -> new Progress(1, 5, 4, List.of(9L, 9L), 5)))
                .isEmpty();
    }

    @Test
    void ignoresAPauseOfTheProcess() {
        Progress progress = new Progress(1, 5, 5, List.of(9L, 8L), 3);
        assertThat(detector.pollStall(progress, 0)).isEmpty();
        assertThat(detector.pollStall(progress, Duration.ofMinutes(1).toNanos()))
                .isEmpty();
    }

    private Optional<String> pollUntilStall(LongFunction<Progress> progressByPoll) {
        Optional<String> stall = Optional.empty();
        for (long poll = 0; poll < 1000 && stall.isEmpty(); poll++) {
            nowNanos += Duration.ofMillis(50).toNanos();
            stall = detector.pollStall(progressByPoll.apply(poll), nowNanos);
        }
        return stall;
    }
}
