package dev.tidemark.rig.simulation;

import static dev.tidemark.rig.simulation.Workload.formatSettings;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.protocol.home.WriteOperation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Each case stops one index for good, or changes the members, and demands that everything else goes on. */
class RecoveryScenarioTest {
    private static final String OTHER_INDEX = "shops";
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private SimulatedCluster cluster;
    private Workload workload;

    @Test
    void movesAShardOffDeadHoldersWhileTheReadPointIsStalled() {
        startCluster(new SizedRegion(4, 1, 1, 2));
        List<String> holders = listHolders(Workload.MAIN_INDEX);
        holders.forEach(this::killNode);
        cluster.getSimulation().runFor(Duration.ofSeconds(2));

        holders.forEach(workload::drainNode);

        assertServesFreshReads(Workload.MAIN_INDEX);
        waitUntil(
                () -> holders.stream().allMatch(node -> getCatalog().topology().getState(node) == NodeState.DRAINED));
    }

    @Test
    void cutoverToALostShardDoesNotStopAnotherIndex() {
        startCluster(new SizedRegion(3, 1, 1, 2));
        createOtherIndex(1, 2);

        String holder = killHolderAtCutover();

        assertServesFreshReads(OTHER_INDEX);
        workload.drainNode(holder);
        assertServesFreshReads(Workload.MAIN_INDEX);
    }

    /** {@link CutoverChecker} cannot tell this shard from a lost one, for which the point may pass the cutover. */
    @Test
    void cutoverWaitsForALateShardAlthoughAnotherIndexAdvances() {
        cluster = new SizedRegion(3, 1, 1, 2).startCluster(1, Defect.NONE);
        workload = new Workload(cluster);
        createOtherIndex(1, 2);
        // A shard without new records holds a tick at no CPU cost.
        GatewayNode gateway =
                SimulatedCluster.listGateways(cluster.listNodes("home")).getFirst();
        WriteOperation write =
                new WriteOperation(WriteOperation.Type.INDEX, Workload.MAIN_INDEX, "id", "{}".getBytes(UTF_8), null);
        cluster.getSimulation()
                .createLoop()
                .schedulePeriodically(Duration.ofMillis(10), () -> gateway.sendWrites(List.of(write)));
        SimulatedNode holder = cluster.getNode(rebuildUntilCutover(1));
        long cutoverSeqNo = getCatalog().seqNo();

        holder.getCpu().setRate(0.2);
        cluster.getSimulation().runFor(Duration.ofSeconds(4));

        long otherIndexId = getCatalog().getIndex(OTHER_INDEX).id();
        assertThat(cluster.listNodes(SizedRegion.NAME).stream()
                        .flatMap(node -> node.findIndex().stream())
                        .flatMap(index -> index.getStatuses().values().stream())
                        .filter(status -> status.getNewestHeldSeqNo() > cutoverSeqNo)
                        .map(ReplicaStatus::shard))
                .as("the shards that are past the cutover")
                .anyMatch(shard -> shard.indexId() == otherIndexId)
                .noneMatch(shard -> shard.generation() == 2);
        assertThat(cluster.getCheckers().points().getPoint(SizedRegion.NAME).seqNo())
                .isLessThan(cutoverSeqNo);
        assertThat(isServed(Workload.MAIN_INDEX, FreshnessDemand.NONE)).isTrue();
        holder.getCpu().setRate(Double.POSITIVE_INFINITY);
        cluster.getSimulation().runFor(holder.getCpu().computeBacklog());
        assertServesFreshReads(Workload.MAIN_INDEX);
    }

    @Test
    void onlyIndexServesItsOldGenerationUntilTheLostShardIsRestored() {
        startCluster(new SizedRegion(3, 1, 1, 3));

        String holder = killHolderAtCutover();
        cluster.getSimulation().runFor(Duration.ofSeconds(5));

        assertThat(isServed(Workload.MAIN_INDEX, FreshnessDemand.NONE)).isTrue();
        workload.drainNode(holder);
        assertServesFreshReads(Workload.MAIN_INDEX);
    }

    @Test
    void reseedsIndexesOfDifferentShardCounts() {
        startCluster(new SizedRegion(3, 1, 2, 2));
        createOtherIndex(1, 1);

        reseedRegions();
        cluster.getSimulation().runFor(Duration.ofSeconds(10));

        assertServesFreshReads(Workload.MAIN_INDEX);
        assertServesFreshReads(OTHER_INDEX);
    }

    @Test
    void movesAShardOffADeadNodeDuringAReseed() {
        startCluster(new SizedRegion(2, 1, 2, 1));
        String holder = listHolders(Workload.MAIN_INDEX).getFirst();
        killNode(holder);
        reseedRegions();

        workload.drainNode(holder);

        assertServesFreshReads(Workload.MAIN_INDEX);
    }

    private void reseedRegions() {
        waitUntil(() -> {
            workload.reseedRegions();
            return getCatalog().history().reseedSeqNo() > 0;
        });
    }

    private void startCluster(SizedRegion region) {
        cluster = region.startLoadedCluster(1, Defect.NONE);
        workload = new Workload(cluster);
    }

    private void createOtherIndex(int shardCount, int replicaCount) {
        workload.createIndex(OTHER_INDEX, formatSettings(shardCount, replicaCount));
        waitUntil(() -> getCatalog().findIndex(OTHER_INDEX).isPresent());
        assertServesFreshReads(OTHER_INDEX);
    }

    /** Kills the only holder of a new shard after home has committed the cutover, and before the region receives it. */
    private String killHolderAtCutover() {
        String holder = rebuildUntilCutover(2);
        killNode(holder);
        return holder;
    }

    /** Returns the only holder of a new shard as soon as home has committed the cutover. */
    private String rebuildUntilCutover(int shardCount) {
        workload.beginRebuild(Workload.MAIN_INDEX, formatSettings(shardCount, 0), "home", "auto");
        assertThat(cluster.getSimulation()
                        .runUntil(() -> getActiveGeneration(Workload.MAIN_INDEX).number() == 2, TIMEOUT))
                .isTrue();
        return listHolders(Workload.MAIN_INDEX).getFirst();
    }

    private void assertServesFreshReads(String indexName) {
        waitUntil(() -> isServed(
                indexName, new FreshnessDemand(cluster.getHistory().getState().seqNo(), null, Duration.ofSeconds(1))));
    }

    private boolean isServed(String indexName, FreshnessDemand demand) {
        GatewayNode gateway = SimulatedCluster.listGateways(cluster.listNodes(SizedRegion.NAME))
                .getFirst();
        return cluster.awaitResult(gateway.readIndex(indexName, demand))
                .filter(ReadResult.Success.class::isInstance)
                .isPresent();
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(cluster.waitUntil(condition, TIMEOUT))
                .as(cluster::describeState)
                .isTrue();
    }

    private void killNode(String name) {
        SimulatedNode node = cluster.getNode(name);
        node.killProcess(node.getDisks());
    }

    private List<String> listHolders(String indexName) {
        return getActiveGeneration(indexName).listReplicaNodes(SizedRegion.NAME, 0);
    }

    private Generation getActiveGeneration(String indexName) {
        return getCatalog().getIndex(indexName).getActiveGeneration(SizedRegion.NAME);
    }

    private Catalog getCatalog() {
        return cluster.getCatalog();
    }
}
