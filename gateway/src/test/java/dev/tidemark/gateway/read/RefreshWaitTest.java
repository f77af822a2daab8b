package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.gateway.region.RegionWaiter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The watermark advances here, although the only replica of one shard holds no tick. */
class RefreshWaitTest {
    private final SimulatedReadRegion region = new SimulatedReadRegion(1, List.of(List.of("a"), List.of("b")));

    @BeforeEach
    void loseShard() {
        region.getNode("b").holdsTick = _ -> false;
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "items")
    void failsAtTheTimeout(String indexName) {
        CompletableFuture<ReadPoint> result = awaitSearchable(indexName);
        region.simulation.runFor(Duration.ofMillis(2_100));
        assertThat(result).isCompletedExceptionally();
        assertThat(result.exceptionNow()).hasMessageContaining("was not searchable");
    }

    @Test
    void succeedsOnceTheShardAnswers() {
        CompletableFuture<ReadPoint> result = awaitSearchable("items");
        region.simulation.runFor(Duration.ofSeconds(1));
        assertThat(result).isNotDone();
        region.getNode("b").holdsTick = _ -> true;
        region.simulation.runFor(Duration.ofMillis(200));
        assertThat(result).isCompleted();
    }

    @Test
    void ignoresTheShardsOfOtherIndexes() {
        CompletableFuture<ReadPoint> result = awaitSearchable("deleted");
        region.simulation.runFor(Duration.ofMillis(200));
        assertThat(result).isCompleted();
    }

    @Test
    void isNotMetByThePositionOfAnotherHistory() {
        RegionWaiter waiter = new RegionWaiter(region.getReader(), region.network.getProcess("client"));
        CompletableFuture<ReadPoint> own =
                waiter.awaitWatermark(2, SimulatedReadRegion.EPOCH_ID, Duration.ofSeconds(2));
        CompletableFuture<ReadPoint> other =
                waiter.awaitWatermark(2, SimulatedReadRegion.EPOCH_ID + 1, Duration.ofSeconds(2));
        region.simulation.runFor(Duration.ofSeconds(3));
        assertThat(own).isCompleted();
        assertThat(other).isCompletedExceptionally();
    }

    private CompletableFuture<ReadPoint> awaitSearchable(String indexName) {
        return new RegionWaiter(region.getReader(), region.network.getProcess("client"))
                .awaitSearchable(indexName, 2, SimulatedReadRegion.EPOCH_ID, Duration.ofSeconds(2));
    }
}
