package dev.tidemark.index.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** Reads counters of Linux's {@code /proc}. Thread-safe. */
public final class KernelStatistics {
    private KernelStatistics() {}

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
}
