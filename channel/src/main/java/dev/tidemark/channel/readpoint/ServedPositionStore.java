package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.StateFile;
import dev.tidemark.core.settings.LivenessTimeouts;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an index node's {@link ServedPosition} across restarts. When two relays have lost their disks, it is the only
 * evidence that home has another history than the region. Its periodic write also shows whether the node's disk hangs.
 * Confined to the loop.
 */
final class ServedPositionStore {
    private static final Logger LOG = LoggerFactory.getLogger(ServedPositionStore.class);
    private static final int FORMAT_VERSION = 1;
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);

    /** An unchanged position is written again this often. */
    private static final Duration IDLE_WRITE_INTERVAL = Duration.ofSeconds(5);

    private final EventLoop loop;
    private final Executor diskExecutor;
    private final StateFile<ServedPosition> file;
    private ServedPosition position;
    private ServedPosition storedPosition;
    private long writeStartNanos;
    private boolean diskHung;

    ServedPositionStore(EventLoop loop, Disk disk, Executor diskExecutor) {
        this.loop = loop;
        this.diskExecutor = diskExecutor;
        file = new StateFile<>(disk, "served-position", FORMAT_VERSION, ServedPosition.class);
        position = RegisterStore.readUnlessCorrupt(file).orElse(ServedPosition.NONE);
        storedPosition = position;
        writeStartNanos = loop.getNanoTime();
        loop.schedule(WRITE_INTERVAL, this::storePosition);
    }

    ServedPosition getPosition() {
        return position;
    }

    /** Returns whether a write has neither finished nor failed within {@link LivenessTimeouts#INDEX_DISK_TIMEOUT}. */
    boolean isDiskHung() {
        return diskHung;
    }

    void raisePosition(ServedPosition other) {
        loop.checkInEventLoop();
        if (other.seqNo() > position.seqNo()) {
            position = other;
        }
    }

    private void storePosition() {
        ServedPosition pending = position;
        if (pending.equals(storedPosition) && loop.getNanoTime() - writeStartNanos < IDLE_WRITE_INTERVAL.toNanos()) {
            loop.schedule(WRITE_INTERVAL, this::storePosition);
            return;
        }
        writeStartNanos = loop.getNanoTime();
        Duration timeout = Duration.ofNanos(loop.scaleTimeout(LivenessTimeouts.INDEX_DISK_TIMEOUT.toNanos()));
        EventLoop.Timer timer = loop.schedule(timeout, () -> {
            diskHung = true;
            LOG.error(
                    "a write of {} has not returned for {} s; this index node counts as down until it does",
                    file.disk().describeFile(file.name()),
                    timeout.toSeconds());
        });
        diskExecutor.execute(() -> {
            try {
                file.writeValue(pending);
                loop.execute(() -> storedPosition = pending);
            } catch (UncheckedIOException e) {
                LOG.debug("cannot store the served position; retrying: {}", e.getMessage());
            }
            loop.execute(() -> {
                timer.cancel();
                diskHung = false;
                loop.schedule(WRITE_INTERVAL, this::storePosition);
            });
        });
    }
}
