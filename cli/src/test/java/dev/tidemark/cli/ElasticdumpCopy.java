package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Copies an index between two systems with the commands of docs/migration.md. */
final class ElasticdumpCopy {
    private static final int PAGE_SIZE = 5000;

    record Server(RestTarget target, URI address) {}

    private ElasticdumpCopy() {}

    /** Copies {@code index} to the second server and back, and compares the documents of all three indexes. */
    static void assertRoundTrip(Server openSearch, Server tidemark, String index)
            throws IOException, InterruptedException {
        copyIndex(openSearch, index, tidemark, "imported");
        copyIndex(tidemark, "imported", openSearch, "exported");

        List<JsonNode> expected = listDocuments(openSearch, index);
        assertThat(expected).hasSizeBetween(1001, PAGE_SIZE - 1);
        // JavaScript writes 1.0 as 1.
        Comparator<JsonNode> byValue = (left, right) ->
                left.equals(right) || (left.isNumber() && right.isNumber() && left.asDouble() == right.asDouble())
                        ? 0
                        : 1;
        for (List<JsonNode> copy :
                List.of(listDocuments(tidemark, "imported"), listDocuments(openSearch, "exported"))) {
            assertThat(copy)
                    .zipSatisfy(
                            expected,
                            (actual, original) -> assertThat(actual.equals(byValue, original))
                                    .as("%s equals %s", actual, original)
                                    .isTrue());
        }
    }

    private static void copyIndex(Server source, String sourceIndex, Server destination, String destinationIndex)
            throws IOException, InterruptedException {
        JsonNode definition = source.target()
                .execute(RestRequest.create("GET", "/" + sourceIndex))
                .requireJson()
                .get(sourceIndex);
        destination
                .target()
                .execute(RestRequest.create("PUT", "/" + destinationIndex, definition))
                .requireJson();
        List<String> command = List.of(
                "npx",
                "--yes",
                "--ignore-scripts",
                "elasticdump@6.131.1",
                "--limit=1000",
                "--input=" + source.address().resolve("/" + sourceIndex),
                "--output=" + destination.address().resolve("/" + destinationIndex));

        Programs.runCommand(new ProcessBuilder(command));
    }

    private static List<JsonNode> listDocuments(Server server, String index) throws IOException {
        return server.target()
                .executeWithRetries(
                        RestRequest.create("GET", "/" + index + "/_search?sort=_id&size=" + PAGE_SIZE),
                        TestCluster.TIMEOUT)
                .requireJson()
                .at("/hits/hits")
                .valueStream()
                .<JsonNode>map(hit -> ((ObjectNode) hit).retain("_id", "_source"))
                .toList();
    }
}
