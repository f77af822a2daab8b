package dev.tidemark.cli;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The CPU time of the collector's, the compiler's and the network's threads, from Linux's {@code /proc}. It lacks what
 * a thread used between the last scrape and its end. Thread-safe.
 */
final class ThreadCpuMetrics {
    /** The kernel keeps the first 15 characters of a thread's name. */
    private static final Map<String, Pattern> NAME_PATTERNS = Map.of(
            "gc", Pattern.compile("GC Thread|G1 |VM Thread"),
            "jit", Pattern.compile("C[12] Compiler"),
            "network", Pattern.compile("transport-|http-io-"));

    private final Pattern namePattern;
    private Map<File, Long> nanosByThread = Map.of();
    private long totalNanos;

    private ThreadCpuMetrics(Pattern namePattern) {
        this.namePattern = namePattern;
    }

    static void registerMeters(MeterRegistry registry) {
        NAME_PATTERNS.forEach((group, namePattern) -> {
            ThreadCpuMetrics metrics = new ThreadCpuMetrics(namePattern);
            // The registry refers to the function strongly, and to its argument weakly.
            FunctionCounter.builder("tidemark.thread.cpu", registry, _ -> metrics.readTotalSeconds())
                    .baseUnit("seconds")
                    .tag("class", group)
                    .register(registry);
        });
    }

    private synchronized double readTotalSeconds() {
        Map<File, Long> currentNanos = new HashMap<>();
        for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                if (namePattern
                        .matcher(Files.readString(thread.toPath().resolve("comm")))
                        .lookingAt()) {
                    String statistics = Files.readString(thread.toPath().resolve("schedstat"));
                    long nanos = Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
                    totalNanos += Math.max(0, nanos - nanosByThread.getOrDefault(thread, 0L));
                    currentNanos.put(thread, nanos);
                }
            } catch (IOException _) {
                // The thread has ended.
            }
        }
        nanosByThread = currentNanos;
        return (double) totalNanos / 1e9;
    }
}
