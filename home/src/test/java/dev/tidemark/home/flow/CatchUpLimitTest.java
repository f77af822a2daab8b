package dev.tidemark.home.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpLimitTest {
    private static final double OFFERED_RATE = 1000;
    private static final int STEPS_PER_SECOND = 5;

    /** Long enough for a copy at 95% of the write rate to exceed every bound if nothing limits the writes. */
    private static final int STEP_COUNT = 3600 * STEPS_PER_SECOND;

    private record Outcome(double maxBacklogAge, double meanWriteRate) {}

    @ParameterizedTest
    @CsvSource({"550, 115", "700, 90", "950, 70"})
    void boundsTheBacklogOfASlowerCopy(double copyRate, double maxBacklogAge) {
        Outcome outcome = simulateLoad(copyRate, 0);
        assertThat(outcome.maxBacklogAge()).isLessThan(maxBacklogAge);
        assertThat(outcome.meanWriteRate()).isGreaterThan(0.95 * copyRate);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 100, 450})
    void ignoresAPausedOrVerySlowCopy(double copyRate) {
        assertThat(simulateLoad(copyRate, 0).meanWriteRate()).isEqualTo(OFFERED_RATE);
    }

    @Test
    void ignoresACopyThatCatchesUpAfterAPause() {
        assertThat(simulateLoad(1500, 60).meanWriteRate()).isEqualTo(OFFERED_RATE);
    }

    private static Outcome simulateLoad(double copyRate, int pauseSeconds) {
        CatchUpLimit limit = CatchUpLimit.createForSecondCopy(OFFERED_RATE / 10);
        double[] totalCosts = new double[STEP_COUNT + 1];
        double drainedCost = 0;
        double maxBacklogAge = 0;
        int drainedStep = 0;
        for (int step = 1; step <= STEP_COUNT; step++) {
            double time = (double) step / STEPS_PER_SECOND;
            totalCosts[step] = totalCosts[step - 1] + Math.min(OFFERED_RATE, limit.getLimit()) / STEPS_PER_SECOND;
            double drainRate = time > pauseSeconds ? copyRate : 0;
            drainedCost = Math.min(totalCosts[step], drainedCost + drainRate / STEPS_PER_SECOND);
            while (drainedStep < step && totalCosts[drainedStep + 1] <= drainedCost) {
                drainedStep++;
            }
            double backlogAge = (double) (step - drainedStep) / STEPS_PER_SECOND;
            maxBacklogAge = Math.max(maxBacklogAge, backlogAge);
            limit.updateProgress(
                    new RegionRateLimit.Progress(time, drainedCost, totalCosts[step] - drainedCost, backlogAge, 0));
        }
        return new Outcome(maxBacklogAge, totalCosts[STEP_COUNT] * STEPS_PER_SECOND / STEP_COUNT);
    }
}
