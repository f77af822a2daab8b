package dev.tidemark.rig.simulation;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.Role;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.home.api.GetCatalogRequest;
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

    /** Outlasts every lease, and the time for which relays keep the log of a silent node. */
    private static final Duration LONG_FAULT_DURATION = Duration.ofSeconds(65);

    private static final int LONG_FAULT_ODDS = 30;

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
        injectFault(kind, node, other);
    }

    /** Waits for progress in spite of the fault, and then ends it. */
    void awaitProgress() {
        workload.setWriting(true);
        for (String region : cluster.listRegions()) {
            List<SimulatedNode> nodes = new ArrayList<>(cluster.listNodes(region));
            nodes.removeAll(affectedNodes);
            if (!nodes.isEmpty() && !cluster.waitUntil(() -> isServing(region, nodes), Convergence.TIMEOUT)) {
                throw new AssertionError("progress: region " + region + " is not current during " + description
                        + cluster.describeState());
            }
        }
        if (cluster.getRandom().nextInt(LONG_FAULT_ODDS) == 0) {
            cluster.getSimulation().runFor(LONG_FAULT_DURATION);
        }
        LOG.info("ending the lasting fault");
        undoActions.forEach(Runnable::run);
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

    private boolean isServing(String region, List<SimulatedNode> nodes) {
        Catalog catalog = cluster.getHistory().getState().catalog();
        List<String> indexNames = new ArrayList<>();
        for (IndexMetadata index : catalog.indexes()) {
            Generation active = index.getActiveGeneration(region);
            if (!isPlacedOn(nodes, active)) {
                // I8 stops the whole region's point before a cutover to a generation that lacks a shard.
                if (active.number() > 1 && !isActiveAtPoint(region, index)) {
                    return true;
                }
            } else if (!active.equals(index.getTargetGeneration()) && isPlacedOn(nodes, index.getTargetGeneration())) {
                workload.allowCutover(index.name());
                return false;
            } else {
                indexNames.add(index.name());
            }
        }
        long seqNo = cluster.getHistory().getState().seqNo();
        return SimulatedCluster.listGateways(nodes).stream()
                .allMatch(gateway -> isServing(gateway, indexNames, new FreshnessDemand(seqNo, MAX_LAG, MAX_LAG)));
    }

    private boolean isServing(GatewayNode gateway, List<String> indexNames, FreshnessDemand demand) {
        return cluster.awaitResult(gateway.callHome(new GetCatalogRequest())).isPresent()
                && indexNames.stream()
                        .allMatch(name -> cluster.awaitResult(gateway.readIndex(name, demand))
                                .filter(ReadResult.Success.class::isInstance)
                                .isPresent());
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
