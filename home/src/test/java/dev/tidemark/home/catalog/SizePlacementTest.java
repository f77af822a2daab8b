package dev.tidemark.home.catalog;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SizePlacementTest extends PlacementFixture {
    @Test
    void exchangesLargeShardsForSmallOnes() {
        createMarkets(5_000);
        assertThat(countDocumentsByNode().values()).containsExactlyInAnyOrder(20_000L, 20_000L, 0L);

        reconcileFully();

        assertThat(countDocumentsByNode().values()).containsExactlyInAnyOrder(15_000L, 15_000L, 10_000L);
        assertThat(countCopiesByNode().values()).containsOnly(8L);
    }

    @Test
    void leavesSmallIndexesInPlace() {
        createMarkets(900);

        assertThat(reconcileOnce()).isFalse();
    }

    @Test
    void waitsWhileSearchesQueueOrANodeIsDown() {
        createMarkets(5_000);
        capacity = new RegionCapacity(Map.of(), 100_000, Integer.MAX_VALUE);
        assertThat(reconcileOnce()).isFalse();

        capacity = RegionCapacity.UNLIMITED;
        downNodes.add("eu-1");
        assertThat(reconcileOnce()).isFalse();

        downNodes.clear();
        assertThat(reconcileOnce()).isTrue();
    }

    @Test
    void settlesWithinTheQuotasForRandomSizesAndWeights() {
        for (int seed = 0; seed < 40; seed++) {
            SizePlacementTest region = new SizePlacementTest();
            Random random = new Random(seed);
            IntStream.range(4, 4 + random.nextInt(4))
                    .forEach(number -> region.addNode("eu-" + number, "eu", Role.INDEX));
            region.change(
                    editor -> editor.addNodes(List.of(TOPOLOGY.getNode("eu-1").withWeight(random.nextInt(40, 200)))));
            Map<String, int[]> layouts = new HashMap<>();
            for (int number = 0; number < 10; number++) {
                int[] layout = {random.nextInt(1, 5), random.nextInt(1, 3)};
                layouts.put("index-" + number, layout);
                region.createIndex("index-" + number, layout[0], layout[1] - 1);
                region.setDocumentCount("index-" + number, (long) Math.pow(10, random.nextDouble(7)));
            }

            region.reconcileFully();

            layouts.forEach((name, layout) -> region.assertWithinQuotas(name, layout[0], layout[1]));
        }
    }

    private void createMarkets(long listingCount) {
        for (int market = 0; market < 4; market++) {
            createIndex("listings-" + market, 1, 1);
            createIndex("sellers-" + market, 1, 1);
            createIndex("categories-" + market, 1, 1);
            setDocumentCount("listings-" + market, listingCount);
        }
    }

    private void setDocumentCount(String index, long countPerShard) {
        shardDocumentCountsByIndexId.put(catalog.getIndex(index).id(), countPerShard);
    }

    private Map<String, Long> countDocumentsByNode() {
        return listCopies().stream().collect(groupingBy(Copy::node, summingLong(this::countDocuments)));
    }
}
