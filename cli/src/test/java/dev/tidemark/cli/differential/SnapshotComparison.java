package dev.tidemark.cli.differential;

import static dev.tidemark.cli.differential.RandomJson.createObject;

import dev.tidemark.tools.client.RestResponse;
import dev.tidemark.tools.client.RestTarget;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A scroll or a point in time that is open in both systems. Its later pages must not show the writes since then. */
final class SnapshotComparison {
    private final ServerPair servers;
    private final ObjectNode search;
    private final boolean isScroll;
    private final String description;
    private RestResponse expected;
    private RestResponse actual;

    private SnapshotComparison(ServerPair servers, String requestLine, ObjectNode search, boolean isScroll) {
        this.servers = servers;
        this.search = search;
        this.isScroll = isScroll;
        description = requestLine + " " + search;
        expected = ServerPair.sendRequest(servers.oracle(), requestLine, isScroll ? search : "");
        actual = ServerPair.sendRequest(servers.tidemark(), requestLine, isScroll ? search : "");
        comparePage();
    }

    static SnapshotComparison openScroll(ServerPair servers, String indexPath, ObjectNode search) {
        return new SnapshotComparison(servers, "POST " + indexPath + "/_search?scroll=5m", search, true);
    }

    static SnapshotComparison openPointInTime(ServerPair servers, String indexPath, ObjectNode search) {
        return new SnapshotComparison(
                servers, "POST " + indexPath + "/_search/point_in_time?keep_alive=5m", search, false);
    }

    private String getKind() {
        return isScroll ? "generated scroll" : "generated point in time";
    }

    private JsonNode comparePage() {
        return servers.compareResponses(
                        getKind() + " request", description, expected, actual, response -> response.path("hits"))
                .path("hits");
    }

    void compareRemainingPages() {
        while (expected.isSuccessful() && actual.isSuccessful()) {
            expected = readNextPage(servers.oracle(), expected.parseJson());
            actual = readNextPage(servers.tidemark(), actual.parseJson());
            // The creation and deletion of other indexes can move a shard's only replica.
            if (actual.status() == 404 && actual.describe().contains("search_context_missing_exception")) {
                servers.report().countRequest(getKind() + ": ended early");
                return;
            }
            JsonNode hits = comparePage();
            if (hits.isEmpty()) {
                servers.compareResponses(
                        getKind() + ": completed",
                        description,
                        closeSnapshot(servers.oracle(), expected.parseJson()),
                        closeSnapshot(servers.tidemark(), actual.parseJson()),
                        _ -> createObject());
                return;
            }
            search.set("search_after", hits.get(hits.size() - 1).get("sort"));
        }
    }

    private RestResponse readNextPage(RestTarget target, JsonNode previous) {
        return isScroll
                ? ServerPair.sendRequest(
                        target,
                        "POST /_search/scroll",
                        createObject("scroll", "5m", "scroll_id", previous.get("_scroll_id")))
                : ServerPair.sendRequest(
                        target,
                        "POST /_search",
                        search.deepCopy().set("pit", createObject("id", previous.get("pit_id"))));
    }

    private RestResponse closeSnapshot(RestTarget target, JsonNode previous) {
        return isScroll
                ? ServerPair.sendRequest(
                        target, "DELETE /_search/scroll", createObject("scroll_id", previous.get("_scroll_id")))
                : ServerPair.sendRequest(
                        target, "DELETE /_search/point_in_time", createObject("pit_id", previous.get("pit_id")));
    }
}
