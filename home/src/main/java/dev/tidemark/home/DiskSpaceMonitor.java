package dev.tidemark.home;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.runtime.Threads;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warns while the disk of a log node is nearly full, and names the deleted indexes that an operator could purge. */
final class DiskSpaceMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);
    private static final long POLL_INTERVAL_SECONDS = 5;
    private static final Duration REPEAT_INTERVAL = Duration.ofMinutes(10);
    private static final long SUFFICIENT_FREE_BYTES = 10L << 30;
    private static final int MAX_NAMED_INDEX_COUNT = 20;

    private final File directory;
    private final Supplier<Catalog> catalogSupplier;

    /** A thread of its own, because a disk that hangs blocks the measurement. */
    private final ScheduledExecutorService executor = Threads.createScheduledPool("home-disk-monitor", 1);

    private String lastWarning = "";
    private long lastWarningNanos;

    DiskSpaceMonitor(File directory, Supplier<Catalog> catalogSupplier) {
        this.directory = directory;
        this.catalogSupplier = catalogSupplier;
        var _ = executor.scheduleWithFixedDelay(this::checkSpace, 0, POLL_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    private void checkSpace() {
        long nowNanos = System.nanoTime();
        findWarning(directory.getUsableSpace(), directory.getTotalSpace(), catalogSupplier.get())
                .filter(warning ->
                        !warning.equals(lastWarning) || nowNanos - lastWarningNanos > REPEAT_INTERVAL.toNanos())
                .ifPresent(warning -> {
                    LOG.warn("the disk of {} {}", directory, warning);
                    lastWarning = warning;
                    lastWarningNanos = nowNanos;
                });
    }

    static Optional<String> findWarning(long freeBytes, long totalBytes, Catalog catalog) {
        long minFreeBytes = Math.min(totalBytes / 10, SUFFICIENT_FREE_BYTES);
        if (freeBytes >= minFreeBytes) {
            return Optional.empty();
        }
        String warning = "is nearly full, with under " + (minFreeBytes >> 20) + " MB free";
        List<String> names = catalog.deletedIndexes().stream()
                .limit(MAX_NAMED_INDEX_COUNT)
                .map(deleted -> deleted.index().name() + " (uuid " + catalog.getUniqueUuid(deleted) + ")")
                .toList();
        return Optional.of(
                names.isEmpty()
                        ? warning
                        : warning + "; it retains " + catalog.deletedIndexes().size()
                                + " deleted indexes, the oldest being " + names
                                + ". DELETE /_deleted_indices/{uuid} frees the space of one");
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
