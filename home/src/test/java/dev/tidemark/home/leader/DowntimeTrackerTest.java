package dev.tidemark.home.leader;

import static dev.tidemark.home.TestTopology.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.readpoint.RegionReport;
import dev.tidemark.channel.readpoint.RegionStatus;
import dev.tidemark.channel.uplink.LinkStatus;
import dev.tidemark.core.record.Tick;
import dev.tidemark.home.catalog.ReplacementPolicy.Liveness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DowntimeTrackerTest {
    private static final String NODE = "eu-1";

    private enum Observation {
        DOWN,
        RECOVERING,
        AVAILABLE
    }

    private final DowntimeTracker tracker = new DowntimeTracker(Duration.ofSeconds(2));
    private long nowNanos = Duration.ofDays(1).toNanos();

    @Test
    void knowsNothingBeforeAMajorityReports() {
        assertThat(assessLiveness()).isEqualTo(new Liveness(Set.of(), Set.of()));
        sendReports(60, Observation.DOWN, "eu-2");
        assertThat(assessLiveness()).isEqualTo(new Liveness(Set.of(), Set.of()));
    }

    @Test
    void countsNoTimeWhileTheRegionIsCutOff() {
        sendReports(5, Observation.DOWN, "eu-2", "eu-3");
        nowNanos += Duration.ofHours(6).toNanos();
        sendReports(5, Observation.DOWN, "eu-2", "eu-3");
        assertThat(assessLiveness().expiredNodes()).isEmpty();

        sendReports(2, Observation.DOWN, "eu-2", "eu-3");
        assertThat(assessLiveness()).isEqualTo(new Liveness(Set.of(NODE), Set.of("eu-2", "eu-3")));
    }

    @Test
    void countsNoTimeWhileOneRelayReachesTheNode() {
        for (int i = 0; i < 30; i++) {
            sendReports(1, Observation.RECOVERING, "eu-1");
            sendReports(1, Observation.DOWN, "eu-2", "eu-3");
        }

        assertThat(assessLiveness().expiredNodes()).isEmpty();
    }

    @Test
    void resetsTheDowntimeOnlyOnceTheNodeHasRecovered() {
        sendReports(6, Observation.DOWN, "eu-2", "eu-3");
        sendReports(60, Observation.RECOVERING, "eu-2", "eu-3");
        assertThat(assessLiveness().upNodes()).contains(NODE);
        sendReports(2, Observation.DOWN, "eu-2", "eu-3");
        assertThat(assessLiveness().expiredNodes()).isEmpty();
        sendReports(4, Observation.DOWN, "eu-2", "eu-3");
        assertThat(assessLiveness().expiredNodes()).containsExactly(NODE);

        sendReports(1, Observation.AVAILABLE, "eu-2", "eu-3");
        sendReports(9, Observation.DOWN, "eu-2", "eu-3");
        assertThat(assessLiveness().expiredNodes()).isEmpty();
    }

    private void sendReports(int secondCount, Observation observation, String... relays) {
        LinkStatus link = new LinkStatus(null, null, List.of(), 0, 0, 0, 0, false);
        List<String> unavailableNodes = observation == Observation.AVAILABLE ? List.of() : List.of(NODE);
        List<String> downNodes = observation == Observation.DOWN ? List.of(NODE) : List.of();
        for (int second = 0; second < secondCount; second++) {
            nowNanos += Duration.ofSeconds(1).toNanos();
            for (String relay : relays) {
                RegionStatus status =
                        new RegionStatus("eu", relay, Tick.ZERO, 0L, Map.of(), link, Map.of(), unavailableNodes);
                tracker.addReport(
                        new RegionReport(status, 0, downNodes, Map.of(), 0, null, false, false), TOPOLOGY, nowNanos);
            }
        }
    }

    private Liveness assessLiveness() {
        return tracker.assessLiveness(TOPOLOGY, "eu", Duration.ofSeconds(10), nowNanos);
    }
}
