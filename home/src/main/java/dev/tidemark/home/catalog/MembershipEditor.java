package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.settings.HomeSettings;
import dev.tidemark.mapping.Layouts;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The transitions that change members or placement, with the conventions of {@link CatalogEditor}. */
public final class MembershipEditor {
    private static final double ROUNDING_TOLERANCE = 1e-9;

    private static final int MAX_NODE_COUNT = 4_096;

    private static final String REGION_TOLERANCE_REFUSAL =
            "the log would no longer survive the loss of a region; to accept that, pass [allow_single_log_region], or --allow-single-log-region to 'tidemark cluster drain'";

    private final CatalogEditor editor;
    private final Catalog catalog;
    private final Topology topology;

    public MembershipEditor(CatalogEditor editor) {
        this.editor = editor;
        catalog = editor.catalog();
        topology = catalog.topology();
    }

    /**
     * A node that is a member already may differ only in its weight, its zone, and in its proxy ports, which a new region
     * extends. New log nodes become spares if the log would otherwise no longer survive the loss of a region.
     */
    public Catalog addNodes(List<NodeSpec> addedNodes) {
        Map<String, NodeSpec> nodes = new LinkedHashMap<>();
        topology.nodes().forEach(node -> nodes.put(node.name(), node));
        for (NodeSpec node : addedNodes) {
            NodeSpec previous = nodes.put(node.name(), node);
            if (previous != null
                    && !previous.withProxyPorts(node.proxyPorts())
                            .withRaftProxyPorts(node.raftProxyPorts())
                            .withWeight(node.weight())
                            .withZone(node.zone())
                            .equals(node)) {
                throw ApiException.illegalArgument("node [" + node.name() + "] exists with another region, roles or "
                        + "address; add the new node under another name, or drain and remove the old one first");
            }
        }
        List<NodeSpec> nodeList = List.copyOf(nodes.values());
        checkAddresses(nodeList);
        Topology extended = new Topology(topology.homeRegion(), nodeList);
        List<String> newRegions = extended.listRegions().stream()
                .filter(region -> !topology.listRegions().contains(region))
                .toList();
        Map<String, VotingSet> votingSets = new TreeMap<>(topology.votingSets());
        newRegions.forEach(region -> votingSets.put(
                region, VotingSet.createInitial(editor.seqNo(), extended.listNodes(region, Role.RELAY))));
        List<String> addedNames = addedNodes.stream().map(NodeSpec::name).toList();
        List<String> admittedNames = addedNames.stream()
                .filter(name ->
                        topology.isRemoved(name) || topology.findNode(name).isEmpty())
                .toList();
        Topology next = topology.withNodes(nodeList)
                .withVotingSets(votingSets)
                .grantAccess(addedNames)
                .recordAdmissions(admittedNames, editor.seqNo());
        if (topology.losesRegionToleranceIn(next)) {
            for (String node : next.listLogNodes()) {
                if (topology.findNode(node).isEmpty()) {
                    next = next.withLogMembership(next.logMembership().addSpareNode(node));
                }
            }
        }
        checkRoles(next, "cannot add the nodes");
        Catalog result = createCatalog(next, catalog.indexes());
        for (String region : newRegions) {
            for (IndexMetadata index : List.copyOf(result.indexes())) {
                result = placeIndex(result, index, region);
            }
        }
        return result;
    }

    /**
     * If the log would have too few members without {@code node}, a spare log node of its region becomes one, or else one at home. The newest
     * spare that is not among {@code downNodes} has precedence, since a replacement adds its node last.
     */
    public Catalog drainNode(String node, List<String> downNodes, boolean allowsSingleLogRegion) {
        if (getState(node) != NodeState.ACTIVE) {
            return catalog;
        }
        Stream<Topology> promotions = Stream.of(topology.getNode(node).region(), topology.homeRegion())
                .flatMap(region -> topology.logMembership().spareNodes().reversed().stream()
                        .filter(spare -> topology.getNode(spare).region().equals(region) && !topology.isLost(spare))
                        .sorted(Comparator.comparing(downNodes::contains)))
                .map(spare ->
                        topology.withLogMembership(topology.logMembership().removeSpareNodes(spare::equals)));
        Function<Topology, Optional<String>> refusalFinder = candidate -> {
            Topology drained = candidate.withNodeState(node, NodeState.DRAINING);
            return drained.findUnmetRoleMinimum()
                    .or(() -> Optional.of(REGION_TOLERANCE_REFUSAL)
                            .filter(_ -> !allowsSingleLogRegion && topology.losesRegionToleranceIn(drained)));
        };
        Topology next = Stream.concat(Stream.of(topology), promotions)
                .filter(candidate -> refusalFinder.apply(candidate).isEmpty())
                .findFirst()
                .orElseThrow(
                        () -> ApiException.illegalArgument("cannot drain node [" + node + "] before another is added: "
                                + refusalFinder.apply(topology).orElseThrow()));
        return createCatalog(next.withNodeState(node, NodeState.DRAINING), catalog.indexes());
    }

    /**
     * If the log would no longer survive the loss of a region, a log node of that region becomes a spare: the first of
     * {@code nonWorkingLogNodes}, or else {@code node}, which also does once it is drained.
     */
    public Catalog cancelDrain(String node, List<String> nonWorkingLogNodes) {
        boolean isMember = getState(node) == NodeState.DRAINING;
        Topology next = topology.withNodeState(node, NodeState.ACTIVE);
        if (topology.losesRegionToleranceIn(next)) {
            List<String> regionLogNodes =
                    next.listActiveNodes(topology.getNode(node).region(), Role.LOG);
            String spare = nonWorkingLogNodes.stream()
                    .filter(other -> isMember && regionLogNodes.contains(other))
                    .findFirst()
                    .orElse(node);
            next = next.withLogMembership(next.logMembership().addSpareNode(spare));
        }
        return createCatalog(next, catalog.indexes());
    }

    /** Ends the access of {@code node}, which has left the cluster without a record of its name. */
    public Catalog revokeNode(String node) {
        if (topology.findNode(node).isPresent()) {
            throw ApiException.illegalArgument(
                    "node [" + node + "] is a member; run 'tidemark cluster remove' instead");
        }

        if (!topology.isRemoved(node) && topology.removedNodes().size() >= MAX_NODE_COUNT) {
            throw ApiException.illegalArgument(
                    "expected at most " + MAX_NODE_COUNT + " revoked nodes; replace the CA instead");
        }
        return createCatalog(topology.addRemovedNodes(List.of(node)), catalog.indexes());
    }

    public Catalog removeNode(String node) {
        if (getState(node) != NodeState.DRAINED) {
            throw ApiException.illegalArgument("node [" + node + "] is " + getState(node)
                    + "; only a drained node can be removed: POST /_cluster/nodes/" + node + "/_drain");
        }
        return createCatalog(removeNodes(spec -> spec.name().equals(node), topology.votingSets()), catalog.indexes());
    }

    public Catalog removeRegion(String region) {
        if (region.equals(topology.homeRegion())) {
            throw ApiException.illegalArgument("region [" + region + "] is the home region, and cannot be removed");
        }
        checkRegion(topology, region);
        Topology next = removeNodes(node -> node.region().equals(region), removeKey(topology.votingSets(), region));
        checkRoles(next, "cannot remove region [" + region + "] before a log node is added");
        RegionRemoval removal = new RegionRemoval(region);
        catalog.deletedIndexes()
                .forEach(deleted -> removal.checkDeletedIndex(
                        deleted.index(), catalog.getUniqueUuid(deleted), topology.listRegions()));
        return createCatalog(
                next, catalog.indexes().stream().map(removal::removeRegion).toList());
    }

    /** Changes the layouts only. {@link ShardBalancer} then adds or drops the copies. */
    public Catalog updateIndexSettings(String indexName, String changesJson) {
        IndexMetadata original = catalog.getIndex(indexName);
        Catalog next = mapGenerations((index, generation) -> index.id() == original.id()
                ? generation.withLayout(Layouts.updateSettings(generation.layout(), changesJson))
                : generation);
        IndexMetadata updated = next.getIndex(indexName);
        return next.replaceIndex(
                updated.withChanges(
                        updated.changes().recordSettings(listChangedSettings(original, updated), editor.seqNo())),
                next.seqNo());
    }

    private static List<String> listChangedSettings(IndexMetadata original, IndexMetadata updated) {
        JsonNode before =
                Layouts.renderSettings(original.getTargetGeneration().layout()).required("index");
        JsonNode after =
                Layouts.renderSettings(updated.getTargetGeneration().layout()).required("index");
        return Stream.concat(before.propertyNames().stream(), after.propertyNames().stream())
                .filter(name -> !before.path(name).equals(after.path(name)))
                .toList();
    }

    /** The settings include the replica counts by region. */
    public Catalog updateSettings(Map<String, String> values, List<String> removedKeys) {
        return editor.updateSettings(values, removedKeys);
    }

    /**
     * Returns {@code next}, unless its balanced placement would raise the replicas of a node beyond {@code maxCount}.
     */
    public Catalog checkReplicasPerNode(Catalog next, int maxCount) {
        for (String region : next.topology().listRegions()) {
            int count = computeReplicasPerNode(next, region);
            if (count > maxCount && count > computeReplicasPerNode(catalog, region)) {
                throw ApiException.illegalArgument("an index node of region [" + region + "] would hold up to "
                        + count + " replicas, more than [" + HomeSettings.MAX_REPLICAS_PER_NODE.key() + "] of "
                        + maxCount);
            }
        }
        return next;
    }

    /** Ends the replacement that the voting set {@code version} began, which allows the region's next one. */
    public Catalog admitRelay(String region, long version) {
        VotingSet current = topology.getVotingSet(region);
        return current.version() == version && current.joiningRelay() != null
                ? setVotingSet(region, new VotingSet(editor.seqNo(), current.voters(), null))
                : catalog;
    }

    Catalog setVotingSet(String region, VotingSet votingSet) {
        return createCatalog(topology.withVotingSet(region, votingSet), catalog.indexes());
    }

    Catalog setState(String node, NodeState state) {
        return createCatalog(topology.withNodeState(node, state), catalog.indexes());
    }

    Catalog mapGenerations(BiFunction<IndexMetadata, Generation, Generation> change) {
        return createCatalog(
                topology,
                catalog.indexes().stream()
                        .map(index -> index.withGenerations(
                                index.generations().stream()
                                        .map(generation -> change.apply(index, generation))
                                        .toList(),
                                index.activeGenerations(),
                                index.rebuild()))
                        .toList());
    }

    private int computeReplicasPerNode(Catalog source, String region) {
        List<String> nodes = source.topology().listActiveNodes(region, Role.INDEX);
        NodeLoads loads = new NodeLoads(source.topology(), region);
        CatalogEditor sourceEditor = new CatalogEditor(source, editor.seqNo(), editor.replicaCountsByRegion());
        // The node with the highest weight has the largest share of every generation.
        double replicaCount = source.indexes().stream()
                .flatMap(index -> index.listHeldGenerations(region).stream())
                .map(Generation::layout)
                .mapToDouble(layout -> new CopyQuotas(
                                nodes,
                                loads,
                                layout.shardCount(),
                                layout.shardCount()
                                        * ShardBalancer.countCopies(sourceEditor, region, layout, nodes.size()))
                        .getLargestShare())
                .sum();
        return (int) Math.ceil(replicaCount - ROUNDING_TOLERANCE);
    }

    private NodeState getState(String node) {
        if (topology.findNode(node).isEmpty()) {
            throw new ApiException(404, "resource_not_found_exception", "unknown node [" + node + "]");
        }
        return topology.getState(node);
    }

    /** The new region takes part in a rebuild as a region does that waits for its release, or else as home does. */
    private Catalog placeIndex(Catalog base, IndexMetadata index, String region) {
        String templateRegion =
                index.listUnreleasedRegions().stream().findFirst().orElse(topology.homeRegion());
        Map<String, Integer> activeGenerations = new LinkedHashMap<>(index.activeGenerations());
        activeGenerations.put(region, index.getActiveGeneration(templateRegion).number());
        List<Generation> generations = index.generations().stream()
                .map(generation -> generation.withPlacement(
                        region,
                        ShardPlacement.placeShards(base, generation.layout(), editor.resolveReplicaCounts())
                                .getOrDefault(region, List.of())))
                .toList();
        IndexMetadata placed = index.withGenerations(
                generations,
                activeGenerations,
                index.rebuild() == null ? null : index.rebuild().addRegion(region, templateRegion));
        return createCatalog(
                base.topology(),
                base.indexes().stream()
                        .map(other -> other.id() == index.id() ? placed : other)
                        .toList());
    }

    private Topology removeNodes(Predicate<NodeSpec> removed, Map<String, VotingSet> votingSets) {
        Map<String, NodeState> states = new TreeMap<>(topology.nodeStates());
        states.keySet().removeIf(node -> removed.test(topology.getNode(node)));
        Map<String, Long> admissionSeqNos = new TreeMap<>(topology.admissionSeqNos());
        admissionSeqNos.keySet().removeIf(node -> removed.test(topology.getNode(node)));
        Stream<String> removedNames = topology.nodes().stream().filter(removed).map(NodeSpec::name);
        return new Topology(
                        topology.homeRegion(),
                        topology.nodes().stream().filter(removed.negate()).toList(),
                        states,
                        votingSets,
                        topology.logMembership().removeSpareNodes(node -> removed.test(topology.getNode(node))),
                        topology.lostNodes().stream()
                                .filter(node -> !removed.test(topology.getNode(node)))
                                .toList(),
                        topology.removedNodes(),
                        admissionSeqNos)
                .addRemovedNodes(removedNames.toList());
    }

    private Catalog createCatalog(Topology nextTopology, List<IndexMetadata> indexes) {
        return nextTopology.equals(topology) && indexes.equals(catalog.indexes())
                ? catalog
                : catalog.withSeqNo(editor.seqNo()).withTopology(nextTopology).withIndexes(indexes);
    }

    private static <V> Map<String, V> removeKey(Map<String, V> map, String key) {
        Map<String, V> remaining = new LinkedHashMap<>(map);
        remaining.remove(key);
        return remaining;
    }

    static void checkRegion(Topology topology, String region) {
        if (!topology.listRegions().contains(region)) {
            throw new ApiException(
                    404,
                    "resource_not_found_exception",
                    "unknown region [" + region + "]; expected one of " + topology.listRegions());
        }
    }

    private static void checkRoles(Topology next, String refusal) {
        next.findUnmetRoleMinimum().ifPresent(unmetMinimum -> {
            throw ApiException.illegalArgument(refusal + ": " + unmetMinimum);
        });
    }

    private static void checkAddresses(List<NodeSpec> nodes) {
        if (nodes.size() > MAX_NODE_COUNT) {
            throw ApiException.illegalArgument("expected at most " + MAX_NODE_COUNT + " nodes, got " + nodes.size());
        }
        Map<String, String> ownersByAddress = new HashMap<>();
        for (NodeSpec node : nodes) {
            node.claimAddresses(ownersByAddress).ifPresent(conflict -> {
                throw ApiException.illegalArgument("cannot add node [" + node.name() + "]: " + conflict);
            });
        }
    }
}
