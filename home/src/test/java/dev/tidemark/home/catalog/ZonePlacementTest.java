package dev.tidemark.home.catalog;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.DiskUsage;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

/** The placement of copies over zones, and off lost nodes. */
class ZonePlacementTest extends PlacementFixture {
    @Property(tries = 500)
    void spreadsExistingAndNewIndexesOverTheZones(
            @ForAll @IntRange(min = 1, max = 12) int shardCount,
            @ForAll @IntRange(max = 2) int replicaCount,
            @ForAll @Size(min = 3, max = 9) List<@IntRange(max = 2) Integer> zones,
            @ForAll @Size(9) List<@IntRange(min = 1, max = 400) Integer> weights) {
        createRegion(zones.size());
        createIndex("existing", shardCount, replicaCount);

        for (int i = 0; i < zones.size(); i++) {
            NodeSpec node = catalog.topology()
                    .getNode("eu-" + (i + 1))
                    .withZone("zone-" + zones.get(i))
                    .withWeight(weights.get(i));
            change(editor -> editor.addNodes(List.of(node)));
        }
        reconcileFully();
        createIndex("created", shardCount, replicaCount);

        int expectedZoneCount = Math.min(replicaCount + 1, Set.copyOf(zones).size());
        assertSpread("created", replicaCount + 1, expectedZoneCount);
        assertWithinQuotas("created", shardCount, replicaCount + 1);
        reconcileFully();
        assertSpread("created", replicaCount + 1, expectedZoneCount);
        assertSpread("existing", replicaCount + 1, expectedZoneCount);
    }

    @Test
    void givesNodesOfDifferentZonesIdenticalGroupsOfShards() {
        createZones("aabbcc");

        createIndex("items", 12, 1);

        assertThat(listHolders("items").stream().map(Set::copyOf).distinct()).hasSize(3);
        assertThat(reconcileOnce()).isFalse();
    }

    @Test
    void dropsTheCopyOfTheZoneThatHasTwo() {
        createZones("aab");
        createIndex("items", 6, 2);

        setReplicaCounts("eu:1");
        reconcileOnce();

        assertThat(listPendingCopies()).isEmpty();
        assertSpread("items", 2, 2);
    }

    @Test
    void restoresTheCopiesOfALostZoneAndSpreadsThemWhenItReturns() {
        createZones("abab");
        createIndex("items", 6, 1);

        loseNodes("eu-2", "eu-4");
        reconcileFully();
        createIndex("later", 2, 1);
        assertThat(countCopiesByNode()).isEqualTo(Map.of("eu-1", 8L, "eu-3", 8L));
        assertThat(catalog.topology().nodeStates()).isEmpty();

        loseNodes();
        reconcileFully();
        assertSpread("items", 2, 2);
        assertThat(countCopiesByNode().values()).containsExactly(4L, 4L, 4L, 4L);
    }

    @Test
    void keepsACopyOnALostNodeIfNoOtherCanTakeIt() {
        createZones("abc");
        createIndex("items", 3, 2);

        loseNodes("eu-1");

        assertThat(reconcileOnce()).isFalse();
    }

    @Test
    void movesTheCopiesOffALostNodeThatRunsWithAFailedDisk() {
        createZones("abc");
        createIndex("items", 3, 1);
        capacity = new RegionCapacity(Map.of("eu-1", new DiskUsage(0, 0, 0).withFailed(true)), 0, 10);
        loseNodes("eu-1");
        downNodes.clear();

        reconcileFully();

        assertThat(countCopiesByNode()).isEqualTo(Map.of("eu-2", 3L, "eu-3", 3L));
    }

    @Test
    void movesNoCopyToANodeWithoutDiskSpace() {
        createZones("abcd");
        createIndex("items", 4, 0);
        capacity = new RegionCapacity(
                Map.of(
                        "eu-2",
                        new DiskUsage(100, 100, 149),
                        "eu-3",
                        new DiskUsage(100, 100, 0),
                        "eu-4",
                        new DiskUsage(100, 100, 200)),
                0,
                10);

        loseNodes("eu-1", "eu-3");
        reconcileOnce();

        assertThat(listPendingCopies()).map(Copy::node).containsExactly("eu-4");
        assertThat(reconcileOnce()).isFalse();
    }

    @Test
    void addsNoCopyToOverloadedSurvivors() {
        createZones("abc");
        createIndex("items", 3, 1);
        loseNodes("eu-1");

        capacity = new RegionCapacity(Map.of(), 100_000, 10);
        assertThat(reconcileOnce()).isFalse();
        capacity = new RegionCapacity(Map.of(), 0, 2);
        assertThat(reconcileOnce()).isFalse();
        capacity = new RegionCapacity(Map.of(), 0, 3);
        assertThat(reconcileOnce()).isTrue();
    }

    @Test
    void restoresOnlyUnavailableShardsWhenMostNodesAreLost() {
        createZones("abcde");
        createIndex("items", 10, 1);
        loseNodes("eu-1", "eu-2", "eu-3");
        long unavailableCount =
                listHolders("items").stream().filter(downNodes::containsAll).count();
        maxMoveCount = 10;

        reconcileOnce();

        assertThat(listPendingCopies()).isNotEmpty().hasSize((int) unavailableCount);
        completeCopies();
        assertThat(reconcileOnce()).isFalse();
        assertThat(listHolders("items")).noneMatch(downNodes::containsAll);
    }

    private void createRegion(int nodeCount) {
        catalog = Catalog.createEmpty(TOPOLOGY);
        IntStream.rangeClosed(4, nodeCount).forEach(number -> addNode("eu-" + number, "eu", Role.INDEX));
    }

    /** Creates one index node for each letter of {@code zones}. */
    private void createZones(String zones) {
        createRegion(zones.length());
        change(editor -> editor.addNodes(IntStream.range(0, zones.length())
                .mapToObj(i -> catalog.topology().getNode("eu-" + (i + 1)).withZone(zones.substring(i, i + 1)))
                .toList()));
    }

    private void loseNodes(String... nodes) {
        downNodes.clear();
        downNodes.addAll(List.of(nodes));
        catalog = catalog.withTopology(catalog.topology().withLostNodes(List.of(nodes)));
    }

    private void assertSpread(String index, int copyCount, int zoneCount) {
        assertThat(listHolders(index)).allSatisfy(holders -> {
            assertThat(holders).hasSize(copyCount).doesNotHaveDuplicates();
            assertThat(holders.stream()
                            .map(node -> catalog.topology().getNode(node).zone())
                            .distinct())
                    .hasSize(zoneCount);
        });
    }

    private List<List<String>> listHolders(String index) {
        return catalog.getIndex(index).getTargetGeneration().placement().get("eu");
    }
}
