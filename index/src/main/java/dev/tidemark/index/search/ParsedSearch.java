package dev.tidemark.index.search;

import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Layout;
import dev.tidemark.index.search.sort.HitOrder;
import dev.tidemark.index.search.sort.SortParser;
import dev.tidemark.mapping.Schema;
import dev.tidemark.protocol.shard.ShardSearchRequest;
import dev.tidemark.query.SearchDefinition;
import dev.tidemark.query.SearchLimits;
import dev.tidemark.query.dsl.QueryParser;
import dev.tidemark.query.dsl.SearchTime;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * The part of a search that depends on no segment. It serves one execution, which parses the aggregations' filters with
 * {@code parser}. A request that only fetches hits has neither its {@code query} nor its {@code postFilter}.
 */
record ParsedSearch(
        Schema schema,
        SearchTime time,
        SearchDefinition definition,
        QueryParser parser,
        Query query,
        @Nullable Query postFilter,
        HitOrder order) {
    static ParsedSearch parseRequest(ShardSearchRequest request, Layout layout, SearchLimits limits) {
        Schema schema = Schema.of(layout);
        SearchTime time = new SearchTime(request.nowMillis());
        SearchDefinition search =
                SearchDefinition.parseSearch(Json.MAPPER.readTree(request.body()), schema, limits, time);
        QueryParser parser = new QueryParser(schema, limits.maxNestingDepth(), time);
        boolean onlyFetches = request.fetch() != null;
        return new ParsedSearch(
                schema,
                time,
                search,
                parser,
                parser.parseQuery(onlyFetches ? null : search.query()),
                onlyFetches || search.postFilter() == null ? null : parser.parseQuery(search.postFilter()),
                new SortParser(schema).parseOrder(search.sort(), search.searchAfter()));
    }
}
