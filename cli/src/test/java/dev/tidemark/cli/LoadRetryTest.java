package dev.tidemark.cli;

import static dev.tidemark.cli.ToolCommandsIT.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code load} against a gateway that gives a fixed sequence of responses. */
class LoadRetryTest {
    private static final String MAPPINGS = "200 {'items': {'mappings': {}}}";
    private static final String UNAVAILABLE = "503 {}";

    @TempDir
    Path directory;

    @Test
    void repeatsTheRequestsThatPrecedeTheRows() throws IOException {
        List<String> bodies = loadRows(
                "{\"id\": 1, \"title\": \"lamp \\ud83d\"}",
                UNAVAILABLE,
                "404 {}",
                UNAVAILABLE,
                "400 {'error': {'type': 'resource_already_exists_exception', 'reason': ''}}",
                "200 {}",
                MAPPINGS,
                createSavedResponse(5),
                "200 {}");
        assertThat(bodies.get(6)).containsIgnoringCase("lamp \\ud83d");
    }

    @Test
    void limitsEachTransmissionToTheWritesThatPrecedeIt() throws IOException {
        List<String> bodies = loadRows(
                "id,state\n1,available\n1,sold\n",
                MAPPINGS,
                UNAVAILABLE,
                "200 {'items': [{'index': {'status': 409, 'error': {'reason': 'current seqNo [3] is above if_max_seq_no [0]'}}}]}",
                createSavedResponse(5),
                createSavedResponse(7),
                "200 {}");
        assertThat(bodies.subList(1, 5))
                .map(body -> Json.MAPPER
                        .readTree(body.lines().findFirst().orElseThrow())
                        .at("/index/if_max_seq_no")
                        .asInt(-1))
                .containsExactly(0, 0, 3, 5);
    }

    @Test
    void convertsAFieldThatOnlyTheTargetGenerationMaps() throws IOException {
        String mappings =
                "200 {'items': {'mappings': {}, 'target_mappings': {'properties': {'price': {'type': 'double'}}}}}";
        List<String> bodies = loadRows("id;price\n1;1.250,5\n", mappings, createSavedResponse(5), "200 {}");
        assertThat(bodies.get(1)).contains("\"price\":1250.5");
    }

    @ParameterizedTest
    @CsvSource({"keyword, double", "double, keyword", "scaled_float, text"})
    void keepsTheTextOfAFieldThatEitherGenerationMapsAsAString(String servingType, String targetType)
            throws IOException {
        String mappings = """
                200 {'items': {'mappings': {'properties': {'size': {'type': '%s'}}},
                  'target_mappings': {'properties': {'size': {'type': '%s'}}}}}""".formatted(servingType, targetType);
        List<String> bodies = loadRows("id;size\n1;1.10\n", mappings, createSavedResponse(5), "200 {}");
        assertThat(bodies.get(1)).contains("\"size\":\"1.10\"");
    }

    private static String createSavedResponse(int seqNo) {
        return "200 {'items': [{'index': {'status': 200, '_seq_no': " + seqNo + "}}]}";
    }

    private List<String> loadRows(String rows, String... responses) throws IOException {
        return loadRows(0, rows, responses);
    }

    /** Returns the bodies of the requests. Each of {@code responses} is a status and a body. */
    private List<String> loadRows(int expectedExitCode, String rows, String... responses) throws IOException {
        List<String> bodies = new CopyOnWriteArrayList<>();
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> {
            String[] response = (bodies.size() < responses.length ? responses[bodies.size()] : "500 {}").split(" ", 2);
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            sendResponse(exchange, Integer.parseInt(response[0]), response[1]);
        });
        gateway.createContext(
                "/_cluster/health", exchange -> sendResponse(exchange, 200, "{'cluster_version': '0.4'}"));
        gateway.start();
        try {
            runCommand(
                    expectedExitCode,
                    "load --index items --url=http://127.0.0.1:"
                            + gateway.getAddress().getPort(),
                    Files.writeString(directory.resolve("rows"), rows).toString());
        } finally {
            gateway.stop(0);
        }
        assertThat(bodies).hasSameSizeAs(responses);
        return bodies;
    }

    private static void sendResponse(HttpExchange exchange, int status, String json) throws IOException {
        byte[] body = json.replace('\'', '"').getBytes(UTF_8);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
