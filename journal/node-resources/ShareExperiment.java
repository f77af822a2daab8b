import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.resources.CurrentTask;
import dev.tidemark.core.resources.ThreadResources;
import dev.tidemark.core.resources.WorkClass;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** Measures a rebuild's share of the cores on real threads, beside reads of 1 ms. Its class path is cli/target/lib/*. */
class ShareExperiment {
    private static final long READ_NANOS = 1_000_000;
    private static final long MEASURED_NANOS = 4_000_000_000L;

    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private final ThreadResources resources = new ThreadResources(List.of(Role.INDEX), Settings.DEFAULTS, metrics);
    private final int coreCount = resources.getCoreCount();

    void main() {
        for (int i = 0; i < coreCount; i++) {
            resources.submitTask(WorkClass.REBUILD, () -> {
                while (true) {
                    CurrentTask.yieldCpu();
                }
            });
        }
        for (String run : "0.25:0.3 0.25:0.6 0.05:2 0.25:2 0.5:2 0.75:2".split(" ")) {
            resources.getScheduler().applySettings(new Settings(Map.of("rebuild.cpu_ratio", run.split(":")[0])));
            double load = Double.parseDouble(run.split(":")[1]);
            offerReads(load, MEASURED_NANOS / 2);
            double startSeconds = getRebuildSeconds();
            List<Long> latencies = offerReads(load, MEASURED_NANOS).stream().sorted().toList();
            System.out.printf(
                    "ratio:load %s rebuild %.2f reads %.2f p50 %.1f ms p99 %.1f ms%n",
                    run,
                    (getRebuildSeconds() - startSeconds) * 1e9 / MEASURED_NANOS / coreCount,
                    (double) latencies.size() * READ_NANOS / MEASURED_NANOS / coreCount,
                    latencies.get(latencies.size() / 2) / 1e6,
                    latencies.get(latencies.size() * 99 / 100) / 1e6);
        }
    }

    private double getRebuildSeconds() {
        return metrics.get("tidemark.index.cpu").tag("class", "background").counter().count();
    }

    private List<Long> offerReads(double load, long durationNanos) {
        List<Long> latencies = Collections.synchronizedList(new ArrayList<>());
        long endNanos = System.nanoTime() + durationNanos;
        for (long dueNanos = System.nanoTime(); dueNanos < endNanos; dueNanos += READ_NANOS / load / coreCount) {
            long startNanos = dueNanos;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            resources.getScheduler()
                    .getReadQueue()
                    .submitRead(false, 0, ShareExperiment::consumeCpu)
                    .thenRun(() -> latencies.add(System.nanoTime() - startNanos));
        }
        return new ArrayList<>(latencies);
    }

    private static boolean consumeCpu() {
        long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + READ_NANOS;
        while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < endNanos) {
            Thread.onSpinWait();
        }
        return true;
    }
}
