package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Futures;
import dev.tidemark.core.Json;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.ChangePositions;
import dev.tidemark.core.catalog.IndexMetadata;
import dev.tidemark.core.record.Batch;
import dev.tidemark.protocol.home.AbortRebuildRequest;
import dev.tidemark.protocol.home.AllowCutoverRequest;
import dev.tidemark.protocol.home.BeginRebuildRequest;
import dev.tidemark.protocol.home.CatalogChange;
import dev.tidemark.protocol.home.CatalogChangeRequest;
import dev.tidemark.protocol.home.CatalogChangeSender;
import dev.tidemark.protocol.home.CatalogResponse;
import dev.tidemark.protocol.home.CreateIndexRequest;
import dev.tidemark.protocol.home.DeleteIndexRequest;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.LeaderTimestamp;
import dev.tidemark.protocol.home.ReseedRequest;
import dev.tidemark.protocol.home.RestoreIndexRequest;
import dev.tidemark.protocol.home.UpdateAliasesRequest;
import dev.tidemark.protocol.home.UpdateAliasesRequest.Action;
import dev.tidemark.protocol.home.UpdateIndexSettingsRequest;
import dev.tidemark.protocol.home.UpdateSettingsRequest;
import dev.tidemark.protocol.home.WriteCondition;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.net.NoRouteToHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real {@link CatalogChangeSender} and leader, with a network that loses responses and delays abandoned requests. */
class CatalogChangeResendTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final DeleteIndexRequest DELETE_INDEX = new DeleteIndexRequest("items");
    private static final BeginRebuildRequest BEGIN_REBUILD =
            new BeginRebuildRequest("items", SimulatedHome.encodeJson("{'cutover':'manual'}"));

    /** Decides what happens to each transmission. */
    private interface Network {
        CompletableFuture<?> transmitRequest(Request<?> request);
    }

    private final ApiException connectionLost = ApiException.unavailable("the connection was lost");
    private final List<Request<?>> delayedRequests = new ArrayList<>();
    private SimulatedHome home = new SimulatedHome(1, Map.of());
    private Runnable authorization = () -> {};
    private Network timestampNetwork = request -> home.send(request);

    @Test
    void doesNotDeleteARecreatedIndexAfterTheClientGotAnError() {
        home.createIndex("items", "{}");
        var failed = sendChange(DELETE_INDEX, request -> {
            delayedRequests.add(request);
            return CompletableFuture.failedFuture(
                    new ApiException(503, "unavailable_exception", "no route", new NoRouteToHostException()));
        });
        assertStatus(failed, 503);
        executeChange(DELETE_INDEX);
        executeChange(new CreateIndexRequest("items", new byte[0]));

        deliverDelayedRequests();

        assertThat(getCatalog().findIndex("items")).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotExecuteAChangeAfterItsTimeout(boolean changesLeader) {
        home.createIndex("items", "{}");
        assertStatus(sendChange(DELETE_INDEX, this::delayRequest), 503);
        home.simulation.runFor(Duration.ofMillis(25));
        if (changesLeader) {
            home.changeLeader();
        }

        deliverDelayedRequests();

        assertThat(getCatalog().findIndex("items")).isPresent();
    }

    @Test
    void sendsNoChangeAfterItsKeyIsRevoked() {
        home.createIndex("items", "{}");
        var unconfirmed = sendChange(DELETE_INDEX, request -> {
            if (!delayedRequests.isEmpty()) {
                return home.send(request);
            }
            authorization = () -> {
                throw new ApiException(401, "security_exception", "unknown API key");
            };
            return delayRequest(request);
        });

        assertStatus(unconfirmed, 503);
        assertStatus(sendChange(DELETE_INDEX, home::send), 401);
        assertThat(getCatalog().findIndex("items")).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksTheKeyOfAChangeAgainAfterItsLease(boolean revoked) {
        home.createIndex("items", "{}");
        var response = sendChange(DELETE_INDEX, request -> {
            if (revoked) {
                authorization = () -> {
                    throw new ApiException(401, "security_exception", "unknown API key");
                };
            }
            return sendAfterDelay(request, Duration.ofSeconds(3));
        });
        home.simulation.runFor(TIMEOUT);

        assertThat(response.isCompletedExceptionally()).isEqualTo(revoked);
        assertThat(getCatalog().findIndex("items").isPresent()).isEqualTo(revoked);
    }

    @Test
    void aLaterChangeWithoutEffectFencesACancelledOne() {
        executeChange(createSettingChange("key", 1));
        var cancelled = sendChange(createSettingChange("key", 2), this::delayRequest);
        home.simulation.runFor(Duration.ofMillis(100));
        cancelled.cancel(false);
        executeChange(createSettingChange("key", 1));
        home.simulation.runFor(Duration.ofMillis(100));

        deliverDelayedRequests();

        assertThat(getCatalog().settings().values()).containsEntry("key", "1");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void refusesAPendingChangeOfANewerTarget(boolean targetsRebuild, boolean delaysTimestamp) {
        home.createIndex("items", "{}");
        home.call(BEGIN_REBUILD);
        Network slowNetwork = request -> sendAfterDelay(request, Duration.ofSeconds(2));
        timestampNetwork = delaysTimestamp ? slowNetwork : timestampNetwork;
        var pending = sendChange(targetsRebuild ? new AllowCutoverRequest("items", null) : DELETE_INDEX, slowNetwork);
        home.simulation.runFor(Duration.ofSeconds(1));
        home.call(targetsRebuild ? new AbortRebuildRequest("items") : DELETE_INDEX);
        Catalog expected = home.call(targetsRebuild ? BEGIN_REBUILD : new CreateIndexRequest("items", new byte[0]))
                .catalog();

        assertStatus(pending, 409);

        assertThat(getCatalog()).isEqualTo(expected);
    }

    @Test
    void refusesOnlyTheDeleteThatPrecedesALeadersKnowledgeOfTheIndex() {
        var pending = sendChange(DELETE_INDEX, request -> sendAfterDelay(request, Duration.ofSeconds(2)));
        home.simulation.runFor(Duration.ofSeconds(1));
        home.createIndex("items", "{}");
        home.discardTimeline();
        home.changeLeader();

        assertStatus(pending, 409);
        assertThat(getCatalog().findIndex("items")).isPresent();

        executeChange(DELETE_INDEX);
        assertThat(getCatalog().findIndex("items")).isEmpty();
    }

    @Test
    void treatsARestoreAsACreationAndAsAWrite() {
        String uuid =
                home.createIndex("items", "{}").catalog().getIndex("items").getUuid();
        long writeSeqNo = deleteDocument("items");
        var pending = sendChange(DELETE_INDEX, request -> sendAfterDelay(request, Duration.ofSeconds(2)));
        home.simulation.runFor(Duration.ofSeconds(1));
        home.call(DELETE_INDEX);
        home.call(new RestoreIndexRequest(uuid, null));

        assertStatus(pending, 409);
        assertStatus(sendChange(DELETE_INDEX, home::send, writeSeqNo - 1), 409);
    }

    @Test
    void returnsTheOriginalCatalogFromTheNextLeader() {
        home.createIndex("items", "{}");
        CompletableFuture<Object> lostResponse = new CompletableFuture<>();
        var pending = sendChange(
                BEGIN_REBUILD,
                request -> lostResponse.isDone()
                        ? home.send(request)
                        : home.send(request).thenCompose(_ -> lostResponse));
        home.simulation.runFor(Duration.ofSeconds(1));
        Catalog begun = getCatalog();
        Catalog aborted = home.call(new AbortRebuildRequest("items")).catalog();
        home.changeLeader();
        lostResponse.completeExceptionally(connectionLost);

        assertThat(home.awaitResponse(pending).catalog()).isEqualTo(begun);
        assertThat(getCatalog().indexes()).isEqualTo(aborted.indexes());
    }

    @Test
    void reportsAnUnknownOutcomeIfTheNextLeaderLacksTheReceipt() {
        home.createIndex("items", "{}");
        AtomicInteger transmissionCount = new AtomicInteger();
        var pending = sendChange(
                DELETE_INDEX,
                request -> home.send(request).thenApply(response -> {
                    if (transmissionCount.incrementAndGet() == 1) {
                        home.receipts.restartAfter(home.getApplied().seqNo());
                        home.changeLeader();
                        throw connectionLost;
                    }
                    return response;
                }));

        assertStatus(pending, 503);
    }

    @Test
    void frequentNearChangesDoNotStarveADistantOne() {
        var distant = sendChange(
                createSettingChange("distant", 1), request -> sendAfterDelay(request, Duration.ofMillis(250)));
        for (int value = 0; value < 200 && !distant.isDone(); value++) {
            executeChange(createSettingChange("near", value));
        }

        assertThat(distant).isCompleted();
    }

    @Property(tries = 40)
    void executesEachClientsChangesOnceAndInOrder(@ForAll long seed) {
        home = new SimulatedHome(seed, Map.of());
        RandomGenerator random = home.simulation.getRandom();
        Network network = request -> {
            if (random.nextInt(3) > 0) {
                return home.send(request);
            }
            home.simulation.schedule(
                    random.nextLong(random.nextBoolean() ? 1_000_000 : 500_000_000), () -> home.send(request));
            return CompletableFuture.failedFuture(connectionLost);
        };
        List<String> keys = List.of("a", "b", "c");
        List<String> expectedValues = new ArrayList<>();
        for (int value = 0; value < 10; value++) {
            List<CompletableFuture<CatalogResponse>> responses = new ArrayList<>();
            for (String key : keys) {
                responses.add(sendChange(createSettingChange(key, value), network));
            }
            home.simulation.runFor(Duration.ofMillis(random.nextInt(1, 10)));
            if (random.nextInt(4) == 0) {
                home.changeLeader();
            }
            responses.forEach(home::awaitResponse);
            expectedValues.add(Integer.toString(value));
        }
        home.simulation.runFor(Duration.ofSeconds(2));

        for (String key : keys) {
            List<String> values = new ArrayList<>();
            for (Batch batch : home.committedBatches) {
                batch.findCatalog()
                        .map(catalog -> catalog.settings().values().get(key))
                        .filter(value -> values.isEmpty() || !values.getLast().equals(value))
                        .ifPresent(values::add);
            }
            assertThat(values).isEqualTo(expectedValues);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void hidesNoWriteAboveIfMaxSeqNo(boolean movesAlias, boolean changesLeader) {
        home.createIndex("items", "{'aliases':{'shop':{}}}");
        home.createIndex("next", "{}");
        CatalogChange change = movesAlias
                ? new UpdateAliasesRequest(
                        List.of(new Action(false, "items", "shop"), new Action(true, "next", "shop")))
                : DELETE_INDEX;
        long seqNo = deleteDocument("shop");
        if (changesLeader) {
            home.changeLeader();
        }

        assertStatus(sendChange(change, home::send, seqNo - 1), 409);
        assertThat(getCatalog().getIndex("shop").name()).isEqualTo("items");

        long checkedSeqNo = home.getApplied().seqNo();
        deleteDocument("next");
        WriteCondition restoring = new WriteCondition(WriteCondition.VersionType.INTERNAL, null, null, null, 0L, true);
        assertThat(home.write(new WriteOperation(
                                WriteOperation.Type.DELETE, "items", "exported", new byte[0], restoring))
                        .getFirst()
                        .seqNo())
                .isGreaterThan(checkedSeqNo);
        home.awaitResponse(sendChange(change, home::send, checkedSeqNo));
        assertThat(getCatalog().findIndex("shop").map(IndexMetadata::name).orElse(""))
                .isEqualTo(movesAlias ? "next" : "");
    }

    @ParameterizedTest
    @CsvSource({"-1, 200", "0, 409", "1, 409", "2, 409"})
    void distinguishesExportRowsFromNewWritesAcrossLeaders(int newWriteIndex, int expectedStatus) {
        home.createIndex("items", "{}");
        long sharedSeqNo = home.getApplied().seqNo();
        var restoring = new WriteCondition(WriteCondition.VersionType.INTERNAL, null, null, null, sharedSeqNo, true);
        for (int writeIndex = 0; writeIndex < 3; writeIndex++) {
            WriteCondition condition = writeIndex == newWriteIndex ? null : restoring;
            assertThat(home.write(new WriteOperation(
                                    WriteOperation.Type.DELETE, "items", "id" + writeIndex, new byte[0], condition))
                            .getFirst()
                            .seqNo())
                    .isGreaterThan(sharedSeqNo);
            home.changeLeader();
        }

        CompletableFuture<CatalogResponse> response = sendChange(DELETE_INDEX, home::send, sharedSeqNo);

        if (expectedStatus == 200) {
            assertThat(home.awaitResponse(response).catalog().indexes()).isEmpty();
        } else {
            assertStatus(response, expectedStatus);
        }
    }

    @Test
    void recordsThePositionOfAChangeBackToAnEarlierValue() {
        home.createIndex("items", "{'aliases':{'kept':{}}}");
        long sharedSeqNo = home.getApplied().seqNo();
        for (boolean enabled : List.of(true, false)) {
            executeChange(new UpdateAliasesRequest(List.of(new Action(enabled, "items", "shop"))));
            executeChange(new UpdateIndexSettingsRequest("items", "{\"allow_recreate\":\"" + enabled + "\"}"));
        }
        home.changeLeader();

        ChangePositions changes = getCatalog().getIndex("items").changes();
        assertThat(changes.getAliasSeqNo("shop")).isGreaterThan(sharedSeqNo);
        assertThat(changes.getSettingSeqNo("allow_recreate")).isGreaterThan(changes.getAliasSeqNo("shop"));
        assertThat(changes.getAliasSeqNo("kept")).isLessThan(sharedSeqNo);
        assertThat(changes.getSettingSeqNo("number_of_replicas")).isZero();

        ChangePositions evicted = changes.recordAliases(
                IntStream.range(0, 128).mapToObj(Integer::toString).toList(), Long.MAX_VALUE);
        assertThat(evicted.seqNosByAlias()).doesNotContainKey("shop");
        assertThat(evicted.getAliasSeqNo("shop")).isEqualTo(changes.getAliasSeqNo("shop"));
    }

    private long deleteDocument(String indexName) {
        return home.write(new WriteOperation(WriteOperation.Type.DELETE, indexName, "sold", new byte[0], null))
                .getFirst()
                .seqNo();
    }

    @Test
    void serializesTheTypeOfTheChange() {
        for (CatalogChange change : List.of(
                DELETE_INDEX,
                new ReseedRequest(),
                new AllowCutoverRequest("items", "eu"),
                createSettingChange("key", 1))) {
            var request = new CatalogChangeRequest(
                    change, new UUID(1, 2), new LeaderTimestamp(3, 4, 5), 6, 7, 8, null, 9L, 10L);

            assertThat(Json.BINARY_MAPPER.readValue(
                            Json.BINARY_MAPPER.writeValueAsBytes(request), CatalogChangeRequest.class))
                    .isEqualTo(request);
        }
    }

    private static UpdateSettingsRequest createSettingChange(String key, int value) {
        return new UpdateSettingsRequest(Map.of(key, Integer.toString(value)), List.of());
    }

    private void executeChange(CatalogChange change) {
        home.awaitResponse(sendChange(change, home::send));
    }

    private CompletableFuture<CatalogResponse> sendChange(CatalogChange change, Network network) {
        return sendChange(change, network, null);
    }

    private CompletableFuture<CatalogResponse> sendChange(
            CatalogChange change, Network network, @Nullable Long ifMaxSeqNo) {
        HomeClient client = new HomeClient() {
            @Override
            public <R> CompletableFuture<R> callLeader(
                    Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
                return (request instanceof WriteRequest ? timestampNetwork : network)
                        .transmitRequest(request)
                        .thenApply(request.getResponseType()::cast)
                        .exceptionallyCompose(failure ->
                                ((ApiException) Futures.unwrapFailure(failure)).getStatus() == NOT_LEADER_STATUS
                                        ? callLeader(lane, request, idempotent, timeout)
                                        : CompletableFuture.failedFuture(failure));
            }

            @Override
            public void setRouteToHome(List<String> via) {}
        };
        CatalogChangeSender sender = new CatalogChangeSender(home.clientContext, client);
        return sender.sendChange(change, TIMEOUT, sender.recordArrival(), ifMaxSeqNo, () -> authorization.run());
    }

    private CompletableFuture<?> delayRequest(Request<?> request) {
        delayedRequests.add(request);
        return CompletableFuture.failedFuture(connectionLost);
    }

    private CompletableFuture<?> sendAfterDelay(Request<?> request, Duration delay) {
        CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
        home.simulation.schedule(delay.toNanos(), () -> elapsed.complete(true));
        return elapsed.thenCompose(_ -> home.send(request));
    }

    private void deliverDelayedRequests() {
        assertThat(delayedRequests).isNotEmpty();
        delayedRequests.forEach(home::send);
        home.simulation.runFor(Duration.ofSeconds(5));
    }

    private void assertStatus(CompletableFuture<CatalogResponse> response, int expectedStatus) {
        assertThatThrownBy(() -> home.awaitResponse(response))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getStatus()).isEqualTo(expectedStatus));
    }

    private Catalog getCatalog() {
        return home.getApplied().catalog();
    }
}
