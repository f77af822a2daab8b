package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.tidemark.core.Json;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The change feed with its command, changes of a definition without a rebuild, and the tools for slow searches, on real processes. The audit covers faults and several regions. */
class ChangeFeedIT {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(
                "change-feed",
                LocalClusterSpec.builder()
                        .regionCount(1)
                        .heap("512m")
                        .firstPort(Integer.getInteger("firstPort", 0))
                        .setting("search.max_fetch_bytes", "4mb")
                        .setting("channel.retention_bytes", "1mb"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void returnsEachChangeOnceWithPatchesInTheShapeOfTheSource() throws IOException {
        cluster.createIndex("items", "");
        cluster.createIndex("others", "");
        String cursor = execute("GET /items/_changes", "").required("cursor").asString();
        execute("PUT /items/_doc/a%22%C3%A9", "{'price':9,'a':{'b.c':1}}");
        execute("PUT /others/_doc/b", "{}");
        execute("PUT /items/_doc/a%22%C3%A9", "{'price':9,'a':{'b.c':2}}");
        execute("DELETE /items/_doc/a%22%C3%A9?refresh=true", "");

        for (String expected : List.of(
                "{'_id':'a\\'é','_version':1,'op':'index','_source':{'price':9,'a':{'b.c':1}}}",
                "{'_id':'a\\'é','_version':2,'op':'update','doc':{'a':{'b.c':2}}}",
                "{'_id':'a\\'é','_version':3,'op':'delete'}")) {
            JsonNode page = execute("GET /items/_changes?size=1&cursor=" + cursor, "");
            assertThat(page.required("changes")).hasSize(1);
            assertThat(((ObjectNode) page.at("/changes/0")).without("_seq_no").toString())
                    .isEqualTo(expected.replace('\'', '"'));
            cursor = page.required("cursor").asString();
        }

        execute("PUT /others/_doc/c?refresh=true", "{}");
        JsonNode idlePage = execute("GET /items/_changes?wait=100ms&cursor=" + cursor, "");
        assertThat(idlePage.required("changes")).isEmpty();
        assertThat(idlePage.required("cursor").asString()).isNotEqualTo(cursor);

        CompletableFuture<RestResponse> poll = cluster.getTarget(TestCluster.HOME)
                .send(RestRequest.create("GET", "/items/_changes?wait=1m&_source=false&cursor=" + cursor));
        execute("PUT /others/_doc/d?refresh=true", "{}");
        assertThat(poll).isNotDone();
        execute("PUT /items/_doc/e", "{'price':1}");
        assertThat(poll.join().requireJson().at("/changes/0").propertyNames())
                .containsExactly("_seq_no", "_id", "_version", "op");
    }

    @Test
    void expiresPositionsOfOtherHiddenFields() throws IOException {
        execute("PUT /users", "{'mappings':{'_source':{'excludes':['earlier']}}}");
        execute("PUT /users/_doc/1", "{'name':1,'earlier':1,'later':1}");
        execute("POST /users/_update/1?refresh=true", "{'doc':{'name':2,'earlier':2,'later':2}}");
        execute("POST /users/_update/1?refresh=true", "{'doc':{'name':4,'later':4}}");
        JsonNode firstPage = execute("GET /users/_changes?after_seq_no=0", "");
        assertThat(firstPage.findValuesAsString("op")).containsExactly("index", "index", "update");
        assertThat(firstPage.findValuesAsString("later")).containsExactly("1", "2", "4");
        assertThat(firstPage.findValues("earlier")).isEmpty();

        rebuildWithHiddenFields("users", "'later','earlier'", 2);
        checkPageExpired("users", firstPage);
        JsonNode secondPage = execute("GET /users/_changes?after_seq_no=0&size=1", "");
        JsonNode thirdPage = execute(
                "GET /users/_changes?cursor=" + secondPage.required("cursor").asString(), "");
        assertThat(secondPage.findValuesAsString("name")).containsExactly("1");
        assertThat(thirdPage.findValuesAsString("name")).containsExactly("2", "4");
        for (JsonNode page : List.of(secondPage, thirdPage)) {
            assertThat(page.findValues("earlier")).isEmpty();
            assertThat(page.findValues("later")).isEmpty();
        }
        execute("PUT /users/_doc/3?refresh=true", "{'name':3,'earlier':3,'later':3}");
        JsonNode changes = execute("GET /users/_changes?after_seq_no=0", "").required("changes");
        assertThat(changes.findValuesAsString("name")).containsExactly("1", "2", "4", "3");
        assertThat(changes.findValues("earlier")).isEmpty();
        assertThat(changes.findValues("later")).isEmpty();
        assertThat(execute("GET /users/_changes?after_seq_no=0&_source=later", "")
                        .findValues("_source"))
                .hasSize(3)
                .allMatch(JsonNode::isEmpty);

        rebuildWithHiddenFields("users", "'later'", 3);
        checkPageExpired("users", thirdPage);
        checkExpired("GET /users/_changes?after_seq_no=0");
        JsonNode watermark = execute("GET /users/_count", "").at("/_replication/watermark");
        execute("PUT /users/_doc/2?refresh=true", "{'name':3,'earlier':3,'later':3}");
        assertThat(execute("GET /users/_changes?after_seq_no=" + watermark, "").findValue("_source"))
                .hasToString("{\"name\":3,\"earlier\":3}");
        assertThat(execute("GET /users/_changes?_source=later&after_seq_no=" + watermark, "")
                        .findValue("_source"))
                .hasToString("{}");
        assertThat(execute("GET /users/_changes?after_seq_no=0&_source=false", "")
                        .required("changes"))
                .hasSize(5);
    }

    @Test
    void expiresPositionsBeforeAFieldWasHiddenTemporarily() throws IOException {
        cluster.createIndex("offers", "");
        JsonNode page = execute("GET /offers/_changes", "");
        rebuildWithHiddenFields("offers", "'discount'", 2);
        execute("PUT /offers/_doc/1", "{'discount':50}");
        rebuildWithHiddenFields("offers", "", 3);
        checkPageExpired("offers", page);
    }

    @Test
    void expiresCursorsOfARestoredOrRecreatedIndex() throws IOException {
        cluster.createIndex("orders", "");
        JsonNode page = execute("GET /orders/_changes", "");
        String request =
                "GET /orders/_changes?cursor=" + page.required("cursor").asString();
        execute("DELETE /orders", "");
        assertThat(sendRequest(request, "").status()).isEqualTo(404);

        execute(
                "POST /_deleted_indices/"
                        + execute("GET /_deleted_indices", "")
                                .at("/indices/0/uuid")
                                .asString() + "/_restore",
                "");
        checkExpired(request);
        checkExpired("GET /orders/_changes?after_seq_no=" + page.required("cursor_seq_no"));
        checkExpired("GET /orders/_changes?after_seq_no=0");

        execute("DELETE /orders", "");
        cluster.createIndex("orders", "");
        checkExpired(request);
        for (String parameters : List.of("cursor=AAAA", "size=0", "wait=1h", "after_seq_no=-1")) {
            assertThat(sendRequest("GET /orders/_changes?" + parameters, "").describe())
                    .contains("400", "[" + parameters.substring(0, parameters.indexOf('=')) + "]");
        }
    }

    @Test
    void expiresPositionsFromBeforeAnAliasMoved() throws IOException {
        execute("PUT /blue", "{'aliases':{'live':{}}}");
        cluster.createIndex("green", "");
        String request = "GET /live/_changes?after_seq_no=";
        JsonNode watermark = execute("GET /live/_count", "").at("/_replication/watermark");
        execute("PUT /live/_doc/1?refresh=true", "{}");
        assertThat(execute(request + watermark, "").required("changes")).hasSize(1);

        execute(
                "POST /_aliases",
                "{'actions':[{'remove':{'index':'blue','alias':'live'}},{'add':{'index':'green','alias':'live'}}]}");
        checkExpired(request + watermark);

        watermark = execute("GET /live/_count", "").at("/_replication/watermark");
        execute("PUT /live/_doc/2?refresh=true", "{}");
        assertThat(execute(request + watermark, "").findValuesAsString("_id")).containsExactly("2");
        assertThat(execute(request + 0, "").findValuesAsString("_id")).containsExactly("2");
    }

    @Test
    void printsDocumentsAndResumesAtTheCursorFile(@TempDir Path directory) throws IOException {
        cluster.createIndex("notes", "");
        execute("PUT /notes/_doc/1?refresh=true", "{'price':\n1.50,'badge':'new'}");
        assertThat(runConsumer(0, "notes", directory, "true"))
                .singleElement(STRING)
                .contains("\"op\":\"index\",\"_source\":{\"price\": 1.50,");

        execute("POST /notes/_update/1?refresh=true", "{'doc':{'badge':'sale \\ud83d'}}");
        assertThat(runConsumer(0, "notes", directory, "true"))
                .singleElement(STRING)
                .containsIgnoringCase("\"doc\":{\"badge\":\"sale \\ud83d\"}");

        execute("DELETE /notes/_doc/1?refresh=true", "");
        List<String> unconfirmedLines = runConsumer(1, "notes", directory, "false");
        assertThat(unconfirmedLines).singleElement(STRING).contains("\"op\":\"delete\"");
        assertThat(runConsumer(0, "notes", directory, "true")).isEqualTo(unconfirmedLines);
        assertThat(runConsumer(0, "notes", directory, "false")).isEmpty();
    }

    @Test
    void continuesAListingAfterAFailureAndACutover(@TempDir Path directory) throws IOException {
        cluster.createIndex("tables", "");
        indexDocuments("tables", 2_500, "{'price':1}");
        // The consumer confirms only its first page.
        List<String> lines = new ArrayList<>(runConsumer(1, "tables", directory, "mkdir '" + directory + "/marker'"));
        assertThat(lines).hasSize(2_000);
        for (int id : List.of(0, 1_200, 2_400)) {
            execute("DELETE /tables/_doc/" + id, "");
            execute("PUT /tables/_doc/" + (id + 1), "{'price':2,'title':'oak'}");
            execute("POST /tables/_update/" + (id + 2), "{'doc':{'price':3}}");
        }
        rebuildWithHiddenFields("tables", "", 2);
        List<String> laterLines = runConsumer(0, "tables", directory, "true");
        assertThat(laterLines).hasSizeLessThan(1_600);
        lines.addAll(laterLines);

        Map<String, JsonNode> copy = new HashMap<>();
        for (String line : lines) {
            JsonNode change = Json.MAPPER.readTree(line);
            copy.compute(change.required("_id").asString(), (_, source) -> switch (change.required("op")
                    .asString()) {
                case "index" -> change.required("_source");
                case "update" -> source == null ? null : ((ObjectNode) source).setAll((ObjectNode) change.get("doc"));
                default -> null;
            });
        }
        assertThat(copy)
                .hasSize(2_497)
                .isEqualTo(execute("GET /tables/_search?size=3000", "")
                        .at("/hits/hits")
                        .valueStream()
                        .collect(Collectors.toMap(hit -> hit.get("_id").asString(), hit -> hit.get("_source"))));
    }

    @Test
    void listsDocumentsThatExceedTheLimitOfOneSearch() throws IOException {
        cluster.createIndex("manuals", "");
        indexDocuments("manuals", 80, "{'text':'" + "word ".repeat(12_000) + "'}");
        assertThat(ToolCommandsIT.runCommand(0, createChangesCommand("manuals"))
                        .lines()
                        .count())
                .isEqualTo(80);
    }

    @Test
    void changesSynonymsAndAddsFieldsWithoutARebuild() throws IOException {
        cluster.createIndex("sofas", """
   {"settings": {"number_of_shards": 1, "analysis": {"filter": {"synonyms": {"type": "synonym_graph", "synonyms": ["a, b"]}},
     "analyzer": {"default_search": {"tokenizer": "standard", "filter": ["synonyms"]}}}},
    "mappings": {"properties": {"title": {"type": "text"}}}}""");
        execute("PUT /sofas/_doc/1?refresh=true", "{'title':'sofa','color':'red'}");
        String pointId = execute("POST /sofas/_search/point_in_time?keep_alive=5m", "")
                .required("pit_id")
                .asString();
        execute("POST /sofas/_rebuild", "{'cutover':'manual'}");

        execute("PUT /sofas/_settings", "{'index.analysis.filter.synonyms.synonyms':['couch, sofa']}");
        execute(
                "PUT /sofas/_mapping",
                "{'_meta':{'owner':'a'},'properties':{'note':{'type':'text','analyzer':'english'}}}");
        execute("PUT /sofas/_doc/2?refresh=true", "{'note':'two couches'}");

        String query = "'query':{'multi_match':{'query':'couch','fields':['title','not*']}}";
        JsonNode response = execute("POST /sofas/_search", "{" + query + "}");
        assertThat(response.at("/_replication/generation").asInt()).isEqualTo(1);
        assertThat(response.at("/hits/hits")).hasSize(2);
        assertThat(execute("POST /_search", "{" + query + ",'pit':{'id':'" + pointId + "'}}")
                        .at("/hits/hits"))
                .isEmpty();

        execute("POST /sofas/_rebuild/_cutover", "");
        TestCluster.waitFor("the cutover")
                .until(() -> execute("GET /sofas/_count", "")
                                .at("/_replication/generation")
                                .asInt()
                        == 2);
        assertThat(execute("POST /sofas/_search", "{" + query + "}").at("/hits/hits"))
                .hasSize(2);

        execute("DELETE /sofas/_rebuild/_previous", "");
        execute("PUT /sofas/_mapping", "{'properties':{'color':{'type':'keyword'}}}");
        assertThat(execute("POST /sofas/_search", "{'query':{'term':{'color':'red'}}}")
                        .at("/hits/hits"))
                .hasSize(1);
    }

    @Test
    void listsCancelsAndLogsSearches() throws IOException {
        cluster.createIndex(
                "lamps", "{\"settings\":{\"number_of_shards\":2,\"search.slowlog.threshold.query.info\":\"1h\"}}");
        execute("PUT /lamps/_doc/1?refresh=true", "{}");
        CompletableFuture<RestResponse> search = cluster.getTarget(TestCluster.HOME)
                .send(RestRequest.create(
                        "POST",
                        "/lamps/_search?freshness_timeout=25s&min_watermark=" + Long.MAX_VALUE,
                        "{\"size\":7}"));
        JsonNode task = TestCluster.waitFor("the task")
                .until(
                        () -> execute("GET /_tasks?detailed&actions=*search&group_by=none", "")
                                .at("/tasks/0"),
                        JsonNode::isObject);
        assertThat(task.required("description").asString()).contains("indices[lamps]", "{\"size\":7}");
        String cancellation =
                "POST /_tasks/" + task.required("node").asString() + ":" + task.required("id") + "/_cancel";
        execute(cancellation, "");
        assertThat(search.join().describe()).contains("400: task_cancelled_exception");
        assertThat(sendRequest(cancellation, "").status()).isEqualTo(404);

        execute("PUT /lamps/_settings", "{'index.search.slowlog.threshold.query.warn':'0ms'}");
        assertThat(execute("GET /lamps/_settings", "").findValue("query").propertyNames())
                .containsExactly("info", "warn");
        cluster.listGatewayTargets(TestCluster.HOME)
                .getFirst()
                .execute(RestRequest.create("POST", "/lamps/_search", "{\n\"size\":8}"));
        TestCluster.waitFor("the slow log")
                .until(() -> Files.readAllLines(cluster.getProcesses().getLogFile("us-east-2")).stream()
                        .anyMatch(line -> line.matches(".*WARN.*slowlog.*lamps.*size.*8.*")));

        JsonNode stats = execute("GET /lamps/_stats", "").at("/indices/lamps");
        assertThat(stats.at("/primaries/docs/count").asInt()).isEqualTo(1);
        assertThat(execute("GET /_cat/shards/lamps?format=json", "").findValuesAsString("prirep"))
                .containsExactly("p", "r", "p", "r");
    }

    private static String createChangesCommand(String indexName) {
        return "changes --from-start --no-follow --index " + indexName + " --url "
                + cluster.getProcesses()
                        .getEndpoints()
                        .getRegion(TestCluster.HOME)
                        .gateways()
                        .getFirst();
    }

    /** Returns the lines that a consumer has read. It ends each page with the shell command {@code confirmation}. */
    private static List<String> runConsumer(int expectedExitCode, String indexName, Path directory, String confirmation)
            throws IOException {
        Path outputFile = Files.writeString(directory.resolve("output"), "");
        ToolCommandsIT.runCommand(
                expectedExitCode,
                createChangesCommand(indexName),
                "--cursor-file=" + directory.resolve("cursor"),
                "--exec=exec 2>/dev/null; cat >>'" + outputFile + "' && " + confirmation);
        return Files.readAllLines(outputFile);
    }

    private static void indexDocuments(String indexName, int documentCount, String source) throws IOException {
        String body = IntStream.range(0, documentCount)
                .mapToObj(id -> "{'index':{'_id':'" + id + "'}}\n" + source + "\n")
                .collect(Collectors.joining());
        assertThat(execute("POST /" + indexName + "/_bulk?refresh=true", body)
                        .required("errors")
                        .asBoolean())
                .isFalse();
    }

    private static void rebuildWithHiddenFields(String indexName, String excludes, int expectedGeneration)
            throws IOException {
        String body = "{'mappings':{'_source':{'excludes':[" + excludes + "]}},'confirm_field_changes':['_source']}";
        // The previous rebuild may not have ended yet.
        TestCluster.waitFor("the start of the rebuild")
                .until(() ->
                        sendRequest("POST /" + indexName + "/_rebuild", body).isSuccessful());
        TestCluster.waitFor("the cutover")
                .until(() -> execute("GET /" + indexName + "/_count", "")
                                .at("/_replication/generation")
                                .asInt()
                        == expectedGeneration);
    }

    private static void checkPageExpired(String indexName, JsonNode page) throws IOException {
        checkExpired("GET /" + indexName + "/_changes?cursor="
                + page.required("cursor").asString());
        checkExpired("GET /" + indexName + "/_changes?after_seq_no=" + page.required("cursor_seq_no"));
    }

    private static void checkExpired(String requestLine) throws IOException {
        assertThat(sendRequest(requestLine, "").describe()).contains("410: changes_expired_exception");
    }

    private static JsonNode execute(String requestLine, String body) throws IOException {
        return sendRequest(requestLine, body).requireJson();
    }

    private static RestResponse sendRequest(String requestLine, String body) throws IOException {
        String[] parts = requestLine.split(" ", 2);
        return cluster.getTarget(TestCluster.HOME)
                .execute(RestRequest.create(parts[0], parts[1], body.replace('\'', '"')));
    }
}
