package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.TIMEOUT;
import static dev.tidemark.cli.TestCluster.waitFor;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.event.ThreadStartEvent;
import com.sun.jdi.request.EventRequest;
import dev.tidemark.core.config.Role;
import dev.tidemark.rig.local.LocalCluster;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A region is fresh while idle, and stale while cut off or not indexing, whatever its wall clock shows. */
class StalenessIT {
    private static final String REMOTE = "us-west";
    private static final Duration STALE_AFTER = Duration.ofSeconds(6);

    private TestCluster cluster;
    private LocalCluster processes;

    @ParameterizedTest
    @ValueSource(strings = {"", "+5m", "-5m"})
    void labelsItsAnswersByTheirAge(String clockOffset) throws Exception {
        assumeTrue(clockOffset.isEmpty() || findFaketimeLibrary().isPresent(), "libfaketime is not installed");
        LocalClusterSpec.Builder spec =
                LocalClusterSpec.builder().regionCount(2).setting("stale_after", STALE_AFTER.toSeconds() + "s");
        try (TestCluster started = TestCluster.start("staleness" + clockOffset, spec)) {
            cluster = started;
            processes = started.getProcesses();
            restartRemoteRegion(clockOffset);
            cluster.createIndex("items", "{\"settings\": {\"number_of_shards\": 6}}");
            requireFreshWhileIdle();

            long startNanos = System.nanoTime();
            processes.cutOneWay(HOME, REMOTE);
            requireStale(startNanos);
            processes.heal();
            requireFreshWhileIdle();

            startNanos = System.nanoTime();
            List<VirtualMachine> debuggers = suspendIndexing();
            requireStale(startNanos);
            debuggers.forEach(VirtualMachine::dispose);
            waitFor("a fresh answer").until(() -> fetchCount("?max_lag=3s").status() == 200);
        }
    }

    private void requireFreshWhileIdle() throws Exception {
        long seqNo = writeDocument();
        waitFor("a fresh answer")
                .until(() -> fetchCount("?max_lag=3s&min_watermark=" + seqNo).status() == 200);
        long endNanos = System.nanoTime() + STALE_AFTER.plusSeconds(2).toNanos();
        while (System.nanoTime() - endNanos < 0) {
            JsonNode label = fetchCount("").requireJson().required("_replication");
            assertThat(label.required("stale").booleanValue()).as("%s", label).isFalse();
            Thread.sleep(100);
        }
    }

    /** Every read must be answered, and its lag must cover the write that it lacks. */
    private void requireStale(long faultStartNanos) throws Exception {
        long seqNo = writeDocument();
        long savedNanos = System.nanoTime();
        JsonNode label;
        long ageMillis;
        do {
            Thread.sleep(100);
            ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - savedNanos);
            label = fetchCount("").requireJson().required("_replication");
            assertThat(label.required("watermark").longValue()).isLessThan(seqNo);
            assertThat(label.required("lag_ms").longValue()).isGreaterThanOrEqualTo(ageMillis);
        } while (ageMillis <= STALE_AFTER.toMillis());
        assertThat(label.required("stale").booleanValue()).isTrue();
        assertThat(Duration.ofMillis(label.required("lag_ms").longValue()))
                .isLessThan(
                        Duration.ofNanos(System.nanoTime() - faultStartNanos).plus(STALE_AFTER));
        for (String demand : List.of("min_watermark=" + seqNo, "max_lag=5s")) {
            // A region that waited for the freshness_timeout would exceed the request's timeout.
            RestResponse refusal = fetchCount("?freshness_timeout=50s&" + demand);
            assertThat(refusal.describe()).contains("HTTP 412", "stale_region_exception");
        }
        fetchCount("?min_watermark=" + label.required("watermark").longValue()).requireJson();
    }

    /** Restarts the nodes with a debug agent on a free loopback port, and with their wall clocks offset. */
    private void restartRemoteRegion(String clockOffset) throws IOException, InterruptedException {
        for (String node : listRemoteNodes()) {
            processes.killNode(node);
            ProcessBuilder builder =
                    new ProcessBuilder("../bin/tidemark", "local", "start", node, "--dir=" + processes.getDirectory());
            builder.environment()
                    .put(
                            "JAVA_TOOL_OPTIONS",
                            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0");
            if (!clockOffset.isEmpty()) {
                builder.environment()
                        .put("LD_PRELOAD", findFaketimeLibrary().orElseThrow().toString());
                builder.environment().put("FAKETIME", clockOffset);
                builder.environment().put("FAKETIME_DONT_FAKE_MONOTONIC", "1");
                builder.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
            }
            Process command = builder.redirectErrorStream(true).start();
            String output = new String(command.getInputStream().readAllBytes(), UTF_8);
            assertThat(command.waitFor()).as(output).isZero();
        }
        processes.awaitGreen(TIMEOUT);
        if (!clockOffset.isEmpty()) {
            assertThat(Duration.between(readLastLogTime("us-east-1"), readLastLogTime("us-west-1"))
                            .abs())
                    .isGreaterThan(Duration.ofMinutes(2));
        }
    }

    private Instant readLastLogTime(String node) throws IOException {
        return Files.readAllLines(processes.getLogFile(node)).reversed().stream()
                .filter(line -> line.matches("\\d{4}-\\S+Z .*"))
                .map(line -> Instant.parse(line.substring(0, line.indexOf(' '))))
                .findFirst()
                .orElseThrow();
    }

    /** Suspends the threads that apply live records. Relays, heartbeats and searches go on. */
    private List<VirtualMachine> suspendIndexing() throws Exception {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(candidate -> candidate.name().equals("com.sun.jdi.ProcessAttach"))
                .findFirst()
                .orElseThrow();
        List<VirtualMachine> debuggers = new ArrayList<>();
        for (String node : listRemoteNodes()) {
            var arguments = connector.defaultArguments();
            Objects.requireNonNull(arguments.get("pid"))
                    .setValue(
                            Long.toString(processes.getEndpoints().getNode(node).pid()));
            VirtualMachine debugger = connector.attach(arguments);
            suspendNewApplyThreads(debugger);
            List<ThreadReference> threads = debugger.allThreads().stream()
                    .filter(StalenessIT::isApplyThread)
                    .toList();
            assertThat(threads).isNotEmpty().allSatisfy(ThreadReference::suspend);
            debuggers.add(debugger);
        }
        return debuggers;
    }

    /** The pool starts a thread for each task until it is full, and an idle node has run few tasks. */
    private static void suspendNewApplyThreads(VirtualMachine debugger) {
        EventRequest request = debugger.eventRequestManager().createThreadStartRequest();
        request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        request.enable();
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (true) {
                    EventSet events = debugger.eventQueue().remove();
                    if (events.stream()
                            .noneMatch(event ->
                                    event instanceof ThreadStartEvent start && isApplyThread(start.thread()))) {
                        events.resume();
                    }
                }
            } catch (InterruptedException | VMDisconnectedException _) {
                // Disposing of the debugger has resumed every thread.
            }
        });
    }

    private static boolean isApplyThread(ThreadReference thread) {
        return thread.name().startsWith("index-apply");
    }

    private static Optional<Path> findFaketimeLibrary() {
        return Stream.of("x86_64-linux-gnu", "aarch64-linux-gnu")
                .map(platform -> Path.of("/usr/lib", platform, "faketime/libfaketimeMT.so.1"))
                .filter(Files::exists)
                .findFirst();
    }

    private List<String> listRemoteNodes() {
        return processes.getTopology().listNodes(REMOTE, Role.INDEX);
    }

    private long writeDocument() throws IOException {
        return cluster.executeWithRetries(HOME, "PUT", "/items/_doc/1", "{}")
                .required("_seq_no")
                .longValue();
    }

    private RestResponse fetchCount(String parameters) throws IOException {
        return cluster.getTarget(REMOTE).execute(RestRequest.create("GET", "/items/_count" + parameters));
    }
}
