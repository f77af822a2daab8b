package dev.tidemark.channel.readpoint;

import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.StateFile;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an index node's {@link ServedPosition} across restarts. When two relays have lost their disks, it is the only
 * evidence that home has another history than the region. Confined to the loop.
 */
final class ServedPositionStore {
    private static final Logger LOG = LoggerFactory.getLogger(ServedPositionStore.class);
    private static final int FORMAT_VERSION = 1;
    private static final Duration WRITE_INTERVAL = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final Executor diskExecutor;
    private final StateFile<ServedPosition> file;
    private ServedPosition position;
    private ServedPosition storedPosition;

    ServedPositionStore(EventLoop loop, Disk disk, Executor diskExecutor) {
        this.loop = loop;
        this.diskExecutor = diskExecutor;
        file = new StateFile<>(disk, "served-position", FORMAT_VERSION, ServedPosition.class);
        position = RegisterStore.readUnlessCorrupt(file).orElse(ServedPosition.NONE);
        storedPosition = position;
        loop.schedule(WRITE_INTERVAL, this::storePosition);
    }

    ServedPosition getPosition() {
        return position;
    }

    void raisePosition(ServedPosition other) {
        if (other.seqNo() > position.seqNo()) {
            position = other;
        }
    }

    private void storePosition() {
        ServedPosition pending = position;
        if (pending.equals(storedPosition)) {
            loop.schedule(WRITE_INTERVAL, this::storePosition);
            return;
        }
        diskExecutor.execute(() -> {
            try {
                file.writeValue(pending);
                loop.execute(() -> storedPosition = pending);
            } catch (UncheckedIOException e) {
                LOG.debug("cannot store the served position; retrying: {}", e.getMessage());
            }
            loop.schedule(WRITE_INTERVAL, this::storePosition);
        });
    }
}
