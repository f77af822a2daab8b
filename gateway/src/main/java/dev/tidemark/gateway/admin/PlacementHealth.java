package dev.tidemark.gateway.admin;

import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the zones and lost nodes of {@code topology} mean for the health of {@code region}, as far as it concerns {@code indexes}. */
record PlacementHealth(Topology topology, String region, List<IndexMetadata> indexes) {
    /** Returns whether {@code node} is lost, and other nodes have taken over all of its replicas and votes. */
    boolean isReplaced(String node) {
        VotingSet votingSet = topology.getVotingSet(region);
        return topology.isLost(node)
                && votingSet.findVoter(node).isEmpty()
                && !node.equals(votingSet.leavingRelay())
                && !topology.listLogNodes().contains(node)
                && indexes.stream().flatMap(this::streamHolders).noneMatch(holders -> holders.contains(node));
    }

    /** Names the replaced nodes, and each zone or log region without which reads or writes would stop. */
    List<String> listWarnings() {
        List<NodeSpec> nodes = topology.nodes().stream()
                .filter(node -> node.region().equals(region))
                .toList();
        List<String> warnings = new ArrayList<>();
        List<String> replacedNodes =
                nodes.stream().map(NodeSpec::name).filter(this::isReplaced).toList();
        if (!replacedNodes.isEmpty()) {
            warnings.add(
                    "nodes " + replacedNodes + " are lost, and hold no replica or vote any more; start or remove them");
        }
        Map<String, Set<String>> nodesByZone = new TreeMap<>();
        for (NodeSpec node : nodes) {
            if (node.zone() != null) {
                nodesByZone.computeIfAbsent(node.zone(), _ -> new HashSet<>()).add(node.name());
            }
        }
        nodesByZone.forEach((zone, zoneNodes) -> {
            List<String> risks = listRisks(zoneNodes);
            if (!risks.isEmpty()) {
                warnings.add(
                        "zone [" + zone + "] is a single point of failure: it has " + String.join(", and ", risks));
            }
        });
        // The other layouts, and the steps toward this one, depend on home by design.
        if (topology.listLogRegions().size() > 2) {
            describeQuorumRisk(
                            Set.copyOf(topology.listNodes(region, Role.LOG)),
                            topology.listRemainingLogNodes(),
                            "log nodes")
                    .ifPresent(risk ->
                            warnings.add("region [" + region + "] is a single point of failure: it has " + risk));
        }
        return warnings;
    }

    private List<String> listRisks(Set<String> zoneNodes) {
        List<String> risks = new ArrayList<>();
        List<String> logNodes = new ArrayList<>(topology.listLogNodes());
        topology.findReplacedLogNode().ifPresent(logNodes::remove);
        describeQuorumRisk(zoneNodes, logNodes, "log nodes").ifPresent(risks::add);
        describeQuorumRisk(zoneNodes, topology.listVotingRelays(region), "voting relays")
                .ifPresent(risks::add);
        if (zoneNodes.containsAll(topology.listAssignableNodes(region, Role.GATEWAY))) {
            risks.add("every gateway");
        }
        long shardCount = indexes.stream()
                .flatMap(this::streamHolders)
                .filter(zoneNodes::containsAll)
                .count();
        if (shardCount > 0) {
            risks.add("every copy of " + shardCount + " shards");
        }
        return risks;
    }

    private static Optional<String> describeQuorumRisk(Set<String> zoneNodes, List<String> voters, String description) {
        long count = voters.stream().filter(zoneNodes::contains).count();
        return 2 * count < voters.size()
                ? Optional.empty()
                : Optional.of(count + " of the " + voters.size() + " " + description);
    }

    private Stream<List<String>> streamHolders(IndexMetadata index) {
        return index.getActiveGeneration(region).placement().getOrDefault(region, List.of()).stream();
    }
}
