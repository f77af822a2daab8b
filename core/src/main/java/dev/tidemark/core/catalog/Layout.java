package dev.tidemark.core.catalog;

/**
 * The validated settings and mappings of one generation.
 *
 * @param replicaCount copies of each shard per region, beyond the first
 * @param settingsJson all index settings, normalized
 */
public record Layout(
        int shardCount, int replicaCount, boolean allowRecreate, String settingsJson, String mappingsJson) {}
