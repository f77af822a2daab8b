package dev.tidemark.gateway.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.record.Tick;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardHealthTest {
    private static final Tick POINT = new Tick(1_000, 100, 1);

    @ParameterizedTest
    @CsvSource({
        "first second, 70, 0",
        "first second, 69, 1",
        "first unreported, 100, 1",
        "first, 1, 0",
        "first second, 500, 1"
    })
    void countsShardsWhoseSecondCopyIsTooFarBehind(String placedNodes, int secondTickNumber, int expectedCount) {
        RegionStatus status = createStatus(Map.of(
                "first",
                createReplicas(POINT),
                "second",
                createReplicas(new Tick(10L * secondTickNumber, secondTickNumber, 1))));

        assertThat(ShardHealth.countShardsWithoutStandby(createIndexes(placedNodes), status, 30))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"first, 100, 1, 1", "first, 96, 1, 0", "first, 95, 0, 0", "first, 500, 0, 0", "former, 100, 1, 0"})
    void countsAShardAsAvailableIfAnyNodeCanAnswerAtThePoint(
            String holder, int tickNumber, int expectedAvailableCount, int expectedCurrentCount) {
        RegionStatus status = createStatus(Map.of(holder, createReplicas(new Tick(10L * tickNumber, tickNumber, 1))));

        ShardHealth health = ShardHealth.countReplicas(createIndexes("first"), status);

        assertThat(health.availableShardCount()).isEqualTo(expectedAvailableCount);
        assertThat(health.currentCount()).isEqualTo(expectedCurrentCount);
    }

    @ParameterizedTest
    @CsvSource({
        "STREAMING, 100, true, false",
        "STREAMING, 50, true, true",
        "STREAMING, 50, false, true",
        "BACKFILLING, 50, true, true",
        "BACKFILLING, 50, false, false",
        "BACKFILLING_GAP, 100, true, false",
        "FAILED, 50, true, true",
        "FAILED, 50, false, false"
    })
    void awaitsAReplicaThatCannotAnswerUnlessItsShardIsLost(
            ReplicaStatus.Phase phase, int tickNumber, boolean hasAnsweringPeer, boolean expected) {
        Tick tick = new Tick(10L * tickNumber, tickNumber, 1);
        RegionStatus status = createStatus(Map.of(
                "first",
                List.of(new ReplicaStatus(new ShardId(1, 1, 0), phase, List.of(tick), tick.seqNo(), 0, 0, 0, 0, null)),
                "second",
                hasAnsweringPeer ? createReplicas(POINT) : List.of()));

        assertThat(ShardHealth.hasAwaitedReplica("first", createIndexes("first second"), status))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"100, 30", "0, 3000"})
    void countsTheTicksOfADuration(int tickIntervalMillis, int expectedCount) {
        assertThat(ShardHealth.countTicks(3_000, Duration.ofMillis(tickIntervalMillis)))
                .isEqualTo(expectedCount);
    }

    private static List<IndexMetadata> createIndexes(String placedNodes) {
        Generation generation = new Generation(
                1,
                1,
                new Layout(1, 1, false, "{}", "{}"),
                Generation.Source.HOME,
                Map.of("eu", List.of(List.of(placedNodes.split(" ")))));
        return List.of(new IndexMetadata(1, "items", List.of(generation), Map.of("eu", 1), null));
    }

    private static RegionStatus createStatus(Map<String, List<ReplicaStatus>> replicas) {
        return new RegionStatus(
                "eu",
                "relay",
                POINT,
                0L,
                Map.of(),
                new LinkStatus(null, null, List.of(), 0, 0, 0, 0, false),
                replicas,
                List.of());
    }

    private static List<ReplicaStatus> createReplicas(Tick tick) {
        return List.of(new ReplicaStatus(
                new ShardId(1, 1, 0), ReplicaStatus.Phase.STREAMING, List.of(tick), tick.seqNo(), 0, 0, 0, 0, null));
    }
}
