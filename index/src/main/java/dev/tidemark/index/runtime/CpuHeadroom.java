package dev.tidemark.index.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;

/**
 * Measures the idle CPU time of the machine beyond a reserve for searches. A search crosses several threads and the
 * kernel's network stack, and on a saturated machine it waits at each, whatever the priority of bulk work. Not
 * thread-safe.
 */
public final class CpuHeadroom implements DoubleSupplier {
    /** The reserve equals the cores that searches use, up to this share of all cores. */
    private static final double MAX_RESERVED_SHARE = 0.2;

    private static final double MIN_RESERVED_SHARE = 0.02;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int coreCount;
    private final DoubleSupplier searchNanos;
    private double previousSearchNanos;
    private long previousNanos = System.nanoTime();

    /** {@code searchNanos} returns the total execution time of all searches so far. */
    public CpuHeadroom(int coreCount, DoubleSupplier searchNanos) {
        this.coreCount = coreCount;
        this.searchNanos = searchNanos;
    }

    /** Returns the cores since the last call; negative if the reserve was in use. An unknown load counts as none. */
    @Override
    public double getAsDouble() {
        long nowNanos = System.nanoTime();
        double totalSearchNanos = searchNanos.getAsDouble();
        double searchCores = (totalSearchNanos - previousSearchNanos) / (double) Math.max(1, nowNanos - previousNanos);
        previousSearchNanos = totalSearchNanos;
        previousNanos = nowNanos;
        double load = system.getCpuLoad();
        return (load > 0 ? 1 - load : 1) * coreCount
                - Math.clamp(searchCores, MIN_RESERVED_SHARE * coreCount, MAX_RESERVED_SHARE * coreCount);
    }
}
