package dev.tidemark.cli;

import static dev.tidemark.cli.ToolCommandsIT.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.tools.changes.ConsumerCommand;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code changes} against a gateway with an idle feed. */
class ChangesCommandTest {
    private static final byte[] EMPTY_PAGE = """
            {"changes": [], "cursor": "AQ", "cursor_seq_no": 7, "_replication": {"watermark": 7}}""".getBytes(UTF_8);

    private final AtomicInteger remainingFailureCount = new AtomicInteger();
    private HttpServer gateway;
    private String command;

    @BeforeEach
    void startGateway() throws IOException {
        gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> {
            if (remainingFailureCount.getAndDecrement() <= 0) {
                exchange.sendResponseHeaders(200, EMPTY_PAGE.length);
                exchange.getResponseBody().write(EMPTY_PAGE);
            }
            exchange.close();
        });
        gateway.start();
        command = "changes --index items --no-follow --url=http://127.0.0.1:"
                + gateway.getAddress().getPort();
    }

    @AfterEach
    void stopGateway() {
        gateway.stop(0);
    }

    @Test
    void refusesACursorFileWithoutAConsumerThatConfirmsPages(@TempDir Path directory) {
        assertThat(runCommand(2, command, "--cursor-file=" + directory.resolve("cursor")))
                .contains("--exec COMMAND");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesACursorFileThatAnotherProcessUses(@TempDir Path directory) throws Exception {
        Path cursorFile = directory.resolve("cursor");
        String[] options = {"--cursor-file=" + cursorFile, "--exec=true"};
        List<String> arguments = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Tidemark.class.getName()));
        arguments.addAll(List.of(command.replace(" --no-follow", "").split(" ")));
        arguments.addAll(List.of(options));
        Process firstRun =
                new ProcessBuilder(arguments).redirectError(Redirect.DISCARD).start();
        try {
            await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(cursorFile));

            assertThat(runCommand(1, command, options)).contains("another process uses the cursor file");
        } finally {
            firstRun.destroyForcibly().waitFor();
        }
        runCommand(0, command, options);
    }

    @Test
    void keepsTheLockOfAConsumerWhoseParentHasEnded(@TempDir Path directory) throws Exception {
        Path cursorFile = directory.resolve("cursor");
        Path stopFile = directory.resolve("stop");
        ConsumerCommand orphan = new ConsumerCommand(
                "kill $PPID; while [ -d '" + directory + "' ] && [ ! -e '" + stopFile + "' ]; do sleep 0.05; done",
                cursorFile);
        ConsumerCommand successor = new ConsumerCommand("true", cursorFile);

        assertThatIOException().isThrownBy(() -> orphan.handlePage("{}\n"));
        assertThatIOException().isThrownBy(() -> successor.handlePage("{}\n"));

        Files.createFile(stopFile);
        new ConsumerCommand("true", cursorFile).handlePage("{}\n");
    }

    @Test
    void retriesAGatewayThatIsUnavailableAtTheStart() {
        remainingFailureCount.set(2);
        assertThat(runCommand(0, command)).hasLineCount(1).contains("retrying for 300 s");
    }
}
