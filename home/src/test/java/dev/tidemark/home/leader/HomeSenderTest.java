package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.INDEX_NAME;
import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.home.CatalogChangeRequest;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.UpdateDefinitionRequest;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The senders reach home through this class, which replaces the response to a write with null. */
class HomeSenderTest implements HomeClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private final List<Lane> changeLanes = new ArrayList<>();

    @BeforeEach
    void createIndex() {
        home.createIndex(INDEX_NAME, "");
    }

    @Test
    void sendsADefinitionOnAnotherLaneThanTheHeartbeats() {
        var _ = new CatalogChangeSender(home.clientContext, this)
                .sendChange(new UpdateDefinitionRequest(INDEX_NAME, "{}", new byte[0]), TIMEOUT);
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(changeLanes).containsOnly(Lane.REQUEST);
    }

    @Test
    void failsAWriteWhoseResponseCannotBeHandled() {
        var results = new WriteSender(home.clientContext, this)
                .sendRequest(
                        new WriteRequest(List.of(createIndexWrite("a", "{}"))),
                        TIMEOUT,
                        home.clientContext.loop().getNanoTime(),
                        List.of(),
                        () -> {});
        home.simulation.runFor(Duration.ofSeconds(1));

        assertThat(results).isCompletedExceptionally();
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
        if (request instanceof CatalogChangeRequest) {
            changeLanes.add(lane);
        }
        boolean isWrite =
                request instanceof WriteRequest write && !write.operations().isEmpty();
        return home.send(request).thenApply(response -> isWrite ? null : response);
    }

    @Override
    public void setRouteToHome(List<String> via) {}
}
