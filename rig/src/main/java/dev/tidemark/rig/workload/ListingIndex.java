package dev.tidemark.rig.workload;

import dev.tidemark.core.Json;
import dev.tidemark.tools.client.RestRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The index that holds the listings: its paths, settings and mappings. */
public record ListingIndex(String name, boolean hasViews) {
    private static final String MAPPINGS = """
            {"properties": {
              "title": {"type": "text"},
              "description": {"type": "text"},
              "category": {"type": "keyword"},
              "brand": {"type": "keyword"},
              "condition": {"type": "keyword"},
              "seller": {"type": "keyword"},
              "price": {"type": "integer"},
              "created": {"type": "date"},
              "location": {"type": "geo_point"}}}""";

    public ListingIndex(String name) {
        this(name, false);
    }

    /** Returns the index's path followed by {@code suffix}, such as {@code /_search}. */
    public String getPath(String suffix) {
        return "/" + RestRequest.encodeSegment(name) + suffix;
    }

    /** Returns the request that creates the index. A null {@code replicaCount} leaves the cluster's default. */
    public RestRequest createIndexRequest(
            int shardCount, @Nullable Integer replicaCount, Map<String, String> extraSettings) {
        return RestRequest.create("PUT", getPath(""), createIndexBody(shardCount, replicaCount, extraSettings));
    }

    public ObjectNode createIndexBody(
            int shardCount, @Nullable Integer replicaCount, Map<String, String> extraSettings) {
        ObjectNode body = createLayout(shardCount, replicaCount);
        extraSettings.forEach(body.withObjectProperty("settings")::put);
        return body;
    }

    /** Returns a rebuild's body whose mapping stems descriptions. No search of the standard mix depends on that. */
    public ObjectNode createRebuildBody(int shardCount, @Nullable Integer replicaCount, String source) {
        ObjectNode body = createLayout(shardCount, replicaCount).put("source", source);
        body.withObject("/mappings/properties/description").put("analyzer", "english");
        return body;
    }

    private ObjectNode createLayout(int shardCount, @Nullable Integer replicaCount) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        ObjectNode settings = body.putObject("settings")
                .put("number_of_shards", shardCount)
                .put("sort.field", "created")
                .put("sort.order", "desc");
        if (replicaCount != null) {
            settings.put("number_of_replicas", replicaCount);
        }
        body.set("mappings", Json.MAPPER.readTree(MAPPINGS));
        if (hasViews) {
            body.withObject("/mappings/properties/views").put("type", "integer");
        }
        return body;
    }
}
