package dev.tidemark.index.runtime;

import dev.tidemark.core.resources.CurrentTask;

/** Yields the CPU in a loop whose steps are too short to read the clock in each. Not thread-safe. */
public final class YieldCounter {
    private static final int STEPS_PER_YIELD = 512;

    private int stepCount;

    public void countStep() {
        countSteps(1);
    }

    public void countSteps(int count) {
        stepCount += count;
        if (stepCount >= STEPS_PER_YIELD) {
            stepCount = 0;
            CurrentTask.yieldCpu();
        }
    }
}
