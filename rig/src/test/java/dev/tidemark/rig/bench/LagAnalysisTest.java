package dev.tidemark.rig.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidemark.channel.readpoint.TickTimeline.Stage;
import dev.tidemark.rig.bench.LagProbe.Observation;
import dev.tidemark.rig.bench.LagProbe.TickEvent;
import dev.tidemark.rig.bench.Measurements.Window;
import dev.tidemark.rig.bench.ProcessGroup.ClockSample;
import dev.tidemark.rig.workload.Partition;
import dev.tidemark.rig.workload.Write;
import dev.tidemark.tools.client.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class LagAnalysisTest {
    private static final long MILLISECOND = 1_000_000;
    private static final Duration DURATION = Duration.ofSeconds(60);

    private final RunClock clock = new RunClock(0, Duration.ZERO, DURATION, new ClockSample(0, 7, 0));
    private final Recorder recorder = new Recorder(clock, new Measurements(), new Checks(), false);
    private final WriteHistory history =
            new WriteHistory(PartitionState.createLoaded(1, 100, Partition.ALL), 1, DURATION, true, false);

    @Test
    void countsStallBeforeTheAcknowledgementAsLag() {
        addWrite(Write.Kind.EDIT, 10, 1_000, 4_400);
        analyzeRegion(null, createObservation(4_450, 9), createObservation(4_500, 12), createObservation(4_600, 12));
        assertThat(recorder.measurements().sumSeries("lag/eu", new Window(1, 2)).getMaxValue())
                .isCloseTo(3_500_000, withinPercentage(1));
        assertThat(recorder.checks().getViolationCount()).isEqualTo(1);
    }

    @Test
    void exemptsWritesOnlyUntilTheRegionHasCaughtUp() {
        addWrite(Write.Kind.EDIT, 1, 11_000, 11_010);
        addWrite(Write.Kind.EDIT, 2, 19_000, 19_010);
        addWrite(Write.Kind.EDIT, 3, 30_000, 30_010);
        OptionalLong catchUpNanos = analyzeRegion(
                new LagAnalysis.Outage("eu", 10_000 * MILLISECOND, 20_000 * MILLISECOND),
                createObservation(21_000, 1),
                createObservation(25_000, 2),
                createObservation(34_000, 3));
        assertThat(catchUpNanos).hasValue(5_000 * MILLISECOND);
        assertThat(recorder.measurements()
                        .sumSeries("outage-lag/eu", new Window(0, 60))
                        .getTotalCount())
                .isEqualTo(2);
        assertThat(recorder.checks().getViolationCount()).isEqualTo(1);
    }

    @Test
    void ordersConcurrentWritesBySeqNo() {
        addWrite(Write.Kind.PRICE_CHANGE, 30, 0, 50);
        addWrite(Write.Kind.EDIT, 20, 1, 40);
        addWrite(Write.Kind.DELETE, 40, 2, 60);
        assertThat(List.of(19L, 20L, 39L, 40L).stream()
                        .map(watermark -> history.getExpectation(0, watermark).saved()))
                .containsExactly(
                        new ListingState(0, 0, 1),
                        new ListingState(2, 2, 20),
                        new ListingState(2, 1, 30),
                        ListingState.ABSENT);
    }

    @Test
    void dividesLagIntoStagesThatAddUp() {
        addWrite(Write.Kind.EDIT, 10, 1_000, 1_020);
        LagProbe.Log home = new LagProbe.Log(
                "home", 0, List.of(), List.of(createEvent(Stage.SYNCED, 9, 990), createEvent(Stage.SYNCED, 12, 1_070)));
        // The relays skipped tick 12, and learnt of the read point after the probe had.
        List<TickEvent> events = List.of(
                createEvent(Stage.SYNCED, 12, 1_170),
                createEvent(Stage.OPENED, 15, 1_200),
                createEvent(Stage.PUBLISHED, 15, 1_300));
        LagStages.recordStages(
                history,
                1,
                home,
                new LagProbe.Log("eu", 0, List.of(createObservation(1_210, 15)), events),
                recorder.measurements());
        assertThat(LagStages.NAMES.stream()
                        .map(stage -> Math.round(recorder.measurements()
                                        .sumSeries(Series.LAG_STAGE + "eu/" + stage, new Window(1, 2))
                                        .getMean()
                                / 1e4)))
                .containsExactly(2L, 5L, 10L, 3L, 1L, 0L);
    }

    @Test
    void findsTheLongestTimeWithoutAnAcknowledgement() {
        addWrite(Write.Kind.EDIT, 1, 1_000, 1_100);
        addWrite(Write.Kind.EDIT, 2, 1_200, 2_601);
        assertThat(history.findMaxGapMillis(Duration.ofSeconds(1), Duration.ofSeconds(3)))
                .isEqualTo(1_500);
    }

    @Test
    void interpolatesClockDrift() {
        assertThat(clock.getDriftNanos(500, new ClockSample(1_000, 107, 0))).isEqualTo(50);
    }

    private void addWrite(Write.Kind kind, long seqNo, long scheduledMillis, long acknowledgedMillis) {
        Write write = new Write(kind, 0, history.getWriteCount() + 1);
        history.addWrite(write, scheduledMillis * MILLISECOND);
        history.completeWrite(write, new WriteResult(200, seqNo, seqNo, ""), acknowledgedMillis * MILLISECOND);
    }

    private static TickEvent createEvent(Stage stage, long seqNo, long millis) {
        return new TickEvent(stage, seqNo, millis * MILLISECOND);
    }

    private static Observation createObservation(long millis, long watermark) {
        return new Observation(millis * MILLISECOND, millis * MILLISECOND, watermark, RegionMonitor.UNKNOWN);
    }

    private OptionalLong analyzeRegion(LagAnalysis.Outage outage, Observation... observations) {
        return new LagAnalysis(history, recorder, Duration.ofSeconds(3))
                .analyzeRegion(new LagProbe.Log("eu", 0, List.of(observations), List.of()), outage);
    }
}
