package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.mapping.AddedFields;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StrictWaiver;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.query.dsl.QueryParser;
import dev.tidemark.query.dsl.SearchTime;
import tools.jackson.databind.JsonNode;

/** Refuses, with status 412, to treat a field as absent in {@code served} once another region serves a generation that has added it. */
record AddedFieldCheck(IndexMetadata index, Generation served) {
    static AddedFieldCheck createCheck(ReadSession session, String indexName) {
        IndexMetadata index = session.getCatalog().getIndex(indexName);
        return new AddedFieldCheck(index, session.getActiveGeneration(index));
    }

    /** Returns false if no search can be refused. It compiles nothing, so a transport thread may call it. */
    boolean mayRefuseSearches() {
        return hasNewerMappings() && served.layout().mappingsJson().contains("\"strict\"");
    }

    /**
     * Returns the schema of {@code served}, which refuses the fields that documents may have against its {@code dynamic: strict}. It refuses
     * no pattern, because adding a field must not stop existing searches.
     */
    Schema createSearchSchema() {
        if (!mayRefuseSearches()) {
            return Schema.of(served.layout());
        }
        Generation newer = index.getNewestActiveGeneration();
        AddedFields addedFields = new AddedFields(Schema.of(served.layout()), Schema.of(newer.layout()));
        return addedFields.served().withNameCheck(name -> {
            if (addedFields.isForbiddenAddition(name) && StrictWaiver.mayViolateStrict(index, served)) {
                throw new ApiException(
                        412,
                        "stale_region_exception",
                        "generation " + newer.publicNumber() + " of index [" + index.name()
                                + "] adds values of [" + name
                                + "], which this region has not indexed, because it serves generation "
                                + served.publicNumber()
                                + "; repeat the request after its cutover, or in a region that has switched");
            }
        });
    }

    /** Compiles each part of {@code body} that can treat a field as absent. A sort, {@code collapse} and {@code suggest} cannot. */
    void checkSearch(JsonNode body, SearchLimits limits, SearchTime now) {
        Schema schema = createSearchSchema();
        SearchDefinition definition = SearchDefinition.parseSearch(body, schema, limits, now);
        QueryParser parser = new QueryParser(schema, limits.maxNestingDepth(), now);
        parser.parseQuery(definition.query());
        parser.parseQuery(definition.postFilter());
        definition.rescores().forEach(rescore -> parser.parseQuery(rescore.query()));
        parseAggregationFilters(body, parser);
    }

    private static void parseAggregationFilters(JsonNode parent, QueryParser parser) {
        for (JsonNode aggregation : TopHitsSearches.getChildren(parent)) {
            parser.parseQuery(aggregation.get("filter"));
            aggregation.at("/filters/filters").forEach(parser::parseQuery);
            parseAggregationFilters(aggregation, parser);
        }
    }

    private boolean hasNewerMappings() {
        return served.number() != index.getTargetGeneration().number()
                && !served.layout()
                        .mappingsJson()
                        .equals(index.getNewestActiveGeneration().layout().mappingsJson());
    }
}
