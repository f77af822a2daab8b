package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteAuthorization;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write reaches the leader through a real {@link WriteSender}, and is overtaken by one of another gateway. */
class WriteLeaseTest implements HomeClient, WriteAuthorization {
    private static final WriteOperation OPEN = Writes.createIndexWrite("a", "{'state':'open'}");
    private static final WriteOperation SOLD = Writes.createIndexWrite("a", "{'state':'sold'}");
    private static final WriteOperation INCREMENT = Writes.createUpdate("a", "{'script':'ctx._source.views++'}");
    private static final WriteOperation DELETE =
            new WriteOperation(WriteOperation.Type.DELETE, Writes.INDEX_NAME, "a", new byte[0], null);

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private final WriteSender sender = new WriteSender(home.clientContext, this);
    private Duration oneWayDelay = Duration.ZERO;
    private Duration writeDelay = Duration.ZERO;
    private boolean gatewayFailed;
    private boolean disconnected;
    private boolean closeUnread;
    private boolean revoked;
    private boolean leaderIgnoresPolls;
    private int callCount;

    @BeforeEach
    void createIndex() {
        home.createIndex(Writes.INDEX_NAME, "{'settings':{'allow_recreate':'always'}}");
        home.write(Writes.createIndexWrite("a", "{'views':0}"));
        home.simulation.runFor(Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500, 5000})
    void recreatesNoDocumentThatWasDeletedAfterItsGatewayFailed(int delayMillis) {
        writeDelay = Duration.ofMillis(delayMillis);
        var _ = sendWrites(false, OPEN);
        gatewayFailed = true;

        home.write(DELETE);
        home.simulation.runFor(Duration.ofSeconds(20));

        assertThat(listDocumentRecords().getLast()).isInstanceOf(DocumentRecord.Delete.class);
    }

    @Test
    void recreatesNoDocumentThatWasDeletedAfterItsClientDisconnected() {
        writeDelay = Duration.ofMillis(50);
        var response = sendWrites(false, OPEN);
        disconnected = true;

        home.write(DELETE);

        assertThat(home.awaitResponse(response).getFirst().getHttpStatus()).isEqualTo(429);
    }

    @Test
    void pollsItsConnectionBeforeAnsweringADemand() {
        // The write arrives, and is demanded, between two periodic renewals.
        writeDelay = Duration.ofMillis(15);
        var response = sendWrites(false, OPEN);
        closeUnread = true;

        home.write(SOLD);

        assertThat(home.awaitResponse(response).getFirst().getHttpStatus()).isEqualTo(429);
        assertThat(home.getLastSource()).isEqualTo("{'state':'sold'}");
    }

    @ParameterizedTest
    @CsvSource({"false, 40, 50", "true, 150, 70"})
    void savesAnOvertakenWriteWithFewCalls(boolean oldLeader, int maxMillis, int maxCallsPerSecond) {
        leaderIgnoresPolls = oldLeader;
        writeDelay = Duration.ofMillis(15);
        var response = sendWrites(false, OPEN);
        var _ = home.send(new WriteRequest(List.of(SOLD)));

        assertThat(home.simulation.runUntil(response::isDone, Duration.ofMillis(maxMillis)))
                .isTrue();
        assertThat(home.getLastSource()).isEqualTo("{'state':'open'}");

        writeDelay = Duration.ofSeconds(5);
        var _ = sendWrites(false, INCREMENT);
        callCount = 0;
        home.simulation.runFor(Duration.ofSeconds(4));
        assertThat(callCount).isLessThan(4 * maxCallsPerSecond);
    }

    @Test
    void sendsNoPollWhileIdle() {
        home.awaitResponse(sendWrites(false, OPEN));
        callCount = 0;

        home.simulation.runFor(Duration.ofSeconds(20));

        assertThat(callCount).as("the requests for a timestamp").isLessThanOrEqualTo(20);
    }

    @Test
    void recreatesNoDeletedDocumentAfterItsOwnDelete() {
        writeDelay = Duration.ofMillis(50);
        var _ = sendWrites(false, DELETE, OPEN);
        gatewayFailed = true;

        home.write(DELETE);
        home.simulation.runFor(Duration.ofSeconds(20));

        assertThat(listDocumentRecords().getLast()).isInstanceOf(DocumentRecord.Delete.class);
    }

    @Test
    void needsNoRenewalToDeleteADeletedDocument() {
        writeDelay = Duration.ofMillis(50);
        var response = sendWrites(false, DELETE);
        gatewayFailed = true;

        home.write(DELETE);

        assertThat(home.awaitResponse(response).getFirst().getHttpStatus()).isEqualTo(404);
    }

    @Test
    void replacesNoWriteThatFollowedTheFailureOfItsGateway() {
        assertThat(overtakeAbandonedWrite(Duration.ofMillis(150))).isEqualTo("{'state':'sold'}");
    }

    @Test
    void replacesNoWriteWithinItsLease() {
        assertThat(overtakeAbandonedWrite(Duration.ofMillis(50))).isEqualTo("{'state':'sold'}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'doc':{'state':'open'}}", "{'script':'ctx._source.views++; ctx._source.state = 1'}"})
    void replacesNoWriteAfterItsOwnIncrement(String body) {
        writeDelay = Duration.ofMillis(50);
        var _ = sendWrites(false, INCREMENT, Writes.createUpdate("a", body));
        gatewayFailed = true;

        home.write(Writes.createUpdate("a", "{'doc':{'state':'sold'}}"));
        home.simulation.runFor(Duration.ofSeconds(20));

        assertThat(home.getLastSource()).isEqualTo("{'views':1,'state':'sold'}");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 125})
    void needsNoRenewalAfterAWriteThatPrecededItsArrivalAtTheGateway(int oneWayMillis) {
        oneWayDelay = Duration.ofMillis(oneWayMillis);
        home.simulation.runFor(Duration.ofSeconds(3));
        assertThat(home.awaitResponse(sendWrites(false, INCREMENT))).allMatch(WriteResult::hasRecord);
        home.write(OPEN);
        home.simulation.runFor(oneWayDelay.plusMillis(5));

        var response = sendWrites(false, SOLD);
        gatewayFailed = true;

        assertThat(home.awaitResponse(response)).allMatch(WriteResult::hasRecord);
    }

    @Test
    void savesADistantUpdateWhileItsDocumentIsIncremented() {
        oneWayDelay = Duration.ofMillis(125);
        home.simulation.runFor(Duration.ofSeconds(3));
        long startNanos = home.clientContext.loop().getNanoTime();
        var responseTime = sendWrites(false, Writes.createUpdate("a", "{'doc':{'state':'sold'}}"))
                .thenApply(_ -> Duration.ofNanos(home.clientContext.loop().getNanoTime() - startNanos));

        // The update takes a round trip and two renewals, and the counter waits for the second of those.
        List<Duration> latencies = incrementDocument(20, Duration.ofMillis(350));

        assertThat(responseTime).isCompletedWithValueMatching(duration -> duration.toMillis() <= 900);
        assertThat(latencies).filteredOn(latency -> latency.toMillis() > 50).hasSizeLessThanOrEqualTo(7);
        assertThat(home.getLastSource()).isEqualTo("{'views':20,'state':'sold'}");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 6, 8})
    void endsAReservationWithTheLeaseOfAFailedGateway(int roundCount) {
        oneWayDelay = Duration.ofMillis(125);
        home.simulation.runFor(Duration.ofSeconds(3));
        var _ = sendWrites(false, OPEN);
        home.simulation.schedule(Duration.ofMillis(50L * roundCount).toNanos(), () -> gatewayFailed = true);

        incrementDocument(60, Duration.ofMillis(250));

        assertThat(home.getLastSource()).isEqualTo("{'views':60}");
    }

    @Test
    void limitsTheReservationsOfAGatewayOnASlowRoute() {
        oneWayDelay = Duration.ofMillis(1500);
        var _ = sendWrites(false, Writes.createUpdate("a", "{'doc':{'state':'sold'}}"));

        incrementDocument(400, Duration.ofMillis(2100));

        assertThat(home.getLastSource()).contains("'views':400");
    }

    /** Sends an increment at home every 50 ms, and asserts that each takes at most {@code maxLatency}. Returns their latencies. */
    private List<Duration> incrementDocument(int roundCount, Duration maxLatency) {
        List<CompletableFuture<Duration>> latencies = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            long startNanos = home.clientContext.loop().getNanoTime();
            latencies.add(home.send(new WriteRequest(List.of(INCREMENT)))
                    .thenApply(_ -> Duration.ofNanos(home.clientContext.loop().getNanoTime() - startNanos)));
            home.simulation.runFor(Duration.ofMillis(50));
        }
        List<Duration> durations = latencies.stream().map(home::awaitResponse).toList();
        assertThat(durations).allSatisfy(latency -> assertThat(latency).isLessThanOrEqualTo(maxLatency));
        return durations;
    }

    @Test
    void replacesNoWriteAfterWaitingForAnotherWrite() {
        oneWayDelay = Duration.ofMillis(125);
        home.simulation.runFor(Duration.ofSeconds(3));
        var _ = sendWrites(false, OPEN);
        home.write(INCREMENT);
        home.simulation.runFor(Duration.ofMillis(320));
        gatewayFailed = true;
        assertThat(listDocumentRecords()).hasSize(2);

        home.write(SOLD);
        home.simulation.runFor(Duration.ofSeconds(20));

        assertThat(home.getLastSource()).isEqualTo("{'state':'sold'}");
    }

    @Test
    void recreatesNoDocumentAfterWaitingForAnotherDelete() {
        oneWayDelay = Duration.ofMillis(125);
        home.simulation.runFor(Duration.ofSeconds(3));
        var _ = sendWrites(false, Writes.createIndexWrite("b", "{}"), OPEN);
        home.write(new WriteOperation(WriteOperation.Type.DELETE, Writes.INDEX_NAME, "b", new byte[0], null));
        home.simulation.runFor(Duration.ofMillis(320));
        gatewayFailed = true;
        assertThat(listDocumentRecords()).hasSize(2);

        home.write(DELETE);
        home.simulation.runFor(Duration.ofSeconds(20));

        DocumentRecord lastRecord = listDocumentRecords().stream()
                .filter(record -> record.id().equals("a"))
                .toList()
                .getLast();
        assertThat(lastRecord).isInstanceOf(DocumentRecord.Delete.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20_000})
    void replacesNoLaterUpdateThatChangedNothing(int otherNoOpCount) {
        WriteOperation sale = Writes.createUpdate("a", "{'doc':{'state':'sold'}}");
        WriteOperation[] otherUpdates = IntStream.range(0, otherNoOpCount)
                .mapToObj(number -> Writes.createUpdate("id" + number, "{'doc':{},'doc_as_upsert':true}"))
                .toArray(WriteOperation[]::new);
        home.write(SOLD);
        home.write(otherUpdates);
        home.simulation.runFor(Duration.ofSeconds(2));
        writeDelay = Duration.ofMillis(900);
        var response = sendWrites(false, OPEN);
        gatewayFailed = true;

        assertThat(home.write(sale).getFirst().outcome()).isEqualTo(WriteResult.Outcome.NOOP);
        assertThat(home.write(otherUpdates)).allMatch(result -> result.outcome() == WriteResult.Outcome.NOOP);

        assertThat(home.awaitResponse(response).getFirst().getHttpStatus()).isEqualTo(429);
    }

    @Test
    void needsNoRenewalAfterItsOwnOrAnEarlierUpdateThatChangedNothing() {
        WriteOperation noOp = Writes.createUpdate("a", "{'doc':{'views':0}}");
        home.write(noOp);
        home.simulation.runFor(Duration.ofMillis(20));
        writeDelay = Duration.ofMillis(20);
        var _ = sendWrites(false, noOp);
        writeDelay = Duration.ofMillis(50);
        var response = sendWrites(false, noOp, SOLD);
        gatewayFailed = true;

        assertThat(home.awaitResponse(response)).map(WriteResult::hasRecord).containsExactly(false, true);
    }

    private String overtakeAbandonedWrite(Duration delay) {
        writeDelay = delay;
        var _ = sendWrites(false, OPEN);
        gatewayFailed = true;
        home.write(SOLD);
        home.simulation.runFor(Duration.ofSeconds(20));
        return home.getLastSource();
    }

    @Test
    void savesNoWriteWhoseKeyWasRevokedWhileTheLeaderWasPaused() {
        home.network.getProcess("us-1").pause();
        var response = sendWrites(false, OPEN);
        home.simulation.runFor(Duration.ofMillis(200));
        // The cancellation is lost, and the renewals before it wait at the leader.
        gatewayFailed = true;
        revoked = true;
        home.simulation.runFor(Duration.ofSeconds(2));
        home.network.getProcess("us-1").resume();

        assertThat(home.awaitResponse(response).getFirst().getHttpStatus()).isEqualTo(429);
        assertThat(listDocumentRecords()).hasSize(1);
    }

    @Test
    void renewsNoLeaseBeforeAResumedGatewayHasPolledItsConnections() {
        writeDelay = Duration.ofSeconds(2);
        var response = sendWrites(false, OPEN);
        home.network.getProcess("us-2").pause();
        var _ = home.send(new WriteRequest(List.of(SOLD)));
        home.simulation.runFor(Duration.ofSeconds(3));
        home.network.getProcess("us-2").resume();
        home.simulation.runFor(Duration.ofMillis(200));
        disconnected = true;

        assertThat(home.awaitResponse(response).getFirst().getHttpStatus()).isEqualTo(429);
        assertThat(home.getLastSource()).isEqualTo("{'state':'sold'}");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 125, 1500})
    void savesTheDelayedWriteOfAWaitingClientOnAnyRoute(int oneWayMillis) {
        oneWayDelay = Duration.ofMillis(oneWayMillis);
        writeDelay = Duration.ofSeconds(2);
        var response = sendWrites(false, OPEN);

        home.write(DELETE);

        assertThat(home.awaitResponse(response).getFirst().getHttpStatus()).isEqualTo(201);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsOnceForTheDeletesThatOvertakeABulk(boolean deletesFirst) {
        oneWayDelay = Duration.ofMillis(125);
        home.simulation.runFor(Duration.ofSeconds(3));
        List<String> ids =
                IntStream.range(0, 20).mapToObj(number -> "id" + number).toList();
        List<WriteOperation> deletes = ids.stream()
                .map(id -> new WriteOperation(WriteOperation.Type.DELETE, Writes.INDEX_NAME, id, new byte[0], null))
                .toList();
        var response = sendWrites(
                false,
                deletes.stream()
                        .flatMap(delete -> {
                            WriteOperation write = Writes.createIndexWrite(delete.id(), "{}");
                            return deletesFirst ? Stream.of(delete, write) : Stream.of(write);
                        })
                        .toArray(WriteOperation[]::new));

        for (int round = 0; round < 10; round++) {
            var _ = home.send(new WriteRequest(deletes));
            home.simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(response).isDone();
        assertThat(response.resultNow()).allMatch(WriteResult::hasRecord);
    }

    @Test
    void needsNoRenewalForACounterOrAfterItsOwnDelete() {
        oneWayDelay = Duration.ofMillis(125);
        home.simulation.runFor(Duration.ofSeconds(3));
        var counterResponse = sendWrites(false, INCREMENT, INCREMENT);
        WriteOperation put = Writes.createIndexWrite("b", "{}");
        WriteOperation delete =
                new WriteOperation(WriteOperation.Type.DELETE, Writes.INDEX_NAME, "b", new byte[0], null);
        var editResponse = sendWrites(false, put, put, delete, put);
        gatewayFailed = true;

        home.write(INCREMENT);

        assertThat(home.awaitResponse(counterResponse))
                .map(WriteResult::getHttpStatus)
                .containsExactly(200, 200);
        assertThat(home.awaitResponse(editResponse))
                .map(WriteResult::getHttpStatus)
                .containsExactly(201, 200, 200, 201);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesAContendedDocumentOnlyAfterARenewal(boolean failsGateway) {
        oneWayDelay = Duration.ofMillis(125);
        home.simulation.runFor(Duration.ofSeconds(3));
        var response = sendWrites(false, INCREMENT, DELETE, OPEN);
        gatewayFailed = failsGateway;

        home.write(INCREMENT);

        assertThat(home.awaitResponse(response))
                .map(WriteResult::getHttpStatus)
                .isEqualTo(failsGateway ? List.of(200, 429, 429) : List.of(200, 200, 201));
        assertThat(home.getLastSource()).isEqualTo(failsGateway ? "{'views':2}" : "{'state':'open'}");
    }

    @Test
    void needsNoRenewalAfterAnEarlierRequestOfItsGateway() {
        writeDelay = Duration.ofMillis(20);
        var _ = sendWrites(false, OPEN);
        writeDelay = Duration.ofMillis(50);
        var response = sendWrites(false, SOLD);
        gatewayFailed = true;

        assertThat(home.awaitResponse(response)).allMatch(WriteResult::hasRecord);
    }

    @Test
    void replacesNoWriteThatAnEarlierIncrementOfItsGatewayHides() {
        writeDelay = Duration.ofMillis(40);
        var _ = sendWrites(false, INCREMENT);
        writeDelay = Duration.ofMillis(50);
        var _ = sendWrites(false, Writes.createUpdate("a", "{'doc':{'state':'open'}}"));
        gatewayFailed = true;

        home.write(Writes.createUpdate("a", "{'doc':{'state':'sold'}}"));
        home.simulation.runFor(Duration.ofSeconds(20));

        assertThat(home.getLastSource()).isEqualTo("{'views':1,'state':'sold'}");
    }

    @Test
    void replacesNoWriteOfALaterRequestOfItsGateway() {
        writeDelay = Duration.ofMillis(50);
        var _ = sendWrites(false, OPEN);
        writeDelay = Duration.ofMillis(20);
        var _ = sendWrites(false, SOLD);
        gatewayFailed = true;

        home.simulation.runFor(Duration.ofSeconds(20));

        assertThat(home.getLastSource()).isEqualTo("{'state':'sold'}");
    }

    /** The gateway is still parsing the abandoned request while it saves the later one, whose source may be the stored one. */
    @ParameterizedTest
    @ValueSource(strings = {"{'doc':{'views':1}}", "{'doc':{'views':0}}"})
    void replacesNoWriteThatItsGatewaySavedAfterTheDisconnect(String laterBody) {
        assertThat(home.awaitResponse(sendWrites(false, Writes.createUpdate("a", laterBody))))
                .allMatch(result -> result.error() == null);
        home.simulation.runFor(Duration.ofMillis(100));
        disconnected = true;

        assertThat(home.awaitResponse(sendWrites(false, OPEN)).getFirst().getHttpStatus())
                .isEqualTo(429);
        assertThat(home.getLastSource()).contains("views");
    }

    @Test
    void savesTheWriteOfAClientThatDisconnectsAtOnceIfItsDocumentIsUnchanged() {
        disconnected = true;

        assertThat(home.awaitResponse(sendWrites(false, OPEN))).allMatch(WriteResult::hasRecord);
    }

    @Test
    void returnsOnlyTheOvertakenWriteOfASharedRequest() {
        writeDelay = Duration.ofMillis(50);
        var response = sendWrites(true, OPEN, Writes.createIndexWrite("b", "{}"));
        disconnected = true;

        home.write(DELETE);

        assertThat(home.awaitResponse(response).getFirst().error())
                .isEqualTo(WriteResult.SEPARATE_REQUEST_REQUIRED.error());
        assertThat(response.resultNow().getLast().getHttpStatus()).isEqualTo(201);
    }

    private CompletableFuture<List<WriteResult>> sendWrites(boolean coalesced, WriteOperation... operations) {
        return sender.sendRequest(
                new WriteRequest(List.of(operations), false, coalesced, null),
                Duration.ofSeconds(30),
                home.clientContext.loop().getNanoTime(),
                List.of(),
                this);
    }

    private List<DocumentRecord> listDocumentRecords() {
        return home.listCommittedRecords().stream()
                .filter(DocumentRecord.class::isInstance)
                .map(DocumentRecord.class::cast)
                .toList();
    }

    @Override
    public void authorizeRequest() {
        if (revoked) {
            throw new ApiException(401, "security_exception", "unknown API key");
        }
    }

    @Override
    public boolean isAwaited() {
        return !disconnected;
    }

    @Override
    public CompletableFuture<Void> pollConnections() {
        return startDelay(Duration.ofMillis(1)).thenRun(() -> disconnected |= closeUnread);
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
        if (gatewayFailed) {
            return new CompletableFuture<>();
        }
        callCount++;
        WriteRequest write = (WriteRequest) request;
        if (leaderIgnoresPolls && write.renewal() != null && write.renewal().awaitsDemand()) {
            return home.send(new WriteRequest(List.of())).thenApply(request.getResponseType()::cast);
        }
        Duration delay = write.operations().isEmpty() ? oneWayDelay : oneWayDelay.plus(writeDelay);
        return startDelay(delay)
                .thenCompose(_ -> home.send(request))
                .thenCompose(response -> startDelay(oneWayDelay).thenApply(_ -> response));
    }

    private CompletableFuture<Boolean> startDelay(Duration delay) {
        CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
        home.simulation.schedule(delay.toNanos(), () -> elapsed.complete(true));
        return elapsed;
    }

    @Override
    public void setRouteToHome(List<String> via) {}
}
