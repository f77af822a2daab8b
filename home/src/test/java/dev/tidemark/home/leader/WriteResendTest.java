package dev.tidemark.home.leader;

import static dev.tidemark.home.leader.Writes.createIndexWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.core.record.LogRecord;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.RefreshRequest;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResponse;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real {@link WriteSender} and leader, with a network that loses responses and delays abandoned requests. */
class WriteResendTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** Decides what happens to each transmission of a write. */
    private interface Network {
        CompletableFuture<WriteResponse> transmitRequest(WriteRequest request);
    }

    private final ApiException connectionLost = ApiException.unavailable("the connection was lost");
    private SimulatedHome home;
    private Duration minRouteTimeout = Duration.ZERO;

    private void startHome(long seed) {
        home = new SimulatedHome(seed, Map.of());
        home.createIndex(Writes.INDEX_NAME, "{'settings':{'allow_recreate':true}}");
    }

    private WriteSender createSender(Network network) {
        return new WriteSender(home.clientContext, new HomeClient() {
            @Override
            public <R> CompletableFuture<R> callLeader(
                    Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
                if (timeout.isPositive() && timeout.compareTo(minRouteTimeout) < 0) {
                    return CompletableFuture.failedFuture(connectionLost);
                }
                WriteRequest write = (WriteRequest) request;
                return (write.delivery() == null ? home.send(write) : network.transmitRequest(write))
                        .thenApply(request.getResponseType()::cast)
                        .exceptionallyCompose(failure ->
                                ((ApiException) Futures.unwrapFailure(failure)).getStatus() == NOT_LEADER_STATUS
                                        ? callLeader(lane, request, idempotent, timeout)
                                        : CompletableFuture.failedFuture(failure));
            }

            @Override
            public void setRouteToHome(List<String> via) {}
        });
    }

    /** Evaluating any of these operations again, after a later one, would change its result. */
    private static List<WriteOperation> createCycles(String id, int cycleCount) {
        WriteOperation create = new WriteOperation(
                WriteOperation.Type.CREATE, Writes.INDEX_NAME, id, SimulatedHome.encodeJson("{}"), null);
        WriteOperation delete =
                new WriteOperation(WriteOperation.Type.DELETE, Writes.INDEX_NAME, id, new byte[0], null);
        return Collections.nCopies(
                        cycleCount, List.of(create, create, delete, Writes.createUpdate(id, "{'doc':{'a':1}}")))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<Long> listSavedSeqNos(String id) {
        return home.listCommittedRecords().stream()
                .filter(record -> record instanceof DocumentRecord document
                        && document.id().equals(id))
                .map(LogRecord::seqNo)
                .toList();
    }

    @Property(tries = 60)
    void executesEachOperationOnceThroughLeaderChangesAndLostResponses(@ForAll long seed) {
        startHome(seed);
        RandomGenerator random = home.simulation.getRandom();
        WriteSender sender = createSender(request -> {
            if (random.nextInt(3) > 0) {
                return home.send(request);
            }
            home.simulation.schedule(
                    random.nextLong(random.nextBoolean() ? 1_000_000 : 200_000_000), () -> home.send(request));
            return CompletableFuture.failedFuture(connectionLost);
        });
        Map<String, CompletableFuture<List<WriteResult>>> responses = new LinkedHashMap<>();
        for (int i = 0; i < 25; i++) {
            responses.put(
                    "id" + i,
                    sender.sendRequest(new WriteRequest(createCycles("id" + i, 1 + random.nextInt(60))), TIMEOUT));
            home.simulation.runFor(Duration.ofMillis(random.nextInt(1, 40)));
            if (random.nextInt(3) == 0) {
                home.changeLeader();
            }
        }
        home.simulation.runFor(TIMEOUT.multipliedBy(2));

        responses.forEach((id, response) -> {
            List<WriteResult> results = home.awaitResponse(response);
            for (int i = 0; i < results.size(); i++) {
                assertThat(results.get(i).getHttpStatus())
                        .as("operation %d on %s", i, id)
                        .isEqualTo(List.of(201, 409, 200, 404).get(i % 4));
            }
            assertThat(listSavedSeqNos(id))
                    .isNotEmpty()
                    .isEqualTo(results.stream()
                            .map(WriteResult::seqNo)
                            .filter(seqNo -> seqNo > 0)
                            .toList());
        });
    }

    @Test
    void doesNotSaveADelayedTransmissionOfARefusedWrite() {
        startHome(1);
        List<WriteRequest> delayed = new ArrayList<>();
        WriteSender sender = createSender(request -> {
            delayed.add(request);
            return delayed.size() == 1 ? CompletableFuture.failedFuture(connectionLost) : home.send(request);
        });
        var results =
                sender.sendRequest(new WriteRequest(List.of(Writes.createUpdate("a", "{'doc':{'a':1}}"))), TIMEOUT);
        assertThat(home.awaitResponse(results))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(404);
        long createdSeqNo = home.write(createIndexWrite("a", "{}")).getFirst().seqNo();

        home.call(delayed.getFirst());

        assertThat(listSavedSeqNos("a")).containsExactly(createdSeqNo);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotSaveAWriteAfterItsTimeout(boolean changesLeader) {
        startHome(1);
        List<WriteRequest> delayed = new ArrayList<>();
        WriteSender sender = createSender(request -> {
            delayed.add(request);
            return CompletableFuture.failedFuture(connectionLost);
        });
        var results = sender.sendRequest(new WriteRequest(List.of(createIndexWrite("a", "{}"))), Duration.ofSeconds(1));
        home.simulation.runFor(Duration.ofSeconds(1));
        assertThat(((ApiException) results.exceptionNow()).getStatus()).isEqualTo(503);
        if (changesLeader) {
            home.changeLeader();
        }

        delayed.forEach(home::send);
        home.simulation.runFor(TIMEOUT);

        assertThat(delayed).hasSizeGreaterThan(1);
        assertThat(listSavedSeqNos("a")).isEmpty();
    }

    @Test
    void reportsAnUnknownOutcomeIfTheNextLeaderLacksTheReceipts() {
        startHome(1);
        WriteSender sender = createSender(request -> home.send(request).thenApply(response -> {
            if (request.delivery().unconfirmedAttempts().isEmpty()) {
                home.receipts.restartAfter(home.getApplied().seqNo());
                home.changeLeader();
                throw connectionLost;
            }
            return response;
        }));

        var results = sender.sendRequest(new WriteRequest(List.of(createIndexWrite("a", "{}"))), TIMEOUT);

        assertThat(home.awaitResponse(results))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(503);
        assertThat(listSavedSeqNos("a")).hasSize(1);
    }

    @Test
    void savesAWriteAfterIdleMinutesInWhichEveryRefreshTimedOut() {
        startHome(1);
        minRouteTimeout = Duration.ofSeconds(3);
        WriteSender sender = createSender(home::send);

        for (String id : List.of("before", "after")) {
            home.simulation.runFor(Duration.ofMinutes(10));
            assertThat(home.awaitResponse(sender.sendRequest(
                            new WriteRequest(List.of(createIndexWrite(id, "{}"))), Duration.ofSeconds(5))))
                    .extracting(WriteResult::getHttpStatus)
                    .containsExactly(201);
        }
    }

    @Test
    void doesNotReportARejectedRetransmissionAsNotSaved() {
        startHome(1);
        AtomicInteger transmissionCount = new AtomicInteger();
        WriteSender sender = createSender(request -> switch (transmissionCount.incrementAndGet()) {
            case 1 -> home.send(request).thenCompose(_ -> CompletableFuture.failedFuture(connectionLost));
            case 2 -> CompletableFuture.failedFuture(ApiException.rejected("the queue is full"));
            default -> home.send(request);
        });

        var results = sender.sendRequest(new WriteRequest(List.of(createIndexWrite("a", "{}"))), TIMEOUT);

        assertThat(home.awaitResponse(results))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(201);
        assertThat(listSavedSeqNos("a")).hasSize(1);
    }

    @Test
    void refreshCoversAWriteThatIsSequencedAndNotYetAppended() {
        home = new SimulatedHome(1, Map.of("write.batch_interval", "1s"));
        home.createIndex(Writes.INDEX_NAME, "{}");
        var write = home.send(new WriteRequest(List.of(createIndexWrite("a", "{}"))));
        home.simulation.runFor(Duration.ofMillis(50));
        assertThat(write).isNotDone();

        long refreshedSeqNo = home.call(new RefreshRequest()).seqNo();

        assertThat(refreshedSeqNo)
                .isGreaterThanOrEqualTo(
                        home.awaitResponse(write).results().getFirst().seqNo());
    }

    @Test
    void theNextLeaderSavesAWriteThatMetAFailedStore() {
        startHome(1);
        home.storeFailed = true;
        var results =
                createSender(home::send).sendRequest(new WriteRequest(List.of(createIndexWrite("a", "{}"))), TIMEOUT);
        home.simulation.runFor(Duration.ofSeconds(1));
        home.changeLeader();
        home.storeFailed = false;

        assertThat(home.awaitResponse(results))
                .extracting(WriteResult::getHttpStatus)
                .containsExactly(201);
        assertThat(listSavedSeqNos("a")).hasSize(1);
    }
}
