package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the body of a request that creates or rebuilds an index. */
public final class IndexDefinitions {
    /** Every catalog record holds the whole catalog. Only a request that adds a generation is held to this limit. */
    public static final int MAX_CATALOG_BYTES = 4 << 20;

    private IndexDefinitions() {}

    public static ObjectNode parseBody(byte[] body) {
        if (body.length > MAX_CATALOG_BYTES) {
            throw ApiException.illegalArgument(
                    "the index definition has " + body.length + " bytes, over the limit of " + MAX_CATALOG_BYTES);
        }
        try {
            JsonNode tree = Json.MAPPER.readTree(body);
            if (tree instanceof ObjectNode object) {
                return object;
            }
            if (tree.isMissingNode()) {
                return Json.MAPPER.createObjectNode();
            }
            throw new ApiException(400, "parse_exception", "the request body must be a JSON object");
        } catch (JacksonException e) {
            throw new ApiException(400, "parse_exception", "malformed request body: " + e.getOriginalMessage(), e);
        }
    }
}
