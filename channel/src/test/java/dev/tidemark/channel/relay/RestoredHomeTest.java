package dev.tidemark.channel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.channel.SimulatedChannel;
import dev.tidemark.channel.TestHistory;
import dev.tidemark.core.catalog.LegacyEpochs;
import dev.tidemark.core.config.Settings;
import dev.tidemark.core.record.Tick;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredHomeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoRelaysFollowARebootedHomeOnceTheirLogsContainTheReadPoint(boolean containsPoint) {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        channel.killNode("eu-3");
        long pointSeqNo = channel.getHistory().getHeadSeqNo() + (containsPoint ? 0 : 1);
        TestHistory rebooted = new TestHistory(channel.topology, 8, (1L << 31) - 500);
        rebooted.addCatalog(Settings.DEFAULTS, LegacyEpochs.createRollbackEpochId(1));
        channel.replaceHistory(rebooted);
        channel.runWrites(Duration.ofSeconds(5));
        assertThat(List.of("eu-1", "eu-2")).noneMatch(channel::isCurrent);

        channel.readPoint = CompletableFuture.completedFuture(new Tick(pointSeqNo, 1, 1));
        channel.simulation.runFor(Duration.ofSeconds(5));

        assertThat(List.of("eu-1", "eu-2")).allMatch(relay -> channel.isCurrent(relay) == containsPoint);
    }

    @ParameterizedTest
    @CsvSource({
        "false, false, true",
        "true, false, true",
        "false, true, true",
        "true, true, true",
        "false, true, false",
        "true, true, false"
    })
    void aLaggingRelayAndOneWithALostDiskWaitForTheThird(boolean hasLaterWrites, boolean rolledBack, boolean emptied) {
        SimulatedChannel channel = new SimulatedChannel(8, Map.of(), 3, "eu").startNodes();
        channel.killNode("eu-1");
        if (!emptied) {
            // Its disk then equals a copy from before the later writes.
            channel.killNode("eu-2");
        }
        channel.runWrites(Duration.ofSeconds(hasLaterWrites ? 1 : 0));
        channel.simulation.runFor(Duration.ofSeconds(1));
        long lostSeqNo = channel.getHistory().getHeadSeqNo();
        channel.killNode("eu-3");
        if (emptied) {
            channel.killNode("eu-2");
            channel.wipeDisk("eu-2");
        }
        TestHistory restored = new TestHistory(channel.topology, 8, (1L << 31) - 500);
        if (rolledBack) {
            restored.addCatalog(Settings.DEFAULTS, LegacyEpochs.createRollbackEpochId(1));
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
