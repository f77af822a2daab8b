package dev.tidemark.index.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.partition.PartitionProtocol.BuildSource;
import dev.tidemark.index.partition.PartitionProtocol.PartitionReport;
import dev.tidemark.index.partition.PartitionProtocol.RunningBuild;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PartitionPlannerTest {
    private static final HashRange SOURCE_RANGE = HashRange.ofShard(1, 3);
    private static final List<String> NODES = List.of("a", "b", "c", "d");
    private static final int MAX_BUILD_COUNT = 4;

    @Test
    void twoShardsThatPlanAtOnceGiveEachSourceNodeOnePartition() {
        BuildSource source = new BuildSource(SOURCE_RANGE, 6_700_000, 5L << 30);

        var first = createPlanner(source, Map.of()).assignRanges(List.of(HashRange.ofShard(2, 6)));
        var second = createPlanner(source, Map.of()).assignRanges(List.of(HashRange.ofShard(3, 6)));

        assertThat(first)
                .containsOnlyKeys("a", "b")
                .allSatisfy((_, ranges) -> assertThat(ranges).hasSize(1));
        assertThat(second)
                .containsOnlyKeys("c", "d")
                .allSatisfy((_, ranges) -> assertThat(ranges).hasSize(1));
    }

    @Test
    void dividesBySizeAndCoversOnlyTheSource() {
        assertThat(listParts(new BuildSource(SOURCE_RANGE, 50_000, 1 << 20))).containsExactly(SOURCE_RANGE);
        assertThat(listParts(new BuildSource(SOURCE_RANGE, 20_000_000, 1 << 20)))
                .hasSize(10);

        List<HashRange> parts = listParts(new BuildSource(SOURCE_RANGE, 50_000, 28L << 30));
        assertThat(parts).hasSize(7);
        assertThat(parts.stream().mapToLong(HashRange::getWidth).sum()).isEqualTo(SOURCE_RANGE.getWidth());
        assertThat(PartitionPlanner.subtractRanges(List.of(SOURCE_RANGE), parts))
                .isEmpty();
    }

    @Test
    void repeatsASlowBuildOnceAndOnlyOnAnIdleNode() {
        BuildSource source = new BuildSource(SOURCE_RANGE, 1_000_000, 0);
        RunningBuild timely = new RunningBuild(SOURCE_RANGE, 1, 0, 100_000);
        RunningBuild slow = new RunningBuild(SOURCE_RANGE, 1, 0, 110_000);
        Map<String, Integer> buildCounts = Map.of("a", 1, "b", 1, "c", 1);

        assertThat(createPlanner(source, buildCounts).repeatSlowBuilds(List.of(slow), List.of()))
                .isEqualTo(Map.of("d", List.of(SOURCE_RANGE)));
        assertThat(createPlanner(source, buildCounts).repeatSlowBuilds(List.of(timely), List.of()))
                .isEmpty();
        assertThat(createPlanner(source, buildCounts).repeatSlowBuilds(List.of(slow, timely), List.of()))
                .isEmpty();
        assertThat(createPlanner(source, Map.of("a", 1, "b", 1, "c", 1, "d", 1))
                        .repeatSlowBuilds(List.of(slow), List.of()))
                .isEmpty();
    }

    private static List<HashRange> listParts(BuildSource source) {
        return createPlanner(source, Map.of()).assignRanges(List.of(HashRange.ALL)).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    private static PartitionPlanner createPlanner(BuildSource source, Map<String, Integer> buildCountsByNode) {
        Map<String, PartitionReport> reports = new TreeMap<>();
        for (String node : NODES) {
            int buildCount = buildCountsByNode.getOrDefault(node, 0);
            reports.put(
                    node,
                    new PartitionReport(
                            0, List.of(), List.of(), List.of(source), buildCount, MAX_BUILD_COUNT, false, null, 0));
        }
        return new PartitionPlanner(reports, 2_000_000);
    }
}
