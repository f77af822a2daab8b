package dev.tidemark.rig.bench;

import dev.tidemark.rig.local.Endpoints;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Reads cumulative counters every second, and records their increase. A counter that restarts loses one second. */
final class ResourceSampler {
    private static final int END_SAMPLE_ATTEMPT_COUNT = 30;
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    static final String GENERATOR = "generator";

    private interface Sample {
        void take(long runTime) throws IOException, InterruptedException;
    }

    private final Recorder recorder;

    ResourceSampler(Recorder recorder) {
        this.recorder = recorder;
    }

    /** Samples this process, the processes named by flags and, in process 0, the nodes of a local cluster. */
    void runCpuSampling(BenchOptions options) throws IOException, InterruptedException {
        Map<String, Long> lastValues = new HashMap<>();

        runEverySecond(runTime -> {
            Map<Long, String> namesByPid = listServerProcesses(options);
            namesByPid.put(ProcessHandle.current().pid(), GENERATOR);
            namesByPid.forEach((pid, name) -> readCpuMicros(pid)
                    .ifPresent(
                            micros -> recordIncrease(lastValues, pid.toString(), Series.CPU + name, micros, runTime)));
        });
    }

    /** Returns the name, or else the roles, of each process by its id. */
    static Map<Long, String> listServerProcesses(BenchOptions options) {
        Map<Long, String> namesByPid = new HashMap<>();
        options.cpuProcessIds.forEach((name, pid) -> namesByPid.put(pid, name));
        if (options.processIndex == 0 && options.clusterDirectory != null) {
            for (Endpoints.Node node : Endpoints.readFile(options.clusterDirectory.resolve("endpoints.json"))
                    .nodes()
                    .values()) {
                String roles = node.roles().stream()
                        .map(role -> role.toString().toLowerCase(Locale.ROOT))
                        .sorted()
                        .collect(Collectors.joining("+"));
                namesByPid.put(node.pid(), roles);
            }
        }
        return namesByPid;
    }

    static Optional<Long> readCpuMicros(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(cpuTime -> cpuTime.toNanos() / 1000);
    }

    /** The next successful sample includes the increase that a failed one missed, so only the ends are retried. */
    void runWanSampling(RestTarget home) throws IOException, InterruptedException {
        Map<String, Long> lastValues = new HashMap<>();
        long lastRunTime =
                TimeUnit.SECONDS.toNanos(recorder.clock().getTotalDuration().toSeconds() - 1);
        runEverySecond(runTime -> {
            int attemptCount = runTime < 0 || runTime == lastRunTime ? END_SAMPLE_ATTEMPT_COUNT : 1;
            while (!sampleWanBytes(home, lastValues, runTime) && --attemptCount > 0) {
                Thread.sleep(RETRY_DELAY);
            }
        });
    }

    /** Returns false if there was no response, or none from the leader: a gateway alone knows only its own region. */
    private boolean sampleWanBytes(RestTarget home, Map<String, Long> lastValues, long runTime) {
        JsonNode replication = home.send(
                        RestRequest.create("GET", "/_replication").withTimeout(Duration.ofMillis(900)))
                .thenApply(RestResponse::parseJson)
                .exceptionally(_ -> MissingNode.getInstance())
                .join();
        for (Map.Entry<String, JsonNode> region : replication.path("regions").properties()) {
            region.getValue().path("wan_bytes").forEachEntry((lane, bytes) -> {
                String name = Series.WAN + region.getKey() + "/" + lane;
                if (bytes.isNumber()) {
                    recordIncrease(lastValues, name, name, bytes.asLong(0), runTime);
                }
            });
        }
        return !replication.isMissingNode() && !replication.path("leader").isNull();
    }

    private void recordIncrease(Map<String, Long> lastValues, String counter, String series, long value, long runTime) {
        Long lastValue = lastValues.put(counter, value);
        if (lastValue != null && value >= lastValue && runTime >= 0) {
            recorder.measurements().addCount(series, runTime, value - lastValue);
        }
    }

    /** A sample at the end of a second is filed under that second. */
    private void runEverySecond(Sample sample) throws IOException, InterruptedException {
        for (long second = 0; second <= recorder.clock().getTotalDuration().toSeconds(); second++) {
            recorder.clock().sleepUntil(TimeUnit.SECONDS.toNanos(second));
            sample.take(TimeUnit.SECONDS.toNanos(second - 1));
        }
    }
}
