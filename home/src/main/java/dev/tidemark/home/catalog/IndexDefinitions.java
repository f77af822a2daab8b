package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the body of a request that creates or rebuilds an index. */
public final class IndexDefinitions {
    /** Every catalog record holds the whole catalog. Only a request that adds a generation is held to this limit. */
    public static final int MAX_CATALOG_BYTES = 4 << 20;

    private IndexDefinitions() {}

    /** Parses a rebuild of {@code index}, which may repeat its aliases, as the output of {@code GET /{index}} does. */
    public static ObjectNode parseRebuildBody(byte[] bytes, IndexMetadata index) {
        ObjectNode body = parseBody(bytes);
        if (body.has("aliases")) {
            List<String> aliases = UpdateAliasesRequest.extractAliases(index.name(), body).stream()
                    .map(UpdateAliasesRequest.Action::alias)
                    .sorted()
                    .toList();
            if (!aliases.equals(index.aliases())) {
                throw ApiException.illegalArgument("a rebuild keeps the [aliases] " + index.aliases() + ", got "
                        + aliases + "; change them with POST /_aliases");
            }
        }
        return body;
    }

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
