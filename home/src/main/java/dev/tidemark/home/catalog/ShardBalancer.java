package dev.tidemark.home.catalog;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.Role;
import dev.tidemark.home.catalog.ShardExchange.Move;
import dev.tidemark.home.catalog.ShardExchange.SizedNode;
import dev.tidemark.home.catalog.ShardExchange.SizedShard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the next placement changes of one region, once, from a report of a relay that has the catalog. A move is a
 * single change, because an index node serves a replica that has moved until every new holder has the read point. The
 * plan needs no state but the catalog and the report, so a new leader continues it.
 */
final class ShardBalancer {
    private static final int MIN_MOVE_COUNT = 2;
    private static final int MAX_INCOMING_COPY_COUNT = 2;

    private record Copy(String node, ShardId shard) {}

    private record GenerationId(long indexId, int number) {}

    /** The mutable placement of one generation in the region. */
    private record Placement(
            List<ShardId> shards,
            boolean serving,
            List<List<String>> nodesByShard,
            int copyCount,
            CopyQuotas quotas,
            ShardGroups groups,
            ZoneLimit zoneLimit,
            Map<String, Integer> copyCounts) {
        List<String> getNodes(ShardId shard) {
            return nodesByShard.get(shard.shardNumber());
        }

        boolean fitsZone(ShardId shard, @Nullable String source, String target) {
            return zoneLimit.allowsCopy(getNodes(shard), source, target);
        }

        /** Returns -1, 0 or 1 if the node, with {@code addedCount} more copies, is below, within or above its quota. */
        int compareWithQuota(String node, int addedCount) {
            int count = copyCounts.getOrDefault(node, 0) + addedCount;
            return count < quotas.getMinimum(node) ? -1 : (count > quotas.getMaximum(node) ? 1 : 0);
        }

        /** Returns how one more copy changes the node's distance from its quota: -1, 0 or 1. */
        int getAdditionCost(String node) {
            return compareWithQuota(node, 0) < 0 ? -1 : compareWithQuota(node, 1);
        }

        /** Returns how one copy less changes the node's distance from its quota: -1, 0 or 1. */
        int getRemovalCost(String node) {
            return compareWithQuota(node, 0) > 0 ? -1 : -compareWithQuota(node, -1);
        }
    }

    private final CatalogEditor editor;
    private final RegionStatus status;
    private final RegionCapacity capacity;
    private final Set<String> activeNodes;

    /** The active nodes that are not lost. */
    private final Set<String> assignableNodes;

    /** The assignable nodes that are up. */
    private final Set<String> targets;

    private final Map<Copy, ReplicaStatus> reports = new HashMap<>();
    private final Map<GenerationId, Placement> placements = new LinkedHashMap<>();
    private final NodeLoads loads;
    private final Map<String, Integer> incomingCounts = new HashMap<>();
    private final Map<String, Long> incomingBytes = new HashMap<>();

    private int remainingMoveCount;

    /** With a {@code maxMoveCount} of 0, the region copies one replica at a time for each node that can be a source. */
    ShardBalancer(CatalogEditor editor, RegionStatus status, RegionCapacity capacity, int maxMoveCount) {
        this.editor = editor;
        this.status = status;
        this.capacity = capacity;
        activeNodes = new LinkedHashSet<>(editor.catalog().topology().listActiveNodes(status.region(), Role.INDEX));
        assignableNodes =
                new LinkedHashSet<>(editor.catalog().topology().listAssignableNodes(status.region(), Role.INDEX));
        targets = new LinkedHashSet<>(assignableNodes);
        targets.removeIf(node -> !isUp(node));
        loads = new NodeLoads(editor.catalog().topology(), status.region());
        status.replicas()
                .forEach((node, replicas) ->
                        replicas.forEach(replica -> reports.put(new Copy(node, replica.shard()), replica)));
        remainingMoveCount = maxMoveCount > 0 ? maxMoveCount : Math.max(MIN_MOVE_COUNT, countSourceNodes());
        for (IndexMetadata index : editor.catalog().indexes()) {
            index.listHeldGenerations(status.region()).forEach(generation -> addPlacement(index, generation));
        }
    }

    /** Returns the copies that each shard has in a region of {@code nodeCount} active index nodes. */
    static int countCopies(CatalogEditor editor, String region, Layout layout, int nodeCount) {
        return Math.min(editor.resolveReplicaCounts().getOrDefault(region, layout.replicaCount()) + 1, nodeCount);
    }

    /**
     * Drains, lost nodes and replica counts come first, and never wait for the read point, which may be waiting for them. Balancing
     * waits for the point, for a rebuild, whose cutover changes the loads, and for a node that is down, whose return
     * changes the quotas.
     */
    Catalog planChanges(boolean pointCurrent) {
        Map<Boolean, List<Placement>> placementsByServing =
                placements.values().stream().collect(Collectors.partitioningBy(Placement::serving));
        List<Placement> building = placementsByServing.getOrDefault(false, List.of());
        // A rebuild can last for hours, or pause on a full disk, so its copies do not count against the serving ones.
        repairCopies(placementsByServing.getOrDefault(true, List.of()));
        repairCopies(building);
        if (pointCurrent && building.isEmpty() && !targets.isEmpty() && targets.size() == assignableNodes.size()) {
            placements.values().forEach(this::spreadOverZones);
            // The totals are evened out with the smallest shards, and with larger ones only once those have settled.
            boolean evensTotals = true;
            for (Placement placement : placements.values().stream()
                    .sorted(Comparator.comparingLong(this::getShardDocumentCount))
                    .toList()) {
                balanceCopies(placement, evensTotals);
                evensTotals &= placement.shards().stream().allMatch(shard -> countRecovering(placement, shard) == 0);
            }
            if (remainingMoveCount >= 2 && incomingCounts.isEmpty() && canAddLoad()) {
                exchangeShardsBySize();
            }
        }
        return new MembershipEditor(editor).mapGenerations((index, generation) -> {
            Placement placement = placements.get(new GenerationId(index.id(), generation.number()));
            return placement == null
                    ? generation
                    : generation.withPlacement(
                            status.region(),
                            placement.nodesByShard().stream().map(List::copyOf).toList());
        });
    }

    private void repairCopies(List<Placement> group) {
        for (Placement placement : group) {
            for (ShardId shard : placement.shards()) {
                placement.getNodes(shard).stream()
                        .filter(node -> isRecovering(node, shard))
                        .forEach(node -> countIncomingCopy(placement, shard, node));
            }
        }
        for (Placement placement : group) {
            placement.shards().forEach(shard -> dropSurplusCopies(placement, shard));
            addMissingCopies(placement);
        }
        group.forEach(placement -> replaceLostCopies(placement, false));
        if (canAddLoad()) {
            group.forEach(placement -> replaceLostCopies(placement, true));
        }
    }

    private int countSourceNodes() {
        return (int) reports.keySet().stream()
                .filter(copy -> isCurrent(copy.node(), copy.shard()))
                .map(Copy::node)
                .distinct()
                .count();
    }

    private void addPlacement(IndexMetadata index, Generation generation) {
        List<ShardId> shards = index.listShards(generation);
        int copyCount = countCopies(editor, status.region(), generation.layout(), activeNodes.size());
        int movableCount = shards.size() * copyCount;
        List<List<String>> nodesByShard = new ArrayList<>();
        Map<String, Integer> copyCounts = new HashMap<>();
        for (ShardId shard : shards) {
            List<String> nodes = generation.listReplicaNodes(status.region(), shard.shardNumber());
            nodesByShard.add(new ArrayList<>(nodes));
            for (String node : nodes) {
                copyCounts.merge(node, 1, Integer::sum);
                loads.addCopies(node, 1);
                // A node that is down keeps its copies: it is expected back unless it is drained or lost.
                movableCount -= assignableNodes.contains(node) && !targets.contains(node) ? 1 : 0;
            }
        }
        CopyQuotas quotas = new CopyQuotas(targets, loads, shards.size(), Math.max(0, movableCount));
        boolean serving = index.getActiveGeneration(status.region()).number() == generation.number();
        placements.put(
                new GenerationId(index.id(), generation.number()),
                new Placement(
                        shards,
                        serving,
                        nodesByShard,
                        copyCount,
                        quotas,
                        new ShardGroups(assignableNodes, nodesByShard, copyCount),
                        new ZoneLimit(assignableNodes, loads, copyCount),
                        copyCounts));
    }

    private void dropSurplusCopies(Placement placement, ShardId shard) {
        Comparator<String> removalOrder = Comparator.<String, Boolean>comparing(activeNodes::contains)
                .thenComparing(node -> isCurrent(node, shard))
                .thenComparing(assignableNodes::contains)
                .thenComparing(node -> !placement.zoneLimit().isExceeded(placement.getNodes(shard), node))
                .thenComparing(orderSources(placement));
        while (placement.getNodes(shard).size() > placement.copyCount()) {
            removeCopy(placement, shard, Collections.min(placement.getNodes(shard), removalOrder));
        }
    }

    /** Also replaces the copies on draining nodes. The shards with the fewest copies come first, so all grow alike. */
    private void addMissingCopies(Placement placement) {
        Queue<ShardId> shards = new PriorityQueue<>(Comparator.<ShardId>comparingInt(
                        shard -> placement.getNodes(shard).size())
                .thenComparingInt(ShardId::shardNumber));
        shards.addAll(placement.shards());
        while (remainingMoveCount > 0 && !shards.isEmpty()) {
            ShardId shard = shards.remove();
            List<String> nodes = placement.getNodes(shard);
            Optional<String> drainingNode =
                    nodes.stream().filter(node -> !activeNodes.contains(node)).findFirst();
            boolean due = drainingNode.isPresent()
                    ? countRecovering(placement, shard) == 0
                    : nodes.size() < placement.copyCount() && hasIdleSource(placement, shard);
            if (due) {
                findTarget(placement, shard, drainingNode.orElse(null), _ -> true)
                        .ifPresent(target -> {
                            drainingNode.ifPresent(node -> removeCopy(placement, shard, node));
                            addCopy(placement, shard, target);
                            shards.add(shard);
                        });
            }
        }
    }

    /**
     * Moves the copies off lost nodes, for the shards that have, or that lack, a copy on a node that is up. A copy without a target stays.
     * As after any move, a node that returns keeps its files until the new holder has the read point.
     */
    private void replaceLostCopies(Placement placement, boolean hasLiveCopy) {
        for (ShardId shard : placement.shards()) {
            List<String> nodes = placement.getNodes(shard);
            if (nodes.stream().anyMatch(this::isUp) == hasLiveCopy) {
                nodes.stream()
                        .filter(node -> activeNodes.contains(node) && !assignableNodes.contains(node) && !isUp(node))
                        .findFirst()
                        .ifPresent(source -> maybeMoveCopy(placement, shard, source, _ -> true));
            }
        }
    }

    /** Each copy applies its shard's writes. With half of the weight up, that work at most doubles on average. */
    private boolean canAddLoad() {
        return !capacity.isOverloaded()
                && 2 * targets.stream().mapToInt(loads::getWeight).sum()
                        >= activeNodes.stream().mapToInt(loads::getWeight).sum();
    }

    private void spreadOverZones(Placement placement) {
        for (ShardId shard : placement.shards()) {
            placement.getNodes(shard).stream()
                    .filter(node ->
                            targets.contains(node) && placement.zoneLimit().isExceeded(placement.getNodes(shard), node))
                    .min(orderSources(placement))
                    .ifPresent(source -> maybeMoveCopy(
                            placement, shard, source, target -> placement.fitsZone(shard, source, target)));
        }
    }

    private void maybeMoveCopy(Placement placement, ShardId shard, String source, Predicate<String> isEligible) {
        if (remainingMoveCount > 0 && countRecovering(placement, shard) == 0) {
            findTarget(placement, shard, source, isEligible.and(node -> hasSpace(placement, shard, node)))
                    .ifPresent(target -> {
                        removeCopy(placement, shard, source);
                        addCopy(placement, shard, target);
                    });
        }
    }

    private boolean canBalance(Placement placement, ShardId shard, String source, String target) {
        return placement.fitsZone(shard, source, target) && hasSpace(placement, shard, target);
    }

    private boolean hasSpace(Placement placement, ShardId shard, String node) {
        return capacity.hasSpace(
                node,
                loads.getCopyCount(node) + 1,
                incomingBytes.getOrDefault(node, 0L) + estimateBytes(placement, shard));
    }

    private long estimateBytes(Placement placement, ShardId shard) {
        return capacity.estimateShardBytes(placement.getNodes(shard).stream()
                .filter(node -> isCurrent(node, shard))
                .toList());
    }

    private boolean isUp(String node) {
        return status.replicas().containsKey(node) && !capacity.hasFailedDisk(node);
    }

    /** Waits for a busy node rather than exceed the limit of another zone or the quota of another node, or leave the shard's group. */
    private Optional<String> findTarget(
            Placement placement, ShardId shard, @Nullable String source, Predicate<String> isEligible) {
        return targets.stream()
                .filter(node -> !placement.getNodes(shard).contains(node) && isEligible.test(node))
                .min(Comparator.<String, Boolean>comparing(node -> !placement.fitsZone(shard, source, node))
                        .thenComparingInt(placement::getAdditionCost)
                        .thenComparing(node -> !placement.groups().isInNodeGroup(node, shard))
                        .thenComparing(this::isBusy)
                        .thenComparing(orderTargets(placement)))
                .filter(node -> !isBusy(node));
    }

    /** Equal copy counts can leave all large indexes on the same nodes. */
    private void exchangeShardsBySize() {
        Map<String, List<SizedShard>> shardsByNode = new HashMap<>();
        for (Placement placement : placements.values()) {
            for (ShardId shard : placement.shards()) {
                SizedShard sized = new SizedShard(shard, countDocuments(placement, shard));
                placement
                        .getNodes(shard)
                        .forEach(node -> shardsByNode
                                .computeIfAbsent(node, _ -> new ArrayList<>())
                                .add(sized));
            }
        }
        List<SizedNode> nodes = targets.stream()
                .map(node ->
                        SizedNode.createNode(node, loads.getWeight(node), shardsByNode.getOrDefault(node, List.of())))
                .toList();
        ShardExchange.findExchange(nodes, this::isExchangeable).ifPresent(exchange -> {
            for (Move move : List.of(exchange.large(), exchange.small())) {
                removeCopy(getPlacement(move.shard()), move.shard(), move.source());
                addCopy(getPlacement(move.shard()), move.shard(), move.target());
            }
        });
    }

    private boolean isExchangeable(Move move) {
        Placement placement = getPlacement(move.shard());
        return !placement.getNodes(move.shard()).contains(move.target())
                && placement.getRemovalCost(move.source()) + placement.getAdditionCost(move.target()) <= 0
                && isCurrent(move.source(), move.shard())
                && canBalance(placement, move.shard(), move.source(), move.target());
    }

    private Placement getPlacement(ShardId shard) {
        return Objects.requireNonNull(placements.get(new GenerationId(shard.indexId(), shard.generation())));
    }

    private long getShardDocumentCount(Placement placement) {
        return countDocuments(placement, placement.shards().getFirst());
    }

    private long countDocuments(Placement placement, ShardId shard) {
        return placement.getNodes(shard).stream()
                .map(node -> reports.get(new Copy(node, shard)))
                .filter(Objects::nonNull)
                .mapToLong(ReplicaStatus::documentsDone)
                .reduce(0, Math::max);
    }

    private void balanceCopies(Placement placement, boolean evensTotals) {
        boolean moved = true;
        while (moved && remainingMoveCount > 0) {
            List<String> idleTargets = targets.stream()
                    .filter(node -> !isBusy(node))
                    .sorted(orderTargets(placement))
                    .toList();
            List<String> sources =
                    targets.stream().sorted(orderSources(placement)).toList();
            moved = Stream.of(true, false)
                    .anyMatch(joinsGroup -> sources.stream()
                            .anyMatch(source -> tryMove(placement, source, idleTargets, evensTotals, joinsGroup)));
        }
        if (remainingMoveCount >= 2 && incomingCounts.isEmpty()) {
            boolean hasSurplus = targets.stream().anyMatch(node -> placement.getRemovalCost(node) < 0);
            targets.stream()
                    .min(Comparator.comparingInt(placement::getAdditionCost))
                    .filter(node -> placement.getAdditionCost(node) < (hasSurplus ? 1 : 0))
                    .ifPresent(target -> moveThroughThirdNode(placement, target));
        }
    }

    /**
     * Fills {@code target} when it already has every shard of the nodes that can spare one. It takes another shard from a
     * third node, which takes the spare copy.
     */
    private void moveThroughThirdNode(Placement placement, String target) {
        String source = Collections.min(targets, orderSources(placement));
        ShardId spare = findShard(placement, nodes -> nodes.contains(source) && nodes.contains(target));
        ShardId missing = findShard(placement, nodes -> !nodes.contains(target));
        if (spare == null || missing == null || placement.getRemovalCost(source) > 0) {
            return;
        }
        placement.getNodes(missing).stream()
                .filter(node -> targets.contains(node)
                        && !placement.getNodes(spare).contains(node)
                        && canBalance(placement, missing, node, target)
                        && canBalance(placement, spare, source, node))
                .findFirst()
                .ifPresent(third -> {
                    removeCopy(placement, missing, third);
                    addCopy(placement, missing, target);
                    removeCopy(placement, spare, source);
                    addCopy(placement, spare, third);
                });
    }

    private static @Nullable ShardId findShard(Placement placement, Predicate<List<String>> holdersMatch) {
        return placement.shards().stream()
                .filter(shard -> holdersMatch.test(placement.getNodes(shard)))
                .findFirst()
                .orElse(null);
    }

    /**
     * Each move brings the generation closer to its quotas, or keeps its distance and leaves the target no more loaded
     * than the source, so the moves end. With {@code joinsGroup}, a copy moves only from outside its {@link ShardGroups
     * group} into it.
     */
    private boolean tryMove(
            Placement placement, String source, List<String> orderedTargets, boolean evensTotals, boolean joinsGroup) {
        for (String target : orderedTargets) {
            int cost = placement.getRemovalCost(source) + placement.getAdditionCost(target);
            boolean lowersTotal = evensTotals && loads.getLoadWithOneMore(target) <= loads.getLoadWithOneLess(source);
            if (cost > 0 || (cost == 0 && !lowersTotal)) {
                return false;
            }
            for (ShardId shard : placement.shards()) {
                List<String> nodes = placement.getNodes(shard);
                if (nodes.size() == placement.copyCount()
                        && nodes.contains(source)
                        && !nodes.contains(target)
                        && (!joinsGroup
                                || (placement.groups().isInNodeGroup(target, shard)
                                        && !placement.groups().isInNodeGroup(source, shard)))
                        && countRecovering(placement, shard) == 0
                        && canBalance(placement, shard, source, target)) {
                    removeCopy(placement, shard, source);
                    addCopy(placement, shard, target);
                    return true;
                }
            }
        }
        return false;
    }

    private void removeCopy(Placement placement, ShardId shard, String node) {
        placement.getNodes(shard).remove(node);
        placement.copyCounts().merge(node, -1, Integer::sum);
        loads.addCopies(node, -1);
    }

    private void addCopy(Placement placement, ShardId shard, String node) {
        placement.getNodes(shard).add(node);
        placement.copyCounts().merge(node, 1, Integer::sum);
        loads.addCopies(node, 1);
        countIncomingCopy(placement, shard, node);
    }

    private void countIncomingCopy(Placement placement, ShardId shard, String node) {
        incomingBytes.merge(node, estimateBytes(placement, shard), Long::sum);
        incomingCounts.merge(node, 1, Integer::sum);
        remainingMoveCount--;
    }

    private boolean isBusy(String node) {
        return incomingCounts.getOrDefault(node, 0) >= MAX_INCOMING_COPY_COUNT;
    }

    /** Each current copy feeds one new one, so the copies of a shard double in each round. */
    private boolean hasIdleSource(Placement placement, ShardId shard) {
        long currentCount = placement.getNodes(shard).stream()
                .filter(node -> isCurrent(node, shard))
                .count();
        return countRecovering(placement, shard) < Math.max(1, currentCount);
    }

    private long countRecovering(Placement placement, ShardId shard) {
        return placement.getNodes(shard).stream()
                .filter(node -> isRecovering(node, shard))
                .count();
    }

    /** A copy that has failed, or whose node is down or draining, must not block the moves that replace it. */
    private boolean isRecovering(String node, ShardId shard) {
        ReplicaStatus report = reports.get(new Copy(node, shard));
        return targets.contains(node)
                && !isCurrent(node, shard)
                && (report == null || report.getState() != ReplicaStatus.State.FAILED);
    }

    private boolean isCurrent(String node, ShardId shard) {
        ReplicaStatus report = reports.get(new Copy(node, shard));
        return report != null && isCurrent(node, report, status);
    }

    static boolean isCurrent(String node, ReplicaStatus report, RegionStatus status) {
        return report.getState() == ReplicaStatus.State.FOLLOWING && status.hasReachedPoint(node, report);
    }

    private Comparator<String> orderSources(Placement placement) {
        return Comparator.comparingInt(placement::getRemovalCost).thenComparingDouble(node -> -loads.getLoad(node));
    }

    private Comparator<String> orderTargets(Placement placement) {
        return Comparator.comparingInt(placement::getAdditionCost).thenComparingDouble(loads::getLoadWithOneMore);
    }
}
