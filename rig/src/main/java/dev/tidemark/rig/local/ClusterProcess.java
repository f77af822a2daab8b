package dev.tidemark.rig.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * A JVM of a local cluster. Its command line has a marker, which is checked before every signal, because the operating
 * system reuses the id of a process that has ended.
 */
record ClusterProcess(String clusterId, String name, long pid, Path logFile) {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
    private static final int LOG_TAIL_BYTES = 4096;

    /** Starts a JVM with this one's class path, in a session of its own, with its output appended to the log. */
    static ClusterProcess startProcess(
            String clusterId, String name, List<String> javaArguments, Map<String, String> environment, Path logFile) {
        String javaCommand =
                Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of());
        command.addAll(List.of(javaCommand, getMarker(clusterId, name)));
        command.addAll(javaArguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(logFile.toFile().getParentFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().putAll(environment);
        // The environment keeps the command line short enough for ProcessHandle to return it whole.
        builder.environment().put("CLASSPATH", getAbsoluteClassPath());
        try {
            Process process = builder.start();
            // The marker is unreadable for a moment while setsid executes the JVM.
            waitUntil(
                    START_TIMEOUT,
                    () -> !process.isAlive()
                            || process.info()
                                    .commandLine()
                                    .filter(line -> !line.startsWith(SETSID.toString())
                                            && line.contains(getMarker(clusterId, name)))
                                    .isPresent());
            return new ClusterProcess(clusterId, name, process.pid(), logFile);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start [" + name + "]: " + e.getMessage(), e);
        }
    }

    /** Returns whether {@code condition} held within {@code timeout}. */
    static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (long pauseNanos = MIN_POLL_INTERVAL.toNanos();
                !condition.getAsBoolean();
                pauseNanos = Math.min(2 * pauseNanos, MAX_POLL_INTERVAL.toNanos())) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            boolean interrupted = Thread.interrupted();
            LockSupport.parkNanos(pauseNanos);
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
        return true;
    }

    boolean isRunning() {
        return findHandle().isPresent();
    }

    /** Throws, with the end of the log, if the process has ended. */
    void requireRunning() {
        if (!isRunning()) {
            throw new IllegalStateException("[" + name + "] is not running. " + describeLog());
        }
    }

    void sendKill() {
        findHandle().ifPresent(ProcessHandle::destroyForcibly);
    }

    void sendTerminate() {
        findHandle().ifPresent(handle -> {
            handle.destroy();
            sendSignal("CONT");
        });
    }

    /** Sends a signal that {@link ProcessHandle} does not offer, if the process is running. */
    void sendSignal(String signal) {
        try {
            if (isRunning()) {
                new ProcessBuilder("/bin/sh", "-c", "kill -" + signal + " " + pid)
                        .start()
                        .onExit()
                        .join();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot signal [" + name + "]: " + e.getMessage(), e);
        }
    }

    /** Returns whether the process ended within {@code timeout}. */
    boolean awaitExit(Duration timeout) {
        return waitUntil(timeout, () -> !isRunning() && !isReleasingResources());
    }

    /** A process on Linux loses its command line before its last thread has closed the sockets and file locks. */
    private boolean isReleasingResources() {
        String[] threads = new File("/proc/" + pid + "/task").list();
        return threads != null
                && threads.length > 1
                && ProcessHandle.of(pid)
                        .filter(handle -> handle.info().commandLine().isEmpty())
                        .isPresent();
    }

    String describeLog() {
        return describeLog(logFile);
    }

    static String describeLog(Path logFile) {
        try (RandomAccessFile file = new RandomAccessFile(logFile.toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
            file.seek(file.length() - tail.length);
            file.readFully(tail);
            return "The end of " + logFile + ":\n" + new String(tail, UTF_8).stripTrailing();
        } catch (IOException e) {
            return "Cannot read " + logFile + ": " + e.getMessage();
        }
    }

    private Optional<ProcessHandle> findHandle() {
        String marker = getMarker(clusterId, name) + " ";
        return ProcessHandle.of(pid)
                .filter(handle -> handle.info().commandLine().orElse("").contains(marker));
    }

    private static String getMarker(String clusterId, String name) {
        return "-Dtidemark.process=" + clusterId + "/" + name;
    }

    private static String getAbsoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> new File(entry).getAbsolutePath())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
