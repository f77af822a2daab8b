package dev.tidemark.home.backup;

import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Selects the nodes of a restored cluster from those of the backup and those of the configuration file. */
public sealed interface RestoredTopology {
    Topology createTopology(Topology saved, Topology configured);

    /** The nodes of the backup. */
    record Saved() implements RestoredTopology {
        @Override
        public Topology createTopology(Topology saved, Topology configured) {
            return saved;
        }
    }

    /** The configured nodes, with each saved voting set whose relays they include. A surviving relay ignores an older set. */
    record Configured() implements RestoredTopology {
        @Override
        public Topology createTopology(Topology saved, Topology configured) {
            Map<String, VotingSet> votingSets = new TreeMap<>(saved.votingSets());
            votingSets
                    .entrySet()
                    .removeIf(entry -> !configured
                            .listNodes(entry.getKey(), Role.RELAY)
                            .containsAll(entry.getValue().listRelays()));
            return configured
                    .withVotingSets(votingSets)
                    .withRemovedNodes(saved.removedNodes())
                    .grantAccess(configured.nodes().stream().map(NodeSpec::name).toList());
        }
    }

    /**
     * The nodes of the backup, and the configured log nodes of {@code region}. All other log nodes become spares, which the leader fences. So
     * do the backup's voting log nodes of {@code region}, if it has enough others: they hold the replaced history, and would never vote.
     */
    record NewHome(String region) implements RestoredTopology {
        @Override
        public Topology createTopology(Topology saved, Topology configured) {
            if (!saved.listRegions().contains(region)) {
                throw new IllegalArgumentException(
                        "the backup has no region [" + region + "]; expected one of " + saved.listRegions());
            }
            Stream<NodeSpec> addedNodes = configured.listNodes(region, Role.LOG).stream()
                    .filter(node -> saved.findNode(node).isEmpty())
                    .map(configured::getNode)
                    .sorted(Comparator.comparing(NodeSpec::name));
            List<String> spareNodes = saved.nodes().stream()
                    .filter(node -> node.hasRole(Role.LOG) && !node.region().equals(region))
                    .map(NodeSpec::name)
                    .toList();
            Topology topology = saved.withHomeRegion(region)
                    .withNodes(Stream.concat(saved.nodes().stream(), addedNodes).toList())
                    .withLogMembership(new LogMembership(spareNodes, null));
            List<String> formerMembers = saved.listActiveNodes(region, Role.LOG);
            if (topology.listActiveNodes(region, Role.LOG).size() - formerMembers.size()
                    >= Topology.MIN_LOG_NODE_COUNT) {
                topology = topology.withLogMembership(new LogMembership(
                        Stream.concat(spareNodes.stream(), saved.listNodes(region, Role.LOG).stream())
                                .toList(),
                        null));
            }
            List<String> logNodes = topology.listActiveNodes(region, Role.LOG);
            if (logNodes.size() < Topology.MIN_LOG_NODE_COUNT) {
                throw new IllegalArgumentException(
                        "expected at least " + Topology.MIN_LOG_NODE_COUNT + " nodes with role [log] in region ["
                                + region + "], found " + logNodes + "; add them to cluster.yaml under new names");
            }
            return topology.grantAccess(logNodes);
        }
    }
}
