package dev.tidemark.index.runtime;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.IntSupplier;

/** Reads counters of Linux's {@code /proc}. Thread-safe. */
public final class KernelStatistics {
    /** A woken thread waits for a whole time slice unless it finds an idle CPU, so one in this many stays idle. */
    private static final int CPUS_PER_IDLE_CPU = 8;

    private KernelStatistics() {}

    /**
     * Returns a supplier of the machine's CPUs, less its runnable threads of all processes and less the CPUs that stay
     * idle. It is negative on a saturated machine. It is unlimited without {@code /proc}, and if this process has only
     * some of the CPUs, because the threads may be on the others.
     */
    public static IntSupplier openSpareCpuCount() {
        try {
            int cpuCount = (int) Files.readAllLines(Path.of("/proc/stat")).stream()
                    .filter(line -> line.matches("cpu\\d.*"))
                    .count();
            if (cpuCount != Runtime.getRuntime().availableProcessors()) {
                return () -> Integer.MAX_VALUE;
            }
            RandomAccessFile file = new RandomAccessFile("/proc/loadavg", "r");
            return () -> cpuCount - cpuCount / CPUS_PER_IDLE_CPU - readRunnableThreadCount(file);
        } catch (IOException _) {
            return () -> Integer.MAX_VALUE;
        }
    }

    /** Returns the bytes that this process has read from a disk, and not from the page cache. */
    public static OptionalLong readDiskReadBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/self/io")).stream()
                    .filter(line -> line.startsWith("read_bytes: "))
                    .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                    .findFirst();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }

    /** The count is the 3 of {@code 0.52 0.58 0.59 3/412 9120}. */
    private static int readRunnableThreadCount(RandomAccessFile file) {
        byte[] buffer = new byte[64];
        synchronized (file) {
            try {
                file.seek(0);
                String line = new String(buffer, 0, file.read(buffer), StandardCharsets.ISO_8859_1);
                int end = line.indexOf('/');
                return Integer.parseInt(line, line.lastIndexOf(' ', end) + 1, end, 10);
            } catch (IOException _) {
                return 0;
            }
        }
    }
}
