package dev.tidemark.cli;

import static dev.tidemark.cli.ToolCommandsIT.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code --index} names the alias {@code items}, and the gateway's responses name the index {@code items_v2}. */
class CommandAliasTest {
    private HttpServer gateway;
    private String urlOption;

    @BeforeEach
    void startGateway() throws IOException {
        gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addResponse(
                "/items/_rebuild/_mapping",
                "{'items_v2': {'mappings': {'properties': {'price': {'type': 'double'}}}}}");
        addResponse("/items/_alias", "{'items_v2': {'aliases': {'items': {}}}}");
        addResponse("/items/_rebuild/_rollback", "{'generation': 3}");
        addResponse("/_replication", "{'regions': {'eu': {'generations': {'items_v2': 3}}}}");
        gateway.start();
        urlOption = "--url=http://127.0.0.1:" + gateway.getAddress().getPort();
    }

    @AfterEach
    void stopGateway() {
        gateway.stop(0);
    }

    @Test
    void loadConvertsValuesByTheMappingsOfTheIndex(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("items.csv"), "id;price\n1;1,5\n2;1.234\n");

        assertThat(runCommand(0, "load --index items --dry-run", urlOption, file.toString()))
                .contains("\"price\":1.5", "\"price\":1234");
    }

    @Test
    @Timeout(120)
    void regionRollbackWaitsForTheGenerationOfTheIndex() {
        assertThat(runCommand(0, "rebuild --index items --rollback eu", urlOption))
                .contains("generation 3 is active in eu");
    }

    private void addResponse(String path, String json) {
        byte[] body = json.replace('\'', '"').getBytes(UTF_8);
        gateway.createContext(path, exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }
}
