package dev.tidemark.home.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LowPriorityLimitTest {
    private static final int STEPS_PER_SECOND = 100;
    private static final double NORMAL_RATE = 10_000;
    private static final double OFFERED_LOW_RATE = 25_000;

    /** The region applies every rate, but has a queue for 0.3 s of every 2 s. */
    @Test
    void reachesTheOfferedRateDespiteBriefQueues() {
        LowPriorityLimit limit = new LowPriorityLimit(2_000);
        for (int step = 0; step < 20 * STEPS_PER_SECOND; step++) {
            double lowRate = Math.min(OFFERED_LOW_RATE, limit.getRate());
            limit.recordLowCost(lowRate / STEPS_PER_SECOND);
            limit.recordNormalCost(NORMAL_RATE / STEPS_PER_SECOND);
            limit.recordContention();
            var queue = new RegionQueues.RecordQueue(step % 200 < 30 ? 0.1 : 0, NORMAL_RATE + lowRate);
            limit.updateRate((double) step / STEPS_PER_SECOND, Double.POSITIVE_INFINITY, queue, false);
        }

        assertThat(limit.getRate()).isGreaterThan(OFFERED_LOW_RATE);
    }
}
