package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One index behind the gateways of one region. Every body is JSON with single quotes, and each read sees every earlier write. */
record TestIndex(RestTarget target, String name) {
    private static final int BULK_SIZE = 2_000;

    static TestIndex createIndex(RestTarget target, String name, String mappings) throws IOException {
        return createIndex(target, name, mappings, "");
    }

    /** Creates an index with one shard. {@code settings} are further members of that object. */
    static TestIndex createIndex(RestTarget target, String name, String mappings, String settings) throws IOException {
        TestIndex index = new TestIndex(target, name);
        String separator = settings.isEmpty() ? "" : ",";
        index.send(
                        "PUT",
                        "",
                        "{'mappings': %s, 'settings': {'number_of_shards': 1%s}}"
                                .formatted(mappings, separator + settings))
                .requireJson();
        index.refresh();
        return index;
    }

    TestIndex withTarget(RestTarget otherTarget) {
        return new TestIndex(otherTarget, name);
    }

    /** Sends one request to {@code path} below the index. */
    RestResponse send(String method, String path, String body) throws IOException {
        return target.execute(createRequest(method, path, body));
    }

    /** Repeats the request while the region is overloaded or unavailable. */
    RestResponse read(String method, String path, String body) throws IOException {
        return target.executeWithRetries(createRequest(method, path, body), TestCluster.TIMEOUT);
    }

    private RestRequest createRequest(String method, String path, String body) {
        return RestRequest.create(method, "/" + name + path, body.replace('\'', '"'))
                .withTimeout(TestCluster.TIMEOUT);
    }

    void refresh() throws IOException {
        read("POST", "/_refresh", "").requireJson();
    }

    void writeDocument(String id, String source) throws IOException {
        writeDocuments(Stream.of(Map.entry(id, source)));
    }

    /** Writes the ids {@code idPrefix + number}, with {@code number} from 0. */
    void writeDocuments(String idPrefix, int count, IntFunction<String> sourceFactory) throws IOException {
        writeDocuments(IntStream.range(0, count)
                .mapToObj(number -> Map.entry(idPrefix + number, sourceFactory.apply(number))));
    }

    void writeDocuments(Stream<Map.Entry<String, String>> sourcesById) throws IOException {
        for (List<String> items : sourcesById
                .map(entry -> "{'index': {'_id': '" + entry.getKey() + "'}}\n" + entry.getValue() + "\n")
                .gather(Gatherers.windowFixed(BULK_SIZE))
                .toList()) {
            byte[] lines = String.join("", items).replace('\'', '"').getBytes(UTF_8);
            RestResponse response = target.execute(
                    RestRequest.createBulk("/" + name + "/_bulk", lines).withTimeout(TestCluster.TIMEOUT));
            assertThat(response.requireJson().findValues("error")).isEmpty();
        }
        refresh();
    }

    void deleteDocument(String id) throws IOException {
        send("DELETE", "/_doc/" + id, "").requireJson();
        refresh();
    }

    JsonNode fetchSource(String id) throws IOException {
        return read("GET", "/_doc/" + id, "").requireJson().required("_source");
    }

    JsonNode search(String body) throws IOException {
        return read("POST", "/_search", body).requireJson();
    }

    int countMatches(String query) throws IOException {
        return read("POST", "/_count", "{'query': " + query + "}")
                .requireJson()
                .required("count")
                .asInt();
    }

    /** Pages with {@code search_after}. {@code members} are those of the search's body, and include a {@code sort}. */
    List<String> listIdsBySearchAfter(String members) throws IOException {
        List<String> ids = new ArrayList<>();
        JsonNode page = search("{" + members + "}");
        while (!listIds(page).isEmpty()) {
            assertThat(ids).doesNotContain(listIds(page).getFirst());
            ids.addAll(listIds(page));
            JsonNode hits = page.requiredAt("/hits/hits");
            page = search("{" + members + ", 'search_after': "
                    + hits.get(hits.size() - 1).required("sort") + "}");
        }
        return ids;
    }

    static List<String> listIds(JsonNode searchResponse) {
        return searchResponse
                .requiredAt("/hits/hits")
                .valueStream()
                .map(hit -> hit.required("_id").asString())
                .toList();
    }

    void waitForGeneration(int generation) {
        TestCluster.waitFor("generation " + generation + " of " + name)
                .until(() -> search("{}").requiredAt("/_replication/generation").asInt() == generation);
    }
}
