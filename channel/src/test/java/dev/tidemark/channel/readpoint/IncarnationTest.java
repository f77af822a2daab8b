package dev.tidemark.channel.readpoint;

import static dev.tidemark.channel.readpoint.SimulatedRegion.RELAYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegisterProtocol.Exchange;
import dev.tidemark.channel.readpoint.RegisterProtocol.RegisterValue;
import dev.tidemark.core.config.LogMembership;
import dev.tidemark.core.config.NodeState;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.transport.Address;
import dev.tidemark.transport.Lane;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway can hold a reply while its relay loses its disk, so no series of single losses may repeat an incarnation number. */
class IncarnationTest {
    private static final Duration RECOVERY_TIME = RegisterAckMarker.EXPIRY_WAIT.plusSeconds(2);

    private final SimulatedRegion region = new SimulatedRegion(1);
    private final RoleContext gateway = region.network.startRole("gateway-1", Role.GATEWAY, Settings.DEFAULTS);

    @BeforeEach
    void startRelays() {
        RELAYS.forEach(this::restartRelayEmpty);
        region.simulation.runFor(Duration.ofSeconds(2));
    }

    @Test
    void fencesAReplyWhoseNumberTheOnlyPeerThatStoredItHasLost() {
        // Both peers answer the first round of the merge, and only relay-2 the second.
        isolateRelay("relay-2");
        restartRelayEmpty("relay-1");
        region.simulation.runFor(Duration.ofSeconds(1));
        isolateRelay("relay-3");
        region.simulation.runFor(RECOVERY_TIME);

        isolateRelay("relay-1");
        restartRelayEmpty("relay-2");
        region.simulation.runFor(RECOVERY_TIME);
        RegisterValue heldReply = callRelay("relay-1").resultNow();

        region.network.setPartition((_, _) -> false);
        restartRelayEmpty("relay-1");
        region.simulation.runFor(Duration.ofSeconds(1));

        assertThat(heldReply.isFencedBy(callRelay("relay-2").resultNow())).isTrue();
        assertThat(heldReply.isFencedBy(callRelay("relay-3").resultNow())).isTrue();
    }

    @Test
    void takesTheFloorOfHomeOnlyWithTheNumbersOfOnePeer() {
        isolateRelay("relay-2");
        restartRelayEmpty("relay-2");
        region.simulation.runFor(RECOVERY_TIME);
        assertThat(callRelay("relay-2")).isCompletedExceptionally();

        long incarnation = callRelay("relay-1").resultNow().getIncarnation("relay-1");
        isolateRelay("relay-1");
        region.simulation.runFor(Duration.ofSeconds(3));
        assertThat(callRelay("relay-2").resultNow().getIncarnation("relay-1")).isEqualTo(incarnation);
    }

    @Test
    void reportsItselfAvailableWithoutAPeerOnceBothAreDrained() {
        List.of("relay-1", "relay-2")
                .forEach(relay -> region.network.getProcess(relay).kill());
        restartRelayEmpty("relay-3");
        region.commitTopology(_ -> new Topology(
                "us",
                region.catalog.topology().nodes(),
                Map.of("relay-1", NodeState.DRAINING, "relay-2", NodeState.DRAINING),
                Map.of(),
                LogMembership.DEFAULT,
                List.of()));
        region.reportedStatuses.clear();
        region.simulation.runFor(RECOVERY_TIME);

        assertThat(region.reportedStatuses).isNotEmpty();
        assertThat(region.reportedStatuses.getLast().unavailableNodes()).doesNotContain("relay-3");
    }

    private CompletableFuture<RegisterValue> callRelay(String relay) {
        Duration timeout = Duration.ofMillis(500);
        CompletableFuture<RegisterValue> reply = gateway.endpoint()
                .call(
                        new Address(relay, Role.RELAY),
                        Lane.CONTROL,
                        new Exchange(region.getCommittedTick(), 0),
                        timeout);
        region.simulation.runFor(timeout.multipliedBy(2));
        return reply;
    }

    /** Cuts only the links to the other relays. */
    private void isolateRelay(String relay) {
        region.network.setPartition(
                (from, to) -> RELAYS.contains(from) && RELAYS.contains(to) && from.equals(relay) != to.equals(relay));
    }

    private void restartRelayEmpty(String relay) {
        region.network.getProcess(relay).kill();
        region.startRelay(relay, new SimulatedDisk());
    }
}
