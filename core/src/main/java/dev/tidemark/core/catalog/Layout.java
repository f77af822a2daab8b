package dev.tidemark.core.catalog;

import dev.tidemark.core.Json;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import tools.jackson.databind.cfg.JsonNodeFeature;

/**
 * The validated settings and mappings of one generation.
 *
 * @param replicaCount copies of each shard per region, beyond the first
 * @param settingsJson all index settings, normalized
 * @param indexingVersion the rules by which sources become indexed values. A generation keeps those that it began
 *     with, so that its replicas agree whichever build indexed them.
 */
public record Layout(
        int shardCount,
        int replicaCount,
        boolean allowRecreate,
        String settingsJson,
        String mappingsJson,
        int indexingVersion) {
    /** The {@code indexingVersion} of new generations, once every node supports it. docs/formats.md lists the differences between versions. */
    public static final int CURRENT_INDEXING_VERSION = 5;

    public Layout {
        // A catalog of format version 2 lacks the component.
        indexingVersion = Math.max(indexingVersion, 1);
    }

    public Layout(int shardCount, int replicaCount, boolean allowRecreate, String settingsJson, String mappingsJson) {
        this(shardCount, replicaCount, allowRecreate, settingsJson, mappingsJson, CURRENT_INDEXING_VERSION);
    }

    /** Returns the {@code indexingVersion} of a generation that begins under {@code catalog}. */
    public static int selectIndexingVersion(Catalog catalog) {
        return switch (catalog.clusterVersion()) {
            case V0_3 -> 3;
            case V0_4 -> 4;
            case V0_5, V0_6 -> CURRENT_INDEXING_VERSION;
        };
    }

    /** Returns a SHA-256 digest of all that decides which documents a query matches. Nodes of different releases compare it. */
    public String computeDefinitionDigest() {
        byte[] definition = Json.MAPPER
                .writer()
                .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                .writeValueAsBytes(Json.MAPPER
                        .createArrayNode()
                        .add(indexingVersion)
                        .add(Json.MAPPER.readTree(mappingsJson))
                        .add(Json.MAPPER.readTree(settingsJson).get("analysis")));
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(definition));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
