package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.Json;
import dev.tidemark.core.config.Role;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.transport.tls.SecurityDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Checks the metrics, the logs and the status page of two regions with TLS and keys, during a rebuild that awaits its cutover. */
class MonitoringIT {
    private static final String REMOTE = "us-west";
    private static final String MARKUP = "<img src=x onerror=\"document.title='injected'\"><script>alert(1)</script>";
    private static final Path PROMETHEUS_DIRECTORY = Path.of("..", "examples", "prometheus");
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "monitoring",
                LocalClusterSpec.builder().regionCount(2).enableSecurity().setting("stale_after", "8s"));
        cluster.createIndex("listings", """
                {"settings": {"number_of_shards": 1}, "mappings": {"properties": {"title": {"type": "text"},
                  "note": {"type": "text", "index": "false"}, "x^y": {"type": "keyword"},
                  "variants": {"type": "nested", "properties": {"size": {"type": "keyword"}}}}}}""");
        cluster.execute(HOME, "PUT", "/listings/_doc/1", "{\"title\": \"pine chair\"}");
        String document = Json.MAPPER.writeValueAsString(Map.of("title", "oak table " + MARKUP, MARKUP, 1));
        cluster.execute(REMOTE, "PUT", "/listings/_doc/" + RestRequest.encodeSegment(MARKUP) + "?refresh", document);
        cluster.execute(HOME, "POST", "/listings/_rebuild", "{\"cutover\": \"manual\", \"source\": \"home\"}");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void discoversAndScrapesNodesWithoutAGateway() throws IOException {
        JsonNode groups = cluster.execute(REMOTE, "GET", "/_metrics/targets", "");

        assertThat(groups)
                .extracting(group -> group.at("/labels/__param_node").asString())
                .containsExactly("us-west-1", "us-west-2", "us-west-3");
        assertThat(cluster.getProcesses().getEndpoints().getRegion(REMOTE).gateways())
                .extracting(URI::getAuthority)
                .contains(groups.at("/0/targets/0").asString());
        assertThat(cluster.getProcesses().getTopology().getNode("us-west-1").roles())
                .doesNotContain(Role.GATEWAY);
        assertThat(scrapeNode("us-west-1"))
                .contains(
                        "\ntidemark_region_lag_seconds ",
                        "\ntidemark_region_watermark ",
                        "\ntidemark_relay_wan_bytes_total{lane=\"bulk\"}",
                        "\ntidemark_transport_sent_bytes_total{lane=\"control\",peer_region=\"us-east\"}",
                        "\ntidemark_transport_inbound_queue_bytes{lane=\"live\",role=\"index\"}",
                        "\ntidemark_index_cpu_seconds_total{class=\"apply\"} ",
                        "\ntidemark_thread_cpu_seconds_total{class=\"jit\"} ",
                        "\ntidemark_search_queue_size ")
                .doesNotContain("tidemark_http_");
        assertThat(sendGet("/metrics?node=absent").describe()).contains("404", "no such node [absent]");
    }

    @Test
    void exposesRebuildProgressAndEveryMetricOfTheExampleAlerts() throws IOException {
        waitFor("the leader's gauges")
                .untilAsserted(() -> assertThat(scrapeNode(cluster.findLeader()))
                        .contains(
                                "tidemark_rebuild_state{index=\"listings\",peer_region=\"us-west\",state=\"ready\"} 1.0",
                                "tidemark_rebuild_documents_done{index=\"listings\",peer_region=\"us-west\"} 2.0",
                                "tidemark_replication_state{peer_region=\"us-west\",state=\"live\"} 1.0"));

        List<String> alertMetrics = Pattern.compile("\\b(tidemark|disk)_\\w+")
                .matcher(Files.readString(PROMETHEUS_DIRECTORY.resolve("alerts.yml")))
                .results()
                .map(MatchResult::group)
                .toList();
        String metrics = scrapeNode(cluster.findLeader()) + scrapeNode("us-east-2");
        assertThat(alertMetrics)
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
    }

    @Test
    void promtoolAcceptsTheExampleConfigurationAndAlerts() throws Exception {
        String configuration = PROMETHEUS_DIRECTORY.resolve("prometheus.yml").toString();

        assertThat(Programs.runCommand(
                        new ProcessBuilder(Programs.locateOrSkip("promtool"), "check", "config", configuration)))
                .contains("rules found");
    }

    @Test
    void reportsAMissingLeaderOnlyIfEveryRegionIsScraped() throws Exception {
        Programs.runCommand(new ProcessBuilder(
                Programs.locateOrSkip("promtool"), "test", "rules", "src/test/resources/alert-tests.yml"));
    }

    @Test
    void logsEachStateChangeOfACutRegion() {
        whileRemoteIsCut(() -> {
            waitForLog("us-west-1", "WARN .*Region \\[us-west] is stale");
            waitFor("the leader's warning")
                    .untilAsserted(() -> assertThat(readLog(cluster.findLeader()))
                            .containsPattern("WARN .*Region \\[us-west] is unreachable"));
        });

        waitForLog("us-west-1", "(?s)Region \\[us-west] is stale.*Region \\[us-west] is current");
    }

    @Test
    void statusPageShowsTheClusterAndKeepsMarkupAsText() throws IOException {
        assertThat(sendGet("/_ui").headers().get("Content-Security-Policy"))
                .startsWith("default-src 'none'")
                .doesNotContain("unsafe");
        try (Browser browser = new Browser(TestCluster.createEmptyDirectory("monitoring-browser"))) {
            URI gateway = cluster.getProcesses()
                    .getEndpoints()
                    .getRegion(HOME)
                    .gateways()
                    .getFirst();
            String readKey = Credentials.readApiKey(
                    new SecurityDirectory(cluster.getProcesses().getDirectory()).getApiKeyFile("read"));
            // The browser answers the Basic challenge with these credentials, as it does with those of its prompt.
            browser.openPage(
                    "https://operator:" + RestRequest.encodeSegment(readKey) + "@" + gateway.getAuthority() + "/_ui");

            browser.waitForText("#tree", HOME, "home", REMOTE, "bit/s");
            browser.waitForText("#regions tr:last-child", REMOTE, "live", "listings:\u00a01");
            browser.waitForText("#rebuilds", "generation 2", "ready", "2 / 2");
            waitFor("a line with two points for each region")
                    .until(() -> browser.countElements("#lag .line[d*=L]") == 2);

            browser.submitText("#query", "table");
            browser.waitForText("#search-status", "1 hit in", "from us-east", "generation 1");
            browser.waitForText("#hits b", MARKUP);
            browser.waitForText("#hits summary", "oak table <img src=x", MARKUP);
            browser.waitForText("#hits pre", Json.MAPPER.writeValueAsString("oak table " + MARKUP));
            browser.submitText("#query", "{\"query\": {\"<img src=x>\": {}}}");
            browser.waitForText("#hits", "HTTP 400", "<img src=x>");
            assertThat(browser.countElements("img, main script")).isZero();

            whileRemoteIsCut(() -> browser.waitForText("#tree", "unreachable"));
            browser.waitForText("#regions tr:last-child", "live");
            browser.saveScreenshot(cluster.getProcesses().getDirectory().resolve("ui.png"));
            assertThat(browser.executeScript("return document.title").asString())
                    .isEqualTo("Tidemark");
            assertThat(browser.listConsoleMessages()).isEmpty();
        }
    }

    private static void whileRemoteIsCut(Runnable action) {
        cluster.getProcesses().cutRegion(REMOTE);
        try {
            action.run();
        } finally {
            cluster.getProcesses().heal();
            cluster.getProcesses().awaitGreen(TestCluster.TIMEOUT);
        }
    }

    private static void waitForLog(String node, String pattern) {
        waitFor(pattern).untilAsserted(() -> assertThat(readLog(node)).containsPattern(pattern));
    }

    private static String readLog(String node) throws IOException {
        return Files.readString(cluster.getProcesses().getLogFile(node));
    }

    private static String scrapeNode(String node) throws IOException {
        RestResponse response = sendGet("/metrics?node=" + node);
        assertThat(response.status()).as(response.describe()).isEqualTo(200);
        return new String(response.body(), StandardCharsets.UTF_8);
    }

    private static RestResponse sendGet(String path) throws IOException {
        return cluster.getTarget(REMOTE).executeWithRetries(RestRequest.create("GET", path), TestCluster.TIMEOUT);
    }
}
