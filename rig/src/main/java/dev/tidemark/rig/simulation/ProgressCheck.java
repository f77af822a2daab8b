package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.home.store.AppliedState;
import dev.tidemark.protocol.home.GetCatalogRequest;
import java.time.Duration;
import java.util.List;

/**
 * The demand on a cluster in which a majority of each group is up. The nodes that a fault does not affect must reach
 * home, finish their rebuilds and catch-ups, and serve fresh reads of every index whose shards they hold.
 */
final class ProgressCheck {
    private static final Duration MAX_LAG = Duration.ofSeconds(3);

    private static final Duration FAULT_DURATION = Duration.ofSeconds(1);

    /** Outlasts every lease, and the time for which relays keep the log of an unresponsive node. */
    private static final Duration LONG_FAULT_DURATION = Duration.ofSeconds(65);

    private static final int LONG_FAULT_ODDS = 30;
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final List<SimulatedNode> affectedNodes;
    private final String description;
    private final long startNanos;

    /** {@code description} names the fault, which has just begun. */
    ProgressCheck(SimulatedCluster cluster, Workload workload, List<SimulatedNode> affectedNodes, String description) {
        this.cluster = cluster;
        this.workload = workload;
        this.affectedNodes = affectedNodes;
        this.description = description;
        startNanos = cluster.getSimulation().getNanoTime();
    }

    /** Waits for progress in spite of the fault, and demands that reads then stay fresh. */
    void awaitProgress() {
        workload.setWriting(true);
        List<String> regions = cluster.listRegions().stream()
                .filter(region -> !listUnaffectedNodes(region).isEmpty())
                .toList();
        long faultSeqNo = cluster.getHistory().getState().seqNo();
        for (int attempt = 1; ; attempt++) {
            int failureCount = countReplicaFailures();
            if (!cluster.waitUntil(() -> areRegionsCurrent(regions, faultSeqNo), Convergence.TIMEOUT)) {
                throw createFailure("a region is not current");
            }
            List<IndexMetadata> indexes = listIndexes();
            Duration duration =
                    cluster.getRandom().nextInt(LONG_FAULT_ODDS) == 0 ? LONG_FAULT_DURATION : FAULT_DURATION;
            if (!cluster.waitUntil(
                    () -> !isServing(
                            Scenario.selectElement(cluster.getRandom(), regions),
                            new FreshnessDemand(0, MAX_LAG, getRemainingGracePeriod())),
                    duration.plus(getRemainingGracePeriod()))) {
                break;
            }
            // An index that a delayed request creates, or a shard that moves, need not be served at once, and
            // a commit that was corrupted earlier is a second fault when it is found. The region must then become
            // current again, and stay so.
            if ((indexes.equals(listIndexes()) && failureCount == countReplicaFailures())
                    || attempt == MAX_ATTEMPT_COUNT) {
                throw createFailure("a region has stopped serving fresh reads");
            }
        }
    }

    private AssertionError createFailure(String problem) {
        return new AssertionError("progress: " + problem + " during " + description + cluster.describeState());
    }

    private List<SimulatedNode> listUnaffectedNodes(String region) {
        return cluster.listNodes(region).stream()
                .filter(node -> !affectedNodes.contains(node))
                .toList();
    }

    private int countReplicaFailures() {
        return cluster.listNodes().stream()
                .filter(node -> !affectedNodes.contains(node))
                .flatMap(node -> node.findIndex().stream())
                .mapToInt(IndexNode::getFailureCount)
                .sum();
    }

    private List<IndexMetadata> listIndexes() {
        return cluster.getHistory().getState().catalog().indexes();
    }

    /** Only a record that was committed during the fault shows that the stream flows. */
    private boolean areRegionsCurrent(List<String> regions, long faultSeqNo) {
        List<IndexMetadata> indexes = listIndexes();
        return (indexes.isEmpty() || cluster.getHistory().getState().seqNo() > faultSeqNo)
                && regions.stream().allMatch(this::isCurrent)
                && indexes.equals(listIndexes());
    }

    private boolean isCurrent(String region) {
        List<SimulatedNode> nodes = listUnaffectedNodes(region);
        AppliedState home = cluster.getHistory().getState();
        for (IndexMetadata index : home.catalog().indexes()) {
            Generation active = index.getActiveGeneration(region);
            Generation target = index.getTargetGeneration();
            if (!active.equals(target) && isPlacedOn(nodes, active) && isPlacedOn(nodes, target)) {
                workload.allowCutover(index.name());
                return false;
            }
        }
        return SimulatedCluster.listGateways(nodes).stream()
                        .allMatch(gateway -> cluster.awaitResult(gateway.callHome(new GetCatalogRequest()))
                                .isPresent())
                && isServing(region, new FreshnessDemand(home.seqNo(), MAX_LAG, MAX_LAG));
    }

    /** Until {@code MAX_LAG} after this fault began, an excess lag stems from earlier faults, and a read may wait. */
    private Duration getRemainingGracePeriod() {
        long elapsedNanos = cluster.getSimulation().getNanoTime() - startNanos;
        return Duration.ofNanos(Math.max(0, MAX_LAG.toNanos() - elapsedNanos));
    }

    /** Reads each index that has all of its shards on unaffected nodes, through each unaffected gateway. */
    private boolean isServing(String region, FreshnessDemand demand) {
        List<SimulatedNode> nodes = listUnaffectedNodes(region);
        for (IndexMetadata index : listIndexes()) {
            for (GatewayNode gateway : SimulatedCluster.listGateways(nodes)) {
                if (isExpectedToServe(region, index.name())
                        && cluster.awaitResult(gateway.readIndex(index.name(), demand))
                                .filter(ReadResult.Success.class::isInstance)
                                .isEmpty()) {
                    return !isExpectedToServe(region, index.name());
                }
            }
        }
        return true;
    }

    private boolean isExpectedToServe(String region, String indexName) {
        return cluster.getCatalog()
                .findIndex(indexName)
                .filter(index -> isPlacedOn(listUnaffectedNodes(region), index.getActiveGeneration(region)))
                .isPresent();
    }

    /** Returns whether every shard of {@code generation} has a replica on one of {@code nodes}. */
    private static boolean isPlacedOn(List<SimulatedNode> nodes, Generation generation) {
        String region = nodes.getFirst().getSpec().region();
        return generation.placement().getOrDefault(region, List.of()).stream()
                .allMatch(holders -> nodes.stream()
                        .anyMatch(node -> holders.contains(node.getSpec().name())));
    }
}
