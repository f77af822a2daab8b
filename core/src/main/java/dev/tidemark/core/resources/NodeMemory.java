package dev.tidemark.core.resources;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.HeapBudget;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The accounts of a node's {@link MemoryPool}s. Only those of its roles have metrics. Thread-safe. */
public final class NodeMemory {
    private final HeapBudget heap;
    private final HeapPressure heapPressure;
    private final Map<MemoryPool, MemoryAccount> accounts = new EnumMap<>(MemoryPool.class);

    public NodeMemory(
            EventLoop loop,
            Collection<Role> roles,
            MemoryPool.Capacity capacity,
            HeapPressure heapPressure,
            MeterRegistry metrics) {
        heap = capacity.heap();
        this.heapPressure = heapPressure;
        for (MemoryPool pool : MemoryPool.values()) {
            MeterRegistry poolMetrics = roles.contains(pool.getRole()) ? metrics : new CompositeMeterRegistry();
            accounts.put(pool, new MemoryAccount(pool, pool.computeLimitBytes(capacity), loop, poolMetrics));
        }
    }

    /** Creates accounts without metrics, for work outside a node. */
    public static NodeMemory createStandalone(HeapBudget heap, Settings settings) {
        return new NodeMemory(
                MemoryAccount.STANDALONE_CLOCK,
                List.of(),
                MemoryPool.Capacity.ofProcess(heap, settings),
                HeapPressure.PROCESS,
                new CompositeMeterRegistry());
    }

    public MemoryAccount getAccount(MemoryPool pool) {
        return Objects.requireNonNull(accounts.get(pool));
    }

    public HeapBudget getHeapBudget() {
        return heap;
    }

    public HeapPressure getHeapPressure() {
        return heapPressure;
    }
}
