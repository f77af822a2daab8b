package dev.tidemark.channel;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.core.runtime.Threads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a role's disk fails, hangs or is full, by syncing a temporary file. A role's own writes would not do: it has none
 * once its duties have moved, and would get them back. Thread-safe.
 */
public final class DiskProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int FILE_BYTES = 4096;

    /** A disk with less free space takes the probe's file, but no segment of a log. */
    private static final long MIN_FREE_BYTES = 8L << 20;

    private final ScheduledExecutorService executor = Threads.createScheduledPool("disk-probe", 1);
    private final long timeoutNanos;
    private volatile long lastEndNanos = System.nanoTime();
    private volatile boolean lastWriteFailed;

    /** Probes the disk of {@code directory} until it is closed. */
    public DiskProbe(Path directory) {
        this(() -> writeFile(directory), INTERVAL, TIMEOUT);
    }

    DiskProbe(IORunnable write, Duration interval, Duration timeout) {
        timeoutNanos = interval.plus(timeout).toNanos();
        var _ = executor.scheduleWithFixedDelay(
                () -> runWrite(write), interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns whether the last write has failed, or the current one has timed out. Does not block. */
    public boolean hasFailed() {
        return lastWriteFailed || System.nanoTime() - lastEndNanos > timeoutNanos;
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void runWrite(IORunnable write) {
        try {
            write.run();
            lastWriteFailed = false;
        } catch (IOException e) {
            if (!lastWriteFailed) {
                LOG.warn("this node counts as down until its disk accepts writes: {}", e.toString());
            }
            lastWriteFailed = true;
        }
        lastEndNanos = System.nanoTime();
    }

    static void writeFile(Path directory) throws IOException {
        try (FileChannel file = FileChannel.open(directory.resolve("disk-probe.tmp"), CREATE, WRITE, DELETE_ON_CLOSE)) {
            file.write(ByteBuffer.allocate(FILE_BYTES));
            file.force(false);
        }
        long freeBytes = directory.toFile().getUsableSpace();
        if (freeBytes < MIN_FREE_BYTES) {
            throw new IOException(directory + " has " + freeBytes + " bytes free, expected at least " + MIN_FREE_BYTES);
        }
    }
}
