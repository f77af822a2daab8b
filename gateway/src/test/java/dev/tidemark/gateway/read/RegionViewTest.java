package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.WriteHold;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RegionViewTest {
    private final SimulatedReadRegion region = new SimulatedReadRegion(1, List.of(List.of("a", "b")));

    @Test
    void discardsThePointAndTheCatalogOfALostHistory() {
        long lostSeqNo = openSession().getWatermark();

        Catalog replacement = region.replaceHistory(WriteHold.WITHOUT_BACKUP);

        ScatterSession session = openSession();
        assertThat(session.getCatalog()).isEqualTo(replacement);
        assertThat(session.getWatermark()).isLessThan(lostSeqNo);
    }

    @Test
    void refusesAnotherHistoryBelowAndAboveItsLastPointUntilAReseed() {
        long lostSeqNo = openSession().getWatermark();

        region.replaceHistory(null);
        assertThatThrownBy(this::openSession).hasMessageContaining("has served seq_no " + lostSeqNo);
        region.simulation.runFor(Duration.ofSeconds(5));
        assertThatThrownBy(this::openSession).hasMessageContaining("has served seq_no " + lostSeqNo);

        Catalog reseeded = region.reseed();
        assertThat(openSession().getCatalog()).isEqualTo(reseeded);
    }

    @Test
    void leavesARelayThatReachesNoIndexNode() {
        region.cutRelay = getStatus().relayNode();

        region.simulation.runFor(Duration.ofSeconds(1));

        assertThat(getStatus().replicas()).containsOnlyKeys("a", "b");
    }

    @Test
    void reportsAnIndexNodeThatOnlyTheGatewayCannotReach() {
        region.network.setPartition((from, to) -> List.of(from, to).containsAll(List.of("gateway-0", "a")));

        region.simulation.runFor(Duration.ofSeconds(2));

        assertThat(getStatus().replicas()).containsOnlyKeys("b");
        assertThat(getStatus().unavailableNodes()).containsExactly("a");
    }

    private RegionStatus getStatus() {
        return region.getReader().findRegionStatus().orElseThrow();
    }

    private ScatterSession openSession() {
        CompletableFuture<ScatterSession> session = ((RegionReadExecutor) region.getReader()).openSession();
        assertThat(region.simulation.runUntil(session::isDone, Duration.ofSeconds(1)))
                .isTrue();
        return session.join();
    }
}
