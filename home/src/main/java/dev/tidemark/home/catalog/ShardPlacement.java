package dev.tidemark.home.catalog;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.config.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Assigns the replicas of a new generation to index nodes. */
final class ShardPlacement {
    private ShardPlacement() {}

    /**
     * Returns the nodes by region and shard number. A shard's copies are on distinct nodes, so they are capped at the
     * node count. The replica counts of two nodes of a region differ by at most one, and the surplus goes to the nodes
     * that hold the fewest replicas in {@code catalog}.
     */
    static Map<String, List<List<String>>> placeShards(
            Catalog catalog, Layout layout, Map<String, Integer> replicaCountsByRegion) {
        Map<String, List<List<String>>> placement = new LinkedHashMap<>();
        for (String region : catalog.topology().listRegions()) {
            Map<String, Integer> replicaCounts = countReplicas(catalog, region);
            List<String> nodes = catalog.topology().listActiveNodes(region, Role.INDEX).stream()
                    .sorted(Comparator.comparingInt(node -> replicaCounts.getOrDefault(node, 0)))
                    .toList();
            int copyCount = 1 + replicaCountsByRegion.getOrDefault(region, layout.replicaCount());
            placement.put(region, distributeCopies(nodes, layout.shardCount(), Math.min(copyCount, nodes.size())));
        }
        return placement;
    }

    private static List<List<String>> distributeCopies(List<String> nodes, int shardCount, int copyCount) {
        List<List<String>> shards = new ArrayList<>();
        Map<String, Integer> firstCopyCounts = new HashMap<>();
        for (int shardNumber = 0; shardNumber < shardCount; shardNumber++) {
            List<String> copies = new ArrayList<>();
            for (int copy = 0; copy < copyCount; copy++) {
                copies.add(nodes.get((shardNumber * copyCount + copy) % nodes.size()));
            }
            if (!copies.isEmpty()) {
                // The first copy runs the shard's backfills, so first copies are spread too.
                String first =
                        Collections.min(copies, Comparator.comparingInt(node -> firstCopyCounts.getOrDefault(node, 0)));
                Collections.rotate(copies, -copies.indexOf(first));
                firstCopyCounts.merge(first, 1, Integer::sum);
            }
            shards.add(List.copyOf(copies));
        }
        return List.copyOf(shards);
    }

    private static Map<String, Integer> countReplicas(Catalog catalog, String region) {
        Map<String, Integer> replicaCounts = new HashMap<>();
        for (IndexMetadata index : catalog.indexes()) {
            Generation generation = index.getTargetGeneration();
            for (List<String> nodes : generation.placement().getOrDefault(region, List.of())) {
                nodes.forEach(node -> replicaCounts.merge(node, 1, Integer::sum));
            }
        }
        return replicaCounts;
    }
}
