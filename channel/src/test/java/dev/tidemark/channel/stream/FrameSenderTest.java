package dev.tidemark.channel.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.stream.StreamMessages.Credit;
import dev.tidemark.channel.stream.StreamMessages.Frame;
import dev.tidemark.channel.stream.StreamMessages.Subscribe;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Batch;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameSenderTest {
    @Test
    void endsASubscriptionThatEchoesTheClockOfThePreviousProcess() {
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
                context.metrics().counter("retransmissions"),
                () -> false);
        long futureNanos = context.loop().getNanoTime() + Duration.ofHours(1).toNanos();
        assertThat(sender.handleCredit(new Credit(1, 0, new byte[0], 0, 1_000, futureNanos, 0, 0)))
                .isFalse();
        assertThat(sender.canSend()).isTrue();
    }

    @Test
    void fragmentsABatchForASubscriberInAnotherRegion() {
        Topology topology = new Topology(
                "home",
                List.of(
                        new NodeSpec("log", "home", List.of(Role.LOG), "", 0, 0, 0, Map.of()),
                        new NodeSpec("relay", "eu", List.of(Role.RELAY), "", 0, 0, 0, Map.of())));
        Simulation simulation = new Simulation(1);
        SimulatedNetwork network = new SimulatedNetwork(simulation, topology);
        RoleContext log = network.startRole("log", Role.LOG, Settings.DEFAULTS);
        RoleContext relay = network.startRole("relay", Role.RELAY, Settings.DEFAULTS);
        List<Frame> frames = new ArrayList<>();
        relay.endpoint().onMessage(Frame.class, relay.loop(), (_, frame) -> frames.add(frame));
        FrameSender sender = new FrameSender(
                log,
                relay.endpoint().getAddress(),
                new Subscribe(1, 0, History.EMPTY, null, 1_000),
                new LogRate(),
                log.metrics().counter("retransmissions"),
                () -> false);
        log.loop().schedulePeriodically(Duration.ofMillis(10), sender::sendRemainingFragments);

        sender.sendBatch(new Batch(1, 1, null, new byte[100_000]));
        simulation.runFor(Duration.ofMillis(200));

        assertThat(frames).hasSize(4);
        assertThat(frames.stream()
                        .mapToInt(frame -> frame.batch().payload().length)
                        .sum())
                .isEqualTo(100_000);
    }

    @ParameterizedTest
    @CsvSource({"false, 1000, 32", "true, 20, 4", "true, 1000, 1"})
    void limitsTheFramesInFlightOfAGenerationThatDoesNotServe(
            boolean background, int roundTripMs, int expectedFrameCount) {
        Topology topology = new Topology(
                "home", List.of(new NodeSpec("node", "home", List.of(Role.RELAY, Role.INDEX), "", 0, 0, 0, Map.of())));
        Simulation simulation = new Simulation(1);
        RoleContext context =
                new SimulatedNetwork(simulation, topology).startRole("node", Role.RELAY, Settings.DEFAULTS);
        FrameSender sender = new FrameSender(
                context,
                new Address("node", Role.INDEX),
                new Subscribe(1, 0, History.EMPTY, null, 0),
                new LogRate(),
                context.metrics().counter("retransmissions"),
                () -> background);
        long startNanos = context.loop().getNanoTime();
        simulation.runFor(Duration.ofMillis(roundTripMs));
        sender.handleCredit(new Credit(1, 0, new byte[0], 0, 16 << 20, startNanos + 1, 0, 0));

        int frameCount = 0;
        byte[] payload = new byte[256 << 10];
        while (sender.canSend()) {
            frameCount++;
            sender.sendBatch(new Batch(frameCount, frameCount, null, payload));
        }
        assertThat(frameCount).isEqualTo(expectedFrameCount);
    }
}
