package dev.tidemark.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexNodeReachabilityTest {
    @Test
    void reportsAnUnreachableMemberButNoRemovedNode() {
        SimulatedReadRegion region = new SimulatedReadRegion(1, List.of(List.of("index-1", "index-2")));
        region.removedNodes.add("removed");
        region.network.getProcess("removed").pause();
        region.network.getProcess("index-2").pause();

        region.simulation.runFor(Duration.ofSeconds(5));

        assertThat(region.getGatewayStatus().unavailableNodes()).containsExactly("index-2");
    }
}
