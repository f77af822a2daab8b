package dev.tidemark.home.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Topology;
import dev.tidemark.core.record.Tick;
import dev.tidemark.protocol.home.ReplicationStatus.RegionReplication;
import dev.tidemark.simulator.Simulation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegionMonitorTest {
    private static final Topology TOPOLOGY = new Topology(
            "home", List.of(new NodeSpec("home-1", "home", List.of(Role.values()), "", 0, 0, 0, Map.of())));

    private final RegionMonitor monitor = new RegionMonitor(new Simulation(1).createLoop());

    @Test
    void doesNotCountTheEarlierBytesOfARelayThatReportsLate() {
        addReport("eu-1", 1_000);
        long previousBytes = getLiveWanBytes();

        addReport("eu-2", 2_000_000_000);
        addReport("eu-2", 2_000_000_500);

        assertThat(getLiveWanBytes() - previousBytes).isEqualTo(500);
    }

    @Test
    void keepsTheBytesOfARelayThatRestarts() {
        List.of(0, 1_000, 0, 200).forEach(bytes -> addReport("eu-1", bytes));

        assertThat(getLiveWanBytes()).isEqualTo(1_200);
    }

    private void addReport(String relay, long liveBytes) {
        LinkStatus link = new LinkStatus("home-1", "home", List.of(), 0, liveBytes, 2 * liveBytes, 0, false);
        monitor.addReport(new RegionStatus("eu", relay, Tick.ZERO, 0L, Map.of(), link, Map.of(), List.of()));
    }

    private long getLiveWanBytes() {
        RegionReplication region = monitor.describeRegion("eu", Catalog.createEmpty(TOPOLOGY));
        assertThat(region.bulkWanBytes()).isEqualTo(2 * region.liveWanBytes());
        return region.liveWanBytes();
    }
}
