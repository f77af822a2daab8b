package dev.tidemark.rig.bench;

import dev.tidemark.rig.client.RestRequest;
import dev.tidemark.rig.client.RestTarget;
import dev.tidemark.rig.local.Endpoints;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Reads cumulative counters every second, and records their increase. A counter that restarts loses one second. */
final class ResourceSampler {
    static final String GENERATOR = "generator";

    private interface Sample {
        void take(long runTime) throws IOException;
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
            for (Endpoints.Node node : Endpoints.read(options.clusterDirectory.resolve("endpoints.json"))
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

    void runWanSampling(RestTarget home) throws IOException, InterruptedException {
        Map<String, Long> lastValues = new HashMap<>();
        RestRequest request = RestRequest.create("GET", "/_replication").withTimeout(Duration.ofMillis(900));
        runEverySecond(runTime -> home.send(request)
                .thenAccept(response -> {
                    for (Map.Entry<String, JsonNode> region :
                            response.parseJson().path("regions").properties()) {
                        region.getValue().path("wan_bytes").forEachEntry((lane, bytes) -> {
                            String name = Series.WAN + region.getKey() + "/" + lane;
                            // A new leader that has no report yet says 0; counting from there would count all bytes
                            // again.
                            if (bytes.asLong(0) > 0 || !lastValues.containsKey(name)) {
                                recordIncrease(lastValues, name, name, bytes.asLong(0), runTime);
                            }
                        });
                    }
                })
                // The next successful sample includes the increase that a failed one missed.
                .exceptionally(_ -> null)
                .join());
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
