package dev.tidemark.home.consensus.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.home.consensus.LogIndexes;
import dev.tidemark.home.consensus.ResourceDelays;
import org.junit.jupiter.api.Test;

class DelayTrackerTest {
    private static final long INTERVAL_NANOS = DelayTracker.SAMPLE_INTERVAL.toNanos();

    private final DelayTracker tracker = new DelayTracker();

    @Test
    void measuresTheBacklogOfStagesThatMakeProgress() {
        ResourceDelays delays = ResourceDelays.NONE;
        for (long index = 0; index < 200; index++) {
            delays = tracker.recordSample(
                    new LogIndexes(index, index - 41, index - 41, index - 52), 0, 0, 7_000, index * INTERVAL_NANOS);
        }
        assertThat(delays)
                .isEqualTo(new ResourceDelays(40 * INTERVAL_NANOS / 1_000, 10 * INTERVAL_NANOS / 1_000, 0, 7));
    }

    /** Under a CPU quota, most samples are punctual, but most of the time passes before the others. */
    @Test
    void weightsASampleByItsDuration() {
        ResourceDelays delays = ResourceDelays.NONE;
        for (int i = 0; i < 30; i++) {
            delays = tracker.recordSample(LogIndexes.NONE, 0, i % 3 == 0 ? 60_000_000 : 0, 0, i * INTERVAL_NANOS);
        }
        assertThat(delays.cpuMicros()).isEqualTo(60_000);
    }

    @Test
    void countsLastingSlowReadsAsADiskDelay() {
        ResourceDelays delays = tracker.recordSample(LogIndexes.NONE, 30_000_000, 0, 0, 0);
        assertThat(delays.diskMicros()).isZero();

        for (int i = 1; i < 20; i++) {
            delays = tracker.recordSample(LogIndexes.NONE, 30_000_000, 0, 0, i * INTERVAL_NANOS);
        }
        assertThat(delays.diskMicros()).isEqualTo(300_000);
    }
}
