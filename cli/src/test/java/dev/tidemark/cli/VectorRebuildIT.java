package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.config.Role;
import dev.tidemark.rig.local.LocalClusterSpec;
import dev.tidemark.tools.client.RestRequest;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Vector and ranking fields on real nodes: through a rebuild that adds them, updates in place, a restart and a catch-up. */
class VectorRebuildIT {
    private static final String KNN =
            "{'knn': {'embedding': {'vector': [0, 0], 'k': 2, 'filter': {'range': {'price': {'lt': 5}}}}}}";
    private static final String FEATURE = "{'rank_feature': {'field': 'quality'}}";
    private static final String HYBRID = "{'hybrid': {'queries': [" + KNN + ", " + FEATURE + "]}}";
    private static final String RATIO =
            "{'script_score': {'query': {'match_all': {}}, 'script': {'source': 'doc[`price`].value / (doc[`views`].value + 20)'}}}";

    /** Enough for a segment with partitions. */
    private static final int PHOTO_COUNT = 3000;

    private TestCluster cluster;
    private int photoSearchCount;

    /** In {@code json}, a single quote stands for a double quote, and a backtick for a single quote. */
    private static String replaceQuotes(String json) {
        return json.replace('\'', '"').replace('`', '\'');
    }

    private void sendWrite(String path, String body) throws IOException {
        cluster.execute(TestCluster.HOME, "POST", "/items/" + path, replaceQuotes(body));
    }

    private JsonNode sendQuery(String path, String query) throws IOException {
        return cluster.executeWithRetries(
                TestCluster.HOME, "POST", "/items/" + path, replaceQuotes("{'query': " + query + "}"));
    }

    private List<String> searchIds(String query) throws IOException {
        return sendQuery("_search", query).findValuesAsString("_id");
    }

    @Test
    void searchesAddedFieldsAfterUpdatesAndARestart() throws IOException {
        try (TestCluster started = TestCluster.start(
                "vector-rebuild",
                LocalClusterSpec.builder()
                        .regionCount(1)
                        .replicaCount(0)
                        .indexNodeCount(1)
                        .javaOptions("-ea", "-XX:TieredStopAtLevel=1"))) {
            cluster = started;
            cluster.createIndex(
                    "items", replaceQuotes("{'settings': {'number_of_shards': 1}, 'mappings': {'dynamic': false}}"));
            for (int id = 1; id <= 4; id++) {
                sendWrite(
                        "_doc/" + id,
                        "{'embedding': [N, 0], 'price': N, 'quality': N, 'views': 0}"
                                .replace("N", Integer.toString(id)));
            }
            sendWrite("_rebuild", """
    {'mappings': {'properties': {'embedding': {'type': 'knn_vector', 'dimension': 2}, 'views': {'type': 'long'},
     'price': {'type': 'scaled_float', 'scaling_factor': 100}, 'quality': {'type': 'rank_feature'}}}}""");
            TestCluster.waitFor("the cutover").until(() -> searchIds(KNN).equals(List.of("1", "2")));
            assertThat(searchIds(FEATURE)).containsExactly("4", "3", "2", "1");
            assertThatThrownBy(() -> sendWrite("_doc/5", "{'embedding': [1]}"))
                    .hasMessageContaining("[dimension] is 2");

            cluster.execute(TestCluster.HOME, "DELETE", "/items/_doc/1", "");
            sendWrite(
                    "_update/2?refresh=true",
                    "{'script': 'ctx._source.price = 4.999; ctx._source.quality += 7; ctx._source.views += 80'}");
            assertUpdatedRankings();
            JsonNode expectedHits = sendQuery("_search", FEATURE).get("hits");

            String node = cluster.getProcesses()
                    .getTopology()
                    .listNodes(TestCluster.HOME, Role.INDEX)
                    .getFirst();
            createPhotos();
            assertNearestPhotos(node, "500", "501", "499");

            cluster.getProcesses().killNode(node);
            cluster.executeWithRetries(TestCluster.HOME, "POST", "/photos/_bulk", replaceQuotes("""
                {'delete': {'_id': '500'}}
                {'update': {'_id': '501'}}
                {'doc': {'price': 9}}
                {'update': {'_id': '7'}}
                {'doc': {'embedding': [500, 0]}}
                """));
            cluster.getProcesses().startNode(node, false);
            cluster.fetchWatermark("photos");
            assertNearestPhotos(node, "7", "499", "502");
            assertUpdatedRankings();
            assertThat(sendQuery("_search", FEATURE).get("hits"))
                    .as("a corrected pivot equals a scanned one")
                    .isEqualTo(expectedHits);

            cluster.getProcesses().killNode(node);
            cluster.getProcesses().startNode(node, true);
            assertNearestPhotos(node, "7", "499", "502");
        }
    }

    /** Photo N has the vector [N, 0], in a field that a rebuild adds. */
    private void createPhotos() throws IOException {
        cluster.createIndex(
                "photos", replaceQuotes("{'settings': {'number_of_shards': 1}, 'mappings': {'dynamic': false}}"));
        String items = IntStream.range(0, PHOTO_COUNT)
                .mapToObj(id -> "{'index': {'_id': '%d'}}\n{'embedding': [%d, 0], 'price': 1}\n".formatted(id, id))
                .collect(Collectors.joining());
        cluster.execute(TestCluster.HOME, "POST", "/photos/_bulk", replaceQuotes(items));
        cluster.execute(TestCluster.HOME, "POST", "/photos/_rebuild", replaceQuotes("""
            {'mappings': {'properties': {'embedding': {'type': 'knn_vector', 'dimension': 2}, 'price': {'type': 'long'}}}}"""));
        TestCluster.waitFor("the cutover").until(() -> !searchNearestPhotos().isEmpty());
    }

    /** Each search has a new vector, which the response cache lacks. */
    private List<String> searchNearestPhotos() throws IOException {
        String body =
                "{'query': {'knn': {'embedding': {'vector': [500.2, %s], 'k': 3, 'filter': {'range': {'price': {'lt': 5}}}}}}}"
                        .formatted(++photoSearchCount / 1000.0);
        return cluster.executeWithRetries(TestCluster.HOME, "POST", "/photos/_search", replaceQuotes(body))
                .findValuesAsString("_id");
    }

    /** Checks each search, up to one that has used partitions on {@code node}. */
    private void assertNearestPhotos(String node, String... expectedIds) {
        TestCluster.waitFor("a search of partitions").until(() -> {
            assertThat(searchNearestPhotos()).containsExactly(expectedIds);
            byte[] metrics = cluster.getTarget(TestCluster.HOME)
                    .execute(RestRequest.create("GET", "/metrics?node=" + node))
                    .body();
            return new String(metrics, UTF_8)
                    .lines()
                    .anyMatch(line -> line.matches("tidemark_search_vectors_scanned_rows_total.* [1-9]\\S*"));
        });
    }

    private void assertUpdatedRankings() throws IOException {
        assertThat(searchIds(KNN)).containsExactly("3", "4");
        assertThat(searchIds(FEATURE)).containsExactly("2", "4", "3");
        assertThat(searchIds(RATIO)).containsExactly("4", "3", "2");
        assertThat(searchIds(HYBRID)).containsExactly("3", "4", "2");
        assertThat(sendQuery("_explain/3", KNN).at("/explanation/value").asDouble())
                .isEqualTo(0.1);
        assertThat(sendQuery("_count", HYBRID).get("count").asInt()).isEqualTo(3);
    }
}
