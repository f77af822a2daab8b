package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ClusterVersion;
import dev.tidemark.query.dsl.MoreLikeThisParser;
import tools.jackson.databind.JsonNode;

/** Refuses the parts of a search that an index node of release 0.3.0 lacks, so that the answer does not depend on the chosen replica. */
public final class SearchVersionCheck {
    private SearchVersionCheck() {}

    static void checkSearch(JsonNode body, Catalog catalog, ClusterVersion requiredVersion) {
        if (catalog.supports(ClusterVersion.V0_4)) {
            return;
        }
        if (body.has("rescore")) {
            throw createError("rescore", requiredVersion);
        }
        if (HybridSearch.isHybrid(body)) {
            throw createError("hybrid", requiredVersion);
        }
        // A field or an aggregation may have the same name, but then has no such parameter.
        if (body.findValues("script_score").stream().anyMatch(value -> value.has("script"))) {
            throw createError("script_score", requiredVersion);
        }
        if (body.findValues("nested").stream().anyMatch(value -> value.has("path") && value.has("query"))) {
            throw createError("nested", requiredVersion);
        }
        if (body.findValues(MoreLikeThisParser.QUERY_TYPE).stream().anyMatch(value -> value.has("like"))) {
            throw createError(MoreLikeThisParser.QUERY_TYPE, requiredVersion);
        }
    }

    /** {@code requiredVersion} is the one that health reports, which a region that is behind reaches only later. */
    public static ApiException createError(String feature, ClusterVersion requiredVersion) {
        if (requiredVersion.compareTo(ClusterVersion.V0_4) >= 0) {
            return ApiException.unavailable("[" + feature + "] needs the cluster version "
                    + ClusterVersion.V0_4.getLabel() + ", which this region has yet to reach in the log; try again");
        }
        return ApiException.illegalArgument("[" + feature + "] needs the cluster version "
                + ClusterVersion.V0_4.getLabel() + "; upgrade every node");
    }
}
