package dev.tidemark.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.protocol.home.HomeClient;
import dev.tidemark.protocol.home.LeaderTimestamp;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WritePriority;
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
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The priorities that a gateway chooses, against a leader that serves {@code capacity} writes per second, normal ones first. */
class WriteClassifierTest implements HomeClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int STEPS_PER_SECOND = 100;
    private static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(1, 0, 0);
    private static final WriteResult SAVED = new WriteResult(WriteResult.Outcome.CREATED, 1, 1, null);

    private record Call(int operationCount, long arrivalNanos, CompletableFuture<WriteResponse> response) {}

    private final Simulation simulation = new Simulation(1);
    private final RoleContext context;
    private final Random random = new Random(1);
    private final WriteForwarder forwarder;
    private final Deque<Call> normalCalls = new ArrayDeque<>();
    private final Deque<Call> lowCalls = new ArrayDeque<>();
    private final Map<String, Integer> lowCountsById = new HashMap<>();
    private final Map<String, Integer> normalCountsById = new HashMap<>();
    private int capacity = 20_000;
    private int maxCallCount = Integer.MAX_VALUE;
    private int budget;

    WriteClassifierTest() {
        Topology topology = new Topology(
                "us", List.of(new NodeSpec("eu-1", "eu", List.of(Role.GATEWAY), "127.0.0.1", 1, 0, 0, Map.of())));
        context = new SimulatedNetwork(simulation, topology).startRole("eu-1", Role.GATEWAY, Settings.DEFAULTS);
        forwarder = new WriteForwarder(new WriteSender(context, this), context, TIMEOUT);
    }

    /** The rate rises with the outage, as when the leader's node was a gateway too. The backlog takes up to 12 s to drain. */
    @ParameterizedTest
    @CsvSource({"1, 10000, 11000", "3, 10000, 12500", "3, 15000, 20000", "8, 10000, 30000"})
    void keepsPacedWritesNormalThroughAFailover(int outageSeconds, int laterRate, int laterCapacity) {
        runPacedWrites(10_000, 6);
        capacity = 0;
        runPacedWrites(laterRate, outageSeconds);
        capacity = laterCapacity;
        runPacedWrites(laterRate, 15);

        assertThat(lowCountsById).isEmpty();
    }

    @Test
    void keepsPacedWritesNormalWhileAColdClusterGainsCapacity() {
        for (capacity = 2_000; capacity < 100_000; capacity *= 2) {
            runPacedWrites(10_000, 1);
        }

        assertThat(lowCountsById).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2000, 1, 9999", "256, 10, 9999", "128, 100, 9999", "1000, 100, 300", "128, 200, 9999", "2, 2000, 9999"
    })
    void lowersOnlyTheWritersThatKeepTheQueueFull(int writerCount, int bulkSize, int queueBound) {
        maxCallCount = queueBound;
        runPacedWrites(10_000, 6);
        for (int writer = 0; writer < writerCount; writer++) {
            sendUnthrottled(bulkSize);
        }
        runPacedWrites(10_000, 4);
        normalCountsById.clear();
        runPacedWrites(10_000, 20);

        assertThat(lowCountsById).containsOnlyKeys("batch");
        assertThat(normalCountsById).containsOnlyKeys("paced");
    }

    @Test
    void separatesPacedWritesFromAJobThatStartsWithThem() {
        for (int writer = 0; writer < 128; writer++) {
            sendUnthrottled(100);
        }
        runPacedWrites(10_000, 8);
        lowCountsById.clear();
        normalCountsById.clear();
        runPacedWrites(10_000, 10);

        assertThat(lowCountsById).containsOnlyKeys("batch");
        assertThat(normalCountsById).containsOnlyKeys("paced");
    }

    /** The backlog grows by a bulk every 0.4 s. */
    @Test
    void recognizesANewPacedFeedOfLargeBulksByItsBacklog() {
        capacity = 3_750;
        for (int bulkIndex = 0; bulkIndex < 80; bulkIndex++) {
            simulation.schedule(
                    bulkIndex * 100_000_000L, () -> sendWrites("feed", 500, null, WriteOperation.Type.INDEX));
        }
        runPacedWrites(0, 3);
        lowCountsById.clear();
        runPacedWrites(0, 5);

        assertThat(lowCountsById).isEmpty();
    }

    @Test
    void coalescesSingleWritesOnlyWithinTheirPriority() {
        for (int i = 0; i < 5; i++) {
            sendWrites("batch", 1, WritePriority.LOW, WriteOperation.Type.DELETE);
            sendWrites("paced", 1, null, WriteOperation.Type.DELETE);
        }
        runPacedWrites(0, 1);

        assertThat(lowCountsById).isEqualTo(Map.of("batch", 5));
        assertThat(normalCountsById).isEqualTo(Map.of("paced", 5));
    }

    private void sendUnthrottled(int bulkSize) {
        sendWrites("batch", bulkSize, null, WriteOperation.Type.UPDATE)
                .thenAccept(result -> simulation.schedule(
                        random.nextLong(result.error() == null ? 20_000_000 : 500_000_000),
                        () -> sendUnthrottled(bulkSize)));
    }

    private CompletableFuture<WriteResult> sendWrites(
            String id, int count, @Nullable WritePriority priority, WriteOperation.Type... types) {
        WriteOptions options = new WriteOptions(
                WriteOptions.Refresh.FALSE,
                TIMEOUT,
                priority,
                () -> () -> {},
                context.loop().getNanoTime(),
                "",
                () -> {});
        List<WriteOperation> operations = IntStream.range(0, count)
                .mapToObj(i -> new WriteOperation(types[i % types.length], "items", id, new byte[0], null))
                .toList();
        return count == 1
                ? forwarder.sendOperation(operations.getFirst(), options)
                : forwarder.sendRequest(new WriteRequest(operations), options).thenApply(List::getFirst);
    }

    /** Sends bulks of 100 at random times, and 20 single deletes a second. */
    private void runPacedWrites(int writeRate, int seconds) {
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            for (int millisecond = 0; millisecond < 1_000 / STEPS_PER_SECOND; millisecond++) {
                if (random.nextInt(100 * 1_000) < writeRate) {
                    sendWrites("paced", 100, null, WriteOperation.Type.values());
                }
            }
            if (writeRate > 0 && step % 5 == 0) {
                sendWrites("paced", 1, null, WriteOperation.Type.DELETE);
            }
            simulation.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
            budget = Math.min(budget, 0) + capacity / STEPS_PER_SECOND;
            serveCalls(normalCalls);
            serveCalls(lowCalls);
        }
    }

    private void serveCalls(Deque<Call> calls) {
        while (budget > 0 && !calls.isEmpty()) {
            Call call = calls.removeFirst();
            budget -= call.operationCount();
            boolean queued = simulation.getNanoTime() - call.arrivalNanos() > 50_000_000;
            call.response()
                    .complete(new WriteResponse(Collections.nCopies(call.operationCount(), SAVED), TIMESTAMP, queued));
        }
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Lane lane, Request<R> request, boolean idempotent, Duration timeout) {
        WriteRequest write = (WriteRequest) request;
        write.operations()
                .forEach(operation -> (write.lowPriority() ? lowCountsById : normalCountsById)
                        .merge(operation.id(), 1, Integer::sum));
        Call call = new Call(write.operations().size(), simulation.getNanoTime(), new CompletableFuture<>());
        Deque<Call> calls = write.lowPriority() ? lowCalls : normalCalls;
        if (write.operations().isEmpty()) {
            call.response().complete(new WriteResponse(List.of(), TIMESTAMP));
        } else if (calls.size() >= maxCallCount) {
            call.response().completeExceptionally(ApiException.rejected("the queue is full"));
        } else {
            calls.addLast(call);
        }
        return call.response().thenApply(request.getResponseType()::cast);
    }

    @Override
    public void setRouteToHome(List<String> via) {}
}
