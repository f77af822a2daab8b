package dev.tidemark.cli;

import static dev.tidemark.cli.TestCluster.HOME;
import static dev.tidemark.cli.TestCluster.TIMEOUT;
import static dev.tidemark.cli.differential.RandomJson.createObject;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** A point in time and a scroll in the home region, whose documents have all been overwritten since they were opened. */
final class OutdatedSnapshots {
    private static final int DOCUMENT_COUNT = 60;

    private final RestRequest pointSearch;
    private final RestRequest secondScrollPage;

    OutdatedSnapshots(TestCluster cluster, String index) throws IOException {
        cluster.createIndex(index, "{\"settings\": {\"number_of_shards\": 4, \"number_of_replicas\": 3}}");
        writeDocuments(cluster, index, "old");
        JsonNode point =
                cluster.executeWithRetries(HOME, "POST", "/" + index + "/_search/point_in_time?keep_alive=10m", "");
        JsonNode scroll = cluster.executeWithRetries(
                HOME, "POST", "/" + index + "/_search?scroll=10m&size=" + DOCUMENT_COUNT / 2, "");
        pointSearch = RestRequest.create(
                "POST",
                "/_search",
                createObject(
                        "pit",
                        createObject("id", point.get("pit_id")),
                        "from",
                        DOCUMENT_COUNT / 2,
                        "size",
                        DOCUMENT_COUNT));
        secondScrollPage =
                RestRequest.create("POST", "/_search/scroll", createObject("scroll_id", scroll.get("_scroll_id")));
        writeDocuments(cluster, index, "new");
    }

    private static void writeDocuments(TestCluster cluster, String index, String state) throws IOException {
        cluster.executeWithRetries(
                HOME,
                "POST",
                "/" + index + "/_bulk?refresh&timeout=25s",
                IntStream.range(0, DOCUMENT_COUNT)
                        .mapToObj(id -> createObject("index", createObject("_id", id)) + "\n"
                                + createObject("state", state + id) + "\n")
                        .collect(Collectors.joining()));
    }

    /** Asserts that each snapshot either returns its documents or reports its end, and returns the two statuses. */
    List<Integer> readSnapshots(RestTarget gateways) throws IOException {
        return List.of(readPage(gateways, pointSearch), readPage(gateways, secondScrollPage));
    }

    private static int readPage(RestTarget gateways, RestRequest request) throws IOException {
        RestResponse response = gateways.executeWithRetries(request, TIMEOUT);
        if (response.status() == 404) {
            assertThat(response.describe()).contains("search_context_missing_exception");
        } else {
            assertThat(response.requireJson().findValuesAsString("state"))
                    .isEqualTo(IntStream.range(DOCUMENT_COUNT / 2, DOCUMENT_COUNT)
                            .mapToObj(id -> "old" + id)
                            .toList());
        }
        return response.status();
    }
}
