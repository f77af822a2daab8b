package dev.tidemark.home.catalog;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.ShardId;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.protocol.home.RebuildOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The operator's changes, and the steps that follow from the reports of region {@code eu}. */
class MembershipTest extends PlacementFixture {
    @Property(tries = 200)
    void reachesABalancedPlacementWithFewCopiesAtATime(
            @ForAll @IntRange(min = 1, max = 12) int shardCount,
            @ForAll @IntRange(max = 3) int replicaCount,
            @ForAll @IntRange(max = 3) int newReplicaCount,
            @ForAll @IntRange(min = 1, max = 4) int addedCount) {
        catalog = Catalog.createEmpty(TOPOLOGY);
        createIndex("items", shardCount, replicaCount);
        createIndex("other", 3, 0);
        for (int i = 0; i < addedCount; i++) {
            addNode("new-" + i, "eu", Role.RELAY, Role.INDEX);
        }
        change(editor -> editor.drainNode("eu-1", List.of(), false));
        change(editor -> editor.updateIndexSettings("items", "{\"number_of_replicas\":" + newReplicaCount + "}"));

        reconcileFully();

        List<String> nodes = catalog.topology().listActiveNodes("eu", Role.INDEX);
        List<List<String>> shards =
                catalog.getIndex("items").getTargetGeneration().placement().get("eu");
        int copyCount = Math.min(newReplicaCount + 1, nodes.size());
        assertThat(shards)
                .allSatisfy(copies -> assertThat(copies)
                        .hasSize(copyCount)
                        .doesNotHaveDuplicates()
                        .isSubsetOf(nodes));
        int total = shardCount * copyCount;
        for (String node : nodes) {
            assertThat((int) shards.stream()
                            .filter(copies -> copies.contains(node))
                            .count())
                    .isBetween(total / nodes.size(), Math.ceilDiv(total, nodes.size()));
        }
        assertThat(catalog.topology().getState("eu-1")).isEqualTo(NodeState.DRAINED);
    }

    @Property(tries = 200)
    void placesCopiesInProportionToTheWeights(
            @ForAll @IntRange(min = 1, max = 12) int shardCount,
            @ForAll @IntRange(max = 3) int replicaCount,
            @ForAll @Size(min = 1, max = 6) List<@IntRange(min = 1, max = 400) Integer> weights) {
        catalog = Catalog.createEmpty(TOPOLOGY);
        createIndex("moved", shardCount, replicaCount);
        for (int i = 0; i < weights.size(); i++) {
            NodeSpec node = createNode("new-" + i, "eu", Role.INDEX).withWeight(weights.get(i));
            change(editor -> editor.addNodes(List.of(node)));
        }
        reconcileFully();
        assertWithinQuotas("moved", shardCount, replicaCount + 1);

        createIndex("created", shardCount, replicaCount);
        assertWithinQuotas("created", shardCount, replicaCount + 1);
        reconcileFully();
    }

    @Test
    void fillsANodeThatHasEveryShardOfTheNodesWithASurplus() {
        placesCopiesInProportionToTheWeights(8, 2, List.of(28, 84, 28, 1, 221));
        placesCopiesInProportionToTheWeights(7, 2, List.of(1, 1, 118));
        placesCopiesInProportionToTheWeights(11, 2, List.of(67, 184, 274));
    }

    @Test
    void movesCopiesWhenAWeightChangesAndSpreadsSmallIndexes() {
        createIndex("items", 6, 1);
        NodeSpec node = TOPOLOGY.getNode("eu-1").withWeight(40);
        change(editor -> editor.addNodes(List.of(node)));
        reconcileFully();
        assertThat(countCopiesByNode()).isEqualTo(Map.of("eu-1", 2L, "eu-2", 5L, "eu-3", 5L));

        IntStream.range(0, 12).forEach(i -> createIndex("small-" + i, 1, 0));
        assertThat(reconcileOnce()).isFalse();
        assertThat(countCopiesByNode()).isEqualTo(Map.of("eu-1", 4L, "eu-2", 10L, "eu-3", 10L));
    }

    @Test
    void neitherANodeFailureNorARebuildMovesWeightedCopies() {
        addNode("eu-4", "eu", Role.INDEX);
        addNode("eu-5", "eu", Role.INDEX);
        for (String node : List.of("eu-1", "eu-2", "eu-3")) {
            change(editor -> editor.addNodes(List.of(TOPOLOGY.getNode(node).withWeight(40))));
        }
        createIndex("items", 10, 1);
        assertThat(catalog.getIndex("items").getTargetGeneration().placement().get("eu"))
                .filteredOn(nodes -> nodes.containsAll(List.of("eu-4", "eu-5")))
                .hasSize(4);
        for (String node : catalog.topology().listNodes("eu", Role.INDEX)) {
            downNodes.add(node);
            assertThat(reconcileOnce()).as("without %s", node).isFalse();
            downNodes.clear();
        }

        RebuildOptions options = new RebuildOptions(Generation.Source.LOCAL, false);
        catalog = createEditor().beginRebuild("items", new Layout(10, 1, false, "{}", "{}"), options, _ -> true);
        catalog = createEditor().cutOverRegion(catalog.getIndex("items"), "eu");
        completeCopies();
        assertThat(reconcileOnce()).isFalse();
    }

    @Test
    void copiesFromEveryNodeThatHasFinishedWhenARegionGrows() {
        maxMoveCount = 0;
        createIndex("items", 6, 1);
        IntStream.range(0, 27).forEach(i -> addNode("new-" + i, "eu", Role.INDEX));
        assertThatThrownBy(() -> setReplicaCounts("ue:14")).hasMessageContaining("unknown region [ue]");
        setReplicaCounts("eu:14");

        List<Integer> roundSizes = new ArrayList<>();
        while (reconcileOnce()) {
            assertThat(reconcileOnce()).isFalse();
            roundSizes.add(listPendingCopies().size());
            completeCopies();
        }
        assertThat(roundSizes).startsWith(3, 6, 12, 24, 30).hasSizeLessThanOrEqualTo(7);
        assertThat(countCopiesByNode().values()).hasSize(30).containsOnly(3L);
    }

    @ParameterizedTest
    @CsvSource({"6, 4, 12", "12, 4, 12", "6, 15, 30", "24, 4, 24", "8, 3, 6", "120, 3, 60", "12, 2, 6"})
    void givesNodesIdenticalGroupsOfShards(int shardCount, int copyCount, int nodeCount) {
        maxMoveCount = 0;
        createIndex("grown", shardCount, 1);
        IntStream.range(3, nodeCount).forEach(i -> addNode("new-" + i, "eu", Role.INDEX));
        setReplicaCounts("eu:" + (copyCount - 1));
        while (reconcileOnce()) {
            completeCopies();
        }
        createIndex("created", shardCount, 1);

        double minFanOut = (double) nodeCount / copyCount;
        assertThat(computeMeanFanOut("created")).isEqualTo(minFanOut);
        assertThat(computeMeanFanOut("grown")).isLessThan(1.2 * minFanOut);
    }

    /** Returns how many nodes cover all shards, if one is given and the others are chosen greedily. */
    private double computeMeanFanOut(String index) {
        long indexId = catalog.getIndex(index).id();
        Collection<Set<ShardId>> shardSets = listCopies().stream()
                .filter(copy -> copy.shard().indexId() == indexId)
                .collect(groupingBy(Copy::node, TreeMap::new, Collectors.mapping(Copy::shard, Collectors.toSet())))
                .values();
        int callCount = 0;
        for (Set<ShardId> first : shardSets) {
            Set<ShardId> remaining = new HashSet<>();
            shardSets.forEach(remaining::addAll);
            for (Set<ShardId> next = first; remaining.removeAll(next); callCount++) {
                next = Collections.max(
                        shardSets,
                        Comparator.comparingLong(shards ->
                                shards.stream().filter(remaining::contains).count()));
            }
        }
        return (double) callCount / shardSets.size();
    }

    @Test
    void keepsThePlacementOfEachIndexAfterAReseed() {
        createIndex("items", 2, 1);
        createIndex("other", 1, 0);
        catalog = createEditor().replaceGenerations(0);
        completeCopies();

        reconcileFully();

        assertWithinQuotas("items", 2, 2);
        assertWithinQuotas("other", 1, 1);
    }

    @Test
    void repairsAStoredPlacementThatLacksShards() {
        createIndex("items", 2, 0);
        change(editor ->
                editor.mapGenerations((_, generation) -> generation.withPlacement("eu", List.of(List.of("eu-1")))));

        assertThat(reconcileOnce()).isTrue();

        assertThat(catalog.getIndex("items").getTargetGeneration().listReplicaNodes("eu", 1))
                .hasSize(1);
    }

    @Test
    void stalledRebuildDoesNotDelayTheRepairOfAnotherIndex() {
        createIndex("stalled", 1, 0);
        createIndex("items", 1, 0);
        catalog = createEditor()
                .beginRebuild(
                        "stalled",
                        new Layout(6, 1, false, "{}", "{}"),
                        RebuildOptions.extractOptions(Json.MAPPER.createObjectNode()),
                        _ -> true);
        change(editor -> editor.updateIndexSettings("items", "{\"number_of_replicas\":1}"));

        assertThat(reconcileOnce()).isTrue();

        assertWithinQuotas("items", 1, 2);
    }

    @Test
    void drainsAnUnreportedNodeOnlyOnceItsShardsAreServedElsewhere() {
        addNode("eu-4", "eu", Role.INDEX);
        createIndex("items", 4, 0);
        downNodes.add("eu-4");
        change(editor -> editor.drainNode("eu-4", List.of(), false));
        assertThat(reconcileOnce()).isTrue();
        assertThat(listPendingCopies()).hasSize(1);

        reconcileOnce();
        assertThat(catalog.topology().getState("eu-4")).isEqualTo(NodeState.DRAINING);

        completeCopies();
        reconcileOnce();
        assertThat(catalog.topology().getState("eu-4")).isEqualTo(NodeState.DRAINED);
    }

    @Test
    void movesNothingOffANodeThatIsOnlyDown() {
        createIndex("items", 6, 1);
        Catalog before = catalog;
        downNodes.add("eu-2");

        reconcileFully();

        assertThat(catalog).isEqualTo(before);
    }

    @Test
    void replacesOneVoterAtATimeAndOnlyWhileTheOthersAreUp() {
        addNode("eu-4", "eu", Role.RELAY);
        addNode("eu-5", "eu", Role.RELAY);
        change(editor -> editor.drainNode("eu-1", List.of(), false));
        change(editor -> editor.drainNode("eu-2", List.of(), false));
        downNodes.add("eu-3");
        assertThat(reconcileOnce()).isFalse();

        downNodes.clear();
        downNodes.add("eu-2");
        assertThat(reconcileOnce()).isTrue();
        assertThat(catalog.topology().listVotingRelays("eu")).containsExactly("eu-1", "eu-4", "eu-3");
        assertThat(reconcileOnce()).isFalse();
        long version = catalog.topology().getVotingSet("eu").version();
        change(editor -> editor.admitRelay("eu", version - 1));
        assertThat(reconcileOnce()).isFalse();

        reconcileFully();
        assertThat(catalog.topology().listVotingRelays("eu")).containsExactly("eu-5", "eu-4", "eu-3");

        change(editor -> editor.removeNode("eu-1"));
        assertThat(catalog.topology().removedNodes()).containsExactly("eu-1");
        assertThat(catalog.topology().nodeStates()).isEqualTo(Map.of("eu-2", NodeState.DRAINED));
    }

    @Test
    void revokesANodeThatIsNoMember() {

        assertThatThrownBy(() -> change(editor -> editor.revokeNode("eu-1"))).hasMessageContaining("is a member");

        change(editor -> editor.revokeNode("eu-4"));

        assertThat(catalog.topology().removedNodes()).containsExactly("eu-4");
        assertThat(new MembershipEditor(createEditor()).revokeNode("eu-4")).isSameAs(catalog);
        addNode("eu-4", "eu", Role.GATEWAY);
        assertThat(catalog.topology().removedNodes()).isEmpty();
    }

    @Test
    void replacesAJoiningRelayThatHasDied() {
        addNode("eu-4", "eu", Role.RELAY);
        addNode("eu-5", "eu", Role.RELAY);
        change(editor -> editor.drainNode("eu-1", List.of(), false));
        assertThat(reconcileOnce()).isTrue();
        downNodes.add("eu-4");
        change(editor -> editor.drainNode("eu-4", List.of(), false));

        assertThat(reconcileOnce()).isTrue();
        assertThat(catalog.topology().listVotingRelays("eu")).containsExactly("eu-5", "eu-2", "eu-3");
    }

    @Test
    void admitsASpareLogNodeThatADrainNeeds() {
        addNode("us-4", "us", Role.values());
        catalog =
                catalog.withTopology(catalog.topology().withLogMembership(LogMembership.DEFAULT.addSpareNode("us-4")));

        change(editor -> editor.drainNode("us-1", List.of(), false));

        assertThat(catalog.topology().listActiveNodes("us", Role.LOG)).containsExactly("us-2", "us-3", "us-4");
    }

    @Test
    void keepsTheLastGatewayThatIsUp() {
        addNode("eu-4", "eu", Role.GATEWAY);
        downNodes.addAll(List.of("eu-1", "eu-2", "eu-3"));
        change(editor -> editor.drainNode("eu-4", List.of(), false));
        assertThat(reconcileOnce()).isFalse();

        change(editor -> editor.cancelDrain("eu-4", List.of()));
        assertThat(catalog.topology().nodeStates()).isEmpty();
    }

    @Test
    void addsARegionDuringARebuildAndRemovesItAgain() {
        createIndex("items", 2, 1);
        RebuildOptions options = new RebuildOptions(Generation.Source.LOCAL, false);
        catalog = createEditor().beginRebuild("items", new Layout(4, 0, false, "{}", "{}"), options, _ -> true);
        Catalog before = catalog;
        List<NodeSpec> nodes = List.of(
                createNode("ap-1", "ap", Role.RELAY, Role.INDEX),
                createNode("ap-2", "ap", Role.RELAY, Role.GATEWAY),
                createNode("ap-3", "ap", Role.RELAY));
        change(editor -> editor.addNodes(nodes));

        IndexMetadata index = catalog.getIndex("items");
        assertThat(index.listBuildingRegions()).contains("ap");
        assertThat(index.getActiveGeneration("ap").listReplicaNodes("ap", 1)).containsExactly("ap-1");
        assertThat(index.getTargetGeneration().listReplicaNodes("ap", 3)).containsExactly("ap-1");
        assertThat(new MembershipEditor(createEditor()).addNodes(nodes)).isSameAs(catalog);

        change(editor -> editor.removeRegion("ap"));
        assertThat(catalog.indexes()).isEqualTo(before.indexes());
        assertThat(catalog.topology()).isEqualTo(before.topology().withRemovedNodes(List.of("ap-1", "ap-2", "ap-3")));
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 2"})
    void releasesANewRegionOnlyIfEveryOtherIsReleased(boolean releasesAll, int expectedGeneration) {
        createIndex("items", 2, 1);
        catalog = createEditor()
                .beginRebuild(
                        "items",
                        new Layout(4, 0, false, "{}", "{}"),
                        new RebuildOptions(Generation.Source.LOCAL, true),
                        _ -> true);
        catalog = createEditor().allowCutover("items", releasesAll ? null : "us");
        catalog = createEditor().cutOverRegion(catalog.getIndex("items"), "us");

        change(editor -> editor.addNodes(IntStream.range(0, 3)
                .mapToObj(i -> createNode("ap-" + i, "ap", Role.RELAY, Role.INDEX, Role.GATEWAY))
                .toList()));

        assertThat(catalog.getIndex("items").getActiveGeneration("ap").number()).isEqualTo(expectedGeneration);
        assertThat(catalog.getIndex("items").rebuild().allowsCutover("ap")).isEqualTo(releasesAll);
    }

    @Test
    void refusesInvalidNodes() {
        assertThatThrownBy(() -> addNode("ap-1", "ap", Role.RELAY, Role.INDEX, Role.GATEWAY))
                .hasMessageContaining("at least 3 with role [relay] in region [ap], found 1");

        assertThatThrownBy(() -> addNode("eu-1", "eu", Role.INDEX)).hasMessageContaining("exists with another");
        assertThatThrownBy(() -> change(editor -> editor.drainNode("eu-9", List.of(), false)))
                .hasMessageContaining("unknown node [eu-9]");
        NodeSpec node = new NodeSpec("eu-4", "eu", List.of(Role.GATEWAY), "host", 1, 0, 1, Map.of());
        assertThatThrownBy(() -> change(editor -> editor.addNodes(List.of(node))))
                .hasMessageContaining("address [host:1] is already used");
    }

    @Test
    void refusesAChangeThatOverloadsTheIndexNodes() {
        createIndex("items", 6, 0);
        change(editor ->
                editor.checkReplicasPerNode(editor.updateIndexSettings("items", "{\"number_of_replicas\":1}"), 4));

        assertThatThrownBy(() -> change(editor -> editor.checkReplicasPerNode(
                        editor.updateIndexSettings("items", "{\"number_of_replicas\":2}"), 4)))
                .hasMessageContaining("would hold up to 6 replicas");
    }

    @Test
    void refusesAWeightThatOverloadsAnIndexNode() {
        createIndex("items", 9, 0);
        NodeSpec node = TOPOLOGY.getNode("eu-1").withWeight(1_000);

        assertThatThrownBy(() -> change(editor -> editor.checkReplicasPerNode(editor.addNodes(List.of(node)), 4)))
                .hasMessageContaining("would hold up to 8 replicas");
    }
}
