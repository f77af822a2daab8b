package dev.tidemark.gateway.search;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Generation;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.index.search.SearchDefinition;
import dev.tidemark.index.search.SearchLimits;
import dev.tidemark.index.search.query.QueryParser;
import dev.tidemark.mapping.AddedFields;
import dev.tidemark.mapping.Schema;
import dev.tidemark.mapping.StrictWaiver;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
        AddedFields addedFields = compareSchemas(newer);
        return createRefusingSchema(
                newer, name -> addedFields.isForbiddenAddition(name) && StrictWaiver.mayViolateStrict(index, served));
    }

    /** Compiles each part of {@code body} that can treat a field as absent. A sort, {@code collapse} and {@code suggest} cannot. */
    void checkSearch(JsonNode body, SearchLimits limits, long nowMillis) {
        Schema schema = createSearchSchema();
        SearchDefinition definition = SearchDefinition.parseSearch(body, schema, limits, nowMillis);
        QueryParser parser = new QueryParser(schema, limits.maxNestingDepth(), nowMillis);
        parser.parseQuery(definition.query());
        parser.parseQuery(definition.postFilter());
        parseAggregationFilters(body, parser);
    }

    private static void parseAggregationFilters(JsonNode parent, QueryParser parser) {
        for (JsonNode aggregation : TopHitsSearches.getChildren(parent)) {
            parser.parseQuery(aggregation.get("filter"));
            aggregation.at("/filters/filters").forEach(parser::parseQuery);
            parseAggregationFilters(aggregation, parser);
        }
    }

    /**
     * A delete is final, so its {@code query} must miss no added value, whatever {@code dynamic} is. {@code homeCatalog} has the cutovers
     * and rollbacks that were acknowledged before the request, and have yet to reach this region.
     */
    void checkDeletion(@Nullable JsonNode query, Catalog homeCatalog, SearchLimits limits, long nowMillis) {
        Stream.concat(Stream.of(index), homeCatalog.findIndex(index.id()).stream())
                .flatMap(metadata -> metadata.generations().stream()
                        .filter(generation -> supersedesServedMappings(metadata, generation)))
                .distinct()
                .forEach(newer -> {
                    Schema schema =
                            createRefusingSchema(newer, compareSchemas(newer).createNameTest());
                    new QueryParser(schema, limits.maxNestingDepth(), nowMillis).parseQuery(query);
                });
    }

    /** Unlike a rebuild to which no region has switched, a rollback cannot be aborted. */
    private boolean supersedesServedMappings(IndexMetadata metadata, Generation generation) {
        return generation.publicNumber() > served.publicNumber()
                && !generation.layout().mappingsJson().equals(served.layout().mappingsJson())
                && (metadata.activeGenerations().containsValue(generation.number())
                        || (generation.equals(metadata.getTargetGeneration())
                                && metadata.isRollbackGeneration(generation.number())));
    }

    private boolean hasNewerMappings() {
        return served.number() != index.getTargetGeneration().number()
                && !served.layout()
                        .mappingsJson()
                        .equals(index.getNewestActiveGeneration().layout().mappingsJson());
    }

    private AddedFields compareSchemas(Generation newer) {
        return new AddedFields(Schema.of(served.layout()), Schema.of(newer.layout()));
    }

    private Schema createRefusingSchema(Generation newer, Predicate<String> isRefused) {
        return Schema.of(served.layout()).withNameCheck(name -> {
            if (isRefused.test(name)) {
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
}
