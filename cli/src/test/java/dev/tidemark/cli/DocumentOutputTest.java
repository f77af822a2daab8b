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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that print documents escape what a terminal would interpret, and keep the values. */
class DocumentOutputTest {
    private static final String SOURCE = "{\"title\":\"\u009b2J\u007f \u00e9\ud83d\ude00\"}";
    private static final String ESCAPED_SOURCE = "{\"title\":\"\\u009B2J\\u007F \u00e9\ud83d\ude00\"}";

    @Test
    void escapesTheDocumentsOfADryRun(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("rows.ndjson"), SOURCE + "\n{\"title\":\"\\ud83d\"}\n");

        assertThat(runWithResponse("{\"items\": {\"mappings\": {}}}", "load --dry-run", file.toString()))
                .contains(ESCAPED_SOURCE, "{\"title\":\"\\uD83D\"}");
    }

    @Test
    void escapesTheDocumentsOfChanges() throws IOException {
        String page = """
                {"changes": [{"_source": %s}], "cursor": "AQ", "cursor_seq_no": 7, "_replication": {"watermark": 7}}""";

        assertThat(runWithResponse(page.replace("%s", SOURCE), "changes --no-follow"))
                .contains(ESCAPED_SOURCE);
    }

    /** Returns the output of {@code command}, whose gateway answers every request with {@code responseBody}. */
    private static String runWithResponse(String responseBody, String command, String... arguments) throws IOException {
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> {
            byte[] body = responseBody.getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        gateway.start();
        try {
            return runCommand(
                    0,
                    command + " --index items --url=http://127.0.0.1:"
                            + gateway.getAddress().getPort(),
                    arguments);
        } finally {
            gateway.stop(0);
        }
    }
}
