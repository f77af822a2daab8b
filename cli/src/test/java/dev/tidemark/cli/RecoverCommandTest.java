package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.protocol.home.CheckWriteHoldRequest.Result;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoverCommandTest {
    @Test
    void namesAStepThatWorksIfNoRegionCanExport() {
        assertThat(RecoverCommand.describeNextSteps(new Result(List.of(), Map.of("us", 9L), "eu"), false))
                .contains(
                        "a gateway in [us]", "'reseed --discard-region-data' and then 'resume-writes --skip-exports'");
        assertThat(RecoverCommand.describeNextSteps(new Result(List.of(), Map.of("us", 9L), "us"), false))
                .contains("'reseed --discard-region-data'")
                .doesNotContain("--url", "--allow-missing-writes");
        assertThat(RecoverCommand.describeNextSteps(new Result(List.of(), Map.of("us", 9L), "eu"), true))
                .endsWith("--allow-missing-writes");
    }

    @Test
    void namesAGatewayOfAnEarlierReleaseThatShowsNoHold() throws IOException {
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> {
            boolean isKnown = exchange.getRequestURI().getPath().equals("/_replication");
            byte[] body = (isKnown ? "{\"leader\":\"us-1\",\"regions\":{}}" : "{\"error\":\"no handler found\"}")
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(isKnown ? 200 : 400, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        gateway.start();
        try {
            StringWriter output = new StringWriter();
            String url = "http://127.0.0.1:" + gateway.getAddress().getPort();

            int exitCode = Tidemark.createCommandLine()
                    .setErr(new PrintWriter(output, true))
                    .execute("recover", "--url", url, "--backup", "backup", "--to", "exports");

            assertThat(exitCode).isEqualTo(1);
            assertThat(output.toString()).contains("release before 0.5.0", "upgrade");
        } finally {
            gateway.stop(0);
        }
    }
}
