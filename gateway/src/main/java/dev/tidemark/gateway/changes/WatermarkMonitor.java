package dev.tidemark.gateway.changes;

import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.gateway.region.RegionWaiter;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;

/** Polls the read point for all waiting consumers together, and only while there is one. Thread-safe. */
final class WatermarkMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final RegionWaiter region;
    private final EventLoop loop;

    private volatile boolean stopped;

    // Confined to the loop.
    private final IdentityHashMap<CompletableFuture<Void>, Long> seqNosByWaiter = new IdentityHashMap<>();
    private long watermark;
    private boolean polling;

    WatermarkMonitor(RegionWaiter region, EventLoop loop) {
        this.region = region;
        this.loop = loop;
    }

    /** Completes once the watermark is above {@code seqNo}, or after {@code timeout}. Cancelling the result ends the wait. */
    CompletableFuture<Void> awaitAdvance(long seqNo, Duration timeout) {
        CompletableFuture<Void> waiter = new CompletableFuture<>();
        loop.execute(() -> {
            seqNosByWaiter.put(waiter, seqNo);
            EventLoop.Timer timer = loop.schedule(timeout, () -> waiter.complete(null));
            waiter.whenCompleteAsync(
                    (_, _) -> {
                        timer.cancel();
                        seqNosByWaiter.remove(waiter);
                    },
                    loop);
            if (stopped) {
                waiter.complete(null);
            } else if (!polling) {
                watermark = 0;
                pollWatermark();
            } else if (watermark > seqNo) {
                waiter.complete(null);
            }
        });
        return waiter;
    }

    /** Ends every present and later wait. */
    void stopWaiting() {
        stopped = true;
        loop.execute(() -> seqNosByWaiter.keySet().forEach(waiter -> waiter.complete(null)));
    }

    boolean isStopped() {
        return stopped;
    }

    private void pollWatermark() {
        polling = !seqNosByWaiter.isEmpty();
        if (polling) {
            region.fetchReadPoint()
                    .whenCompleteAsync(
                            (point, failure) -> {
                                if (failure == null && point.tick().seqNo() != watermark) {
                                    watermark = point.tick().seqNo();
                                    seqNosByWaiter.forEach((waiter, seqNo) -> {
                                        if (watermark > seqNo) {
                                            waiter.complete(null);
                                        }
                                    });
                                }
                                loop.schedule(POLL_INTERVAL, this::pollWatermark);
                            },
                            loop);
        }
    }
}
