package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.simulator.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedDiskTest {
    @ParameterizedTest
    @ValueSource(strings = {"relay-2", "index-1"})
    void reportsARunningNodeAsDownWhileItsDiskHasFailed(String node) {
        SimulatedRegion region = new SimulatedRegion(1);
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));

        region.failedDiskNodes.add(node);
        region.simulation.runFor(Duration.ofSeconds(4));
        assertThat(region.reportedDownNodes).contains(node);
        assertThat(region.reportedStatuses.getLast().unavailableNodes()).contains(node);

        region.failedDiskNodes.clear();
        region.simulation.runFor(Duration.ofSeconds(4));
        assertThat(region.reportedDownNodes).doesNotContain(node);
    }
}
