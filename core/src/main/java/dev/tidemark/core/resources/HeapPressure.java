package dev.tidemark.core.resources;

import com.sun.management.GarbageCollectionNotificationInfo;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.HeapBudget;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Refuses large requests while the heap is nearly full of live objects, because the pools of a {@link HeapBudget} omit the
 * transport's queues, and can exceed a heap under 1 GB. Only a full collection counts: any other leaves garbage behind.
 * It also refuses them while saved documents, which cannot be refused, take much of the heap outside their pool. Thread-safe.
 */
public final class HeapPressure {
    /** Ignores collections before {@link #startMonitoring}. */
    public static final HeapPressure PROCESS =
            new HeapPressure(Runtime.getRuntime().maxMemory(), System::nanoTime);

    private static final int MAX_LIVE_PERCENT = 70;
    private static final int MAX_DOCUMENT_PERCENT = 15;

    /** The share of the heap that requests keep beside large documents, so that ordinary bulks and pages pass. */
    private static final int RETAINED_REQUEST_PERCENT = 3;

    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(2);

    private final long heapBytes;
    private final LongSupplier nanoClock;
    private final AtomicLong documentBytes = new AtomicLong();
    private volatile long refusalEndNanos;

    public HeapPressure(long heapBytes, LongSupplier nanoClock) {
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

    /** Adds the {@code byteCount} that the indexing of a saved document takes beyond its pool. A negative one releases it. */
    public void addDocumentBytes(long byteCount) {
        documentBytes.addAndGet(byteCount);
    }

    /** Throws status 429 if a large request of unknown size must not take more memory now. */
    public void checkFreeHeap() {
        checkFreeHeap(heapBytes);
    }

    /** Throws status 429 if large requests must not hold {@code requestBytes} now. */
    public void checkFreeHeap(long requestBytes) {
        if (nanoClock.getAsLong() - refusalEndNanos < 0) {
            throw ApiException.rejected(
                    "over " + MAX_LIVE_PERCENT + "% of a node's heap is in use, so it refuses large requests");
        }
        if (documentBytes.get() * 100 > heapBytes * MAX_DOCUMENT_PERCENT
                && requestBytes > heapBytes / 100 * RETAINED_REQUEST_PERCENT) {
            throw ApiException.rejected("the indexing of large documents takes over " + MAX_DOCUMENT_PERCENT
                    + "% of a node's heap, so it refuses large requests");
        }
    }
}
