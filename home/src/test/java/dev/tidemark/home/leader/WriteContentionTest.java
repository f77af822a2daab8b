package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.home.WriteAuthorization;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteResult;
import dev.tidemark.protocol.home.WriteSender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three gateways at different distances write the same documents, and some of their clients disconnect. */
class WriteContentionTest {
    private static final int REQUEST_COUNT = 600;

    private final SimulatedHome home = new SimulatedHome(1, Map.of());

    /** The operation at {@code index} of {@code call}. */
    private record Write(Call call, int index) {
        WriteOperation getOperation() {
            return call.operations.get(index);
        }

        WriteResult getResult() {
            return call.results.resultNow().get(index);
        }

        /** An increment and a delete of a tombstone keep the effect of the earlier writes. */
        boolean overwritesDocument() {
            return getResult().hasRecord()
                    && getResult().getHttpStatus() != 404
                    && !call.incrementIndexes.contains(index);
        }
    }

    private final class Call implements WriteAuthorization {
        final List<WriteOperation> operations = new ArrayList<>();
        final List<Integer> incrementIndexes = new ArrayList<>();
        final long startNanos = getNanoTime();
        final long disconnectNanos;
        final CompletableFuture<List<WriteResult>> results;
        long endNanos;

        Call(WriteSender sender, Random random, int idCount) {
            disconnectNanos = random.nextInt(4) == 0 ? startNanos + random.nextLong(800_000_000) : Long.MAX_VALUE;
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                addOperation("id" + random.nextInt(idCount), random);
            }
            WriteRequest request = new WriteRequest(operations)
                    .withPriority(random.nextInt(4) == 0 ? WritePriority.LOW : WritePriority.NORMAL);
            results = sender.sendRequest(request, Duration.ofSeconds(30), startNanos, List.of(), this)
                    .whenComplete((_, _) -> endNanos = getNanoTime());
        }

        private void addOperation(String id, Random random) {
            operations.add(
                    switch (random.nextInt(6)) {
                        case 0 ->
                            new WriteOperation(WriteOperation.Type.DELETE, Writes.INDEX_NAME, id, new byte[0], null);
                        case 1, 2 -> {
                            incrementIndexes.add(operations.size());
                            yield Writes.createUpdate(id, "{'script':'ctx._source.views++'}");
                        }
                        case 3 -> Writes.createUpdate(id, "{'doc':{'price':" + random.nextInt(2) + "}}");
                        default -> Writes.createIndexWrite(id, "{'views':0,'price':" + random.nextInt(2) + "}");
                    });
        }

        @Override
        public void authorizeRequest() {}

        @Override
        public boolean isAwaited() {
            return getNanoTime() < disconnectNanos;
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 10", "1, 100", "3, 5", "3, 50", "10, 20", "30, 5", "100, 2"})
    void savesEveryAwaitedRequestAndNoAbandonedWriteAfterALaterOne(int idCount, int intervalMillis) {
        List<Call> calls = runCalls(idCount, Duration.ofMillis(intervalMillis));

        List<Write> writes = calls.stream()
                .flatMap(call -> IntStream.range(0, call.operations.size()).mapToObj(index -> new Write(call, index)))
                .toList();
        assertThat(writes).anyMatch(write -> write.getResult().getHttpStatus() == 429);
        for (Write write : writes.stream().filter(Write::overwritesDocument).toList()) {
            assertThat(writes)
                    .as("writes that followed the disconnect, but precede %s", write.getResult())
                    .noneMatch(other -> other.call.startNanos > write.call.disconnectNanos
                            && other.getOperation()
                                    .id()
                                    .equals(write.getOperation().id())
                            && other.getResult().error() == null
                            && other.getResult().seqNo() < write.getResult().seqNo());
        }
        // A round trip, the reservations of earlier requests, and two renewals.
        assertThat(calls).filteredOn(Call::isAwaited).allSatisfy(call -> {
            assertThat(call.results.resultNow()).noneMatch(result -> result.getHttpStatus() == 429);
            assertThat(Duration.ofNanos(call.endNanos - call.startNanos)).isLessThan(Duration.ofMillis(1600));
        });
    }

    private List<Call> runCalls(int idCount, Duration interval) {
        home.createIndex(Writes.INDEX_NAME, "{'settings':{'allow_recreate':'always'}}");
        List<WriteSender> senders = Stream.of(0, 35, 125)
                .map(millis -> new WriteSender(home.clientContext, new DelayedRoute(home, Duration.ofMillis(millis))))
                .toList();
        home.simulation.runFor(Duration.ofSeconds(3));
        Random random = new Random(1);
        List<Call> calls = new ArrayList<>();
        while (calls.size() < REQUEST_COUNT) {
            calls.add(new Call(senders.get(random.nextInt(senders.size())), random, idCount));
            home.simulation.runFor(interval);
        }
        home.simulation.runFor(Duration.ofSeconds(20));
        return calls;
    }

    private long getNanoTime() {
        return home.clientContext.loop().getNanoTime();
    }
}
