package dev.tidemark.rig.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tidemark.tools.client.Credentials;
import dev.tidemark.tools.client.RestClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalClusterTest {
    @ParameterizedTest
    @CsvSource({
        "green, false, true",
        "yellow, false, false",
        "red, false, false",
        "yellow, true, true",
        "red, true, true"
    })
    void startsOnceAGatewayIsGreenOrHomeHoldsWrites(String status, boolean holdsWrites, boolean expectedStarted)
            throws IOException {
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addRoute(gateway, "/_cluster/health", "{\"status\": \"" + status + "\"}");
        addRoute(gateway, "/_replication", holdsWrites ? "{\"write_hold\": {}}" : "{}");
        gateway.start();
        try (RestClient client = new RestClient(1, Credentials.NONE)) {
            URI url = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort());

            assertThat(LocalCluster.findStartProblem(client.openTarget(url)).isEmpty())
                    .isEqualTo(expectedStarted);
        } finally {
            gateway.stop(0);
        }
    }

    private static void addRoute(HttpServer gateway, String path, String response) {
        gateway.createContext(path, exchange -> {
            byte[] body = response.getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
    }
}
