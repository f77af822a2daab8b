package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.stream.StreamMessages.Subscribe;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.core.record.Tick;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TailProbeTest {
    @Test
    void probesOfALocalSubscriberThatDoesNotAnswerBackOff() {
        Topology topology = new Topology(
                "home",
                List.of(
                        new NodeSpec("relay", "home", List.of(Role.RELAY), "", 0, 0, 0, Map.of()),
                        new NodeSpec("index", "home", List.of(Role.INDEX), "", 0, 0, 0, Map.of())));
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(simulation, topology);
        RoleContext relay = network.startRole("relay", Role.RELAY, Settings.DEFAULTS);
        RoleContext index = network.startRole("index", Role.INDEX, Settings.DEFAULTS);
        AtomicInteger probeCount = new AtomicInteger();
        index.endpoint()
                .onMessage(StreamMessages.StreamHeartbeat.class, index.loop(), (_, _) -> probeCount.incrementAndGet());
        FrameSender sender = new FrameSender(
                relay,
                index.endpoint().getAddress(),
                new Subscribe(1, 0, History.EMPTY, null, 1_000),
                new LogRate(),
                relay.metrics().counter("retransmissions"),
                () -> false);
        relay.loop().schedulePeriodically(Duration.ofMillis(10), () -> sender.sendHeartbeatIfDue(1));

        sender.sendBatch(Batch.encodeRecords(List.of(new Tick(1, 1, 0))));
        simulation.runFor(Duration.ofMillis(50));
        assertThat(probeCount).hasValue(2);
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(probeCount).hasValueBetween(8, 20);
    }
}
