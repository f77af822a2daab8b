package dev.tidemark.rig.bench;

import dev.tidemark.core.Json;
import dev.tidemark.rig.workload.SearchMix;
import dev.tidemark.rig.workload.SearchQuery.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Measures one server of a comparison with three runs of {@code bench}: the load, searches under writes, and writes. */
final class CostMeasurement {
    /** A merge or a compaction keeps a process above this. */
    private static final long IDLE_MICROS_PER_SECOND = 400_000;

    private static final int IDLE_SECONDS = 3;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
    private static final int PHASE_SECONDS = 4;
    private static final double COMPARE_RATIO = 0.02;

    private final ComparedServer server;
    private final CompareOptions options;
    private final Consumer<String> log;
    private final ObjectNode result = Json.MAPPER.createObjectNode();

    CostMeasurement(ComparedServer server, Consumer<String> log) {
        this.server = server;
        this.options = server.options();
        this.log = line -> log.accept(server.getName() + ": " + line);
    }

    /** Writes are measured last, when the code is compiled and the segments have deletions. */
    ObjectNode measureCosts() throws IOException, InterruptedException {
        BenchOptions load = server.createBenchOptions();
        load.loadOnly = true;
        result.put("shards", load.shardCount).put("violations", 0);
        result.set("load", runBench(load).path("load"));
        awaitIdle();
        measureSearches();
        awaitIdle();
        measureWrites();
        return result;
    }

    private JsonNode runBench(BenchOptions bench) throws IOException, InterruptedException {
        Report report = Benchmark.runBenchmark(bench, log);
        report.getViolationNotes().forEach(log);
        result.put("violations", result.path("violations").asLong() + report.getViolationCount());
        long failureCount = report.getJson()
                .path("failures")
                .valueStream()
                .mapToLong(JsonNode::asLong)
                .sum();
        result.put("failed_requests", result.path("failed_requests").asLong(0) + failureCount);
        return report.getJson();
    }

    private BenchOptions createTrafficOptions(long runNumber) {
        BenchOptions bench = server.createBenchOptions();
        bench.skipLoad = true;
        bench.trafficSeed = options.seed + runNumber;
        return bench;
    }

    /** Writes and probes run throughout. A search costs what its phase uses beyond the phases without searches. */
    private void measureSearches() throws IOException, InterruptedException {
        BenchOptions bench = createTrafficOptions(0);
        bench.warmUp = options.warmUp;
        bench.duration = Duration.ZERO;
        bench.compareRatio = COMPARE_RATIO;
        SearchMix wholeMix = SearchMix.createForWorkload(options.workload, false);
        for (int round = 0; round < options.roundCount; round++) {
            addRound(bench, wholeMix, SearchMix.createForWorkload(options.workload, true));
        }
        for (int round = 0; round < options.classRoundCount; round++) {
            for (Kind kind : options.workload.listKinds()) {
                addRound(bench, SearchMix.createForClass(kind, false), SearchMix.createForClass(kind, true));
            }
        }
        addPhase(bench, SearchMix.NONE);
        JsonNode phases = runBench(bench).path("phases");
        phases.forEachEntry((mix, phase) -> {
            if (phase.has("us_per_search")) {
                Map<String, Double> microsByRole = new TreeMap<>();
                phase.path("us_per_search").forEachEntry((role, micros) -> microsByRole.put(role, micros.asDouble()));
                // No search reaches a log node, so a difference there is the noise of its compactions.
                microsByRole.remove("log");
                putCost(result.withObjectProperty("searches").putObject(mix), microsByRole)
                        .set("latency", phase.path("searches"));
            }
        });
        result.set("lag", phases.path(wholeMix.name()).path("lag"));
    }

    private static void addRound(BenchOptions bench, SearchMix withRepeats, SearchMix unique) {
        List.of(SearchMix.NONE, withRepeats, unique).forEach(mix -> addPhase(bench, mix));
    }

    private static void addPhase(BenchOptions bench, SearchMix mix) {
        bench.searchPhases.add(mix.name() + ":" + PHASE_SECONDS + "s");
        bench.duration = bench.duration.plusSeconds(PHASE_SECONDS);
    }

    /** Counts from idle to idle, so the merges and compactions that the writes leave pending are included. */
    private void measureWrites() throws IOException, InterruptedException {
        BenchOptions bench = createTrafficOptions(1);
        bench.warmUp = Duration.ZERO;
        bench.duration = options.writeDuration;
        bench.searchRate = 0;
        bench.skipProbes = true;
        bench.compareRatio = 0;
        Map<Long, Long> startMicros = readCpuMicros();
        JsonNode writes = runBench(bench).path("writes");
        Map<Long, Long> endMicros = awaitIdle();
        Map<Long, String> rolesByPid = ResourceSampler.listServerProcesses(bench);
        double writeCount = writes.path("count").asDouble(0);
        Map<String, Double> microsByRole = new TreeMap<>();
        endMicros.forEach((pid, micros) -> {
            String role = rolesByPid.getOrDefault(pid, "");
            double usedMicros = (double) micros - startMicros.getOrDefault(pid, 0L);
            microsByRole.merge(role, usedMicros * server.getCopyShare(role) / writeCount, Double::sum);
        });
        putCost(result.putObject("writes"), microsByRole).set("latency", writes);
    }

    private static ObjectNode putCost(ObjectNode entry, Map<String, Double> microsByRole) {
        microsByRole.remove(ResourceSampler.GENERATOR);
        entry.put("cpu_us", Report.roundValue(microsByRole.values().stream().reduce(0.0, Double::sum)));
        microsByRole.forEach(
                (role, micros) -> entry.withObjectProperty("cpu_us_by_role").put(role, Report.roundValue(micros)));
        return entry;
    }

    private Map<Long, Long> readCpuMicros() throws IOException {
        Map<Long, Long> microsByPid = new HashMap<>();
        for (Map.Entry<Long, String> process :
                ResourceSampler.listServerProcesses(server.createBenchOptions()).entrySet()) {
            microsByPid.put(
                    process.getKey(),
                    ResourceSampler.readCpuMicros(process.getKey())
                            .orElseThrow(() -> new IOException(
                                    "process " + process.getKey() + " [" + process.getValue() + "] has ended")));
        }
        return microsByPid;
    }

    /** Returns the CPU times at the end of the first second of a period in which every process is idle. */
    private Map<Long, Long> awaitIdle() throws IOException, InterruptedException {
        Map<Long, Long> lastMicros = readCpuMicros();
        Map<Long, Long> idleMicros = lastMicros;
        int idleSeconds = 0;
        int waitedSeconds = 0;
        for (; idleSeconds < IDLE_SECONDS; waitedSeconds++) {
            if (waitedSeconds == IDLE_TIMEOUT.toSeconds()) {
                throw new IOException(server.getName() + " is not idle " + waitedSeconds + " s after its last request");
            }
            Thread.sleep(Duration.ofSeconds(1));
            Map<Long, Long> previous = lastMicros;
            lastMicros = readCpuMicros();
            boolean idle = lastMicros.entrySet().stream()
                    .allMatch(process ->
                            process.getValue() - previous.getOrDefault(process.getKey(), 0L) < IDLE_MICROS_PER_SECOND);
            idleSeconds = idle ? idleSeconds + 1 : 0;
            idleMicros = idleSeconds == 1 ? lastMicros : idleMicros;
        }
        log.accept("idle after " + (waitedSeconds - IDLE_SECONDS) + " s");
        return idleMicros;
    }
}
