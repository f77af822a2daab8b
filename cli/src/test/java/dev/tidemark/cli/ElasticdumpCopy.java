package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.tools.LiteralJson;
import dev.tidemark.tools.client.RestRequest;
import dev.tidemark.tools.client.RestTarget;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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
        copyIndex(openSearch, index, tidemark, "imported", 0);
        copyIndex(tidemark, "imported", openSearch, "exported", 1);

        List<String> expected = listDocuments(openSearch, index);
        assertThat(expected).hasSizeBetween(1001, PAGE_SIZE - 1);
        assertThat(listDocuments(tidemark, "imported")).isEqualTo(expected);
        assertThat(listDocuments(openSearch, "exported")).isEqualTo(expected);

        String source = """
                {"long":1234567890123456789,"digits":"12345678901234567890","price":1.50,"day":"2024/01/31"}""";
        openSearch.target().execute(RestRequest.create("PUT", "/literals")).requireJson();
        openSearch
                .target()
                .execute(RestRequest.create(
                        "PUT", "/literals/_doc/1?refresh=true&version=10&version_type=external", source))
                .requireJson();
        copyIndex(openSearch, "literals", tidemark, "literals", 0);
        assertThat(listDocuments(tidemark, "literals"))
                .singleElement()
                .asString()
                .contains(source);

        tidemark.target()
                .execute(RestRequest.create("DELETE", "/literals/_doc/1"))
                .requireJson();
        assertThatThrownBy(() -> copyDocuments(openSearch, "literals", tidemark, "literals", 0))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("current external version [10] is higher or equal to the one provided [10]");
    }

    private static void copyIndex(
            Server source, String sourceIndex, Server destination, String destinationIndex, int commandIndex)
            throws IOException, InterruptedException {
        JsonNode definition = source.target()
                .execute(RestRequest.create("GET", "/" + sourceIndex))
                .requireJson()
                .get(sourceIndex);
        destination
                .target()
                .execute(RestRequest.create("PUT", "/" + destinationIndex, definition))
                .requireJson();
        copyDocuments(source, sourceIndex, destination, destinationIndex, commandIndex);
    }

    /** {@code commandIndex} selects among the elasticdump commands of the guide. */
    private static void copyDocuments(
            Server source, String sourceIndex, Server destination, String destinationIndex, int commandIndex)
            throws IOException, InterruptedException {
        String command = Files.readString(Path.of("../docs/migration.md"))
                .replace("\\\n", " ")
                .lines()
                .filter(line -> line.contains("npx elasticdump"))
                .toList()
                .get(commandIndex)
                .replaceFirst(".*npx elasticdump", "npx --yes --ignore-scripts elasticdump@6.131.1")
                .replaceFirst("--input=\\S+", "--input=" + source.address().resolve("/" + sourceIndex))
                .replaceFirst(
                        "--output=\\S+", "--output=" + destination.address().resolve("/" + destinationIndex));
        Programs.runCommand(new ProcessBuilder("bash", "-c", command));
    }

    private static List<String> listDocuments(Server server, String index) throws IOException {
        RestRequest search = RestRequest.create("GET", "/" + index + "/_search?sort=_id&size=" + PAGE_SIZE);
        byte[] body =
                server.target().executeWithRetries(search, TestCluster.TIMEOUT).body();
        return LiteralJson.readTree(new String(body, StandardCharsets.UTF_8), 0)
                .requiredAt("/hits/hits")
                .valueStream()
                .map(hit -> ((ObjectNode) hit).retain("_id", "_source").toString())
                .toList();
    }
}
