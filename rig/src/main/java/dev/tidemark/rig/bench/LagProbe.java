package dev.tidemark.rig.bench;

import dev.tidemark.channel.readpoint.TickTimeline.Stage;
import dev.tidemark.rig.workload.ListingIndex;
import dev.tidemark.rig.workload.OpenLoop;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;

/** Searches one region every 10 ms, open loop, and logs the watermarks that it sees. */
final class LagProbe {
    static final Duration INTERVAL = Duration.ofMillis(10);
    private static final String QUERY = "{\"size\":1,\"_source\":false,\"track_total_hits\":false}";

    /** One response; the times are run times. */
    record Observation(long sentTime, long receivedTime, long watermark, long lagMillis) {}

    /** A tick passed {@code stage} on one of the region's relays no later than the run time {@code time}. */
    record TickEvent(Stage stage, long seqNo, long time) {}

    /** A region's observations in order of receipt, with times that are off by at most {@code clockErrorNanos}. */
    record Log(String region, long clockErrorNanos, List<Observation> observations, List<TickEvent> tickEvents) {
        FirstSeenTimes getWatermarkTimes() {
            NavigableMap<Long, Long> times = new TreeMap<>();
            observations.forEach(seen -> times.merge(seen.watermark(), seen.receivedTime(), Math::min));
            return FirstSeenTimes.create(times);
        }

        FirstSeenTimes getStageTimes(Stage stage) {
            NavigableMap<Long, Long> times = new TreeMap<>();
            tickEvents.stream()
                    .filter(event -> event.stage() == stage)
                    .forEach(event -> times.put(event.seqNo(), event.time()));
            return FirstSeenTimes.create(times);
        }

        /** Moves the log to another clock, which adds {@code errorNanos} of uncertainty. */
        Log shiftTimes(LongUnaryOperator shiftFunction, long errorNanos) {
            List<Observation> shifted = observations.stream()
                    .map(seen -> new Observation(
                            seen.sentTime() + shiftFunction.applyAsLong(seen.sentTime()),
                            seen.receivedTime() + shiftFunction.applyAsLong(seen.receivedTime()),
                            seen.watermark(),
                            seen.lagMillis()))
                    .toList();
            List<TickEvent> shiftedEvents = tickEvents.stream()
                    .map(event -> new TickEvent(
                            event.stage(), event.seqNo(), event.time() + shiftFunction.applyAsLong(event.time())))
                    .toList();
            return new Log(region, clockErrorNanos + errorNanos, shifted, shiftedEvents);
        }
    }

    private final RegionMonitor monitor;
    private final Recorder recorder;
    private final List<Observation> observations = new ArrayList<>();
    private final AtomicLong maxWatermark = new AtomicLong();
    private final PendingRequests pendingRequests = new PendingRequests();
    private final TickSampler tickSampler;
    private final Thread thread;

    /** {@code target} must have one I/O thread, so that responses are logged in order of receipt. */
    LagProbe(RegionMonitor monitor, RestTarget target, ListingIndex index, Recorder recorder, TickSampler tickSampler) {
        this.tickSampler = tickSampler;
        this.monitor = monitor;
        this.recorder = recorder;
        RestRequest request =
                RestRequest.create("POST", index.getPath("/_search"), QUERY).withTimeout(Duration.ofSeconds(10));
        thread = Thread.ofPlatform()
                .daemon()
                .name("probe-" + monitor.getRegion())
                .unstarted(() -> OpenLoop.createPeriodic(recorder.clock().startNanos(), INTERVAL)
                        .run(
                                Duration.ofDays(7),
                                () -> request,
                                (probe, scheduledNanos) -> pendingRequests.trackRequest(
                                        monitor.sendRead(target, probe, "probe", scheduledNanos, this::logRead))));
    }

    void start() {
        thread.start();
        tickSampler.start();
    }

    void cancel() {
        thread.interrupt();
        tickSampler.cancel();
    }

    private void logRead(RegionMonitor.Read read) {
        long receivedTime = recorder.clock().toRunTime(read.response().receivedNanos());
        long sentTime = recorder.clock().toRunTime(read.response().sentNanos());
        observations.add(new Observation(sentTime, receivedTime, read.watermark(), read.lagMillis()));
        maxWatermark.accumulateAndGet(read.watermark(), Math::max);
        if (read.lagMillis() != RegionMonitor.UNKNOWN) {
            recorder.measurements()
                    .recordNanos(
                            Series.REPORTED_LAG + monitor.getRegion(), receivedTime, read.lagMillis() * 1_000_000, 1);
        }
    }

    /** Keeps probing until the watermark reaches {@code seqNo} or {@code deadlineNanos} passes, then stops. */
    Log finishProbing(long seqNo, long deadlineNanos) throws IOException, InterruptedException {
        while (maxWatermark.get() < seqNo && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(INTERVAL);
        }
        cancel();
        thread.join();
        pendingRequests.awaitAll();
        return new Log(monitor.getRegion(), 0, observations, tickSampler.finishSampling());
    }
}
