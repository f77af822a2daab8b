package dev.tidemark.rig.bench;

import dev.tidemark.rig.bench.Checks.Check;
import dev.tidemark.rig.bench.LagProbe.Observation;
import dev.tidemark.rig.workload.Write;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** After a run, joins this process's saved writes with a region's probe log. Regions may be analyzed concurrently. */
final class LagAnalysis {
    /** A region that was cut off between two run times. */
    record Outage(String region, long cutTime, long healTime) {}

    private final WriteHistory history;
    private final Recorder recorder;
    private final long maxLagNanos;
    /** Element i is the highest seq_no acknowledged by millisecond i of the run. */
    private final long[] acknowledgedSeqNos;

    LagAnalysis(WriteHistory history, Recorder recorder, Duration maxLag) {
        this.history = history;
        this.recorder = recorder;
        this.maxLagNanos = maxLag.toNanos();
        this.acknowledgedSeqNos = history.getAcknowledgedSeqNosByMillisecond();
    }

    /** Records every write's lag. Returns the time from the end of this region's outage until it had caught up. */
    OptionalLong analyzeRegion(LagProbe.Log log, @Nullable Outage outage) {
        checkReportedLag(log);
        if (outage == null || !outage.region().equals(log.region())) {
            recordLags(log, 0, 0);
            return OptionalLong.empty();
        }
        OptionalLong caughtUpTime = log.observations().stream()
                .filter(seen -> seen.receivedTime() >= outage.healTime()
                        && seen.watermark()
                                >= getAcknowledgedSeqNo(Math.max(outage.healTime(), seen.receivedTime() - maxLagNanos)))
                .mapToLong(Observation::receivedTime)
                .findFirst();
        // A write scheduled up to maxLag before the cut may still have been on its way, within its limit.
        recordLags(log, outage.cutTime() - maxLagNanos, caughtUpTime.orElse(Long.MAX_VALUE));
        return caughtUpTime.stream().map(time -> time - outage.healTime()).findFirst();
    }

    private long getAcknowledgedSeqNo(long runTime) {
        return runTime < 0 ? 0 : acknowledgedSeqNos[(int) Math.min(runTime / 1_000_000, acknowledgedSeqNos.length - 1)];
    }

    /** A region computes lag_ms after the request was sent, so writes acknowledged lag_ms before that are included. */
    private void checkReportedLag(LagProbe.Log log) {
        for (Observation seen : log.observations()) {
            if (seen.lagMillis() != RegionMonitor.UNKNOWN) {
                long seqNo =
                        getAcknowledgedSeqNo(seen.sentTime() - seen.lagMillis() * 1_000_000 - log.clockErrorNanos());
                recorder.checks()
                        .recordCheck(
                                Check.LAG_BOUND,
                                seen.watermark() >= seqNo,
                                () -> recorder.formatTime(seen.sentTime()) + " " + log.region() + " reported lag_ms "
                                        + seen.lagMillis() + " at watermark " + seen.watermark() + ", but seq_no "
                                        + seqNo + " was acknowledged earlier than that");
            }
        }
    }

    /** Writes scheduled from {@code exemptFromTime} to {@code exemptToTime} need only arrive at some time. */
    private void recordLags(LagProbe.Log log, long exemptFromTime, long exemptToTime) {
        FirstSeenTimes watermarkTimes = log.getWatermarkTimes();
        String lagSeries = Series.LAG + log.region();
        String deleteLagSeries = Series.DELETE_LAG + log.region();
        String acknowledgedLagSeries = Series.ACKNOWLEDGED_LAG + log.region();
        String outageLagSeries = Series.OUTAGE_LAG + log.region();
        long measuredStartTime = recorder.clock().toRunTime(Duration.ZERO);
        for (int index = 0; index < history.getWriteCount(); index++) {
            long seqNo = history.getSavedSeqNo(index);
            if (seqNo < 0) {
                continue;
            }
            long scheduledTime = history.getScheduledTime(index);
            long seenTime = watermarkTimes.findTime(seqNo);
            if (seenTime == FirstSeenTimes.NEVER) {
                recorder.checks()
                        .recordCheck(Check.MAX_LAG, false, () -> "seq_no " + seqNo + " never reached " + log.region());
                continue;
            }
            long lagNanos = seenTime - scheduledTime;
            boolean exempt = scheduledTime >= exemptFromTime && scheduledTime < exemptToTime;
            recorder.measurements().recordNanos(exempt ? outageLagSeries : lagSeries, scheduledTime, lagNanos, 1);
            if (!exempt) {
                recorder.measurements()
                        .recordNanos(
                                acknowledgedLagSeries, scheduledTime, seenTime - history.getAcknowledgedTime(index), 1);
            }
            if (!exempt && history.getKind(index) == Write.Kind.DELETE) {
                recorder.measurements().recordNanos(deleteLagSeries, scheduledTime, lagNanos, 1);
            }
            if (!exempt && scheduledTime >= measuredStartTime) {
                recorder.checks()
                        .recordCheck(
                                Check.MAX_LAG,
                                lagNanos <= maxLagNanos,
                                () -> "seq_no " + seqNo + ", scheduled " + recorder.formatTime(scheduledTime)
                                        + ", reached " + log.region() + " after " + lagNanos / 1_000_000 + " ms");
            }
        }
    }
}
