package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.stream.StreamMessages.Credit;
import dev.tidemark.channel.stream.StreamMessages.Subscribe;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FrameSenderTest {
    @Test
    void ignoresAnEchoOfThePreviousProcess() {
        Topology topology = new Topology(
                "home",
                List.of(
                        new NodeSpec("log", "home", List.of(Role.LOG), "", 0, 0, 0, Map.of()),
                        new NodeSpec("relay", "eu", List.of(Role.RELAY), "", 0, 0, 0, Map.of())));
        RoleContext context =
                new SimulatedNetwork(new Simulation(1), topology).startRole("log", Role.LOG, Settings.DEFAULTS);
        FrameSender sender = new FrameSender(
                context,
                new Address("relay", Role.RELAY),
                new Subscribe(1, 0, History.EMPTY, null, 1_000),
                new LogRate(),
                context.metrics().counter("retransmissions"));
        long futureNanos = context.loop().getNanoTime() + Duration.ofHours(1).toNanos();
        sender.handleCredit(new Credit(1, 0, new byte[0], 0, 1_000, futureNanos));
        assertThat(sender.canSend()).isTrue();
    }
}
