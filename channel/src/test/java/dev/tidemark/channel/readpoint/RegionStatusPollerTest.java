package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegionStatusPollerTest {
    @Test
    void leavesARelayThatReceivesNothingWhileAnotherIsFed() {
        SimulatedRegion region = new SimulatedRegion(1);
        List<String> route = List.of("asia-1");
        for (String relay : SimulatedRegion.RELAYS) {
            region.linksByRelay.put(relay, new LinkStatus("asia-1", "asia", route, 0, 0, 0, 0, false));
            region.startRelay(relay, new SimulatedDisk());
        }
        RegionStatusPoller poller = RegionStatusPoller.start(
                region.network.startRole("gateway-1", Role.GATEWAY, Settings.DEFAULTS), _ -> {});
        region.simulation.runFor(Duration.ofSeconds(10));

        region.linksByRelay.remove(poller.findStatus().orElseThrow().relayNode());
        region.simulation.runFor(Duration.ofSeconds(1));

        assertThat(poller.findStatus().orElseThrow().link().routeToHome()).isEqualTo(route);
    }

    @Test
    void hasAStatusBetweenTwoPollsUnderAHighTimerScale() {
        SimulatedRegion region = new SimulatedRegion(new Simulation(1, 15));
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        RegionStatusPoller poller = RegionStatusPoller.start(
                region.network.startRole("gateway-1", Role.GATEWAY, Settings.DEFAULTS), _ -> {});
        region.simulation.runFor(Duration.ofSeconds(10));

        for (int i = 0; i < 30; i++) {
            region.simulation.runFor(Duration.ofMillis(100));
            assertThat(poller.findStatus()).isPresent();
        }
    }
}
