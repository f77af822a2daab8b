package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tidemark.rig.local.LocalClusterSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.Conflicts;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch._types.Script;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Uses a cluster of five regions through the official Java client of OpenSearch. */
class OpenSearchClientIT {
    public record Listing(String title, String brand, long price) {}

    private static final List<OpenSearchTransport> TRANSPORTS = new ArrayList<>();
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("opensearch-client", LocalClusterSpec.builder());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        for (OpenSearchTransport transport : TRANSPORTS) {
            transport.close();
        }
        cluster.close();
    }

    @Test
    void writesAtHomeAndSearchesInEveryRegion() throws IOException {
        OpenSearchClient home = createClient(HOME);
        createIndex(home, "listings");
        BulkRequest.Builder bulk = new BulkRequest.Builder().index("listings");
        for (int i = 0; i < 100; i++) {
            String id = Integer.toString(i);
            Listing listing = new Listing(i % 2 == 0 ? "Red wool coat" : "Blue cotton shirt", "brand-" + i % 5, i);
            bulk.operations(operation -> operation.index(write -> write.id(id).document(listing)));
        }
        assertThat(home.bulk(bulk.build()).errors()).isFalse();
        assertThat(home.update(update -> update.index("listings").id("0").doc(Map.of("price", 500)), Object.class)
                        .result())
                .isEqualTo(Result.Updated);
        assertThat(home.delete(delete -> delete.index("listings").id("98")).result())
                .isEqualTo(Result.Deleted);

        assertThat(cluster.listRegions()).hasSize(5);
        for (String region : cluster.listRegions()) {
            OpenSearchClient client = createClient(region);
            client.indices().refresh(refresh -> refresh.index("listings"));
            SearchResponse<Listing> response = searchExpensiveCoats(client);
            assertThat(response.hits().hits()).as(region).extracting(Hit::id).containsExactly("0", "96", "94");
            assertThat(response.hits().total().value()).isEqualTo(5);
            assertThat(response.aggregations().get("brands").sterms().buckets().array())
                    .hasSize(4);
            assertThat(client.count(count -> count.index("listings")).count()).isEqualTo(99);
            assertThat(client.get(get -> get.index("listings").id("0"), Listing.class)
                            .source())
                    .isEqualTo(new Listing("Red wool coat", "brand-0", 500));
            assertThat(client.get(get -> get.index("listings").id("98"), Listing.class)
                            .found())
                    .isFalse();
        }
    }

    @Test
    void writesThroughADistantRegionAndReadsItsOwnWrite() throws IOException {
        OpenSearchClient client = createClient(cluster.listRegions().getLast());
        createIndex(client, "distant");
        Listing listing = new Listing("Oak table", "brand", 70);
        String id = client.index(
                        write -> write.index("distant").document(listing).refresh(Refresh.WaitFor))
                .id();
        assertThat(client.mget(get -> get.index("distant").ids(id, "absent"), Listing.class)
                        .docs())
                .extracting(item -> item.result().source())
                .containsExactly(listing, null);
        assertThat(client.indices().get(get -> get.index("distant")).result()).containsOnlyKeys("distant");
        assertThat(client.indices().delete(delete -> delete.index("distant")).acknowledged())
                .isTrue();
        assertThat(client.indices().exists(exists -> exists.index("distant")).value())
                .isFalse();
    }

    @Test
    void incrementsAFieldByScriptsAndSearchesTheSumInEveryRegion() throws IOException {
        OpenSearchClient home = createClient(HOME);
        createIndex(home, "counters");
        Script script = Script.of(builder -> builder.inline(
                inline -> inline.source("ctx._source.price += params.step").params("step", JsonData.of(2))));
        Listing listing = new Listing("Red wool coat", "brand", 10);
        assertThat(home.<Listing, Listing>update(
                                update -> update.index("counters")
                                        .id("a")
                                        .script(script)
                                        .upsert(listing),
                                Listing.class)
                        .result())
                .isEqualTo(Result.Created);
        BulkRequest.Builder bulk = new BulkRequest.Builder().index("counters");
        for (int i = 0; i < 50; i++) {
            bulk.operations(operation ->
                    operation.update(update -> update.id("a").script(script).retryOnConflict(3)));
        }
        assertThat(home.bulk(bulk.build()).errors()).isFalse();

        for (String region : cluster.listRegions()) {
            OpenSearchClient client = createClient(region);
            client.indices().refresh(refresh -> refresh.index("counters"));
            SearchResponse<Listing> response = client.search(
                    search -> search.index("counters")
                            .query(query ->
                                    query.range(range -> range.field("price").gte(JsonData.of(110)))),
                    Listing.class);
            assertThat(response.hits().hits())
                    .as(region)
                    .extracting(Hit::source)
                    .containsExactly(new Listing("Red wool coat", "brand", 110));
        }
    }

    @Test
    void updatesAndDeletesByQueryWhileACounterOfEachMatchChanges() throws Exception {
        OpenSearchClient home = createClient(HOME);
        OpenSearchClient distant = createClient(cluster.listRegions().getLast());
        home.indices()
                .create(create -> create.index("sellers")
                        .mappings(mappings -> mappings.source(source -> source.excludes("cost"))
                                .properties("seller", field -> field.keyword(keyword -> keyword))
                                .properties("cost", field -> field.long_(number -> number))
                                .properties("views", field -> field.long_(number -> number))));
        for (String seller : List.of("a", "b")) {
            home.index(write ->
                    write.index("sellers").id(seller).document(Map.of("seller", seller, "cost", 7, "views", 0)));
        }
        distant.indices().refresh(refresh -> refresh.index("sellers"));
        Query bySeller =
                Query.of(query -> query.term(term -> term.field("seller").value(FieldValue.of("a"))));
        Query byCost = Query.of(query -> query.term(term -> term.field("cost").value(FieldValue.of(7))));
        Query byViews =
                Query.of(query -> query.range(range -> range.field("views").gte(JsonData.of(0))));
        Script increment = Script.of(script -> script.inline(inline -> inline.source("ctx._source.views++")));
        Script hide = Script.of(script -> script.inline(
                inline -> inline.source("ctx._source.state = params.state").params("state", JsonData.of("hidden"))));
        AtomicBoolean running = new AtomicBoolean(true);
        FutureTask<Boolean> counter = new FutureTask<>(() -> {
            while (running.get()) {
                home.bulk(bulk -> bulk.index("sellers")
                        .operations(operation ->
                                operation.update(update -> update.id("a").script(increment))));
            }
            return true;
        });
        Thread.ofPlatform().start(counter);
        try {
            assertThat(distant.updateByQuery(update -> update.index("sellers")
                                    .query(bySeller)
                                    .script(hide)
                                    .refresh(Refresh.True))
                            .updated())
                    .isEqualTo(1);
            assertThat(distant.get(get -> get.index("sellers").id("a"), Object.class)
                            .source()
                            .toString())
                    .contains("state=hidden")
                    .doesNotContain("cost");
            assertThat(distant.count(count -> count.index("sellers").query(byCost))
                            .count())
                    .isEqualTo(2);
            TestCluster.waitFor("a conflict with the counter")
                    .until(() -> distant.updateByQuery(update -> update.index("sellers")
                                            .query(byViews)
                                            .script(increment)
                                            .conflicts(Conflicts.Proceed)
                                            .refresh(Refresh.True))
                                    .versionConflicts()
                            == 1);
            assertThat(distant.deleteByQuery(delete ->
                                    delete.index("sellers").query(bySeller).refresh(Refresh.True))
                            .deleted())
                    .isEqualTo(1);
        } finally {
            running.set(false);
        }
        counter.get();
        assertThat(distant.updateByQuery(update -> update.index("sellers").script(hide))
                        .updated())
                .isEqualTo(1);
        assertThatExceptionOfType(OpenSearchException.class)
                .isThrownBy(() ->
                        distant.updateByQuery(update -> update.index("sellers").query(bySeller)))
                .withMessageContaining("script is missing");
        assertThatExceptionOfType(OpenSearchException.class)
                .isThrownBy(() -> distant.updateByQuery(update -> update.index("sellers")
                        .script(script -> script.inline(inline -> inline.source("ctx.op = 'noop'")))))
                .withMessageContaining("invalid [script]");
    }

    @Test
    void parsesClusterInformationAndErrors() throws IOException {
        OpenSearchClient client = createClient(HOME);
        assertThat(client.info().version().number()).startsWith("3.");
        TestCluster.waitFor("green").until(() -> client.cluster().health().status() == HealthStatus.Green);
        assertThatExceptionOfType(OpenSearchException.class)
                .isThrownBy(() -> client.search(search -> search.index("absent"), Listing.class))
                .satisfies(failure -> assertThat(failure.error().type()).isEqualTo("index_not_found_exception"));
    }

    private static SearchResponse<Listing> searchExpensiveCoats(OpenSearchClient client) throws IOException {
        return client.search(
                search -> search.index("listings")
                        .query(query -> query.bool(bool -> bool.must(must -> must.match(
                                        match -> match.field("title").query(text -> text.stringValue("coat"))))
                                .filter(filter -> filter.range(
                                        range -> range.field("price").gte(JsonData.of(90))))))
                        .sort(sort -> sort.field(field -> field.field("price").order(SortOrder.Desc)))
                        .aggregations("brands", aggregation -> aggregation.terms(terms -> terms.field("brand")))
                        .size(3),
                Listing.class);
    }

    private static void createIndex(OpenSearchClient client, String index) throws IOException {
        client.indices()
                .create(create -> create.index(index)
                        .settings(settings -> settings.numberOfShards(2))
                        .mappings(mappings -> mappings.properties("title", field -> field.text(text -> text))
                                .properties("brand", field -> field.keyword(keyword -> keyword))
                                .properties("price", field -> field.long_(number -> number))));
    }

    private static OpenSearchClient createClient(String region) {
        HttpHost[] gateways = cluster.getProcesses().getEndpoints().getRegion(region).gateways().stream()
                .map(HttpHost::create)
                .toArray(HttpHost[]::new);
        OpenSearchTransport transport =
                ApacheHttpClient5TransportBuilder.builder(gateways).build();
        TRANSPORTS.add(transport);
        return new OpenSearchClient(transport);
    }
}
