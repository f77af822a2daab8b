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
    /** The parameter by which a gateway demands the nearest documents, without approximation. */
    public static final String EXACT_KEY = "_exact";

    /** The parameter in which a gateway lists the neighbors, as {@link ListedNeighbors} encodes them. */
    public static final String NEIGHBORS_KEY = "_neighbors";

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
        boolean exact = parameters.getBoolean(EXACT_KEY, false);
        String neighbors = parameters.findString(NEIGHBORS_KEY);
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
        if (neighbors != null) {
            return new ShardDependentQuery(ListedNeighbors.parseNeighbors(neighbors));
        }
        try (JsonParser parser = Json.MAPPER.treeAsTokens(parameters.getNode("vector"))) {
            parser.nextToken();
            return new ShardDependentQuery(new NeighborRequest(
                    vectorField,
                    vectorField.parseVector(parser),
                    neighborCount,
                    exact ? Integer.MAX_VALUE : searchEffort,
                    filter));
        } catch (JacksonException e) {
            throw new IllegalArgumentException("an element of [vector] is not a finite float", e);
        }
    }

    /** Throws status 400 if a search may not have {@code queryCount} such queries. */
    public static void checkQueryCount(int queryCount) {
        QueryBudget budget = new QueryBudget();
        for (int i = 0; i < queryCount; i++) {
            budget.addNeighborSearch();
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
