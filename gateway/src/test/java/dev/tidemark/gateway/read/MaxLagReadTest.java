package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.ApiException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaxLagReadTest {
    private final SimulatedReadRegion region = new SimulatedReadRegion(1, List.of(List.of("a")));

    @ParameterizedTest
    @CsvSource({"404, 10, 404", "404, 3000, 412", "504, 3000, 504"})
    void reportsAnAbsenceOnlyWithinMaxLag(int operationStatus, int delayMillis, int expectedStatus) {
        var demand = new FreshnessDemand(0, Duration.ofSeconds(2), Duration.ZERO);
        CompletableFuture<Boolean> operation = new CompletableFuture<>();
        CompletableFuture<ReadResult<Boolean>> result = region.getReader().readDocuments(demand, _ -> operation);
        region.simulation.runFor(Duration.ofMillis(delayMillis));
        operation.completeExceptionally(new ApiException(operationStatus, "test_exception", "the operation failed"));
        region.simulation.runFor(Duration.ofSeconds(1));

        assertThat(result.resultNow())
                .isInstanceOfSatisfying(
                        ReadResult.Failure.class,
                        failure -> assertThat(failure.error().getStatus()).isEqualTo(expectedStatus));
    }
}
