package dev.tidemark.core.resources;

import com.sun.management.OperatingSystemMXBean;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.HeapBudget;
import dev.tidemark.core.runtime.HeapBudget.Pool;
import dev.tidemark.core.settings.GatewaySettings;
import dev.tidemark.core.settings.SearchSettings;
import java.lang.management.ManagementFactory;

/** A use of a node's memory that tasks reserve from. Caches evict instead, and take their sizes from {@link HeapBudget}. */
public enum MemoryPool {
    /** The requests of a gateway, from their header to the end of their response. */
    HTTP_REQUESTS(Role.GATEWAY),
    /** The reads that fetch or aggregate much. */
    LARGE_READS(Role.INDEX),
    /** The buffers that one document has taken far beyond their limit. */
    OVERSIZED_BUFFERS(Role.INDEX),
    /** The heap of backfills and rebuilds. */
    BACKFILL_BUFFERS(Role.INDEX),
    /** Outside the heap. */
    ACCESS_PATHS(Role.INDEX),
    /** Outside the heap. */
    VECTOR_INDEXES(Role.INDEX);

    /** The memory that the pools divide. {@code nativeBytes} is that of the machine or container, less the heap. */
    public record Capacity(HeapBudget heap, long nativeBytes, Settings settings) {
        static Capacity ofProcess(HeapBudget heap, Settings settings) {
            long totalBytes = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize();
            return new Capacity(
                    heap, Math.max(0, totalBytes - Runtime.getRuntime().maxMemory()), settings);
        }
    }

    private final Role role;

    MemoryPool(Role role) {
        this.role = role;
    }

    Role getRole() {
        return role;
    }

    /** Returns whether its users work for a client, who can be refused. Saved writes cannot. */
    boolean isRefusable() {
        return this == HTTP_REQUESTS || this == LARGE_READS;
    }

    long computeLimitBytes(Capacity capacity) {
        HeapBudget heap = capacity.heap();
        Settings settings = capacity.settings();
        return switch (this) {
            case HTTP_REQUESTS -> heap.getBytes(Pool.HTTP_BODIES, settings, GatewaySettings.MEMORY_RATIO);
            case LARGE_READS -> heap.getBytes(Pool.LARGE_READS);
            case OVERSIZED_BUFFERS -> heap.getBytes(Pool.LIVE_BUFFERS) + heap.getBytes(Pool.BACKFILL_BUFFERS);
            case BACKFILL_BUFFERS -> heap.getBytes(Pool.BACKFILL_BUFFERS);
            case ACCESS_PATHS -> (long) (capacity.nativeBytes() * settings.get(SearchSettings.POSTINGS_CACHE_RATIO));
            case VECTOR_INDEXES -> (long) (capacity.nativeBytes() * settings.get(SearchSettings.VECTOR_CACHE_RATIO));
        };
    }
}
