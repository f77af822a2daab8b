package dev.tidemark.rig.bench;

import dev.tidemark.channel.readpoint.TickTimeline.Stage;
import java.util.List;

/** Divides the lag of a sample of the writes into consecutive stages, whose durations add up to the lag. */
final class LagStages {
    /** Each ends at the corresponding element of {@code endTimes} in {@link #recordStages}. */
    static final List<String> NAMES = List.of("acknowledgement", "tick", "wan", "apply", "read_point", "probe");

    private static final int SAMPLES_PER_SECOND = 2_000;

    private LagStages() {}

    static void recordStages(
            WriteHistory history,
            double writesPerSecond,
            LagProbe.Log homeLog,
            LagProbe.Log log,
            Measurements measurements) {

        FirstSeenTimes homeSynced = homeLog.getStageTimes(Stage.SYNCED);
        FirstSeenTimes synced = log.getStageTimes(Stage.SYNCED);
        FirstSeenTimes opened = log.getStageTimes(Stage.OPENED);
        FirstSeenTimes published = log.getStageTimes(Stage.PUBLISHED);
        FirstSeenTimes probed = log.getWatermarkTimes();
        List<String> series = NAMES.stream()
                .map(name -> Series.LAG_STAGE + log.region() + "/" + name)
                .toList();
        int step = (int) Math.ceil(writesPerSecond / SAMPLES_PER_SECOND);
        for (int index = 0; index < history.getWriteCount(); index += step) {
            long seqNo = history.getSavedSeqNo(index);
            long[] endTimes = {
                history.getAcknowledgedTime(index),
                homeSynced.findTime(seqNo),
                synced.findTime(seqNo),
                opened.findTime(seqNo),
                published.findTime(seqNo),
                probed.findTime(seqNo)
            };
            if (seqNo < 0
                    || synced.findTime(seqNo) == FirstSeenTimes.NEVER
                    || probed.findTime(seqNo) == FirstSeenTimes.NEVER) {
                continue;
            }
            // Each time is an upper bound, and no stage can end after the next one.
            for (int stage = endTimes.length - 2; stage >= 0; stage--) {
                endTimes[stage] = Math.min(endTimes[stage], endTimes[stage + 1]);
            }
            long scheduledTime = history.getScheduledTime(index);
            for (int stage = 0; stage < endTimes.length; stage++) {
                long startTime = stage == 0 ? scheduledTime : endTimes[stage - 1];
                measurements.recordNanos(series.get(stage), scheduledTime, endTimes[stage] - startTime, 1);
            }
        }
    }
}
