package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RegionStatusPollerTest {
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
