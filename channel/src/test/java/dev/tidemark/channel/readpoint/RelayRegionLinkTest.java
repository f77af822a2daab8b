package dev.tidemark.channel.readpoint;

import static dev.tidemark.channel.readpoint.SimulatedRegion.INDEX_NODES;
import static dev.tidemark.channel.readpoint.SimulatedRegion.RELAYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionProtocol.RegionPosition;
import dev.tidemark.channel.readpoint.RegionProtocol.ReplicaReport;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.Tick;
import dev.tidemark.simulator.SimulatedDisk;
import dev.tidemark.transport.RoleContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RelayRegionLinkTest {
    @Test
    void deliversViewsAlthoughOnlyADeadRelayHasTheCatalogOfThePoint() {
        SimulatedRegion region = new SimulatedRegion(1);
        region.stalledIndexNodes.addAll(INDEX_NODES);
        Tick point = new Tick(20, 2, 19);
        RoleContext holder = region.network.startRole(RELAYS.getFirst(), Role.RELAY, Settings.DEFAULTS);
        holder.endpoint()
                .onRequest(
                        ReplicaReport.class,
                        holder.loop(),
                        (_, _) -> CompletableFuture.completedFuture(new RegionPosition(point, point)));
        region.simulation.runFor(Duration.ofMillis(500));
        region.network.getProcess(RELAYS.getFirst()).kill();

        RELAYS.subList(1, 3).forEach(relay -> region.startRelay(relay, new SimulatedDisk()));
        region.simulation.runFor(RegisterAckMarker.EXPIRY_WAIT.plusSeconds(3));

        assertThat(region.views).containsOnlyKeys(INDEX_NODES);
    }
}
