package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.core.Json;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the commands of docs/migration.md that copy a definition. One server stands for both systems. */
class MigrationGuideTest {
    private static final Pattern COMMAND = Pattern.compile("(?s)definition=\\$\\(.*?<<<\"\\$definition\"");
    private static final String DEFINITION = """
            {"aliases": {%s"live": {}}, "settings": {"index": {%s}},
             "mappings": {"properties": {"seller_id": {"type": "long", "null_value": 9007199254740993}}}}""";

    @ParameterizedTest
    @CsvSource({"0, ''", "1, '\"allow_recreate\": \"true\"'"})
    void copiesADefinitionWithoutRoundingIt(int commandIndex, String omittedSetting) throws Exception {
        Programs.locateOrSkip("curl");
        Programs.locateOrSkip("python3");
        String command = COMMAND.matcher(Files.readString(Path.of("../docs/migration.md")))
                .results()
                .toList()
                .get(commandIndex)
                .group();
        byte[] response = ("{\"listings-1\": " + DEFINITION.formatted("\"listings\": {}, ", omittedSetting) + "}")
                .getBytes(UTF_8);
        AtomicReference<byte[]> lastRequestBody = new AtomicReference<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/listings", exchange -> {
            lastRequestBody.set(exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(200, response.length);
            exchange.getResponseBody().write(response);
            exchange.close();
        });
        server.start();
        try {
            ProcessBuilder shell = new ProcessBuilder("bash", "-c", command);
            String url = "http://127.0.0.1:" + server.getAddress().getPort();
            shell.environment().put("OPENSEARCH", url);
            shell.environment().put("TIDEMARK", url);
            Programs.runCommand(shell);
        } finally {
            server.stop(0);
        }
        assertThat(Json.MAPPER.readTree(lastRequestBody.get()))
                .isEqualTo(Json.MAPPER.readTree(DEFINITION.formatted("", "")));
    }
}
