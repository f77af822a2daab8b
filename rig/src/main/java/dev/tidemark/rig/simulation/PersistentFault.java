package dev.tidemark.rig.simulation;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One fault that the design tolerates for any length of time. It outlasts all other faults, and the nodes that it does
 * not affect must still reach home, finish their rebuilds and catch-ups, and serve fresh reads.
 */
final class PersistentFault {
    private static final Logger LOG = LoggerFactory.getLogger(PersistentFault.class);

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
        MINORITY_LOG_NODE,
        /** Every node of the first region is down. This and the next kind need log nodes in three regions. */
        DEAD_HOME,
        ISOLATED_HOME
    }

    private final SimulatedCluster cluster;

    private final Partitions partitions;
    private final List<SimulatedNode> affectedNodes = new ArrayList<>();
    private final List<Runnable> undoActions = new ArrayList<>();
    private final ProgressCheck progress;

    /** Injects the fault. No other fault may be in effect. */
    PersistentFault(SimulatedCluster cluster, Workload workload, Partitions partitions) {
        this.cluster = cluster;

        this.partitions = partitions;
        RandomGenerator random = cluster.getRandom();
        List<Kind> kinds = List.of(Kind.values());
        Kind kind = survivesLossOfHome() && random.nextBoolean()
                ? Scenario.selectElement(random, List.of(Kind.DEAD_HOME, Kind.ISOLATED_HOME))
                : Scenario.selectElement(
                        random,
                        kinds.subList(
                                0,
                                kinds.indexOf(
                                        cluster.listRegions().size() > 2 ? Kind.DEAD_HOME : Kind.BROKEN_HOME_LINK)));
        SimulatedNode node = Scenario.selectElement(random, cluster.listNodes());
        SimulatedNode other = Scenario.selectElement(random, cluster.listNodes());
        String description = kind + " at node " + node.getSpec().name() + " or pair with "
                + other.getSpec().name();
        LOG.info("injecting the persistent fault {}", description);
        injectFault(kind, node, other);
        progress = new ProgressCheck(cluster, workload, affectedNodes, description);
    }

    /** Waits for progress in spite of the fault, demands that reads then stay fresh, and ends the fault. */
    void awaitProgress() {
        progress.awaitProgress();
        LOG.info("ending the persistent fault");
        undoActions.forEach(Runnable::run);
    }

    private boolean survivesLossOfHome() {
        Topology topology = cluster.getScenario().topology();
        return 2 * topology.listHomeLogNodes().size() < topology.listLogNodes().size();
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
            case DEAD_HOME ->
                home.forEach(member -> {
                    member.killProcess(member.getDisks());
                    undoActions.add(member::startProcess);
                });
            case ISOLATED_HOME -> addPartition(home, cluster.listNodes());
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
            case DEAD_HOME, ISOLATED_HOME -> affectedNodes.addAll(home);
            case BROKEN_HOME_LINK, MINORITY_LOG_NODE -> {}
        }
    }

    private void addPartition(List<SimulatedNode> first, List<SimulatedNode> second) {
        undoActions.add(partitions.addRandomPartition(first, second, cluster.getRandom()));
    }
}
