package dev.tidemark.core.runtime;

import com.sun.management.GarbageCollectionNotificationInfo;
import dev.tidemark.core.ApiException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Refuses large requests while the heap is nearly full of live objects, because the pools of a {@link HeapBudget} omit the
 * transport's queues, and can exceed a heap under 1 GB. Only a full collection counts: any other leaves garbage behind. Thread-safe.
 */
public final class HeapPressure {
    /** Refuses nothing before {@link #startMonitoring}. */
    public static final HeapPressure PROCESS =
            new HeapPressure(Runtime.getRuntime().maxMemory(), System::nanoTime);

    private static final int MAX_LIVE_PERCENT = 70;
    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(2);

    private final long heapBytes;
    private final LongSupplier nanoClock;
    private volatile long refusalEndNanos;

    HeapPressure(long heapBytes, LongSupplier nanoClock) {
        this.heapBytes = heapBytes;
        this.nanoClock = nanoClock;
        refusalEndNanos = nanoClock.getAsLong();
    }

    public void startMonitoring() {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ((NotificationEmitter) collector)
                    .addNotificationListener(
                            (notification, _) -> handleCollection(
                                    GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData())),
                            null,
                            null);
        }
    }

    private void handleCollection(GarbageCollectionNotificationInfo collection) {
        if (collection.getGcAction().equals("end of major GC")) {
            Map<String, MemoryUsage> usagesByPool = collection.getGcInfo().getMemoryUsageAfterGc();
            recordLiveBytes(ManagementFactory.getMemoryPoolMXBeans().stream()
                    .filter(pool -> pool.getType() == MemoryType.HEAP)
                    .mapToLong(pool -> Objects.requireNonNull(usagesByPool.get(pool.getName()))
                            .getUsed())
                    .sum());
        }
    }

    void recordLiveBytes(long liveBytes) {
        boolean nearlyFull = liveBytes * 100 > heapBytes * MAX_LIVE_PERCENT;
        refusalEndNanos = nanoClock.getAsLong() + (nearlyFull ? REFUSAL_DURATION.toNanos() : 0);
    }

    /** Throws status 429 if a large request must not take more memory now. */
    public void checkFreeHeap() {
        if (nanoClock.getAsLong() - refusalEndNanos < 0) {
            throw ApiException.rejected(
                    "over " + MAX_LIVE_PERCENT + "% of a node's heap is in use, so it refuses large requests");
        }
    }
}
