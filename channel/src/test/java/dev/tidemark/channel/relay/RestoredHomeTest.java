package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.channel.TestHistory;
import dev.tidemark.core.catalog.History;
import dev.tidemark.core.config.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredHomeTest {
    @Test
    void twoRelaysWithTheirDisksFollowARebootedHome() {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        channel.killNode("eu-3");
        TestHistory rebooted = new TestHistory(channel.topology, 8, (1L << 31) - 500);
        rebooted.addCatalog(Settings.DEFAULTS, History.createRollbackEpochId(1));
        channel.replaceHistory(rebooted);
        channel.runWrites(Duration.ofSeconds(5));
        channel.simulation.runFor(Duration.ofSeconds(5));

        assertThat(List.of("eu-1", "eu-2")).allMatch(channel::isCurrent);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void anEmptyAndALaggingRelayWaitForTheThird(boolean hasLaterWrites, boolean rolledBack) {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        channel.killNode("eu-1");
        channel.runWrites(Duration.ofSeconds(hasLaterWrites ? 1 : 0));
        channel.simulation.runFor(Duration.ofSeconds(1));
        long lostSeqNo = channel.getHistory().getHeadSeqNo();
        channel.killNode("eu-2");
        channel.killNode("eu-3");
        channel.wipeDisk("eu-2");
        TestHistory restored = new TestHistory(channel.topology, 8, (1L << 31) - 500);
        if (rolledBack) {
            restored.addCatalog(Settings.DEFAULTS, History.createRollbackEpochId(1));
        } else {
            restored.addRestore();
        }
        restored.addCatalog(Settings.DEFAULTS);
        channel.replaceHistory(restored);

        channel.startNode("eu-1");
        channel.startNode("eu-2");
        channel.runWrites(Duration.ofSeconds(5));
        channel.startNode("eu-3");
        channel.simulation.runFor(Duration.ofSeconds(5));

        long expectedSeqNo = hasLaterWrites ? lostSeqNo : restored.getHeadSeqNo();
        assertThat(List.of("eu-1", "eu-2", "eu-3"))
                .allMatch(relay -> channel.getLink(relay).receivedSeqNo() == expectedSeqNo);
    }
}
