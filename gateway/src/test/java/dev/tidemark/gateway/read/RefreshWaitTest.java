package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Settings;
import dev.tidemark.gateway.region.RegionWaiter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The watermark advances here, although the only replica of one shard holds no tick. */
class RefreshWaitTest {
    private final SimulatedReadRegion region = new SimulatedReadRegion(1, List.of(List.of("a"), List.of("b")));
    private History history = History.EMPTY.appendEpoch(SimulatedReadRegion.EPOCH_ID, 1);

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
        RegionWaiter waiter = createWaiter();
        CompletableFuture<ReadPoint> own =
                waiter.awaitWatermark(2, SimulatedReadRegion.EPOCH_ID, Duration.ofSeconds(2));
        CompletableFuture<ReadPoint> other =
                waiter.awaitWatermark(2, SimulatedReadRegion.EPOCH_ID + 1, Duration.ofSeconds(2));
        region.simulation.runFor(Duration.ofSeconds(3));
        assertThat(own).isCompleted();
        assertThat(other).isCompletedExceptionally();
    }

    @ParameterizedTest
    @CsvSource({"2, SUCCESS", "1, FAILED"})
    void reachesAPositionAfterAReseedOnlyIfTheBackupHasIt(long backupSeqNo, Future.State expectedState) {
        reseedFromBackup(backupSeqNo);
        CompletableFuture<ReadPoint> result =
                createWaiter().awaitWatermark(2, SimulatedReadRegion.EPOCH_ID, Duration.ofSeconds(2));
        region.simulation.runFor(Duration.ofMillis(500));
        assertThat(result.state()).isEqualTo(expectedState);
    }

    @ParameterizedTest
    @CsvSource({"2, SUCCESS", "1, FAILED"})
    void succeedsWithAReseededShardOnlyIfTheBackupHasThePosition(long backupSeqNo, Future.State expectedState) {
        CompletableFuture<ReadPoint> result = awaitSearchable("items");
        region.simulation.runFor(Duration.ofSeconds(1));
        reseedFromBackup(backupSeqNo);
        region.getNode("b").holdsTick = _ -> true;
        region.simulation.runFor(Duration.ofSeconds(2));
        assertThat(result.state()).isEqualTo(expectedState);
    }

    private CompletableFuture<ReadPoint> awaitSearchable(String indexName) {
        return createWaiter().awaitSearchable(indexName, 2, SimulatedReadRegion.EPOCH_ID, Duration.ofSeconds(2));
    }

    private void reseedFromBackup(long backupSeqNo) {
        history = history.appendEpoch(SimulatedReadRegion.EPOCH_ID + 1, backupSeqNo + 1);
    }

    /** Returns a waiter for the region, whose read points have the current {@link #history}. */
    private RegionWaiter createWaiter() {
        RegionReader reader = new RegionReader() {
            @Override
            public <T> CompletableFuture<ReadResult<T>> read(
                    FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
                return region.getReader().read(demand, operation).thenApply(result -> switch (result) {
                    case ReadResult.Success<T>(ReadPoint point, T value) ->
                        new ReadResult.Success<>(replaceHistory(point), value);
                    case ReadResult.Failure<T>(ReadPoint point, var error) ->
                        new ReadResult.Failure<>(replaceHistory(point), error);
                });
            }

            @Override
            public Optional<RegionStatus> findRegionStatus() {
                return region.getReader().findRegionStatus();
            }
        };
        return new RegionWaiter(reader, region.network.getProcess("client"));
    }

    private ReadPoint replaceHistory(ReadPoint point) {
        Catalog catalog = Catalog.create(
                1, history, point.catalog().topology(), point.catalog().indexes(), Settings.DEFAULTS);
        return new ReadPoint(point.region(), point.tick(), catalog, point.lagMs(), point.stale());
    }
}
