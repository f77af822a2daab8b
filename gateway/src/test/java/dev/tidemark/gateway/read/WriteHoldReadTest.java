package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.WriteHold;
import dev.tidemark.gateway.region.RegionWaiter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteHoldReadTest {
    private final SimulatedReadRegion region = new SimulatedReadRegion(1, List.of(List.of("a")));

    @Test
    void readsNoDocumentUntilTheHoldEnds() {
        region.setWriteHold(WriteHold.WITHOUT_BACKUP);
        assertThat(readDocuments()).isInstanceOfSatisfying(ReadResult.Failure.class, failure -> {
            assertThat(failure.error().getStatus()).isEqualTo(503);
            assertThat(failure.point().lagMs()).isNull();
            assertThat(failure.point().stale()).isTrue();
        });

        region.setWriteHold(null);
        assertThat(readDocuments())
                .isInstanceOfSatisfying(
                        ReadResult.Success.class,
                        success -> assertThat(success.point().stale()).isFalse());
    }

    @Test
    void completesTheRefreshOfALoadDuringTheHold() {
        region.setWriteHold(WriteHold.WITHOUT_BACKUP);
        CompletableFuture<ReadPoint> refresh = new RegionWaiter(region.getReader(), region.simulation.createLoop())
                .awaitSearchable("items", 1, SimulatedReadRegion.EPOCH_ID, Duration.ofSeconds(2));
        region.simulation.runFor(Duration.ofSeconds(1));

        assertThat(refresh).isCompleted();
    }

    private ReadResult<Boolean> readDocuments() {
        CompletableFuture<ReadResult<Boolean>> result =
                region.getReader().readDocuments(FreshnessDemand.NONE, _ -> CompletableFuture.completedFuture(true));
        region.simulation.runFor(Duration.ofSeconds(1));
        return result.resultNow();
    }
}
