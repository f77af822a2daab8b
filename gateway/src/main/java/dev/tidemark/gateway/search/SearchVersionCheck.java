package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.query.dsl.MoreLikeThisParser;
import tools.jackson.databind.JsonNode;

/** Refuses the parts of a search that an index node of release 0.3.0 lacks, so that the answer does not depend on the chosen replica. */
final class SearchVersionCheck {
    private SearchVersionCheck() {}

    static void checkSearch(JsonNode body, Catalog catalog) {
        if (catalog.supports(ClusterVersion.V0_4)) {
            return;
        }
        if (body.has("rescore")) {
            throw createError("rescore");
        }
        if (HybridSearch.isHybrid(body)) {
            throw createError("hybrid");
        }
        // A field or an aggregation may have the same name, but then has no such parameter.
        if (body.findValues("script_score").stream().anyMatch(value -> value.has("script"))) {
            throw createError("script_score");
        }
        if (body.findValues("nested").stream().anyMatch(value -> value.has("path") && value.has("query"))) {
            throw createError("nested");
        }
        if (body.findValues(MoreLikeThisParser.QUERY_TYPE).stream().anyMatch(value -> value.has("like"))) {
            throw createError(MoreLikeThisParser.QUERY_TYPE);
        }
    }

    private static ApiException createError(String feature) {
        return ApiException.illegalArgument("[" + feature + "] needs the cluster version "
                + ClusterVersion.V0_4.getLabel() + "; upgrade every node");
    }
}
