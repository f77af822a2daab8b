package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.home.api.GetCatalogRequest;
import dev.tidemark.home.store.AppliedState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One fault that the design tolerates for any length of time. It outlasts all other faults, and the nodes that it does
 * not affect must still reach home, finish their rebuilds and catch-ups, and serve fresh reads.
 */
final class LastingFault {
    private static final Logger LOG = LoggerFactory.getLogger(LastingFault.class);
    private static final Duration MAX_LAG = Duration.ofSeconds(3);

    private static final Duration FAULT_DURATION = Duration.ofSeconds(1);

    /** Outlasts every lease, and the time for which relays keep the log of a silent node. */
    private static final Duration LONG_FAULT_DURATION = Duration.ofSeconds(65);

    private static final int LONG_FAULT_ODDS = 30;
    private static final int MAX_ATTEMPT_COUNT = 10;

    private enum Kind {
        DEAD_NODE,
        PAUSED_NODE,
        FULL_DISK,
        ISOLATED_NODE,
        /** Two nodes cannot reach each other. */
        BROKEN_PAIR,
        ISOLATED_REGION,
        /** A region must be fed through a third one. */
        BROKEN_HOME_LINK,
        /** The same, but the region still reaches one log node, which the other log nodes do not reach. */
        MINORITY_LOG_NODE
    }

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final Partitions partitions;
    private final List<SimulatedNode> affectedNodes = new ArrayList<>();
    private final List<Runnable> undoActions = new ArrayList<>();
    private final String description;
    private final long startNanos;

    /** Injects the fault. No other fault may be in effect. */
    LastingFault(SimulatedCluster cluster, Workload workload, Partitions partitions) {
        this.cluster = cluster;
        this.workload = workload;
        this.partitions = partitions;
        RandomGenerator random = cluster.getRandom();
        List<Kind> kinds = List.of(Kind.values());
        Kind kind = Scenario.selectElement(
                random,
                cluster.listRegions().size() > 2 ? kinds : kinds.subList(0, kinds.indexOf(Kind.BROKEN_HOME_LINK)));
        SimulatedNode node = Scenario.selectElement(random, cluster.listNodes());
        SimulatedNode other = Scenario.selectElement(random, cluster.listNodes());
        description = kind + " at node " + node.getSpec().name() + " or pair with "
                + other.getSpec().name();
        LOG.info("injecting the lasting fault {}", description);
        startNanos = cluster.getSimulation().getNanoTime();
        injectFault(kind, node, other);
    }

    /** Waits for progress in spite of the fault, demands that reads then stay fresh, and ends the fault. */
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
        LOG.info("ending the lasting fault");
        undoActions.forEach(Runnable::run);
    }

    private AssertionError createFailure(String problem) {
        return new AssertionError("progress: " + problem + " during " + description + cluster.describeState());
    }

    private void injectFault(Kind kind, SimulatedNode node, SimulatedNode other) {
        List<SimulatedNode> home = cluster.listNodes(cluster.listRegions().getFirst());
        List<SimulatedNode> distant = cluster.listNodes(cluster.listRegions().getLast());
        switch (kind) {
            case DEAD_NODE -> {
                node.killProcess(node.getDisks());
                undoActions.add(node::startProcess);
            }
            case PAUSED_NODE -> {
                node.getProcess().pause();
                undoActions.add(node.getProcess()::resume);
            }
            case FULL_DISK -> {
                node.getDisks().setFull(true);
                undoActions.add(() -> node.getDisks().setFull(false));
            }
            case ISOLATED_NODE -> addPartition(List.of(node), cluster.listNodes());
            case BROKEN_PAIR -> addPartition(List.of(node), List.of(other));
            case ISOLATED_REGION -> addPartition(distant, cluster.listNodes());
            case BROKEN_HOME_LINK -> addPartition(distant, home);
            case MINORITY_LOG_NODE -> {
                SimulatedNode logNode = Scenario.selectElement(
                        cluster.getRandom(),
                        home.stream()
                                .filter(member -> member.getSpec().hasRole(Role.LOG))
                                .toList());
                addPartition(List.of(logNode), home);
                addPartition(
                        distant,
                        home.stream().filter(member -> !member.equals(logNode)).toList());
                affectedNodes.add(logNode);
            }
        }
        switch (kind) {
            case DEAD_NODE, PAUSED_NODE, FULL_DISK, ISOLATED_NODE -> affectedNodes.add(node);
            case BROKEN_PAIR -> affectedNodes.addAll(List.of(node, other));
            case ISOLATED_REGION -> affectedNodes.addAll(distant);
            case BROKEN_HOME_LINK, MINORITY_LOG_NODE -> {}
        }
    }

    private void addPartition(List<SimulatedNode> first, List<SimulatedNode> second) {
        undoActions.add(partitions.addRandomPartition(first, second, cluster.getRandom()));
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

    /** I8 stops the whole region's point before a cutover to a generation that lacks a shard. */
    private boolean isExpectedToServe(String region, String indexName) {
        List<SimulatedNode> nodes = listUnaffectedNodes(region);
        return listIndexes().stream().allMatch(index -> {
            Generation active = index.getActiveGeneration(region);
            return isPlacedOn(nodes, active)
                    || (!index.name().equals(indexName) && (active.number() == 1 || isActiveAtPoint(region, index)));
        });
    }

    private boolean isActiveAtPoint(String region, IndexMetadata index) {
        long pointSeqNo = cluster.getCheckers().points().getPoint(region).seqNo();
        return cluster.getHistory()
                .listActiveShards(region, pointSeqNo)
                .containsAll(index.listShards(index.getActiveGeneration(region)));
    }

    /** Returns whether every shard of {@code generation} has a replica on one of {@code nodes}. */
    private static boolean isPlacedOn(List<SimulatedNode> nodes, Generation generation) {
        String region = nodes.getFirst().getSpec().region();
        return generation.placement().getOrDefault(region, List.of()).stream()
                .allMatch(holders -> nodes.stream()
                        .anyMatch(node -> holders.contains(node.getSpec().name())));
    }
}
