package dev.tidemark.index.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.HashRange;
import dev.tidemark.index.runtime.IndexMetrics;
import dev.tidemark.index.store.DiskPressure;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A local rebuild from the partitions of the nodes a and b, which hold the old shard. The region checks every reported tick. */
class PartitionRebuildTest extends RecoveryFixture {
    private static final List<List<String>> ON_NODE_C = List.of(List.of("c"));

    @Test
    void splitsCombinesAndReshardsUnderWrites() {
        for (int shardCount : List.of(3, 6, 4, 1)) {
            region.home.beginRebuild(Generation.Source.LOCAL, region.createPlacement(shardCount), "keyword");
            region.awaitConvergence();
        }
        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void buildsEachDocumentOnceOnAllSourceNodesAndFetchesEachByteOnce() throws IOException {
        stopWrites();
        double initialBytes = getCount("c", IndexMetrics::copiedBytes);
        beginRebuild(ON_NODE_C);
        awaitCompletion("c");

        assertThat(countBuiltDocuments("a")).isPositive();
        assertThat(countBuiltDocuments("b")).isPositive();
        assertThat(countBuiltDocuments("a") + countBuiltDocuments("b")).isEqualTo(countDocuments());
        long partitionBytes = 0;
        for (Path file : getStorage("c").listPartitionFiles()) {
            partitionBytes += file.endsWith("commit.state") ? 0 : Files.size(file);
        }
        assertThat(getCount("c", IndexMetrics::copiedBytes) - initialBytes).isEqualTo((double) partitionBytes);
    }

    @Test
    void severalCopiesShareEachBuild() {
        stopWrites();
        beginRebuild(List.of(List.of("c", "a", "b"), List.of("b", "c")));
        region.awaitCondition(
                "all copies",
                () -> region.listStatuses().stream()
                                .filter(status -> status.shard().generation() == 2 && status.exactFromSeqNo() > 0)
                                .count()
                        == 5);

        assertThat(countBuiltDocuments("a") + countBuiltDocuments("b")).isEqualTo(countDocuments());
    }

    @Test
    void idleNodeRepeatsTheBuildOfAStalledOne() {
        region.stalledNodes.add("a");
        beginRebuild(ON_NODE_C);
        awaitCompletion("c");

        assertThat(countBuiltDocuments("a")).isZero();
        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void otherNodeTakesTheRangesOfADeadBuilder() throws IOException {
        region.stalledNodes.add("a");
        beginRebuild(ON_NODE_C);
        region.awaitCondition("a partition", () -> countBuiltDocuments("b") > 0);
        region.crashNode("a");
        awaitCompletion("c");

        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void secondReplicaAssignsOnceTheFirstIsDead() throws IOException {
        beginRebuild(List.of(List.of("c", "b")));
        region.awaitCondition("a partition", () -> countBuiltDocuments("a") > 0);
        region.crashNode("c");
        awaitCompletion("b");

        assertThat(region.homeRequests).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "c"})
    void finishedPartitionsSurviveAPowerLoss(String node) throws IOException {
        stopWrites();
        beginRebuild(ON_NODE_C);
        region.awaitCondition("partitions", () -> countBuiltDocuments("a") > 50);
        region.stalledNodes.addAll(List.of("a", "b"));
        region.simulation.runFor(Duration.ofMillis(100));
        long lostCount = countBuiltDocuments(node);
        Path disk = region.crashNode(node);
        region.startNode(node, disk);
        region.simulation.runFor(Duration.ofSeconds(2));
        region.stalledNodes.clear();
        awaitCompletion("c");

        assertThat(lostCount + countBuiltDocuments("a") + countBuiltDocuments("b"))
                .isEqualTo(countDocuments());
    }

    @Test
    void partitionsFromBeforeAGapAreBuiltAgain() throws IOException {
        beginRebuild(ON_NODE_C);
        region.awaitCondition("partitions", () -> getStatus("c").documentsDone() > 100);
        region.relay.connected = false;
        Path disk = region.crashNode("c");
        region.simulation.runFor(Duration.ofSeconds(3));
        region.relay.reconnectPastRetention();
        region.simulation.runFor(Duration.ofSeconds(15));
        region.homeRequests.clear();
        region.startNode("c", disk);
        awaitCompletion("c");

        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void corruptPartitionIsBuiltAgain() throws IOException {
        beginRebuild(ON_NODE_C);
        region.awaitCondition("a partition", () -> countBuiltDocuments("a") > 0);
        corruptPartitions("a");
        long corruptCount = countBuiltDocuments("a");
        stopWrites();
        awaitCompletion("c");

        assertThat(countBuiltDocuments("a") + countBuiltDocuments("b"))
                .isGreaterThan(countDocuments() + corruptCount / 2);
        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void corruptPartitionOfTheReplicaIsNotAssembledTwice() throws IOException {
        region.stalledNodes.add("b");
        beginRebuild(ON_NODE_C);
        region.awaitCondition("partitions", () -> getStatus("c").documentsDone() > 100);
        region.simulation.runFor(Duration.ofMillis(500));
        getStorage("c").faulty = true;
        corruptPartitions("c");
        awaitCompletion("c");

        assertThat(getCount("c", IndexMetrics::replicaFailures)).isBetween(1.0, 2.0);
    }

    @Test
    void regionThatReplaysTheLogWaitsForItsOwnReplicas() {
        // 45 s of writes, which exceeds the timeout for a source.
        region.relay.retainedPositionCount = 10_000;
        List.of("a", "b").forEach(node -> region.relay.lagsByNode.put(node, 3150L));
        region.simulation.runFor(Duration.ofSeconds(46));
        beginRebuild(ON_NODE_C);
        awaitCompletion("c");

        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void copiesOfAnUnchangedShardLinkTheirOwnFiles() {
        region.home.beginRebuild(Generation.Source.HOME, PLACEMENT, "text");
        region.awaitConvergence();
        region.simulation.runFor(Duration.ofSeconds(3));
        List<Double> copiedBytes = listCopiedBytes();
        region.home.beginRebuild(Generation.Source.LOCAL, PLACEMENT, "text\",\"search_analyzer\":\"simple");
        region.awaitConvergence();

        assertThat(listCopiedBytes()).isEqualTo(copiedBytes);
    }

    @Test
    void rangeThatNoNodeCanBuildComesFromHome() {
        getStorage("a").pressure = DiskPressure.LOW_SPACE;
        getStorage("b").pressure = DiskPressure.LOW_SPACE;
        beginRebuild(ON_NODE_C);
        region.simulation.runFor(Duration.ofSeconds(25));
        assertThat(region.homeRequests).isEmpty();

        awaitCompletion("c");
        assertThat(region.homeRequests).isNotEmpty();
    }

    @Test
    void clusterWithAnEarlierReleaseBackfillsFromHome() throws IOException {
        region.home.clusterVersion = ClusterVersion.V0_5;
        beginRebuild(ON_NODE_C);
        region.awaitCondition("progress", () -> getStatus("c").documentsDone() > 60);
        assertThat(getStorage("a").listPartitionFiles()).isEmpty();
        assertThat(region.homeRequests).isNotEmpty();

        region.home.clusterVersion = ClusterVersion.LATEST;
        region.home.changeDefinition();
        awaitCompletion("c");
    }

    @Test
    void replicaWithoutSpaceKeepsItsPartitionsAndNamesTheLackingBytes() throws IOException {
        stopWrites();
        beginRebuild(ON_NODE_C);
        region.awaitCondition("partitions", () -> getStatus("c").documentsDone() > 150);
        getStorage("c").spareBytes = 0;
        region.simulation.runFor(Duration.ofSeconds(5));
        List<Path> files = getStorage("c").listPartitionFiles();
        region.awaitCondition("the report", () -> getStatus("c").isOutOfSpace());
        assertThat(getStatus("c").rebuildError()).containsPattern("node \\[c].* lacks at least \\d+ bytes");
        assertThat(getStorage("c").listPartitionFiles()).isNotEmpty().isEqualTo(files);

        getStorage("c").spareBytes = Long.MAX_VALUE;
        awaitCompletion("c");
        assertThat(countBuiltDocuments("a") + countBuiltDocuments("b")).isEqualTo(countDocuments());
    }

    @ParameterizedTest
    @EnumSource(Generation.Source.class)
    void pausedRegionIndexesNothingUntilItIsResumed(Generation.Source source) {
        region.cutsOver = false;
        region.home.beginRebuild(source, ON_NODE_C, "keyword");
        region.awaitCondition("progress", () -> getStatus("c").documentsDone() > 0);
        region.home.setRebuildPaused(true);
        region.simulation.runFor(Duration.ofSeconds(3));
        List<Long> counts =
                SimulatedRegion.NODES.stream().map(this::countBuiltDocuments).toList();
        region.simulation.runFor(Duration.ofSeconds(35));
        assertThat(SimulatedRegion.NODES).map(this::countBuiltDocuments).isEqualTo(counts);
        assertThat(getStatus("c").exactFromSeqNo()).isZero();

        region.home.setRebuildPaused(false);
        awaitCompletion("c");
        assertThat(region.homeRequests.isEmpty()).isEqualTo(source == Generation.Source.LOCAL);
        assertThat(region.homeRequests).allMatch(request -> request.sinceSeqNo() == 0);
    }

    @Test
    void nodeThatRestartsDuringAPauseKeepsItsPartitions() throws IOException {
        stopWrites();
        pauseAfterSomePartitions();
        region.startNode("c", region.crashNode("c"));
        region.simulation.runFor(Duration.ofSeconds(130));
        region.home.setRebuildPaused(false);
        awaitCompletion("c");

        assertThat(countBuiltDocuments("a") + countBuiltDocuments("b")).isEqualTo(countDocuments());
    }

    @Test
    void pausePastRetentionRepeatsOnlyTheEarlierPartitions() {
        pauseAfterSomePartitions();
        region.simulation.runFor(Duration.ofSeconds(10));
        stopWrites();
        long expiredCount = countBuiltDocuments("a") + countBuiltDocuments("b");
        region.home.setRebuildPaused(false);
        awaitCompletion("c");

        assertThat(countBuiltDocuments("a") + countBuiltDocuments("b")).isEqualTo(expiredCount + countDocuments());
        assertThat(region.homeRequests).isEmpty();
    }

    @Test
    void abortDeletesThePartitionsOnEveryNode() {
        beginRebuild(ON_NODE_C);
        region.awaitCondition("partitions", () -> getStatus("c").documentsDone() > 100);
        region.home.moveReplicas(PLACEMENT);

        region.awaitConvergence();
    }

    private void beginRebuild(List<List<String>> placement) {
        region.cutsOver = false;
        region.home.beginRebuild(Generation.Source.LOCAL, placement, "keyword");
    }

    private List<Double> listCopiedBytes() {
        return SimulatedRegion.NODES.stream()
                .map(node -> getCount(node, IndexMetrics::copiedBytes))
                .toList();
    }

    private void corruptPartitions(String node) throws IOException {
        for (Path file : getStorage(node).listPartitionFiles()) {
            if (file.toString().endsWith(".dvd")) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
        }
    }

    private void pauseAfterSomePartitions() {
        beginRebuild(ON_NODE_C);
        region.awaitCondition("partitions", () -> getStatus("c").documentsDone() > 100);
        region.home.setRebuildPaused(true);
        region.simulation.runFor(Duration.ofSeconds(3));
    }

    private void stopWrites() {
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(1));
    }

    private void awaitCompletion(String node) {
        region.awaitCondition("completion on " + node, () -> getStatus(node).exactFromSeqNo() > 0);
    }

    private long countDocuments() {
        return region.home.listRecords(HashRange.ALL, region.home.getSeqNo()).stream()
                .filter(DocumentRecord.Put.class::isInstance)
                .count();
    }

    private long countBuiltDocuments(String node) {
        return (long) getCount(node, IndexMetrics::backfilledDocuments);
    }

    private double getCount(String node, Function<IndexMetrics, Counter> counter) {
        return counter.apply(region.processes.get(node).metrics()).count();
    }

    private VolatileStorage getStorage(String node) {
        return region.processes.get(node).storage();
    }

    private ReplicaStatus getStatus(String node) {
        return region.getTargetStatus(node);
    }
}
