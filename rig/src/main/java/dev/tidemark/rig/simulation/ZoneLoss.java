package dev.tidemark.rig.simulation;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loses a zone or one node, with no operator. The others must go on, and take over every replica and vote that they can. The lost nodes
 * then return, on their own disks or on empty ones, and must be used again.
 */
final class ZoneLoss {
    private static final Logger LOG = LoggerFactory.getLogger(ZoneLoss.class);

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final RandomGenerator random;
    private final String region;

    ZoneLoss(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
        random = cluster.getRandom();
        region = cluster.getScenario().findSpareRegion().orElse(Scenario.selectElement(random, cluster.listRegions()));
    }

    void loseNodesUnattended() {
        new Convergence(cluster, workload).awaitConvergence();
        awaitRecovery();
        new Convergence(cluster, workload).awaitConvergence();
        List<String> names = selectLostNodes();
        List<SimulatedNode> nodes = names.stream().map(cluster::getNode).toList();
        String description = "the unattended loss of " + names;
        LOG.info("injecting {}", description);
        nodes.forEach(node -> node.killProcess(random.nextBoolean() ? node.getDisks() : wipeDisks(node)));
        new ProgressCheck(cluster, workload, nodes, description).awaitProgress();
        awaitCondition(
                "the nodes " + names + " are replaced", () -> names.stream().allMatch(this::isReplaced));
        new ProgressCheck(cluster, workload, nodes, description).awaitProgress();
        nodes.forEach(SimulatedNode::startProcess);
        awaitRecovery();
    }

    private NodeDisks wipeDisks(SimulatedNode node) {
        cluster.getCheckers().durability().recordDiskDamage(node.getSpec());
        return node.createEmptyDisks();
    }

    /** Selects one node, and mostly the rest of its zone too, unless that has half of the log nodes or of the voting relays. */
    private List<String> selectLostNodes() {
        List<String> activeNodes = cluster.listNodes(region).stream()
                .map(node -> node.getSpec().name())
                .filter(node -> getTopology().getState(node) == NodeState.ACTIVE)
                .toList();
        String node = Scenario.selectElement(random, activeNodes);
        boolean survivesZoneLoss = Stream.of(
                        getTopology().listLogNodes(), getTopology().listVotingRelays(region))
                .allMatch(voters -> 2 * listZoneNodes(voters, node).size() < voters.size());
        return survivesZoneLoss && random.nextInt(4) > 0 ? listZoneNodes(activeNodes, node) : List.of(node);
    }

    private boolean isReplaced(String node) {
        Topology topology = getTopology();
        List<String> targets = topology.listAssignableNodes(region, Role.INDEX);
        boolean hasCapacity = 2 * targets.size()
                >= topology.listActiveNodes(region, Role.INDEX).size();
        List<String> voters = topology.listVotingRelays(region);
        boolean hasSpareRelay =
                !voters.containsAll(listZoneNodes(topology.listAssignableNodes(region, Role.RELAY), node));
        List<String> logNodes = topology.listLogNodes();
        long survivingLogZoneCount = countZones(topology.nodes().stream()
                .filter(spec -> spec.hasRole(Role.LOG))
                .map(NodeSpec::name)
                .filter(name -> !topology.isLost(name) && topology.getState(name) == NodeState.ACTIVE)
                .toList());
        return topology.isLost(node)
                && topology.getVotingSet(region).joiningRelay() == null
                && !(voters.contains(node) && hasSpareRelay)
                && !(logNodes.contains(node) && logNodes.size() <= 4 && survivingLogZoneCount == 3)
                && streamHolders()
                        .noneMatch(holders -> hasCapacity && holders.contains(node) && !holders.containsAll(targets));
    }

    private void awaitRecovery() {
        awaitCondition("no node is lost, and copies and votes are spread over the zones", () -> {
            Topology topology = getTopology();
            return topology.lostNodes().isEmpty()
                    && topology.getVotingSet(region).joiningRelay() == null
                    && isSpread(topology.listVotingRelays(region), Role.RELAY)
                    && streamHolders().allMatch(holders -> isSpread(holders, Role.INDEX));
        });
    }

    private boolean isSpread(List<String> nodes, Role role) {
        return countZones(nodes)
                == Math.min(nodes.size(), countZones(getTopology().listActiveNodes(region, role)));
    }

    private void awaitCondition(String description, BooleanSupplier condition) {
        if (!cluster.waitUntil(condition, Convergence.TIMEOUT)) {
            throw new AssertionError("progress: expected that " + description + cluster.describeState());
        }
    }

    private Stream<List<String>> streamHolders() {
        return cluster.getCatalog().indexes().stream()
                .flatMap(index ->
                        index.getActiveGeneration(region).placement().getOrDefault(region, List.of()).stream());
    }

    private List<String> listZoneNodes(List<String> nodes, String node) {
        return nodes.stream()
                .filter(other -> getZone(other).equals(getZone(node)))
                .toList();
    }

    private long countZones(List<String> nodes) {
        return nodes.stream().map(this::getZone).distinct().count();
    }

    private String getZone(String node) {
        return getTopology().getNode(node).resolveFailureDomain();
    }

    private Topology getTopology() {
        return cluster.getCatalog().topology();
    }
}
