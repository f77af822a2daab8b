package dev.tidemark.home.catalog;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.readpoint.ReplicaStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.VotingSet;
import dev.tidemark.core.record.Tick;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** A catalog, and a region {@code eu} that reports on it and completes its copies on demand. */
abstract class PlacementFixture {
    record Copy(String node, ShardId shard) {}

    Catalog catalog = Catalog.createEmpty(TOPOLOGY);
    int maxMoveCount = 2;
    RegionCapacity capacity = RegionCapacity.UNLIMITED;
    final Set<String> downNodes = new HashSet<>();
    final Set<Copy> currentCopies = new HashSet<>();
    final Map<Long, Long> shardDocumentCountsByIndexId = new HashMap<>();

    long countDocuments(Copy copy) {
        return shardDocumentCountsByIndexId.getOrDefault(copy.shard().indexId(), 0L);
    }

    void reconcileFully() {
        for (int step = 0; step < 200; step++) {
            VotingSet votingSet = catalog.topology().getVotingSet("eu");
            change(editor -> editor.admitRelay("eu", votingSet.version()));
            boolean changed = reconcileOnce();
            while (reconcileOnce()) {
                changed = true;
            }
            List<Copy> pending = listPendingCopies();
            assertThat(pending).hasSizeLessThanOrEqualTo(maxMoveCount);
            pending.stream()
                    .collect(groupingBy(Copy::shard, counting()))
                    .forEach((shard, count) -> assertThat(count)
                            .isLessThanOrEqualTo(currentCopies.stream()
                                    .filter(copy -> copy.shard().equals(shard))
                                    .count()));
            completeCopies();
            if (!changed) {
                return;
            }
        }
        throw new AssertionError("the placement keeps changing: " + catalog);
    }

    boolean reconcileOnce() {
        Tick point = new Tick(catalog.seqNo() + 1, 1, catalog.seqNo());
        Map<String, List<ReplicaStatus>> replicas = new TreeMap<>();
        catalog.topology().listNodes("eu", Role.INDEX).forEach(node -> replicas.put(node, new ArrayList<>()));
        listCopies().stream()
                .filter(currentCopies::contains)
                .forEach(copy -> replicas.get(copy.node())
                        .add(new ReplicaStatus(
                                copy.shard(),
                                ReplicaStatus.Phase.STREAMING,
                                List.of(point),
                                0,
                                0,
                                0,
                                countDocuments(copy),
                                0,
                                null)));
        replicas.keySet().removeAll(downNodes);
        LinkStatus link = new LinkStatus(null, null, List.of(), point.seqNo(), 0, 0, 0, false);
        RegionStatus status =
                new RegionStatus("eu", "eu-3", point, 0L, Map.of(), link, replicas, List.copyOf(downNodes));
        long previousSeqNo = catalog.seqNo();
        catalog = new RegionReconciler(createEditor(), status, List.of()).planStep(capacity, maxMoveCount);
        return catalog.seqNo() != previousSeqNo;
    }

    List<Copy> listCopies() {
        List<Copy> copies = new ArrayList<>();
        for (IndexMetadata index : catalog.indexes()) {
            Generation generation = index.getTargetGeneration();
            for (ShardId shard : index.listShards(generation)) {
                generation
                        .listReplicaNodes("eu", shard.shardNumber())
                        .forEach(node -> copies.add(new Copy(node, shard)));
            }
        }
        return copies;
    }

    List<Copy> listPendingCopies() {
        return listCopies().stream()
                .filter(copy -> !currentCopies.contains(copy))
                .toList();
    }

    Map<String, Long> countCopiesByNode() {
        return listCopies().stream().collect(groupingBy(Copy::node, counting()));
    }

    void assertWithinQuotas(String index, int shardCount, int copyCount) {
        List<List<String>> shards =
                catalog.getIndex(index).getTargetGeneration().placement().get("eu");
        assertThat(shards)
                .allSatisfy(copies -> assertThat(copies).hasSize(copyCount).doesNotHaveDuplicates());
        List<String> nodes = catalog.topology().listActiveNodes("eu", Role.INDEX);
        CopyQuotas quotas =
                new CopyQuotas(nodes, new NodeLoads(catalog.topology(), "eu"), shardCount, shardCount * copyCount);
        for (String node : nodes) {
            assertThat((int) shards.stream()
                            .filter(copies -> copies.contains(node))
                            .count())
                    .isBetween(quotas.getMinimum(node), quotas.getMaximum(node));
        }
    }

    void completeCopies() {
        currentCopies.clear();
        currentCopies.addAll(listCopies());
    }

    void createIndex(String name, int shardCount, int replicaCount) {
        catalog = createEditor().createIndex(name, new Layout(shardCount, replicaCount, false, "{}", "{}"));
        completeCopies();
    }

    void setReplicaCounts(String counts) {
        change(editor -> editor.updateSettings(Map.of("index.replicas_by_region", counts), List.of()));
    }

    void addNode(String name, String region, Role... roles) {
        change(editor -> editor.addNodes(List.of(createNode(name, region, roles))));
    }

    void change(Function<MembershipEditor, Catalog> change) {
        catalog = change.apply(new MembershipEditor(createEditor()));
    }

    CatalogEditor createEditor() {
        return new CatalogEditor(catalog, catalog.seqNo() + 2, Map.of());
    }

    static NodeSpec createNode(String name, String region, Role... roles) {
        return new NodeSpec(name, region, List.of(roles), "127.0.0.1", 0, 0, 0, Map.of());
    }
}
