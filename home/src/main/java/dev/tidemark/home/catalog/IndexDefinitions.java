package dev.tidemark.home.catalog;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.core.catalog.Membership;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.mapping.Layouts;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the body of a request that creates or rebuilds an index. */
public final class IndexDefinitions {
    /** Every catalog record holds the whole catalog. Only a request that adds a generation is held to this limit. */
    public static final int MAX_CATALOG_BYTES = 4 << 20;

    private IndexDefinitions() {}

    /** Release 0.2.0 announces no feature version, and would index a generation of any later indexing version by the rules of version 2. */
    public static boolean isClusterUpgraded(Membership membership) {
        return Stream.of(Role.values()).allMatch(role -> membership.hasFeatureVersion(role, 1));
    }

    /**
     * Parses a definition under the highest indexing version that every node supports. Throws status 503 if that is version 2, and
     * would misread a part that {@code previous} did not have.
     *
     * @param clusterUpgraded the result of {@link #isClusterUpgraded}
     */
    public static Layout parseLayout(
            ObjectNode body, @Nullable Layout previous, Settings settings, Catalog catalog, boolean clusterUpgraded) {
        // A node that has been added but has not started must not return an index to earlier rules.
        if (clusterUpgraded || catalog.exceedsMixedIndexingVersion()) {
            return Layouts.parseLayout(body, previous, settings);
        }
        if ((previous == null || !Schema.of(previous).differsInVersion3())
                && Schema.of(Layouts.parseLayout(body, previous, settings)).differsInVersion3()) {
            throw ApiException.unavailable(
                    "the definition has a date [format] with the prefix 8, a string as [articles] or"
                            + " [protected_words], or [synonyms] after other synonyms or [preserve_original]; retry once every node has"
                            + " started with release 0.3.0 or later");
        }
        return Layouts.parseLayout(body, previous, settings, Catalog.MIXED_INDEXING_VERSION);
    }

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
