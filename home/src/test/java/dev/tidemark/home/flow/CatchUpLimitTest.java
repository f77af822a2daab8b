package dev.tidemark.home.flow;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region is current, the second copies on one node are slow, and those on another have stalled for good. */
class CatchUpLimitTest {
    private static final double OFFERED_RATE = 1000;
    private static final int STEPS_PER_SECOND = 5;

    /** Long enough for a copy at 95% of the write rate to exceed every bound if nothing limits the writes. */
    private static final int STEP_COUNT = 3600 * STEPS_PER_SECOND;

    private record Outcome(double maxBacklogAge, double finalBacklogAge, double meanWriteRate) {}

    @ParameterizedTest
    @ValueSource(doubles = {450, 550, 700, 950})
    void boundsTheBacklogOfASlowerCopy(double copyRate) {
        Outcome outcome = simulateLoad(copyRate, 0);
        assertThat(outcome.maxBacklogAge()).isLessThan(3);
        assertThat(outcome.meanWriteRate()).isGreaterThan(0.95 * copyRate);
    }

    @ParameterizedTest
    @ValueSource(doubles = {120, 200, 300})
    void boundsTheBacklogOfACopyThatIsLittleFasterThanTheMinimumRate(double copyRate) {
        Outcome outcome = simulateLoad(copyRate, 0);
        assertThat(outcome.maxBacklogAge()).isLessThan(15);
        assertThat(outcome.finalBacklogAge()).isLessThan(3);
        assertThat(outcome.meanWriteRate()).isGreaterThan(0.95 * copyRate);
    }

    @ParameterizedTest
    @ValueSource(doubles = {550, 700, 950})
    void endsTheBacklogOfASlowerCopyAfterAPause(double copyRate) {
        Outcome outcome = simulateLoad(copyRate, 10);
        assertThat(outcome.maxBacklogAge()).isLessThan(25);
        assertThat(outcome.finalBacklogAge()).isLessThan(3);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 50, 100})
    void ignoresAPausedOrVerySlowCopy(double copyRate) {
        assertThat(simulateLoad(copyRate, 0).meanWriteRate()).isEqualTo(OFFERED_RATE);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 60})
    void ignoresACopyThatCatchesUpAfterAPause(int pauseSeconds) {
        assertThat(simulateLoad(1500, pauseSeconds).meanWriteRate()).isEqualTo(OFFERED_RATE);
    }

    @ParameterizedTest
    @ValueSource(doubles = {150, 450})
    void doesNotHoldBackMostWritesForACopyThatIsMinutesBehind(double copyRate) {
        assertThat(simulateLoad(copyRate, 120).meanWriteRate()).isEqualTo(OFFERED_RATE);
    }

    /** The timeline starts after a jump of positions, and counts each earlier position as one write. */
    @Test
    void doesNotTakeAJumpOfPositionsForCapacity() {
        Simulation simulation = new Simulation(1);
        CommitTimeline timeline = new CommitTimeline(0);
        RoleContext context = startLogRole(simulation);
        long jumpSeqNo = 1L << 50;
        timeline.restartAfter(context.loop().getNanoTime(), jumpSeqNo + 2_000);
        FlowControl flowControl =
                new FlowControl(context.loop(), timeline, context.settings(), Duration.ofMillis(1_500));
        for (int step = -10; step < 50; step++) {
            long seqNo = step < 0 ? 2_200 + 200L * step : jumpSeqNo + Math.min(2_000, 200L * step);
            simulation.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
            flowControl.updateRegion("eu", seqNo, seqNo, Map.of());
        }

        assertThat(flowControl.getRateLimit()).isLessThan(4 * 200 * STEPS_PER_SECOND);
    }

    private static RoleContext startLogRole(Simulation simulation) {
        return new SimulatedNetwork(simulation, TOPOLOGY)
                .startRole("us-1", Role.LOG, new Settings(Map.of("write.min_rate", "100")));
    }

    /** The copy keeps up for 20 s. At step 0 it pauses for {@code pauseSeconds}, and then applies {@code copyRate}. */
    private static Outcome simulateLoad(double copyRate, int pauseSeconds) {
        Simulation simulation = new Simulation(1);
        RoleContext context = startLogRole(simulation);
        CommitTimeline timeline = new CommitTimeline(context.loop().getNanoTime());
        FlowControl flowControl =
                new FlowControl(context.loop(), timeline, context.settings(), Duration.ofMillis(1_500));
        long seqNo = 0;
        long copySeqNo = 0;
        long savedCount = 0;
        double backlogAge = 0;
        double maxBacklogAge = 0;
        for (int step = -20 * STEPS_PER_SECOND; step < STEP_COUNT; step++) {
            long writeCount = Math.round(Math.min(OFFERED_RATE, flowControl.getRateLimit()) / STEPS_PER_SECOND);
            seqNo += writeCount;
            timeline.addBatch(context.loop().getNanoTime(), seqNo, writeCount);
            simulation.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
            if (step < 0) {
                copySeqNo = seqNo;
            } else {
                double drainRate = step < pauseSeconds * STEPS_PER_SECOND ? 0 : copyRate;
                copySeqNo = Math.min(seqNo, copySeqNo + Math.round(drainRate / STEPS_PER_SECOND));
                savedCount += writeCount;
            }
            backlogAge = timeline.getBacklogAgeNanos(copySeqNo, context.loop().getNanoTime()) / 1e9;
            maxBacklogAge = Math.max(maxBacklogAge, backlogAge);
            flowControl.updateRegion("eu", seqNo, seqNo, Map.of("eu-2", copySeqNo, "eu-3", 1L));
        }
        return new Outcome(maxBacklogAge, backlogAge, (double) savedCount * STEPS_PER_SECOND / STEP_COUNT);
    }
}
