package dev.tidemark.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Json;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.LeaderTimestamp;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteForwarderTest implements HomeClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<List<String>> idsByRequest = new ArrayList<>();

    @Test
    void sendsALargeDocumentApartFromOtherSingleWrites() {
        sendWrites("first", "second", "large", "third");

        assertThat(idsByRequest)
                .containsExactlyInAnyOrder(List.of("first"), List.of("large"), List.of("second", "third"));
    }

    @Test
    void repeatsAnExpensiveWriteAlone() {
        assertThat(sendWrites("first", "expensive", "second")).containsExactly(201, 201, 201);
        assertThat(idsByRequest)
                .containsExactly(List.of("first"), List.of("expensive", "second"), List.of("expensive"));
    }

    @Test
    void sendsNeitherARevokedNorAnExpiredWriteWithOthers() {
        assertThat(sendWrites("first", "second", "revoked", "expired", "third"))
                .containsExactly(201, 201, 401, 429, 201);
        assertThat(idsByRequest).containsExactly(List.of("first"), List.of("second", "third"));
    }

    @Test
    void addsNoPauseToTheTimeoutOfABulksNextPart() {
        WriteOptions first =
                new WriteOptions(WriteOptions.Refresh.FALSE, TIMEOUT, null, () -> () -> {}, 0, "", () -> {});
        long pauseEndNanos = 2 * TIMEOUT.toNanos();

        assertThat(first.startNextPart(7).startNanos()).isEqualTo(7);
        assertThat(first.startNextPart(pauseEndNanos).isExpired(pauseEndNanos)).isTrue();
    }

    @Test
    void serializesAResultWithoutItsEpoch() {
        WriteResult result = Json.MAPPER.readValue("[\"CREATED\",1,2,null]", WriteResult.class);

        assertThat(result).isEqualTo(new WriteResult(WriteResult.Outcome.CREATED, 1, 2, null));
        assertThat(Json.BINARY_MAPPER.readTree(Json.BINARY_MAPPER.writeValueAsBytes(result)))
                .hasToString("[\"CREATED\",1,2,null]");
    }

    /** Returns the HTTP status of each write. */
    private List<Integer> sendWrites(String... ids) {
        Simulation simulation = new Simulation(1);
        Topology topology = new Topology(
                "us", List.of(new NodeSpec("eu-1", "eu", List.of(Role.GATEWAY), "127.0.0.1", 1, 0, 0, Map.of())));
        RoleContext context =
                new SimulatedNetwork(simulation, topology).startRole("eu-1", Role.GATEWAY, Settings.DEFAULTS);
        WriteForwarder forwarder = new WriteForwarder(new WriteSender(context, this), context, TIMEOUT);

        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        for (String id : ids) {
            byte[] body = new byte[id.equals("large") ? 10_000 : 1000];
            results.add(forwarder.sendOperation(
                    new WriteOperation(WriteOperation.Type.INDEX, "items", id, body, null),
                    new WriteOptions(
                            WriteOptions.Refresh.FALSE,
                            TIMEOUT,
                            null,
                            () -> () -> {},
                            context.loop().getNanoTime() - (id.equals("expired") ? TIMEOUT.toNanos() : 0),
                            id.equals("revoked") ? "old key" : "key",
                            () -> {
                                if (id.equals("revoked")) {
                                    throw new ApiException(401, "security_exception", "unknown API key");
                                }
                            })));
        }
        simulation.runFor(Duration.ofSeconds(1));
        return results.stream()
                .map(result -> result.resultNow().getHttpStatus())
                .toList();
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
        List<String> ids = ((WriteRequest) request)
                .operations().stream().map(WriteOperation::id).toList();
        if (!ids.isEmpty()) {
            idsByRequest.add(ids);
        }
        List<WriteResult> results = ids.stream()
                .map(id -> id.equals("expensive") && ((WriteRequest) request).coalesced()
                        ? WriteResult.SEPARATE_REQUEST_REQUIRED
                        : new WriteResult(WriteResult.Outcome.CREATED, 1, 1, null))
                .toList();
        return CompletableFuture.completedFuture(
                request.getResponseType().cast(new WriteResponse(results, new LeaderTimestamp(1, 0, 0))));
    }

    @Override
    public void setRouteToHome(List<String> via) {}
}
