package dev.tidemark.rig.simulation;

import static dev.tidemark.rig.simulation.Workload.formatSettings;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.protocol.home.WriteOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        assertThat(getPointSeqNo()).isLessThan(cutoverSeqNo);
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

    @Test
    void isolatedRegionServesItsPointAfterAPowerLossDuringAReseed() {
        startCluster(new SizedRegion(2, 1, 2, 2));
        List<SimulatedNode> nodes = cluster.listNodes(SizedRegion.NAME);
        reseedRegions();
        long reseedSeqNo = getCatalog().history().reseedSeqNo();
        // A replica that runs until it notices the gap commits the point.
        nodes.stream()
                .filter(node -> node.getSpec().hasRole(Role.INDEX))
                .forEach(node -> node.getProcess().pause());
        waitUntil(() -> nodes.stream()
                .flatMap(node -> node.findLink().stream())
                .allMatch(link -> link.syncedSeqNo() > reseedSeqNo));
        new Partitions(cluster.getNetwork()).addPartition(nodes, cluster.listNodes(), false);

        nodes.forEach(new DiskFaults(cluster)::cutPower);
        nodes.forEach(SimulatedNode::startProcess);

        waitUntil(() -> isServed(Workload.MAIN_INDEX, FreshnessDemand.NONE));
        assertThat(getPointSeqNo()).isLessThan(reseedSeqNo);
    }

    /** The third index holds the point back until the dead node times out, and both changes are committed by then. With two shards, {@code reviews} loses only one, and the other holds every tick. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void deletionOfAnotherIndexDoesNotPassALaterCutoverToALostShard(int reviewsShardCount) {
        startCluster(new SizedRegion(2, 1, 1, 2));
        createOtherIndex(1, 1);
        workload.createIndex("reviews", formatSettings(reviewsShardCount, 0));
        workload.beginRebuild(Workload.MAIN_INDEX, formatSettings(4, 0), "home", "manual");
        cluster.getSimulation().runFor(Duration.ofSeconds(5));

        String holder = listHolders("reviews").getFirst();
        cluster.getNode(holder).getProcess().pause();
        workload.deleteIndex(OTHER_INDEX);
        waitUntil(() -> getCatalog().findIndex(OTHER_INDEX).isEmpty());
        long deletionSeqNo = getCatalog().seqNo();
        workload.allowCutover(Workload.MAIN_INDEX);
        waitUntil(() -> getActiveGeneration(Workload.MAIN_INDEX).number() == 2);
        cluster.getSimulation().runFor(Duration.ofSeconds(3));

        assertThat(getActiveGeneration(Workload.MAIN_INDEX).placement().get(SizedRegion.NAME))
                .contains(List.of(holder));
        assertThat(getPointSeqNo()).isGreaterThan(deletionSeqNo);
        assertThat(isServed(Workload.MAIN_INDEX, FreshnessDemand.NONE)).isTrue();
    }

    @Test
    void drainedLeaderServesUntilItLeavesTheGroup() {
        List<NodeSpec> nodes = new ArrayList<>();
        SizedRegion.addNodes(nodes, "home", "node", 4, List.of(Role.values()));
        SizedRegion.addNodes(nodes, SizedRegion.NAME, "node", 3, List.of(Role.RELAY, Role.INDEX, Role.GATEWAY));
        cluster = new SimulatedCluster(
                1, new Scenario(new Topology("home", nodes), Settings.DEFAULTS, List.of()), Defect.NONE);
        new SizedRegion(3, 3, 1, 2).startCluster(cluster);
        workload = new Workload(cluster);
        workload.startClients();
        String leader = cluster.getLogGroup().findLeader().orElseThrow();
        cluster.getLogGroup().suspendRemovals();

        workload.drainNode(leader);
        waitUntil(() -> getCatalog().topology().getState(leader) == NodeState.DRAINED);
        cluster.getSimulation().runFor(Duration.ofSeconds(2));

        new ProgressCheck(cluster, workload, List.of(cluster.getNode(leader)), "the drain of the leader")
                .awaitProgress();
        assertThat(cluster.getLogGroup().findLeader()).contains(leader);
    }

    private long getPointSeqNo() {
        return cluster.getCheckers().points().getPoint(SizedRegion.NAME).seqNo();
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
