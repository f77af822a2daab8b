package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.rig.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.TransportOptions;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import org.opensearch.client.transport.httpclient5.ResponseException;
import tools.jackson.databind.JsonNode;

/** Runs copies of the client examples with their documented commands, against two regions that are 250 ms apart. */
class ClientExamplesIT {
    private static final Path EXAMPLES_DIRECTORY = Path.of("..", "examples");
    private static final Duration ROUND_TRIP = Duration.ofMillis(250);
    private static TestCluster cluster;
    private static String homeUrl;
    private static String distantUrl;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "client-examples", LocalClusterSpec.builder().regionCount(2).roundTrips(ROUND_TRIP, ROUND_TRIP));
        homeUrl = getGatewayUrl(TestCluster.HOME);
        distantUrl = getGatewayUrl("us-west");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void javaExampleReadsItsOwnWriteInADistantRegion() throws Exception {
        String maven = Programs.locateOrSkip("mvn");
        copyExample("java", "pom.xml", "src/main/java/ReadYourWrite.java");

        assertThat(runMainClass(maven, homeUrl + " " + distantUrl))
                .contains("Found Listing[title=Oak table, price=70]");
    }

    @Test
    void highLevelClientCreatesFeedsAndSearchesAnIndex() throws Exception {
        String maven = Programs.locateOrSkip("mvn");
        copyExample("high-level-client", "pom.xml", "src/main/java/CatalogFeed.java");

        assertThat(runMainClass(maven, homeUrl))
                .contains(
                        "Alias of [feed-example-1], mappings of [feed-example-1]",
                        "Statuses: 201 200 201 201",
                        "Best hit 2 of 2",
                        "Counted 2 and 2",
                        "Prices 70 and 60");
    }

    /** The Java example depends on this for its retry, which a run does not always need. */
    @Test
    void javaClientSendsTheWatermarkHeaderAndReportsStatus412() throws Exception {
        try (OpenSearchTransport transport = ApacheHttpClient5TransportBuilder.builder(HttpHost.create(distantUrl))
                .build()) {
            OpenSearchClient client = new OpenSearchClient(transport)
                    .withTransportOptions(TransportOptions.builder()
                            .addHeader("X-Tidemark-Min-Watermark", "9000000000000000")
                            .build());

            assertThatExceptionOfType(ResponseException.class)
                    .isThrownBy(() -> client.search(search -> search.index("absent"), Object.class))
                    .satisfies(failure -> assertThat(failure.status()).isEqualTo(412));
        }
    }

    @Test
    void nodeExampleReadsItsOwnWritesInADistantRegion() throws Exception {
        String node = Programs.locateOrSkip("node");
        String npm = Programs.locateOrSkip("npm");
        copyExample("node", "package.json", "package-lock.json", "read-your-write.js");
        runCommand(npm, "ci", "--ignore-scripts", "--no-audit", "--no-fund");

        assertThat(runCommand(node, "read-your-write.js", homeUrl, distantUrl))
                .contains("Saved 1000 chairs, and counted 1000")
                .contains("Found {\"title\":\"Oak table\",\"price\":70} in us-west");
        assertThat(runCommand(node, "read-your-write.js", distantUrl, homeUrl))
                .as("a second run, which writes through the distant region")
                .contains("Saved 1000 chairs, and counted 1000", "in us-east");
    }

    @Tag("connectors")
    @Test
    void flinkSinkNamesTheSettingThatAPriceEditNeeds() throws Exception {
        String maven = Programs.locateOrSkip("mvn");
        copyExample("flink", "pom.xml", "src/main/java/FlinkFeed.java");
        cluster.createIndex("flink-default", "{}");

        assertThatThrownBy(() -> runFlinkJob(maven, "flink-default", 8))
                .hasMessageContaining("document_deleted_exception")
                .hasMessageContaining("[allow_recreate: always]");
    }

    @Tag("connectors")
    @ParameterizedTest
    @ValueSource(ints = {8, 100_000})
    void flinkSinkAppliesEditsSalesAndRelistings(int listingCount) throws Exception {
        String maven = Programs.locateOrSkip("mvn");
        copyExample("flink", "pom.xml", "src/main/java/FlinkFeed.java");
        String index = "flink-" + listingCount;
        cluster.createIndex(index, """
                {"settings": {"allow_recreate": "always"},
                 "mappings": {"properties": {"id": {"type": "long"}, "price": {"type": "integer"}}}}""");

        System.out.println(runFlinkJob(maven, index, listingCount));

        cluster.execute("us-west", "POST", "/" + index + "/_refresh", "");
        JsonNode buckets = cluster.execute("us-west", "POST", "/" + index + "/_search", """
                        {"aggs": {"prices": {"terms": {"field": "price", "order": {"_key": "asc"}}}}}""")
                .requiredAt("/aggregations/prices/buckets");
        assertThat(buckets)
                .extracting(bucket -> bucket.get("key") + " x " + bucket.get("doc_count"))
                .containsExactly("30 x " + listingCount / 4, "40 x " + listingCount / 4, "50 x " + listingCount / 4);
    }

    @Tag("connectors")
    @ParameterizedTest
    @ValueSource(ints = {10, 20_000})
    void hibernateSearchIndexesSearchesAndRestarts(int listingCount) throws Exception {
        String maven = Programs.locateOrSkip("mvn");
        copyExample(
                "hibernate-search",
                "pom.xml",
                "src/main/java/HibernateShop.java",
                "src/main/resources/index-settings.json");

        String output = runMainClass(maven, homeUrl + " " + listingCount);

        System.out.println(output);
        assertThat(output).contains("Inserted: " + listingCount + " hits, prices [11, 12, 13]");
        String finalState = ": %d hits, prices [5, 13, 14], brands {odd=%d, even=%d}"
                .formatted(listingCount - 1, listingCount / 2, listingCount / 2 - 1);
        assertThat(output)
                .contains(
                        "Repriced, sold and relisted" + finalState,
                        "Reindexed" + finalState,
                        "Restarted with create-or-validate" + finalState,
                        "Restarted with create-or-update" + finalState);
    }

    @Test
    void postgresqlOutboxCoversSalesRelistingsAndReplays() throws Exception {
        checkPostgresqlOutbox(8);
    }

    @Tag("connectors")
    @Test
    void postgresqlOutboxSendsManyBatches() throws Exception {
        checkPostgresqlOutbox(100_000);
    }

    private void checkPostgresqlOutbox(int listingCount) throws Exception {
        Programs.locateOrSkip("jq");
        String script = EXAMPLES_DIRECTORY
                .resolve("postgresql/test.sh")
                .toAbsolutePath()
                .toString();

        String output = runCommand(
                Programs.locateOrSkip("pg_virtualenv"), "-t", script, homeUrl, Integer.toString(listingCount));

        System.out.println(output);
        assertThat(output).containsPattern("Replayed everything: \\d+ changes, " + listingCount * 3 / 4 + " documents");
    }

    private String runFlinkJob(String maven, String index, int listingCount) throws IOException, InterruptedException {
        String arguments = homeUrl + " " + index + " " + listingCount;
        return runCommand(maven, "-B", "-q", "compile", "exec:exec", "-Dfeed.args=" + arguments);
    }

    private String runMainClass(String maven, String arguments) throws IOException, InterruptedException {
        return runCommand(maven, "-B", "-q", "compile", "exec:java", "-Dexec.args=" + arguments);
    }

    private void copyExample(String example, String... files) throws IOException {
        for (String file : files) {
            Files.createDirectories(directory.resolve(file).getParent());
            Files.copy(EXAMPLES_DIRECTORY.resolve(example).resolve(file), directory.resolve(file));
        }
    }

    private String runCommand(String... command) throws IOException, InterruptedException {
        return Programs.runCommand(new ProcessBuilder(command).directory(directory.toFile()));
    }

    private static String getGatewayUrl(String region) {
        return cluster.getProcesses()
                .getEndpoints()
                .getRegion(region)
                .gateways()
                .getFirst()
                .toString();
    }
}
