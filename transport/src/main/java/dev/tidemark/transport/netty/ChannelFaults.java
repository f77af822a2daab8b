package dev.tidemark.transport.netty;

import dev.tidemark.core.config.Settings;
import dev.tidemark.core.settings.TransportSettings;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Reorders, duplicates and drops channel messages on one hop, at the configured ratios. Thread-safe. */
final class ChannelFaults {
    private static final long MAX_REORDER_DELAY_MILLIS = 30;

    private final double reorderRatio;
    private final double duplicateRatio;
    private final double dropRatio;
    private final ScheduledExecutorService scheduler;

    ChannelFaults(Settings settings, ScheduledExecutorService scheduler) {
        reorderRatio = settings.get(TransportSettings.REORDER_RATIO);
        duplicateRatio = settings.get(TransportSettings.DUPLICATE_RATIO);
        dropRatio = settings.get(TransportSettings.DROP_RATIO);
        this.scheduler = scheduler;
    }

    /** Runs {@code transmission} zero to two times, each at once or after a delay. */
    void transmit(Runnable transmission) {
        if (drawEvent(dropRatio)) {
            return;
        }
        transmitCopy(transmission);
        if (drawEvent(duplicateRatio)) {
            transmitCopy(transmission);
        }
    }

    private void transmitCopy(Runnable transmission) {
        if (!drawEvent(reorderRatio)) {
            transmission.run();
            return;
        }
        try {
            long delayMillis = 1 + ThreadLocalRandom.current().nextLong(MAX_REORDER_DELAY_MILLIS);
            scheduler.schedule(transmission, delayMillis, TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException shutdown) {
            transmission.run();
        }
    }

    private static boolean drawEvent(double ratio) {
        return ratio > 0 && ThreadLocalRandom.current().nextDouble() < ratio;
    }
}
