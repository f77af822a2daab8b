package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.ObservedPoint;
import dev.tidemark.core.record.Tick;
import dev.tidemark.core.runtime.EventLoop;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangeBatcherTest {
    private static final Duration INTERVAL = Duration.ofMillis(5);

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.createLoop();
    private final ExchangeBatcher<ObservedPoint> batcher =
            new ExchangeBatcher<>(loop, loop, INTERVAL, this::startExchange);
    private final List<Long> waitNanos = new ArrayList<>();
    private int exchangeCount;

    /** The point's seq_no is the number of its exchange. */
    private CompletableFuture<ObservedPoint> startExchange() {
        ObservedPoint point = new ObservedPoint(new Tick(++exchangeCount, 1, 1), null, Set.of());
        CompletableFuture<ObservedPoint> result = new CompletableFuture<>();
        loop.schedule(Duration.ofNanos(100_000), () -> result.complete(point));
        return result;
    }

    private void startRead(Runnable onCompletion) {
        long startNanos = loop.getNanoTime();
        int earlierCount = exchangeCount;
        batcher.requestPoint()
                .thenAccept(point -> loop.execute(() -> {
                    assertThat(point.tick().seqNo()).isGreaterThan(earlierCount);
                    waitNanos.add(loop.getNanoTime() - startNanos);
                    onCompletion.run();
                }));
    }

    @Test
    void sharesExchangesBetweenIndependentReads() {
        for (int i = 0; i < 4000; i++) {
            simulation.schedule(simulation.getRandom().nextLong(2_000_000_000), () -> startRead(() -> {}));
        }
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(waitNanos)
                .hasSize(4000)
                .allMatch(nanos -> nanos < INTERVAL.plusMillis(1).toNanos());
        assertThat(exchangeCount).isLessThan(600);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void hardlyDelaysClientsThatWaitForEachResponse(int clientCount) {
        for (int i = 0; i < clientCount; i++) {
            readRepeatedly();
        }
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(waitNanos.stream().mapToLong(Long::longValue).average().orElseThrow())
                .isLessThan(INTERVAL.toNanos() / 10.0);
    }

    private void readRepeatedly() {
        startRead(() -> loop.schedule(
                Duration.ofNanos(simulation.getRandom().nextLong(200_000, 400_000)), this::readRepeatedly));
    }
}
