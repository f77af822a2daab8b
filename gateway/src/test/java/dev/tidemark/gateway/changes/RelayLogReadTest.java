package dev.tidemark.gateway.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.relay.BatchRequest;
import dev.tidemark.channel.relay.BatchRequest.BatchPage;
import dev.tidemark.core.ApiException;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayLogReadTest {
    private static final long AFTER_SEQ_NO = 100;

    @ParameterizedTest
    @CsvSource({"gap gap overloaded, 410", "gap gap hung, 410", "gap lagging down, 503", "gap lagging overloaded, 429"})
    void expiresAPositionOnlyIfMostRelaysHavePassedIt(String stateList, int expectedStatus) {
        String[] states = stateList.split(" ", -1);
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(
                simulation,
                new Topology(
                        "eu",
                        IntStream.range(0, states.length)
                                .mapToObj(i -> new NodeSpec(
                                        "eu-" + i,
                                        "eu",
                                        List.of(Role.RELAY, Role.GATEWAY),
                                        "127.0.0.1",
                                        1,
                                        0,
                                        0,
                                        Map.of()))
                                .toList()));
        IntStream.range(0, states.length).filter(i -> !states[i].equals("down")).forEach(i -> {
            RoleContext relay = network.startRole("eu-" + i, Role.RELAY, Settings.DEFAULTS);
            relay.endpoint().onRequest(BatchRequest.class, relay.loop(), (_, _) -> createResponse(states[i]));
        });
        RoleContext gateway = network.startRole("eu-0", Role.GATEWAY, Settings.DEFAULTS);

        CompletableFuture<BatchPage> page =
                new RelayLogRead(gateway, new BatchRequest(AFTER_SEQ_NO, 200, false), History.EMPTY).fetchPage();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(page.exceptionNow())
                .isInstanceOfSatisfying(
                        ApiException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(expectedStatus));
    }

    private static CompletableFuture<BatchPage> createResponse(String state) {
        return switch (state) {
            case "gap" -> CompletableFuture.completedFuture(new BatchPage(0, 200, List.of(), null));
            case "lagging" -> CompletableFuture.completedFuture(new BatchPage(0, AFTER_SEQ_NO, List.of(), null));
            case "overloaded" -> CompletableFuture.failedFuture(ApiException.rejected("reads are queued"));
            default -> new CompletableFuture<>();
        };
    }
}
