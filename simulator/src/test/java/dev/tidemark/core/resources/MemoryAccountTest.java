package dev.tidemark.core.resources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.simulator.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private static final long LIMIT_BYTES = 100;
    private static final Duration HOLD_TIME = Duration.ofMillis(10);

    private final Simulation simulation = new Simulation(1);
    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private final List<Duration> grantDelays = new ArrayList<>();
    private final List<Throwable> refusals = new ArrayList<>();

    @Test
    void grantsInTheOrderOfArrivalAndUrgentReservationsFirst() {
        MemoryAccount account = createAccount(MemoryPool.OVERSIZED_BUFFERS);
        MemoryReservation holder = account.reserveMemory(60);
        MemoryReservation large = account.reserveMemory(10 * LIMIT_BYTES);
        MemoryReservation small = account.reserveMemory(1);
        MemoryReservation urgent = account.reserveMemory(50, true);
        assertThat(account.tryReserveMemory(1)).isNull();
        assertThat(List.of(large, small, urgent)).noneMatch(MemoryReservation::isGranted);
        assertThat(metrics.get("tidemark.memory.waiting").gauge().value()).isEqualTo(3);

        holder.close();
        assertThat(List.of(large, small, urgent))
                .filteredOn(MemoryReservation::isGranted)
                .containsExactly(urgent);
        urgent.close();
        assertThat(large.getByteCount()).isEqualTo(LIMIT_BYTES);
        assertThat(small.isGranted()).isFalse();
        large.close();
        large.close();
        assertThat(metrics.get("tidemark.memory.used.bytes").gauge().value()).isEqualTo(1);
    }

    @Test
    void closingAWaitingReservationGrantsTheNext() {
        MemoryAccount account = createAccount(MemoryPool.LARGE_READS);
        var _ = account.reserveMemory(60);
        MemoryReservation large = account.reserveMemory(60);
        MemoryReservation small = account.reserveMemory(40);

        large.close();

        assertThat(large.getGrant()).isCompletedExceptionally();
        assertThat(small.isGranted()).isTrue();
        assertThat(account.getUsedBytes()).isEqualTo(LIMIT_BYTES);
    }

    @Test
    void transferredBytesOutliveTheirReservation() {
        MemoryAccount account = createAccount(MemoryPool.ACCESS_PATHS);
        MemoryReservation result = account.openReservation();
        try (MemoryReservation build = account.reserveMemory(50)) {
            assertThat(build.tryAddBytes(51)).isFalse();
            assertThat(build.tryAddBytes(30)).isTrue();
            build.transferBytes(20, result);
        }
        assertThat(account.getUsedBytes()).isEqualTo(20);
        result.close();
        assertThat(account.getUsedBytes()).isZero();
    }

    @Test
    void overloadRefusesTheExcessAndBoundsTheWait() {
        MemoryAccount account = createAccount(MemoryPool.LARGE_READS);
        offerTwiceTheCapacity(account, Duration.ofSeconds(2));
        grantDelays.clear();
        refusals.clear();

        offerTwiceTheCapacity(account, Duration.ofSeconds(5));

        assertThat(grantDelays).hasSizeGreaterThan(490).allMatch(delay -> delay.toMillis() <= 70);
        assertThat(refusals).hasSizeBetween(490, 510);
        assertThat(refusals.getFirst()).hasMessageContaining("[large_reads] of a node is overloaded");
    }

    @Test
    void neitherABurstNorSavedWorkIsRefused() {
        MemoryAccount reads = createAccount(MemoryPool.LARGE_READS);
        IntStream.range(0, 256).forEach(_ -> holdPool(reads));
        offerTwiceTheCapacity(createAccount(MemoryPool.OVERSIZED_BUFFERS), Duration.ofSeconds(3));
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(refusals).isEmpty();
        assertThat(grantDelays).hasSize(256 + 600);
    }

    @Test
    void concurrentReservationsNeverExceedTheLimitOrMissAGrant() {
        MemoryAccount account = MemoryAccount.createStandalone(MemoryPool.BACKFILL_BUFFERS, LIMIT_BYTES);
        AtomicLong heldBytes = new AtomicLong();
        Runnable user = () -> {
            for (int i = 0; i < 10_000; i++) {
                try (MemoryReservation reservation = account.reserveMemory(30 + i % 60)) {
                    if (i % 7 > 0) {
                        reservation.getGrant().orTimeout(30, TimeUnit.SECONDS).join();
                        assertThat(heldBytes.addAndGet(reservation.getByteCount()))
                                .isLessThanOrEqualTo(LIMIT_BYTES);
                        heldBytes.addAndGet(-reservation.getByteCount());
                    }
                }
            }
        };
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            IntStream.range(0, 4)
                    .mapToObj(_ -> CompletableFuture.runAsync(user, executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(account.getUsedBytes()).isZero();
    }

    private MemoryAccount createAccount(MemoryPool pool) {
        return new MemoryAccount(pool, LIMIT_BYTES, simulation.createLoop(), metrics);
    }

    private void offerTwiceTheCapacity(MemoryAccount account, Duration duration) {
        for (long i = 2 * duration.dividedBy(HOLD_TIME); i > 0; i--) {
            holdPool(account);
            simulation.runFor(HOLD_TIME.dividedBy(2));
        }
    }

    private void holdPool(MemoryAccount account) {
        long startNanos = simulation.getNanoTime();
        MemoryReservation reservation = account.reserveMemory(LIMIT_BYTES);
        var _ = reservation.getGrant().whenComplete((_, failure) -> {
            if (failure == null) {
                grantDelays.add(Duration.ofNanos(simulation.getNanoTime() - startNanos));
                simulation.schedule(HOLD_TIME.toNanos(), reservation::close);
            } else {
                refusals.add(failure);
            }
        });
    }
}
