package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The status codes, bodies, headers and limits of the HTTP API, through the gateways of a distant region. */
class ApiContractIT {
    private static final String MAPPINGS = """
            {"mappings": {"properties": {"price": {"type": "long"}, "tag": {"type": "keyword"}}}}""";

    private static TestCluster cluster;
    private static String region;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "api-contract", LocalClusterSpec.builder().regionCount(2).setting("stale_after", "5s"));
        region = cluster.listRegions().getLast();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    private static RestResponse sendRequest(int expectedStatus, String requestLine, String body) throws IOException {
        int space = requestLine.indexOf(' ');
        RestRequest request =
                RestRequest.create(requestLine.substring(0, space), requestLine.substring(space + 1), body);
        RestResponse response = cluster.getTarget(region).execute(request.withTimeout(TestCluster.TIMEOUT));
        assertThat(response.status())
                .as("%s: %s", requestLine, response.describe())
                .isEqualTo(expectedStatus);
        return response;
    }

    private static JsonNode fetchJson(int expectedStatus, String requestLine, String body) throws IOException {
        return sendRequest(expectedStatus, requestLine, body).parseJson();
    }

    private static void assertError(int expectedStatus, String requestLine, String body, String expectedText)
            throws IOException {
        JsonNode envelope = fetchJson(expectedStatus, requestLine, body);
        assertThat(envelope.required("status").asInt()).isEqualTo(expectedStatus);
        assertThat(envelope.requiredAt("/error/root_cause/0").toString()).contains(expectedText);
    }

    @Test
    void createsDescribesAndDeletesAnIndex() throws IOException {
        sendRequest(404, "HEAD /lifecycle", "");
        assertError(404, "PUT /lifecycle/_doc/1", "{}", "index_not_found_exception");
        assertError(400, "PUT /lifecycle", "{\"mappings\": {\"properties\": {\"a\": {\"type\": \"ip\"}}}}", "ip");
        assertError(400, "PUT /Lifecycle", "", "invalid_index_name_exception");
        assertThat(fetchJson(200, "PUT /lifecycle", MAPPINGS)
                        .required("shards_acknowledged")
                        .asBoolean())
                .isTrue();
        assertThat(fetchJson(200, "GET /lifecycle/_count", "").required("count").asInt())
                .isZero();
        assertError(400, "PUT /lifecycle", "", "resource_already_exists_exception");
        sendRequest(200, "HEAD /lifecycle", "");
        assertThat(fetchJson(200, "GET /lifecycle", "")
                        .requiredAt("/lifecycle/settings/index/number_of_shards")
                        .asString())
                .isEqualTo("1");
        assertThat(fetchJson(200, "GET /lifecycle/_mapping", "")
                        .requiredAt("/lifecycle/mappings/properties/price/type")
                        .asString())
                .isEqualTo("long");
        sendRequest(200, "DELETE /lifecycle", "");
        assertError(404, "GET /lifecycle/_search", "", "index_not_found_exception");
        assertError(404, "DELETE /lifecycle", "", "index_not_found_exception");
        assertError(404, "POST /lifecycle/_refresh", "", "index_not_found_exception");
    }

    @Test
    void acceptsWhatTheClientsSend() throws IOException {
        sendRequest(200, "PUT /clients", """
                {"mappings": {"properties": {"day": {"type": "date"}}}}""");
        sendRequest(201, "POST /clients/_update/1.1?doc_as_upsert=true&refresh=true", """
                {"doc": {"a.b": 1}, "doc_as_upsert": true}""");
        assertThat(fetchJson(200, "GET /clients/_doc/1.1?filter_path=_source.a%5C.b", ""))
                .isNotEmpty();
        assertError(400, "POST /clients/_mget", "{\"ids\": [1.10]}", "as a string");
        assertError(400, "POST /clients/_count", "{\"query\": {\"ids\": {\"values\": [1.10]}}}", "as a string");
        sendRequest(200, "POST /clients/_search", """
                {"aggs": {"years": {"date_histogram": {
                  "field": "day", "calendar_interval": "year", "extended_bounds": {"min": 1.7E12, "max": 1.71E12}}}}}""");
        String deletion = "{\"size\": 1000, \"query\": {\"match_none\": {}}}";
        sendRequest(200, "POST /clients/_delete_by_query?slices=auto", deletion);
        assertError(400, "POST /clients/_delete_by_query?slices=xyz", deletion, "slices");
        sendRequest(200, "POST /clients/_search/point_in_time?keep_alive=1s", "{\"keep_alive\": \"1s\"}");
        sendRequest(200, "PUT /clients/_mapping?ignore_unavailable=false", "{\"properties\": {}}");

        sendRequest(200, "POST /_aliases", """
                {"actions": [{"remove": {"index": "*", "alias": "one"}},
                  {"add": {"index": "clients", "aliases": ["one", "two", "three"]}}]}""");
        sendRequest(404, "HEAD /_alias/missing,one", "");
        assertThat(fetchJson(200, "GET /_alias/*,-t*", "")
                        .requiredAt("/clients/aliases")
                        .propertyNames())
                .containsExactly("one");
        sendRequest(200, "DELETE /clients/_alias/one,two", "");
        sendRequest(404, "DELETE /clients/_alias/one", "");
        assertThat(fetchJson(200, "GET /_alias/_all", "")
                        .requiredAt("/clients/aliases")
                        .propertyNames())
                .containsExactly("three");
        assertError(400, "POST /clients/_rebuild", "{\"aliases\": {}}", "/_aliases");
        sendRequest(
                202,
                "POST /clients/_rebuild",
                fetchJson(200, "GET /clients", "").required("clients").toString());
        URI gateway = cluster.getProcesses()
                .getEndpoints()
                .getRegion(region)
                .gateways()
                .getFirst();
        try (Socket socket = new Socket(gateway.getHost(), gateway.getPort())) {
            String pipeline = """
                    PUT /clients/_doc/2 HTTP/1.1
                    Content-Type: application/json
                    Content-Length: 2

                    {}POST /clients/_refresh HTTP/1.1

                    GET /clients/_doc/2 HTTP/1.1
                    Connection: close

                    """;
            socket.getOutputStream().write(pipeline.replace("\n", "\r\n").getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().readAllBytes()).asString().contains("\"found\":true");
        }
        sendRequest(200, "DELETE /clients", "");
    }

    @Test
    void validatesTheScriptOfAnUpdateByQueryWithoutMatches() throws IOException {
        sendRequest(200, "PUT /unmatched", "{}");
        String request = "POST /unmatched/_update_by_query";
        String body = "{\"query\": {\"match_none\": {}}, \"script\": \"%s\"}";
        assertError(400, request, body.formatted("ctx.op = 'noop'"), "invalid [script]");
        sendRequest(200, request, body.formatted("ctx._source.views = 1"));

        // The validation uses this id, and must neither create nor change its document.
        sendRequest(201, "PUT /unmatched/_doc/0", "{\"views\": 0}");
        JsonNode result = fetchJson(200, request, body.formatted("ctx._source.views = 1"));
        assertThat(result.required("total").asInt()).isZero();
        assertThat(result.required("version_conflicts").asInt()).isZero();
        sendRequest(200, "POST /unmatched/_refresh", "");
        assertThat(fetchJson(200, "GET /unmatched/_doc/0", "")
                        .required("_version")
                        .asInt())
                .isOne();
        sendRequest(200, "DELETE /unmatched", "");
    }

    @Test
    void versionsWritesAndKeepsDeletesFinal() throws IOException {
        sendRequest(200, "PUT /writes", MAPPINGS);
        String id = RestRequest.encodeSegment("a/b é+?");
        long seqNo = fetchJson(201, "PUT /writes/_doc/" + id, "{\"price\": 1}")
                .required("_seq_no")
                .asLong();
        assertError(409, "PUT /writes/_create/" + id, "{}", "version_conflict_engine_exception");
        String condition = "?if_seq_no=" + seqNo + "&if_primary_term=1";
        sendRequest(200, "POST /writes/_update/" + id + condition + "&refresh=true", "{\"doc\": {\"tag\": \"x\"}}");
        JsonNode document = fetchJson(200, "GET /writes/_doc/" + id, "");
        assertThat(document.required("_id").asString()).isEqualTo("a/b é+?");
        assertThat(document.required("_version").asInt()).isEqualTo(2);
        assertThat(document.required("_source").propertyNames()).containsExactly("price", "tag");
        assertError(409, "PUT /writes/_doc/" + id + condition, "{}", "version_conflict_engine_exception");
        assertError(400, "POST /writes/_update/" + id, "{\"script\": \"x\"}", "script");
        sendRequest(200, "DELETE /writes/_doc/" + id + "?version=7&version_type=external", "");
        assertError(409, "PUT /writes/_doc/" + id + "?version=7&version_type=external", "{}", "version_conflict");
        assertError(410, "PUT /writes/_doc/" + id, "{}", "document_deleted_exception");
        assertError(410, "PUT /writes/_doc/" + id, "{}", "external version [7]");
        assertError(410, "PUT /writes/_create/" + id, "{}", "[allow_recreate: true]");
        assertError(404, "POST /writes/_update/" + id, "{\"doc\": {}}", "document_missing_exception");
        JsonNode unknown = fetchJson(404, "DELETE /writes/_doc/unknown", "");
        assertThat(unknown.required("result").asString()).isEqualTo("not_found");
        assertThat(unknown.required("_seq_no").asLong()).isGreaterThan(seqNo);
        assertError(410, "PUT /writes/_doc/unknown", "{}", "[allow_recreate: always]");
        assertError(410, "PUT /writes/_create/unknown", "{}", "[allow_recreate: true]");
        String generatedId =
                fetchJson(201, "POST /writes/_doc", "{}").required("_id").asString();
        sendRequest(200, "POST /writes/_refresh", "");
        sendRequest(200, "HEAD /writes/_doc/" + generatedId, "");
        sendRequest(404, "HEAD /writes/_doc/" + id, "");
    }

    @Test
    void marksAndCountsSkippedWrites() throws IOException {
        sendRequest(200, "PUT /skips", "{\"settings\": {\"number_of_shards\": 1, \"skip_writes_to_deleted\": true}}");
        String upsert = "{\"update\":{\"_id\":\"1\"}}\n{\"doc\":{},\"doc_as_upsert\":true}\n";
        String delete = "{\"delete\":{\"_id\":\"1\"}}\n";
        double previousCount = sumSkippedWrites();

        JsonNode items = fetchJson(200, "POST /skips/_bulk", upsert + upsert + delete + upsert)
                .required("items");
        JsonNode single = fetchJson(200, "PUT /skips/_doc/1", "{}");

        assertThat(items.findValuesAsString("result")).containsExactly("created", "noop", "deleted", "noop");
        assertThat(items.findValues("skipped")).hasSize(1);
        assertThat(items.requiredAt("/3/update/skipped").asBoolean()).isTrue();
        assertThat(single.required("skipped").asBoolean()).isTrue();
        assertThat(sumSkippedWrites() - previousCount).isEqualTo(2);
    }

    private static double sumSkippedWrites() throws IOException {
        double count = 0;
        for (String node : cluster.getProcesses().getTopology().listNodes(region, Role.GATEWAY)) {
            count += new String(
                            sendRequest(200, "GET /metrics?node=" + node, "").body(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("tidemark_write_skipped_total"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
        return count;
    }

    @Test
    void refusesOnlyTheBadItemsOfABulk() throws IOException {
        sendRequest(200, "PUT /items", MAPPINGS);
        List<String> badItems = List.of(
                "{\"index\":{\"_id\":\"" + "i".repeat(513) + "\"}}\n{}\n",
                "{\"index\":{}}\n{\"text\":\"" + "d".repeat(1 << 20) + "\"}\n",
                "{\"index\":{}}\n{\"tag\":\"" + "k".repeat(50_000) + "\"}\n",
                "{\"index\":{}}\n{\"price\":\"cheap\"}\n",
                "{\"index\":{}}\n" + "{\"a\":".repeat(51) + "1" + "}".repeat(51) + "\n",
                "{\"index\":{}}\n{\"price\":\n",
                "{\"index\":{\"routing\":\"r\"}}\n{}\n",
                "{\"index\":{\"_index\":\"absent\"}}\n{}\n");
        String goodItem = "{\"index\":{}}\r\n{\"price\":1}\r\n";
        JsonNode response = fetchJson(200, "POST /items/_bulk?refresh=wait_for", String.join(goodItem, badItems));
        assertThat(response.required("errors").asBoolean()).isTrue();
        assertThat(response.required("items")).hasSize(2 * badItems.size() - 1);
        for (int i = 0; i < 2 * badItems.size() - 1; i++) {
            JsonNode item = response.requiredAt("/items/" + i + "/index");
            assertThat(item.required("status").asInt() / 100).as("item %d", i).isEqualTo(i % 2 == 0 ? 4 : 2);
            assertThat(item.has("_seq_no")).isEqualTo(i % 2 == 1);
        }
        assertThat(fetchJson(200, "GET /items/_count", "").required("count").asInt())
                .isEqualTo(badItems.size() - 1);
    }

    @Test
    void executesALargeBulkInOrderAndNamesTheLimits() throws IOException {
        sendRequest(200, "PUT /limits", MAPPINGS);
        String item = "{\"index\":{\"_id\":\"1\"}}\n{\"text\":\"" + "t".repeat(1_000) + "\"}\n";
        JsonNode items =
                fetchJson(200, "POST /limits/_bulk", item.repeat(10_000)).required("items");
        for (int i = 0; i < 10_000; i++) {
            assertThat(items.get(i).requiredAt("/index/_version").asInt()).isEqualTo(i + 1);
        }
        String half = "\"" + "h".repeat(600_000) + "\"";
        sendRequest(201, "PUT /limits/_doc/" + "i".repeat(512), "{\"a\":" + half + "}");
        assertError(
                400, "POST /limits/_update/" + "i".repeat(512), "{\"doc\":{\"b\":" + half + "}}", "max_document_bytes");
        assertError(400, "PUT /limits/_doc/" + "i".repeat(513), "{}", "limits.max_id_bytes");
        assertError(413, "POST /limits/_bulk", "\n".repeat((100 << 20) + 1), "limits.max_request_bytes");
        assertError(400, "GET /limits/_search?from=10000&size=1", "", "10000");
        assertError(400, "GET /limits/_search?terminate_after=1", "", "terminate_after");
        assertError(400, "PUT /limits/_doc/1?routing=r", "{}", "routing");
    }

    @Test
    void labelsEveryReadAndRefusesUnmetDemandsWhileCutOff() throws IOException {
        sendRequest(200, "PUT /fresh", MAPPINGS);
        long seqNo = cluster.execute(HOME, "PUT", "/fresh/_doc/1", "{}")
                .required("_seq_no")
                .asLong();
        assertLabel(sendRequest(200, "GET /fresh/_doc/1?freshness_timeout=60s&min_watermark=" + seqNo, ""), false);
        String minWatermark = sendRequest(200, "POST /fresh/_bulk", "{\"index\":{\"_id\":\"3\"}}\n{}\n")
                .headers()
                .get("X-Tidemark-Min-Watermark");
        sendRequest(200, "GET /fresh/_doc/3?freshness_timeout=60s&min_watermark=" + minWatermark, "");
        assertLabel(sendRequest(404, "GET /fresh/_doc/2", ""), false);
        JsonNode responses = fetchJson(200, "POST /_msearch", "{\"index\":\"fresh\"}\n{}\n".repeat(2));
        assertThat(responses.findValuesAsString("generation")).containsExactly("1", "1");

        cluster.getProcesses().cutRegion(region);
        try {
            TestCluster.waitFor("the stale label")
                    .until(() -> fetchJson(200, "GET /fresh/_count", "")
                            .requiredAt("/_replication/stale")
                            .asBoolean());
            assertLabel(sendRequest(200, "GET /fresh/_search?min_watermark=" + seqNo, ""), true);
            assertLabel(sendRequest(200, "GET /fresh/_doc/3?min_watermark=" + minWatermark, ""), true);
            assertLabel(sendRequest(412, "GET /fresh/_doc/1?min_watermark=" + seqNo + ":abc", ""), true);
            assertLabel(sendRequest(412, "GET /fresh/_search?max_lag=1s", ""), true);
            assertError(412, "GET /fresh/_doc/1?min_watermark=" + Long.MAX_VALUE, "", "stale_region_exception");
            // A write that waited for its timeout would outlast the client's.
            sendRequest(503, "PUT /fresh/_doc/2?timeout=1h", "{}");
            assertThat(fetchJson(200, "GET /_cluster/health", "")
                            .required("status")
                            .asString())
                    .isEqualTo("yellow");
            assertThat(fetchJson(200, "GET /_replication", "")
                            .requiredAt("/regions/" + region + "/state")
                            .asString())
                    .isEqualTo("unreachable");
        } finally {
            cluster.getProcesses().heal();
            cluster.getProcesses().awaitGreen(TestCluster.TIMEOUT);
        }
    }

    private static void assertLabel(RestResponse response, boolean expectedStale) {
        JsonNode label = response.parseJson().required("_replication");
        assertThat(label.required("region").asString()).isEqualTo(region);
        assertThat(label.required("stale").asBoolean()).isEqualTo(expectedStale);
        for (String field : List.of("watermark", "generation", "lag_ms", "stale")) {
            assertThat(response.headers().get("X-Tidemark-" + field.replace('_', '-')))
                    .isEqualTo(label.required(field).toString());
        }
    }

    @Test
    void rebuildsWithAManualCutover() throws IOException {
        sendRequest(200, "PUT /layout", "");
        sendRequest(201, "PUT /layout/_doc/1?refresh", "{\"tag\": \"x\"}");
        assertError(400, "GET /layout/_count", "{\"query\": {\"term\": {\"tag\": \"x\"}}}", "tag");
        String rebuild = "{\"cutover\": \"manual\", " + MAPPINGS.substring(1);
        assertThat(fetchJson(202, "POST /layout/_rebuild", rebuild)
                        .required("generation")
                        .asInt())
                .isEqualTo(2);
        sendRequest(409, "POST /layout/_rebuild", rebuild);
        sendRequest(200, "DELETE /layout/_rebuild", "");
        awaitRebuildState("aborted");
        sendRequest(202, "POST /layout/_rebuild", rebuild);
        awaitRebuildState("ready");
        sendRequest(200, "POST /layout/_rebuild/_cutover", "");
        awaitRebuildState("active");
        sendRequest(409, "DELETE /layout/_rebuild", "");
        JsonNode count = fetchJson(200, "GET /layout/_count", "{\"query\": {\"term\": {\"tag\": \"x\"}}}");
        assertThat(count.required("count").asInt()).isEqualTo(1);
        assertThat(count.requiredAt("/_replication/generation").asInt()).isEqualTo(3);
    }

    private static void awaitRebuildState(String state) {
        TestCluster.waitFor(state)
                .until(() -> fetchJson(200, "GET /layout/_rebuild", "")
                        .required("state")
                        .asString()
                        .equals(state));
    }

    @Test
    void readsAPointInTimeAfterADeleteByQuery() throws IOException {
        sendRequest(200, "PUT /snapshot", MAPPINGS);
        sendRequest(200, "PUT /snapshot/_alias/current", "");
        sendRequest(
                200,
                "POST /current/_bulk?refresh",
                IntStream.range(0, 2500)
                        .mapToObj(i -> "{\"index\": {\"_id\": \"" + i + "\"}}\n{\"price\": " + i + "}\n")
                        .collect(Collectors.joining()));
        JsonNode point = fetchJson(200, "POST /current/_search/point_in_time?keep_alive=5m", "");
        String search = "{\"pit\": {\"id\": " + point.get("pit_id") + "}}";
        String query = "{\"query\": {\"range\": {\"price\": {\"gte\": 100}}}}";
        JsonNode scroll = fetchJson(200, "POST /current/_search?scroll=5m&size=1000&sort=price:desc", query);
        assertThat(fetchJson(200, "POST /current/_explain/100", query)
                        .required("matched")
                        .asBoolean())
                .isTrue();

        assertThat(fetchJson(200, "POST /current/_delete_by_query?refresh", query)
                        .required("deleted")
                        .asInt())
                .isEqualTo(2400);

        assertThat(sendRequest(200, "GET /_cat/indices/snap*?h=index,docs.count", "")
                        .body())
                .asString()
                .isEqualTo("snapshot 100\n");
        sendRequest(404, "POST /current/_explain/100", query);
        for (int expectedPrice : List.of(1499, 499)) {
            scroll = fetchJson(200, "POST /_search/scroll", "{\"scroll_id\": " + scroll.get("_scroll_id") + "}");
            assertThat(scroll.requiredAt("/hits/hits/0/sort")).hasToString("[" + expectedPrice + "]");
            assertThat(scroll.requiredAt("/hits/total/value").asInt()).isEqualTo(2400);
        }
        assertThat(fetchJson(200, "DELETE /_search/scroll", "{\"scroll_id\": " + scroll.get("_scroll_id") + "}")
                        .required("num_freed")
                        .asInt())
                .isOne();
        JsonNode page = fetchJson(200, "POST /_search", search);
        assertThat(page.requiredAt("/hits/total/value").asInt()).isEqualTo(2500);
        assertThat(page.requiredAt("/_replication/watermark")).isEqualTo(point.requiredAt("/_replication/watermark"));
        assertError(400, "POST /_search?max_lag=1s", search, "[pit]");
        sendRequest(200, "DELETE /_search/point_in_time", "{\"pit_id\": " + point.get("pit_id") + "}");
        assertError(404, "POST /_search", search, "search_context_missing_exception");
        assertThat(fetchJson(200, "POST /current/_analyze", "{\"text\": \"Oak\"}")
                        .requiredAt("/tokens/0/token")
                        .asString())
                .isEqualTo("oak");
        sendRequest(200, "DELETE /snapshot", "");
    }

    @Test
    void changesRunTimeSettingsAndReportsTheCluster() throws IOException {
        String update = "{\"persistent\": {\"backfill\": {\"max_rate\": %s}}}";
        sendRequest(200, "PUT /_cluster/settings", update.formatted("\"50mbit\""));
        assertThat(fetchJson(200, "GET /_cluster/settings", "")
                        .requiredAt("/persistent/backfill/max_rate")
                        .asString())
                .isEqualTo("50mbit");
        assertError(400, "PUT /_cluster/settings", update.formatted("\"fast\""), "backfill.max_rate");
        assertError(400, "PUT /_cluster/settings", "{\"persistent\": {\"stale_after\": \"1s\"}}", "stale_after");
        sendRequest(200, "PUT /_cluster/settings", update.formatted("null"));
        assertThat(fetchJson(200, "GET /_cluster/settings", "").required("persistent"))
                .isEmpty();
        assertThat(fetchJson(200, "GET /_replication", "").required("regions").propertyNames())
                .containsExactlyElementsOf(cluster.listRegions());
        assertThat(sendRequest(200, "GET /metrics", "").body())
                .asString()
                .contains("tidemark_http_requests_seconds", "tidemark_verify_inconsistent_replicas_total");
        assertThat(sendRequest(200, "GET /metrics?node=" + TestCluster.HOME + "-1", "")
                        .body())
                .asString()
                .contains(
                        "tidemark_home_store_corruptions_total",
                        "tidemark_raft_failures_total",
                        "tidemark_raft_checkpoint_received_bytes_total");
    }
}
