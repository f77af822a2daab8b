package dev.tidemark.home.catalog;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Plans the next placement changes of one region, once, from a report whose read point is past the catalog. A move is a
 * single change, because an index node serves a replica that has moved until every new holder has the read point. The
 * plan needs no state but the catalog and the report, so a new leader continues it.
 */
final class ShardBalancer {
    private record Copy(String node, ShardId shard) {}

    /** The mutable placement of one generation in the region. */
    private record Placement(List<ShardId> shards, List<List<String>> nodesByShard, int copyCount) {
        long countCopies(String node) {
            return nodesByShard.stream().filter(nodes -> nodes.contains(node)).count();
        }
    }

    private final CatalogEditor editor;
    private final RegionStatus status;
    private final List<String> activeNodes;
    private final Set<String> liveNodes;
    private final Map<Copy, ReplicaStatus> reports = new HashMap<>();
    private final Map<Long, Placement> placementsByBeginSeqNo = new LinkedHashMap<>();
    private final Map<String, Integer> copyCounts = new HashMap<>();
    private boolean rebuilding;
    private int remainingMoveCount;

    ShardBalancer(CatalogEditor editor, RegionStatus status, int maxMoveCount) {
        this.editor = editor;
        this.status = status;
        activeNodes = editor.catalog().topology().listActiveNodes(status.region(), Role.INDEX);
        liveNodes = status.replicas().keySet();
        remainingMoveCount = maxMoveCount;
        status.replicas()
                .forEach((node, replicas) ->
                        replicas.forEach(replica -> reports.put(new Copy(node, replica.shard()), replica)));
        for (IndexMetadata index : editor.catalog().indexes()) {
            List<Generation> generations = listGenerations(index, status.region());
            rebuilding |= generations.size() > 1;
            generations.forEach(generation -> addPlacement(index, generation));
        }
    }

    /** Returns the generations of {@code index} that {@code region} serves or builds. */
    static List<Generation> listGenerations(IndexMetadata index, String region) {
        Generation active = index.getActiveGeneration(region);
        Generation target = index.getTargetGeneration();
        return active.number() == target.number() ? List.of(active) : List.of(active, target);
    }

    /** Returns the copies that each shard has in a region of {@code nodeCount} active index nodes. */
    static int countCopies(CatalogEditor editor, String region, Layout layout, int nodeCount) {
        return Math.min(editor.replicaCountsByRegion().getOrDefault(region, layout.replicaCount()) + 1, nodeCount);
    }

    /** Drains and replica counts come first. Balancing waits for a rebuild, whose cutover changes the loads. */
    Catalog planChanges() {
        for (Placement placement : placementsByBeginSeqNo.values()) {
            placement.shards().forEach(shard -> repairShard(placement, shard));
        }
        if (!rebuilding) {
            placementsByBeginSeqNo.values().forEach(this::balanceCopies);
        }
        return new MembershipEditor(editor).mapGenerations((_, generation) -> {
            Placement placement = placementsByBeginSeqNo.get(generation.beginSeqNo());
            return placement == null
                    ? generation
                    : generation.withPlacement(
                            status.region(),
                            placement.nodesByShard().stream().map(List::copyOf).toList());
        });
    }

    private void addPlacement(IndexMetadata index, Generation generation) {
        List<ShardId> shards = index.listShards(generation);
        List<List<String>> nodesByShard = new ArrayList<>();
        for (ShardId shard : shards) {
            List<String> nodes = generation.listReplicaNodes(status.region(), shard.shardNumber());
            nodesByShard.add(new ArrayList<>(nodes));
            for (String node : nodes) {
                copyCounts.merge(node, 1, Integer::sum);
                remainingMoveCount -= isRecovering(node, shard) ? 1 : 0;
            }
        }
        int copyCount = countCopies(editor, status.region(), generation.layout(), activeNodes.size());
        placementsByBeginSeqNo.put(generation.beginSeqNo(), new Placement(shards, nodesByShard, copyCount));
    }

    private void repairShard(Placement placement, ShardId shard) {
        List<String> nodes = placement.nodesByShard().get(shard.shardNumber());
        Comparator<String> byDispensability = Comparator.<String, Boolean>comparing(node -> !activeNodes.contains(node))
                .thenComparing(node -> !isCurrent(node, shard))
                .thenComparing(compareLoads(placement));
        while (nodes.size() > placement.copyCount()) {
            String dropped = Collections.max(nodes, byDispensability);
            nodes.remove(dropped);
            copyCounts.merge(dropped, -1, Integer::sum);
        }
        Optional<String> drainingNode =
                nodes.stream().filter(node -> !activeNodes.contains(node)).findFirst();
        if ((drainingNode.isEmpty() && nodes.size() == placement.copyCount()) || !canMove(shard, nodes)) {
            return;
        }
        listTargets().stream()
                .filter(node -> !nodes.contains(node))
                .min(compareLoads(placement))
                .ifPresent(target -> moveCopy(nodes, drainingNode, target));
    }

    /**
     * Each move lowers the spread of the generation's copies, or keeps it and lowers that of all copies, so the moves
     * end. A node that is down keeps its copies: it is expected back unless it is drained.
     */
    private void balanceCopies(Placement placement) {
        List<String> targets = listTargets();
        while (!targets.isEmpty() && remainingMoveCount > 0) {
            String source = Collections.max(targets, compareLoads(placement));
            String target = Collections.min(targets, compareLoads(placement));
            long surplus = placement.countCopies(source) - placement.countCopies(target);
            if (surplus == 0 || (surplus == 1 && getCopyCount(source) - getCopyCount(target) < 2)) {
                return;
            }
            Optional<List<String>> movable = placement.shards().stream()
                    .filter(shard -> canMove(shard, placement.nodesByShard().get(shard.shardNumber())))
                    .map(shard -> placement.nodesByShard().get(shard.shardNumber()))
                    .filter(nodes -> nodes.contains(source) && !nodes.contains(target))
                    .findFirst();
            if (movable.isEmpty()) {
                return;
            }
            moveCopy(movable.get(), Optional.of(source), target);
        }
    }

    private void moveCopy(List<String> nodes, Optional<String> source, String target) {
        source.ifPresent(node -> {
            nodes.remove(node);
            copyCounts.merge(node, -1, Integer::sum);
        });
        nodes.add(target);
        copyCounts.merge(target, 1, Integer::sum);
        remainingMoveCount--;
    }

    private boolean canMove(ShardId shard, List<String> nodes) {
        return remainingMoveCount > 0 && nodes.stream().noneMatch(node -> isRecovering(node, shard));
    }

    /** A copy that has failed, or whose node is down or draining, must not block the moves that replace it. */
    private boolean isRecovering(String node, ShardId shard) {
        ReplicaStatus report = reports.get(new Copy(node, shard));
        return liveNodes.contains(node)
                && activeNodes.contains(node)
                && !isCurrent(node, shard)
                && (report == null || report.state() != ReplicaStatus.State.FAILED);
    }

    private boolean isCurrent(String node, ShardId shard) {
        ReplicaStatus report = reports.get(new Copy(node, shard));
        return report != null
                && report.state() == ReplicaStatus.State.FOLLOWING
                && report.getNewestHeldSeqNo() >= status.point().seqNo();
    }

    private List<String> listTargets() {
        return activeNodes.stream().filter(liveNodes::contains).toList();
    }

    private Comparator<String> compareLoads(Placement placement) {
        return Comparator.comparingLong(placement::countCopies).thenComparingInt(this::getCopyCount);
    }

    private int getCopyCount(String node) {
        return copyCounts.getOrDefault(node, 0);
    }
}
