package dev.tidemark.channel.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.TestHistory;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HomeChannelTest {
    private static final Topology TOPOLOGY = new Topology(
            "home", List.of(new NodeSpec("node", "home", List.of(Role.LOG), "127.0.0.1", 0, 0, 0, Map.of())));

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulation, TOPOLOGY);
    private final SimulatedDisk disk = new SimulatedDisk();

    @Test
    void reportsAConflictOnlyIfTheReplayHasOtherEpochs() {
        TestHistory history = new TestHistory(TOPOLOGY, 1, 1);
        history.addDocuments(10, 100, true);
        assertThat(replayAfterRestart(history).findHistoryConflict()).isEmpty();
        assertThat(replayAfterRestart(history).findHistoryConflict()).isEmpty();
        assertThat(replayAfterRestart(new TestHistory(TOPOLOGY, 2, 1)).findHistoryConflict())
                .isPresent();
    }

    private HomeChannel replayAfterRestart(TestHistory history) {
        network.getProcess("node").kill();
        RoleContext context = network.startRole("node", Role.LOG, Settings.DEFAULTS);
        HomeChannel channel = new HomeChannel(context, disk, context.loop(), () -> {});
        for (Batch batch : history.listBatches()) {
            assertThat(channel.appendBatch(batch)).isCompleted();
        }
        assertThat(simulation.runUntil(channel.syncLog()::isDone, Duration.ofSeconds(1)))
                .isTrue();
        return channel;
    }
}
