package dev.tidemark.channel.readpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadinessMonitorTest {
    @Test
    void listsALogNodeThatCopiesTheRetainedLogAsAvailable() {
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(
                simulation,
                new Topology(
                        "us",
                        List.of(
                                new NodeSpec("log", "us", List.of(Role.LOG), "", 0, 0, 0, Map.of()),
                                new NodeSpec("relay", "us", List.of(Role.RELAY), "", 0, 0, 0, Map.of()))));
        RoleContext log = network.startRole("log", Role.LOG, Settings.DEFAULTS);
        log.endpoint()
                .onRequest(
                        ReadinessProbe.class,
                        log.loop(),
                        (_, _) -> CompletableFuture.completedFuture(new ReadinessProbe.Readiness(true, false, true)));
        ReadinessMonitor monitor = new ReadinessMonitor(network.startRole("relay", Role.RELAY, Settings.DEFAULTS));

        monitor.probeNodes(0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(monitor.listCopyingLogNodes()).containsExactly("log");
        assertThat(monitor.listUnavailableNodes(_ -> true)).doesNotContain("log");
    }
}
