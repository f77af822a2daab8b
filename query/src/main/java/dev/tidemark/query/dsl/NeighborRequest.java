package dev.tidemark.query.dsl;

import dev.tidemark.core.Json;
import dev.tidemark.core.JsonObjectReader;
import dev.tidemark.mapping.FieldMapping;
import dev.tidemark.mapping.VectorMapping;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/**
 * A {@code knn} query: each shard's {@code neighborCount} live documents that match {@code filter} and are nearest to {@code vector}.
 *
 * @param searchEffort the parameter {@code ef_search}: scales the least number of matches that a search compares
 */
@SuppressWarnings("ArrayRecordComponent")
public record NeighborRequest(VectorMapping field, float[] vector, int neighborCount, int searchEffort, Query filter)
        implements ShardDependentQuery.Expansion {
    private static final int MAX_NEIGHBOR_COUNT = 10_000;
    private static final int DEFAULT_SEARCH_EFFORT = 100;

    /** {@code field} is null if it is unmapped. */
    static Query parseQuery(
            @Nullable FieldMapping field,
            JsonObjectReader parameters,
            QueryBudget budget,
            Function<JsonNode, Query> clauseParser) {
        budget.addNeighborSearch();
        List.of("vector", "k", "boost").forEach(parameters::findNode);
        JsonNode filterNode = parameters.findNode("filter");
        JsonObjectReader method = new JsonObjectReader(
                Objects.requireNonNullElseGet(parameters.findNode("method_parameters"), Json.MAPPER::createObjectNode),
                "knn.method_parameters",
                "parsing_exception");
        int searchEffort = method.getInt("ef_search", DEFAULT_SEARCH_EFFORT, 1, MAX_NEIGHBOR_COUNT);
        method.rejectUnreadKeys();
        parameters.rejectUnreadKeys();
        parameters.getNode("k");
        int neighborCount = parameters.getInt("k", 1, 1, MAX_NEIGHBOR_COUNT);
        Query filter = filterNode == null ? MatchAllDocsQuery.INSTANCE : clauseParser.apply(filterNode);
        if (field == null) {
            return FieldQueries.NO_MATCH;
        }
        if (!(field instanceof VectorMapping vectorField)) {
            throw FieldQueries.createTypeError(field, "knn");
        }
        try (JsonParser parser = Json.MAPPER.treeAsTokens(parameters.getNode("vector"))) {
            parser.nextToken();
            return new ShardDependentQuery(new NeighborRequest(
                    vectorField, vectorField.parseVector(parser), neighborCount, searchEffort, filter));
        } catch (JacksonException e) {
            throw new IllegalArgumentException("an element of [vector] is not a finite float", e);
        }
    }

    @Override
    public Query expandQuery(ShardSearcher searcher) throws IOException {
        return searcher.findNeighbors(this);
    }

    @Override
    public Stream<Query> streamUnexpandedQueries() {
        return Stream.empty();
    }
}
