package dev.tidemark.rig.bench;

import dev.tidemark.channel.readpoint.TickTimeline.Stage;
import dev.tidemark.rig.bench.LagProbe.TickEvent;
import dev.tidemark.rig.workload.OpenLoop;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Polls one region for the times at which its ticks passed each stage. */
final class TickSampler {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final RestRequest REQUEST =
            RestRequest.create("GET", "/_metrics/ticks").withTimeout(INTERVAL);

    private record Key(Stage stage, long seqNo) {}

    private final RestTarget target;
    private final RunClock clock;
    private final Map<Key, Long> earliestTimes = new HashMap<>();
    private final Thread thread;

    TickSampler(RestTarget target, RunClock clock) {
        this.target = target;
        this.clock = clock;
        thread = Thread.ofPlatform()
                .daemon()
                .name("tick-sampler")
                .unstarted(() -> OpenLoop.createPeriodic(clock.startNanos(), INTERVAL)
                        .run(Duration.ofDays(7), () -> REQUEST, (_, _) -> takeSample()));
    }

    void start() {
        thread.start();
    }

    void cancel() {
        thread.interrupt();
    }

    List<TickEvent> finishSampling() throws InterruptedException {
        cancel();
        thread.join();
        takeSample();
        return earliestTimes.entrySet().stream()
                .map(entry ->
                        new TickEvent(entry.getKey().stage(), entry.getKey().seqNo(), entry.getValue()))
                .toList();
    }

    /** Each event is in several responses. Their transit makes it look later, so the earliest time is the best. */
    private void takeSample() {
        try {
            RestResponse response = target.execute(REQUEST);
            long receivedTime = clock.toRunTime(response.receivedNanos());
            for (JsonNode event : response.requireJson().path("events")) {
                Stage stage = Stage.valueOf(event.path("stage").asString("").toUpperCase(Locale.ROOT));
                earliestTimes.merge(
                        new Key(stage, event.path("seq_no").asLong(0)),
                        receivedTime - event.path("age_us").asLong(0) * 1_000,
                        Math::min);
            }
        } catch (IOException e) {
            // The next response repeats the events, and the probes report a region that fails.
        }
    }
}
