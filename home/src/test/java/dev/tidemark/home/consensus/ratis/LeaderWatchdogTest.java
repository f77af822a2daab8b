package dev.tidemark.home.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.config.NodeSpec;
import dev.tidemark.core.config.Role;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.config.Topology;
import dev.tidemark.home.consensus.RaftTimeouts;
import dev.tidemark.simulator.SimulatedNetwork;
import dev.tidemark.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaderWatchdogTest {
    private static final String LEADER = "log-2";

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = new SimulatedNetwork(
            simulation,
            new Topology(
                    "home",
                    Stream.of("log-1", LEADER, "log-3")
                            .map(name -> new NodeSpec(name, "home", List.of(Role.LOG), "", 0, 0, 0, Map.of()))
                            .toList()));

    @Test
    void followersCampaignInTurnAfterTheTimeout() {
        network.getProcess(LEADER).pause();

        assertThat(listCampaignMillis("log-1")).containsExactly(400, 600, 800);
        assertThat(listCampaignMillis("log-3")).containsExactly(500, 700, 900);
    }

    @Test
    void leavesAnIdleLeaderThatAnswersHeartbeatsToRatis() {
        assertThat(listCampaignMillis("log-1")).isEmpty();
    }

    /** The leader is known only until the first campaign, as in Ratis. */
    private List<Integer> listCampaignMillis(String node) {
        LeaderWatchdog watchdog = new LeaderWatchdog(
                network.startRole(node, Role.LOG, Settings.DEFAULTS), new RaftTimeouts(Settings.DEFAULTS));
        long contactNanos = network.getProcess(node).getNanoTime();
        List<Integer> campaignMillis = new ArrayList<>();
        for (int millis = 0; millis < 3_000; millis += 50) {
            if (watchdog.pollCampaign(campaignMillis.isEmpty() ? LEADER : null, contactNanos)) {
                campaignMillis.add(millis);
            }
            simulation.runFor(Duration.ofMillis(50));
        }
        return campaignMillis;
    }
}
