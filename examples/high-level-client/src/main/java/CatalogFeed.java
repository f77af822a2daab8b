import java.io.IOException;
import java.util.Map;
import org.apache.http.HttpHost;
import org.opensearch.action.admin.cluster.health.ClusterHealthRequest;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest;
import org.opensearch.action.admin.indices.alias.IndicesAliasesRequest.AliasActions;
import org.opensearch.action.admin.indices.alias.get.GetAliasesRequest;
import org.opensearch.action.admin.indices.delete.DeleteIndexRequest;
import org.opensearch.action.admin.indices.refresh.RefreshRequest;
import org.opensearch.action.admin.indices.settings.put.UpdateSettingsRequest;
import org.opensearch.action.bulk.BulkItemResponse;
import org.opensearch.action.bulk.BulkRequest;
import org.opensearch.action.delete.DeleteRequest;
import org.opensearch.action.get.GetRequest;
import org.opensearch.action.get.MultiGetRequest;
import org.opensearch.action.index.IndexRequest;
import org.opensearch.action.search.MultiSearchRequest;
import org.opensearch.action.search.SearchRequest;
import org.opensearch.action.search.SearchResponse;
import org.opensearch.action.update.UpdateRequest;
import org.opensearch.client.RequestOptions;
import org.opensearch.client.RestClient;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.client.core.CountRequest;
import org.opensearch.client.indices.CreateIndexRequest;
import org.opensearch.client.indices.GetIndexRequest;
import org.opensearch.client.indices.GetMappingsRequest;
import org.opensearch.index.query.QueryBuilder;
import org.opensearch.index.query.QueryBuilders;
import org.opensearch.index.query.functionscore.ScoreFunctionBuilders;
import org.opensearch.search.aggregations.AggregationBuilders;
import org.opensearch.search.aggregations.bucket.terms.Terms;
import org.opensearch.search.builder.SearchSourceBuilder;
import org.opensearch.search.sort.SortBuilders;

/** Creates an index, feeds it and searches it with the high-level REST client. The argument is a gateway's URL. */
public class CatalogFeed {
    private static final String INDEX = "feed-example-1";
    private static final String ALIAS = "feed-example";
    private static final RequestOptions OPTIONS = RequestOptions.DEFAULT;

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 1) {
            throw new IllegalArgumentException("expected the argument URL");
        }
        try (RestHighLevelClient client = new RestHighLevelClient(RestClient.builder(HttpHost.create(arguments[0])))) {
            System.out.println("API version " + client.info(OPTIONS).getVersion().getNumber() + ", health "
                    + client.cluster().health(new ClusterHealthRequest(), OPTIONS).getStatus());
            createIndex(client);
            writeListings(client);
            readListings(client);
            client.indices().delete(new DeleteIndexRequest(INDEX), OPTIONS);
        }
    }

    private static void createIndex(RestHighLevelClient client) throws IOException {
        if (!client.indices().exists(new GetIndexRequest(INDEX), OPTIONS)) {
            client.indices().create(new CreateIndexRequest(INDEX).mapping(Map.of("properties", Map.of(
                    "title", Map.of("type", "text"),
                    "brand", Map.of("type", "keyword", "eager_global_ordinals", true),
                    "price", Map.of("type", "long"),
                    "location", Map.of("type", "geo_point")))), OPTIONS);
        }
        // A relisted id arrives as a plain index operation.
        client.indices().putSettings(new UpdateSettingsRequest(INDEX)
                .settings(Map.of("allow_recreate", "always", "refresh_interval", "30s")), OPTIONS);
        client.indices().updateAliases(
                new IndicesAliasesRequest().addAliasAction(AliasActions.add().index(INDEX).alias(ALIAS)), OPTIONS);
        System.out.println("Alias of " + client.indices().getAlias(new GetAliasesRequest(ALIAS), OPTIONS).getAliases().keySet()
                + ", mappings of " + client.indices().getMapping(new GetMappingsRequest().indices(ALIAS), OPTIONS).mappings().keySet());
    }

    private static void writeListings(RestHighLevelClient client) throws IOException {
        Map<String, Object> table = Map.of("title", "Oak table", "brand", "acme", "price", 70, "location", "52.5,13.4");
        BulkRequest bulk = new BulkRequest().waitForActiveShards(1)
                .add(new IndexRequest(ALIAS).id("1").source(table))
                .add(new DeleteRequest(ALIAS, "1"))
                .add(new IndexRequest(ALIAS).id("1").source(table))
                .add(new UpdateRequest(ALIAS, "2").doc(table).docAsUpsert(true).retryOnConflict(3));
        StringBuilder statuses = new StringBuilder("Statuses:");
        for (BulkItemResponse item : client.bulk(bulk, OPTIONS)) {
            statuses.append(' ').append(item.status().getStatus());
        }
        System.out.println(statuses);
        client.update(new UpdateRequest(ALIAS, "2").doc(Map.of("price", 60)), OPTIONS);
        client.indices().refresh(new RefreshRequest(ALIAS), OPTIONS);
    }

    private static void readListings(RestHighLevelClient client) throws IOException {
        QueryBuilder query = QueryBuilders.boolQuery()
                .must(QueryBuilders.multiMatchQuery("tabel", "title", "brand").fuzziness("AUTO"))
                .should(QueryBuilders.matchQuery("title", "oak"))
                .should(QueryBuilders.matchPhraseQuery("title", "oak table"))
                .should(QueryBuilders.simpleQueryStringQuery("oak*").field("title"))
                .filter(QueryBuilders.rangeQuery("price").lte(100))
                .filter(QueryBuilders.geoDistanceQuery("location").point(52.5, 13.4).distance("5km"));
        SearchRequest search = new SearchRequest(ALIAS).source(new SearchSourceBuilder()
                .query(QueryBuilders.functionScoreQuery(query, ScoreFunctionBuilders.gaussDecayFunction("price", 50, 20)))
                .sort(SortBuilders.scoreSort())
                .sort(SortBuilders.geoDistanceSort("location", 52.5, 13.4))
                .aggregation(AggregationBuilders.terms("brands").field("brand"))
                .aggregation(AggregationBuilders.histogram("prices").field("price").interval(10)));
        SearchResponse response = client.search(search, OPTIONS);
        Terms brands = response.getAggregations().get("brands");
        System.out.println("Best hit " + response.getHits().getAt(0).getId() + " of " + brands.getBucketByKey("acme").getDocCount());
        System.out.println("Counted " + client.count(new CountRequest(ALIAS), OPTIONS).getCount() + " and "
                + client.msearch(new MultiSearchRequest().add(search), OPTIONS).getResponses()[0].getResponse().getHits().getHits().length);
        System.out.println("Prices " + client.get(new GetRequest(ALIAS, "1"), OPTIONS).getSource().get("price") + " and "
                + client.mget(new MultiGetRequest().add(ALIAS, "2"), OPTIONS).getResponses()[0].getResponse().getSource().get("price"));
    }
}
