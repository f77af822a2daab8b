package dev.tidemark.rig.local;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Lets a node run for only a part of each period. A process of its own sends it SIGSTOP and SIGCONT, and ends with the node. */
record CpuThrottle(ClusterDirectory directory, ClusterProcess node) {
    /** Far below every liveness timeout, so that the node is slow and never unresponsive. */
    private static final Duration PERIOD = Duration.ofMillis(30);

    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

    /** The arguments are the id of the node's process, and the ratio of the time in which it runs. */
    static void main(String[] arguments) throws IOException, InterruptedException {
        ProcessHandle target = ProcessHandle.of(Long.parseLong(arguments[0])).orElseThrow();
        Duration runTime = Duration.ofNanos((long) (PERIOD.toNanos() * Double.parseDouble(arguments[1])));
        try (Writer shell = new ProcessBuilder("/bin/sh").start().outputWriter(US_ASCII)) {
            for (boolean running = false; target.isAlive(); running = !running) {
                shell.write("kill -" + (running ? "CONT " : "STOP ") + target.pid() + "\n");
                shell.flush();
                Thread.sleep(running ? runTime : PERIOD.minus(runTime));
            }
        }
    }

    /** Requires the directory's lock. */
    void startThrottling(double cpuRatio) {
        stopThrottling();
        List<String> arguments = List.of(
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-XX:+PerfDisableSharedMem",
                "-XX:TieredStopAtLevel=1",
                CpuThrottle.class.getName(),
                Long.toString(node.pid()),
                Double.toString(cpuRatio));
        ClusterProcess process =
                ClusterProcess.startProcess(node.clusterId(), getProcessName(), arguments, Map.of(), getLogFile());
        try {
            Files.writeString(getPidFile(), Long.toString(process.pid()));
        } catch (IOException e) {
            process.sendKill();
            throw new UncheckedIOException("cannot write " + getPidFile() + ": " + e, e);
        }
    }

    /** Leaves the node stopped or running, so the caller signals it. Requires the directory's lock. */
    void stopThrottling() {
        if (Files.notExists(getPidFile())) {
            return;
        }
        try {
            long pid = Long.parseLong(Files.readString(getPidFile()));
            ClusterProcess process = new ClusterProcess(node.clusterId(), getProcessName(), pid, getLogFile());
            process.sendKill();
            if (!process.awaitExit(EXIT_TIMEOUT)) {
                throw new IllegalStateException("process " + pid + " [" + getProcessName() + "] did not end");
            }
            Files.delete(getPidFile());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot use " + getPidFile() + ": " + e, e);
        }
    }

    private String getProcessName() {
        return "throttle+" + node.name();
    }

    private Path getPidFile() {
        return directory.getThrottleFile(node.name() + ".pid");
    }

    private Path getLogFile() {
        return directory.getThrottleFile(node.name() + ".out");
    }
}
