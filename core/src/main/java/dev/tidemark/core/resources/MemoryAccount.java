package dev.tidemark.core.resources;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.core.runtime.ThreadEventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The bytes in use of one {@link MemoryPool}, and the reservations that wait for them. Those are granted in the order of
 * arrival, urgent ones first, and need no thread to wait. In a refusable pool, each arrival applies the {@link DelayLimit}.
 * It takes no lock while none waits. Thread-safe.
 */
public final class MemoryAccount {
    /** It never receives a task, so it has no thread. */
    static final EventLoop STANDALONE_CLOCK = new ThreadEventLoop("clock");

    private record Waiter(MemoryReservation reservation, long byteCount, boolean urgent, long arrivalNanos) {}

    private final MemoryPool pool;
    private final long limitBytes;
    private final EventLoop loop;
    private final Timer waitTimer;
    private final Counter refusalCounter;
    private final AtomicLong usedBytes = new AtomicLong();

    // Guarded by this.
    private final List<Waiter> waiters = new ArrayList<>();
    private final DelayLimit delayLimit;

    /** The size of {@link #waiters}. A thread writes it or {@link #usedBytes}, and then reads the other, so none misses a grant. */
    private volatile int waitingCount;

    public MemoryAccount(MemoryPool pool, long limitBytes, EventLoop loop, MeterRegistry metrics) {
        this.pool = pool;
        this.limitBytes = limitBytes;
        this.loop = loop;
        delayLimit = new DelayLimit(loop);
        Tags tags = Tags.of("pool", getName());
        waitTimer = metrics.timer("tidemark.memory.wait", tags);
        refusalCounter = metrics.counter("tidemark.memory.refused", tags);
        Gauge.builder("tidemark.memory.used.bytes", this, MemoryAccount::getUsedBytes)
                .tags(tags)
                .register(metrics);
        Gauge.builder("tidemark.memory.limit.bytes", this, MemoryAccount::getLimitBytes)
                .tags(tags)
                .register(metrics);
        Gauge.builder("tidemark.memory.waiting", this, MemoryAccount::getWaitingCount)
                .tags(tags)
                .register(metrics);
    }

    /** Creates an account without metrics, for work outside a node. */
    public static MemoryAccount createStandalone(MemoryPool pool, long limitBytes) {
        return new MemoryAccount(pool, limitBytes, STANDALONE_CLOCK, new CompositeMeterRegistry());
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    public int getWaitingCount() {
        return waitingCount;
    }

    /** Returns a granted reservation of no bytes, which its owner resizes. */
    public MemoryReservation openReservation() {
        return new MemoryReservation(this, 0, MemoryReservation.GRANTED);
    }

    /** Returns a granted reservation, or null unless {@code byteCount} bytes are free now. */
    public @Nullable MemoryReservation tryReserveMemory(long byteCount) {
        return tryAddBytes(byteCount, limitBytes)
                ? new MemoryReservation(this, byteCount, MemoryReservation.GRANTED)
                : null;
    }

    /**
     * Returns without blocking a reservation that is granted or waits, and must be closed either way. One beyond the limit
     * takes the whole pool. If the pool is refusable, the grant fails with status 429 in an overload.
     */
    public MemoryReservation reserveMemory(long byteCount) {
        return reserveMemory(byteCount, false);
    }

    /** As {@link #reserveMemory(long)}. An {@code urgent} reservation precedes the others that wait. */
    public MemoryReservation reserveMemory(long byteCount, boolean urgent) {
        long boundedBytes = Math.min(byteCount, limitBytes);
        if (waitingCount == 0 && addBytesWithin(boundedBytes, limitBytes)) {
            return new MemoryReservation(this, boundedBytes, MemoryReservation.GRANTED);
        }
        MemoryReservation reservation = new MemoryReservation(this, 0, new CompletableFuture<>());
        List<Waiter> shed;
        synchronized (this) {
            shed = pool.isRefusable() ? removeLateWaiters() : List.of();
            waiters.add(new Waiter(reservation, boundedBytes, urgent, loop.getNanoTime()));
            waiters.sort(Comparator.comparing(waiter -> !waiter.urgent()));
            waitingCount = waiters.size();
        }
        shed.forEach(this::refuseWaiter);
        grantWaiters();
        return reservation;
    }

    /** Refused bytes never count, or they would cause the refusal of others. */
    boolean tryAddBytes(long byteCount, long maxUsedBytes) {
        boolean added = waitingCount == 0 && addBytesWithin(byteCount, maxUsedBytes);
        if (!added) {
            refusalCounter.increment();
        }
        return added;
    }

    /** Ignores the limit. A negative {@code byteCount} releases memory. */
    void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
        if (byteCount < 0 && waitingCount > 0) {
            grantWaiters();
        }
    }

    void cancelWait(MemoryReservation reservation) {
        synchronized (this) {
            waiters.removeIf(waiter -> waiter.reservation().equals(reservation));
        }
        grantWaiters();
    }

    private boolean addBytesWithin(long byteCount, long maxUsedBytes) {
        for (long used = usedBytes.get(); byteCount <= maxUsedBytes - used; used = usedBytes.get()) {
            if (usedBytes.compareAndSet(used, used + byteCount)) {
                return true;
            }
        }
        return false;
    }

    /** Completes the grants outside the lock, because their dependents may reserve or release memory. */
    private void grantWaiters() {
        List<Waiter> granted = new ArrayList<>();
        synchronized (this) {
            while (!waiters.isEmpty() && addBytesWithin(waiters.getFirst().byteCount(), limitBytes)) {
                granted.add(waiters.removeFirst());
            }
            waitingCount = waiters.size();
        }
        for (Waiter waiter : granted) {
            waitTimer.record(loop.getNanoTime() - waiter.arrivalNanos(), TimeUnit.NANOSECONDS);
            waiter.reservation().completeGrant(waiter.byteCount());
        }
    }

    private synchronized List<Waiter> removeLateWaiters() {
        long nowNanos = loop.getNanoTime();
        delayLimit.recordDelay(
                nowNanos, waiters.isEmpty() ? 0 : nowNanos - waiters.getFirst().arrivalNanos());
        if (!delayLimit.isOverloaded(nowNanos)) {
            return List.of();
        }
        List<Waiter> shed = new ArrayList<>();
        double waitingBytes = waiters.stream().mapToDouble(Waiter::byteCount).sum();
        while (waitingBytes > (double) DelayLimit.BACKLOG_FACTOR * limitBytes
                && delayLimit.isLate(nowNanos - waiters.getFirst().arrivalNanos())) {
            shed.add(waiters.removeFirst());
            waitingBytes -= (double) shed.getLast().byteCount();
        }
        return shed;
    }

    private void refuseWaiter(Waiter waiter) {
        refusalCounter.increment();
        waiter.reservation()
                .failGrant(ApiException.rejected(
                        "the memory pool [" + getName() + "] of a node is overloaded: the request waited for "
                                + (loop.getNanoTime() - waiter.arrivalNanos()) / 1_000_000 + " ms"));
    }

    private String getName() {
        return pool.name().toLowerCase(Locale.ROOT);
    }
}
