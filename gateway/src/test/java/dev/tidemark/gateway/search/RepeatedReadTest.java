package dev.tidemark.gateway.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.ApiException;
import dev.tidemark.gateway.read.FreshnessDemand;
import dev.tidemark.gateway.read.ReadResult;
import dev.tidemark.gateway.read.ReadSession;
import dev.tidemark.gateway.read.RegionReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An attempt whose result is discarded, as after an unmet {@code max_lag}, leaves nothing behind. */
class RepeatedReadTest {
    private final SmallIndex index = new SmallIndex(
            "{'settings': {'number_of_shards': 1}, 'mappings': {'properties': {'brand': {'type': 'keyword'}}}}",
            Collections.nCopies(3, "{'brand': 'a'}"));

    RepeatedReadTest() throws IOException {}

    @AfterEach
    void closeIndex() {
        index.close();
    }

    private ReadOperations createOperations(int attemptCount) {
        RegionReader reader = new RegionReader() {
            @Override
            public <T> CompletableFuture<ReadResult<T>> read(
                    FreshnessDemand demand, Function<ReadSession, CompletableFuture<T>> operation) {
                for (int attempt = 1; attempt < attemptCount; attempt++) {
                    index.fixture.read(demand, operation).join();
                }
                return index.fixture.read(demand, operation);
            }

            @Override
            public Optional<RegionStatus> findRegionStatus() {
                return Optional.empty();
            }
        };
        return new ReadOperations(index.fixture.context, reader, Runnable::run);
    }

    private CompletableFuture<ReadResponse> startScroll(int attemptCount, LongConsumer memoryReserver) {
        return createOperations(attemptCount)
                .search("items", Map.of("scroll", "10m"), new byte[0], FreshnessDemand.NONE, memoryReserver);
    }

    private void awaitOpenViewCount(int expectedCount) {
        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(index.fixture.openViewCount).hasValue(expectedCount));
    }

    @Test
    void repeatedScrollKeepsOnlyItsLastPoint() {
        assertThat(startScroll(3, _ -> {}).join().status()).isEqualTo(200);

        awaitOpenViewCount(1);
    }

    @Test
    void repeatedOpeningKeepsOnlyItsLastPoint() {
        assertThat(createOperations(3)
                        .openPointInTime("items", Map.of("keep_alive", "10m"), FreshnessDemand.NONE)
                        .join()
                        .status())
                .isEqualTo(200);

        awaitOpenViewCount(1);
    }

    @Test
    void scrollThatCannotBeRenderedKeepsNoPoint() {
        AtomicLong remainingCallCount = new AtomicLong();
        startScroll(1, byteCount -> remainingCallCount.addAndGet(byteCount > 0 ? 1 : 0))
                .join();

        CompletableFuture<ReadResponse> response = startScroll(1, byteCount -> {
            if (byteCount > 0 && remainingCallCount.decrementAndGet() == 0) {
                throw new ApiException(429, "circuit_breaking_exception", "the last reservation is refused");
            }
        });

        assertThat(response.handle((rendered, _) -> rendered == null ? 429 : rendered.status())
                        .join())
                .isEqualTo(429);
        awaitOpenViewCount(1);
    }

    @Test
    void repeatedSearchReservesTheMemoryOfOneAttempt() {
        assertThat(measurePeakBytes(20)).isLessThan(2 * measurePeakBytes(1));
    }

    private long measurePeakBytes(int attemptCount) {
        AtomicLong byteCount = new AtomicLong();
        AtomicLong peakByteCount = new AtomicLong();
        ReadResponse response = createOperations(attemptCount)
                .search(
                        "items",
                        Map.of(),
                        "{\"collapse\": {\"field\": \"brand\"}}".getBytes(UTF_8),
                        FreshnessDemand.NONE,
                        added -> peakByteCount.accumulateAndGet(byteCount.addAndGet(added), Math::max))
                .join();
        assertThat(response.status()).isEqualTo(200);
        return peakByteCount.get();
    }
}
