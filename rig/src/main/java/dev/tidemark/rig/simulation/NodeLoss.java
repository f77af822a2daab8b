package dev.tidemark.rig.simulation;

import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loses nodes of one region for good, at a cutover or in the middle of a membership change. The others must go on. The
 * operator then drains and removes the lost nodes, or restarts those that no spare node can replace.
 */
final class NodeLoss {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLoss.class);
    private static final Duration TRIGGER_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_TOPOLOGY_CHANGE_COUNT = 3;
    private static final int MAX_TRIGGER_DELAY_MS = 130;

    /** The event that the loss follows. */
    private enum Trigger {
        NONE,
        CUTOVER,
        /** The start of a drain, the change of the voting set, or the admission of the new voter. */
        DRAIN_STEP,
        /** The operator has stopped a drained node. */
        NODE_REMOVAL
    }

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final RandomGenerator random;
    private final String region;

    NodeLoss(SimulatedCluster cluster, Workload workload, String region) {
        this.cluster = cluster;
        this.workload = workload;
        this.region = region;
        random = cluster.getRandom();
    }

    void loseAndReplaceNodes() {
        Trigger trigger = Scenario.selectElement(random, List.of(Trigger.values()));
        switch (trigger) {
            case NONE -> {}
            case CUTOVER -> awaitCutover();
            case DRAIN_STEP -> selectReplaceableNode().ifPresent(this::awaitDrainStep);
            case NODE_REMOVAL -> retireNodes(selectReplaceableNode().stream().toList());
        }
        cluster.getSimulation()
                .runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(MAX_TRIGGER_DELAY_MS)));
        List<SimulatedNode> lostNodes = selectLostNodes();
        String description = "the loss of "
                + lostNodes.stream().map(node -> node.getSpec().name()).toList() + " after trigger " + trigger;
        LOG.info("injecting {}", description);
        lostNodes.forEach(node -> node.killProcess(node.getDisks()));
        new ProgressCheck(cluster, workload, lostNodes, description).awaitProgress();
        retireNodes(lostNodes);
    }

    private void awaitCutover() {
        String indexName = workload.selectIndexName();
        workload.beginRebuild(indexName, "auto", "auto");
        awaitChange(() -> cluster.getCatalog()
                .findIndex(indexName)
                .map(index -> index.getActiveGeneration(region).number()));
    }

    private void awaitDrainStep(SimulatedNode node) {
        workload.drainNode(node.getSpec().name());
        for (int remaining = random.nextInt(MAX_TOPOLOGY_CHANGE_COUNT); remaining >= 0; remaining--) {
            awaitChange(() -> cluster.getCatalog().topology());
        }
    }

    private void awaitChange(Supplier<Object> reader) {
        Object initial = reader.get();
        cluster.getSimulation().runUntil(() -> !initial.equals(reader.get()), TRIGGER_TIMEOUT);
    }

    /** Selects any one node, and in a region of separate roles often a second one that is in no majority group. */
    private List<SimulatedNode> selectLostNodes() {
        return Stream.concat(
                        Stream.of(selectNode()),
                        Stream.of(selectNode()).filter(node -> !node.getSpec().hasRole(Role.RELAY)))
                .distinct()
                .toList();
    }

    /** Drains each node, and stops and removes it as soon as home calls that safe. */
    private void retireNodes(List<SimulatedNode> nodes) {
        List<SimulatedNode> remaining = new ArrayList<>(nodes);
        if (!cluster.waitUntil(
                () -> {
                    remaining.removeIf(this::tryRetireNode);
                    return remaining.isEmpty();
                },
                Convergence.TIMEOUT)) {
            throw new AssertionError("progress: node "
                    + remaining.getFirst().getSpec().name() + " is not drained" + cluster.describeState());
        }
    }

    private boolean tryRetireNode(SimulatedNode node) {
        String name = node.getSpec().name();
        if (!isReplaceable(name)) {
            if (node.getProcess().isKilled()) {
                LOG.info("starting node {}, which no other can replace", name);
                node.startProcess();
            }
            return true;
        }
        workload.drainNode(name);
        if (!workload.isSafeToStop(name)) {
            return false;
        }
        LOG.info("removing node {}", name);
        cluster.removeNode(node);
        workload.removeNode(name);
        return true;
    }

    private boolean isReplaceable(String node) {
        Topology topology = cluster.getCatalog().topology();
        Topology drained = topology.withNodeState(node, NodeState.DRAINING);
        return drained.findUnmetRoleMinimum().isEmpty() && !topology.losesRegionToleranceIn(drained);
    }

    /** Prefers a voting relay, whose drain has the most steps. */
    private Optional<SimulatedNode> selectReplaceableNode() {
        String voter =
                Scenario.selectElement(random, cluster.getCatalog().topology().listVotingRelays(region));
        return Stream.of(voter, selectNode().getSpec().name())
                .skip(random.nextInt(4) == 0 ? 1 : 0)
                .filter(this::isReplaceable)
                .findFirst()
                .map(cluster::getNode);
    }

    private SimulatedNode selectNode() {
        return Scenario.selectElement(random, cluster.listNodes(region));
    }
}
