package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.home.WriteAuthorization;
import dev.tidemark.protocol.home.WriteOperation;
import dev.tidemark.protocol.home.WriteRequest;
import dev.tidemark.protocol.home.WriteSender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds what leases add to the latency of bulks that share hot documents. */
class WriteLatencyTest implements WriteAuthorization {
    private static final int BULK_SIZE = 50;
    private static final int HOT_ID_COUNT = 100;

    private final SimulatedHome home = new SimulatedHome(1, Map.of());
    private final Random random = new Random(1);

    /** The bulks that one or more gateways send in turn. */
    private final class Writer {
        private final List<WriteSender> senders;
        private final List<Duration> latencies = new ArrayList<>();
        private int bulkCount;

        Writer(int gatewayCount, Duration roundTrip) {
            senders = Stream.generate(
                            () -> new WriteSender(home.clientContext, new DelayedRoute(home, roundTrip.dividedBy(2))))
                    .limit(gatewayCount)
                    .toList();
        }

        /** Schedules bulks at random times within {@code duration}. */
        void scheduleBulks(int bulksPerSecond, Duration duration, Supplier<WriteOperation> operations) {
            for (long count = bulksPerSecond * duration.toMillis() / 1000; count > 0; count--) {
                home.simulation.schedule(random.nextLong(duration.toNanos()), () -> sendBulk(operations));
            }
        }

        private void sendBulk(Supplier<WriteOperation> operations) {
            long startNanos = home.clientContext.loop().getNanoTime();
            WriteRequest request = new WriteRequest(
                    Stream.generate(operations).limit(BULK_SIZE).toList());
            var _ = senders.get(bulkCount++ % senders.size())
                    .sendRequest(request, Duration.ofSeconds(30), startNanos, List.of(), WriteLatencyTest.this)
                    .thenAccept(results -> {
                        if (results.stream().allMatch(result -> result.error() == null)) {
                            latencies.add(
                                    Duration.ofNanos(home.clientContext.loop().getNanoTime() - startNanos));
                        }
                    });
        }

        long computePercentileMillis(double ratio) {
            assertThat(latencies).as("the bulks that were saved whole").hasSize(bulkCount);
            return latencies.stream()
                    .sorted()
                    .toList()
                    .get((int) (ratio * (bulkCount - 1)))
                    .toMillis();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0.1, 8, 25", "0, 0.5, 10, 25", "3, 0.1, 15, 35", "3, 0.5, 25, 50"})
    void delaysContendedBulksByAFewLocalRoundTrips(
            int roundTripMillis, double hotRatio, long maxMedianMillis, long maxP99Millis) {
        Writer writer = new Writer(3, Duration.ofMillis(roundTripMillis));
        createDocuments();

        writer.scheduleBulks(600, Duration.ofSeconds(2), () -> createPriceUpdate(hotRatio));
        home.simulation.runFor(Duration.ofSeconds(12));

        assertThat(writer.computePercentileMillis(0.5)).isLessThanOrEqualTo(maxMedianMillis);
        assertThat(writer.computePercentileMillis(0.99)).isLessThanOrEqualTo(maxP99Millis);
    }

    /** See "What remains" in journal/lease-renewals.md for the limits with a distant writer of unversioned hot ids. */
    @ParameterizedTest
    @CsvSource({"0, 25", "0.5, 400"})
    void delaysLocalBulksOnlyForADistantWriterOfTheSameDocuments(double distantHotRatio, long maxP99Millis) {
        Writer local = new Writer(2, Duration.ZERO);
        Writer distant = new Writer(1, Duration.ofMillis(250));
        createDocuments();

        local.scheduleBulks(40, Duration.ofSeconds(10), () -> createPriceUpdate(0.5));
        distant.scheduleBulks(10, Duration.ofSeconds(10), () -> createPriceUpdate(distantHotRatio));
        home.simulation.runFor(Duration.ofSeconds(20));

        assertThat(local.computePercentileMillis(0.99)).isLessThanOrEqualTo(maxP99Millis);
        assertThat(distant.computePercentileMillis(1)).isLessThanOrEqualTo(1_500);
    }

    private void createDocuments() {
        home.createIndex(Writes.INDEX_NAME, "");
        home.write(IntStream.range(0, HOT_ID_COUNT)
                .mapToObj(number -> Writes.createIndexWrite("hot" + number, "{'views':0,'price':0}"))
                .toArray(WriteOperation[]::new));
        home.simulation.runFor(Duration.ofSeconds(3));
    }

    private WriteOperation createPriceUpdate(double hotRatio) {
        String id = random.nextDouble() < hotRatio ? "hot" + random.nextInt(HOT_ID_COUNT) : "cold" + random.nextLong();
        return Writes.createUpdate(id, "{'doc':{'price':" + random.nextInt(1_000_000) + "},'doc_as_upsert':true}");
    }

    @Override
    public void authorizeRequest() {}

    @Override
    public CompletableFuture<Void> pollConnections() {
        return home.clientContext.loop().createDelay(Duration.ofMillis(1));
    }
}
