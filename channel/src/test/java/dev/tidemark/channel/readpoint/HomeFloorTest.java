package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.History;
import dev.tidemark.core.record.Tick;
import dev.tidemark.simulator.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HomeFloorTest {
    private final SimulatedRegion region = new SimulatedRegion(1);

    @Test
    void takesNoFloorFromAnEpochThatTheLogHasNotEntered() {
        SimulatedRegion.RELAYS.forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(Duration.ofSeconds(3));
        region.writing = false;
        region.simulation.runFor(Duration.ofSeconds(1));
        region.network.getProcess("relay-2").kill();
        region.network.getProcess("relay-3").kill();
        region.homeHistory = region.homeHistory.appendEpoch(
                History.createRollbackEpochId(8), region.getCommittedTick().seqNo() - 1);

        // The empty log agrees with the rolled-back home, and is then filled with the lost history.
        region.stalledRelays.add("relay-2");
        region.startRelay("relay-2", new SimulatedDisk());
        region.simulation.runFor(Duration.ofSeconds(1));
        region.stalledRelays.clear();
        region.simulation.runFor(RegisterWitness.EXPIRY_WAIT.plusSeconds(5));
        var point = region.startGateway("gateway-1").exchange(Tick.ZERO);
        region.simulation.runFor(Duration.ofSeconds(10));

        assertThat(point).as("relay-3 may hold a later point").isCompletedExceptionally();
    }
}
