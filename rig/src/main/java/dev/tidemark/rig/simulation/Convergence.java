package dev.tidemark.rig.simulation;

import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** What the cluster must reach once the faults have ended. */
record Convergence(SimulatedCluster cluster, Workload workload) {
    /** Exceeds the longest timeout that a lost message can cost, which is 50 s for a backfill request. */
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private static final Duration MAX_LAG = Duration.ofSeconds(3);

    /** Half of the runs keep writing until every replica is current, and the others converge with an idle home. */
    void awaitConvergence() {
        workload.setWriting(cluster.getRandom().nextBoolean());
        awaitCondition("every rebuild has finished", () -> true);
        awaitCondition(
                "every drain has finished",
                () -> !getCatalog().topology().nodeStates().containsValue(NodeState.DRAINING));
        long seqNo = cluster.getHistory().getState().tick().seqNo();
        awaitCondition("every replica follows the stream", () -> areReplicasAt(seqNo));
        workload.setWriting(false);
        awaitCondition("every replica and read point is at the last record", this::isClusterAtHead);
        awaitCondition("only the placed replicas have files", this::areObsoleteReplicasDeleted);
        awaitCondition("every relay has recovered, and each region pulls one copy", this::isRelayTreeMinimal);
        awaitCondition("every gateway serves fresh reads", this::areReadsServed);
        awaitCondition("every move of home has finished", this::isHomeMoveFinished);
    }

    /** After a drain at its target, a move waits for the operator to add a log node. */
    private boolean isHomeMoveFinished() {
        Topology topology = getCatalog().topology();
        boolean awaitsOperator =
                topology.listActiveNodes(topology.homeRegion(), Role.LOG).size() < Topology.MIN_LOG_NODE_COUNT;
        return (topology.logMembership().leavingRegion() == null || awaitsOperator)
                && cluster.getLogGroup()
                        .findLeader()
                        .filter(topology.listHomeLogNodes()::contains)
                        .isPresent();
    }

    /** A delayed request can begin a rebuild at any time. */
    private void awaitCondition(String description, BooleanSupplier condition) {
        if (!cluster.waitUntil(() -> finishRebuilds() && condition.getAsBoolean(), TIMEOUT)) {
            throw new AssertionError("convergence: expected that " + description + cluster.describeState());
        }
    }

    private boolean finishRebuilds() {
        List<IndexMetadata> rebuilding = getCatalog().indexes().stream()
                .filter(index -> index.generations().size() > 1)
                .toList();
        rebuilding.forEach(index -> workload.allowCutover(index.name()));
        return rebuilding.isEmpty();
    }

    private boolean areReplicasAt(long seqNo) {
        return cluster.listNodes().stream()
                .allMatch(node -> listPlacedShards(node).stream()
                        .allMatch(shard -> node.findIndex()
                                .map(index -> index.getStatuses().get(shard))
                                .filter(status -> status.getState() == ReplicaStatus.State.FOLLOWING
                                        && status.getNewestHeldSeqNo() >= seqNo)
                                .isPresent()));
    }

    private boolean isClusterAtHead() {
        Tick tick = cluster.getHistory().getState().tick();
        return tick.seqNo() == cluster.getHistory().getState().seqNo()
                && areReplicasAt(tick.seqNo())
                && cluster.listRegions().stream()
                        .map(cluster.getCheckers().points()::getPoint)
                        .allMatch(tick::equals);
    }

    private boolean areObsoleteReplicasDeleted() {
        return cluster.listNodes().stream()
                .allMatch(node ->
                        Set.copyOf(node.getDisks().replicas.listShards()).equals(Set.copyOf(listPlacedShards(node))));
    }

    private boolean isRelayTreeMinimal() {
        for (String region : cluster.listRegions()) {
            List<String> relays = getCatalog().topology().listVotingRelays(region);
            List<SimulatedNode> nodes = cluster.listNodes(region);
            long fedCount = nodes.stream()
                    .flatMap(node -> node.findLink().stream())
                    .filter(link ->
                            link.parentRegion() != null && link.routeToHome().isEmpty())
                    .count();
            long pullingCount = nodes.stream()
                    .flatMap(node -> node.findLink().stream())
                    .filter(link -> link.parentNode() != null && !relays.contains(link.parentNode()))
                    .count();
            if (fedCount < relays.size()
                    || pullingCount > 1
                    || !relays.stream().allMatch(cluster.getCheckers().restart()::isRecovered)) {
                return false;
            }
        }
        return true;
    }

    private boolean areReadsServed() {
        FreshnessDemand demand =
                new FreshnessDemand(cluster.getHistory().getState().tick().seqNo(), MAX_LAG, Duration.ZERO);
        List<CompletableFuture<ReadResult<GatewayNode.IndexScan>>> reads = new ArrayList<>();
        for (GatewayNode gateway : SimulatedCluster.listGateways(cluster.listNodes())) {
            getCatalog().indexes().forEach(index -> reads.add(gateway.readIndex(index.name(), demand)));
        }
        cluster.waitUntil(() -> reads.stream().allMatch(CompletableFuture::isDone), TIMEOUT);
        return reads.stream()
                .allMatch(read -> read.state() == CompletableFuture.State.SUCCESS
                        && read.resultNow() instanceof ReadResult.Success);
    }

    private List<ShardId> listPlacedShards(SimulatedNode node) {
        List<ShardId> shards = new ArrayList<>();
        for (IndexMetadata index : getCatalog().indexes()) {
            for (ShardId shard : index.listShards(index.getTargetGeneration())) {
                if (index.getTargetGeneration()
                        .listReplicaNodes(node.getSpec().region(), shard.shardNumber())
                        .contains(node.getSpec().name())) {
                    shards.add(shard);
                }
            }
        }
        return shards;
    }

    private Catalog getCatalog() {
        return cluster.getHistory().getState().catalog();
    }
}
