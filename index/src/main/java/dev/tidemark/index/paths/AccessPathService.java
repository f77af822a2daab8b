package dev.tidemark.index.paths;

import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.runtime.Disk;
import dev.tidemark.core.runtime.Threads;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the builds and the periodic work of a node's {@link AccessPathManager}. */
public final class AccessPathService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AccessPathService.class);
    private static final int CLOSE_TIMEOUT_SECONDS = 10;

    /** Searches cost several times more without their paths, so a busy node recovers fastest if builds do not yield to them. */
    private final ExecutorService buildExecutor =
            Threads.createPool("path-builder", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));

    private final ScheduledExecutorService scheduler = Threads.createScheduledPool("path-maintenance", 2);

    private final AccessPathManager manager;

    /** Loads the credits from {@code disk}, and starts the periodic work. {@code onFailure} receives the failures of builds. */
    public AccessPathService(AccessPathManager.Limits limits, Disk disk, BiConsumer<ShardId, Throwable> onFailure) {
        manager = new AccessPathManager(limits, buildExecutor, System::nanoTime, onFailure);
        scheduleTask(AccessPathManager.MAINTENANCE_INTERVAL, manager::runMaintenance);
        AccessProfileFile file = new AccessProfileFile(disk, manager);
        file.loadCredits();
        scheduleTask(AccessProfileFile.SAVE_INTERVAL, file::saveCredits);
    }

    public AccessPathManager getManager() {
        return manager;
    }

    private void scheduleTask(Duration interval, Runnable task) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.error(
                        "The maintenance of access paths has failed, and runs again in {} ms", interval.toMillis(), e);
            }
        };
        scheduler.scheduleWithFixedDelay(guardedTask, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Waits for the submitted builds, which keep their segments open. */
    @Override
    public void close() {
        try {
            for (ExecutorService executor : List.of(scheduler, buildExecutor)) {
                executor.shutdown();
                executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
