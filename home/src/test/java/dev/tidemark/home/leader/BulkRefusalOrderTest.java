package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.record.DocumentRecord;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client repeats the items that get 429, so none of them may precede an item that has executed. */
class BulkRefusalOrderTest {
    private static final String TRIGRAM_DEFINITION = """
            {'settings': {'analysis': {'filter.g': {'type': 'ngram', 'min_gram': 3, 'max_gram': 3},
                                       'analyzer.default': {'tokenizer': 'keyword', 'filter': 'g'}}},
             'mappings': {'properties': {'t': {'type': 'text'}}}}""";

    @Test
    void refusesTheWaitingItemsOfACancelledRequest() {
        SimulatedHome home = new SimulatedHome(1, Map.of());
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        home.deferredCheckDelay = Duration.ofSeconds(2);
        WriteSender sender = createSender(home);
        WriteRequest request = new WriteRequest(List.of(
                Writes.createIndexWrite("early", "{}"),
                Writes.createIndexWrite("slow", "{'t': '" + "a".repeat(5_000) + "'}"),
                Writes.createIndexWrite("late", "{}")));
        AtomicBoolean disconnected = new AtomicBoolean();
        var abandoned = sender.sendRequest(
                request, Duration.ofSeconds(30), home.clientContext.loop().getNanoTime(), List.of(), () -> {
                    if (disconnected.get()) {
                        throw ApiException.rejected("the connection is closed");
                    }
                });
        var other = sender.sendRequest(request, Duration.ofSeconds(30));
        home.simulation.runFor(Duration.ofSeconds(1));

        disconnected.set(true);

        assertThat(home.awaitResponse(abandoned)).map(WriteResult::hasRecord).containsExactly(true, false, false);
        assertThat(home.awaitResponse(other)).allMatch(WriteResult::hasRecord);
    }

    @Test
    void savesNoWaitingItemOfARevokedKeyAtAnUnreachableLeader() {
        SimulatedHome home = new SimulatedHome(1, Map.of("write.queue_timeout", "20s"));
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        home.deferredCheckDelay = Duration.ofSeconds(10);
        WriteSender sender = createSender(home);
        WriteRequest request = new WriteRequest(List.of(
                Writes.createIndexWrite("early", "{}"),
                Writes.createIndexWrite("slow", "{'t': '" + "a".repeat(5_000) + "'}")));
        AtomicBoolean revoked = new AtomicBoolean();
        var _ = sender.sendRequest(
                request, Duration.ofSeconds(30), home.clientContext.loop().getNanoTime(), List.of(), () -> {
                    if (revoked.get()) {
                        throw new ApiException(401, "security_exception", "unknown API key");
                    }
                });
        home.simulation.runFor(Duration.ofSeconds(1));
        assertThat(listSavedIds(home)).containsExactly("early");

        home.network.setPartition((from, to) -> !from.equals(to));
        revoked.set(true);
        home.simulation.runFor(Duration.ofSeconds(15));

        assertThat(listSavedIds(home)).containsExactly("early");
    }

    private static List<String> listSavedIds(SimulatedHome home) {
        return home.listCommittedRecords().stream()
                .filter(DocumentRecord.class::isInstance)
                .map(record -> ((DocumentRecord) record).id())
                .toList();
    }

    private static WriteSender createSender(SimulatedHome home) {
        return new WriteSender(home.clientContext, new HomeClient() {
            @Override
            public <R> CompletableFuture<R> callLeader(
                    Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
                return home.send(request);
            }

            @Override
            public void setRouteToHome(List<String> via) {}
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void refusesEveryItemAfterOneThatTimesOut(long seed) {
        SimulatedHome home = new SimulatedHome(seed, Map.of("write.queue_timeout", "1ms"));
        home.createIndex(Writes.INDEX_NAME, TRIGRAM_DEFINITION);
        // With some seeds, the timeout ends while the large item waits in a slice. Its analysis then cannot be
        // deferred.
        WriteOperation[] operations = IntStream.range(0, 6000)
                .mapToObj(index -> index == 3000
                        ? Writes.createIndexWrite("id" + index, "{'t': '" + "a".repeat(5_000) + "'}")
                        : Writes.createIndexWrite("id" + index, "{}"))
                .toArray(WriteOperation[]::new);

        List<Integer> statuses =
                home.write(operations).stream().map(WriteResult::getHttpStatus).toList();

        assertThat(statuses.stream().dropWhile(status -> status != 429)).containsOnly(429);
    }
}
